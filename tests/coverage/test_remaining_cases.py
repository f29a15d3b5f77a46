"""Cases that earlier fixes left open. Each test asserts its control first."""

import pytest
from support.federation import format_snv
from support.polling import wait_until
from support.sample_data import write_reference
from support.sources import write_sources
from support.watches import Members


@pytest.mark.parametrize("is_summary", [False, True])
def test_no_group_has_one_person_with_a_file_of_a_contig(federation, is_summary):
    """One case and ten controls have a file of chrM."""
    people = [f"P{index}" for index in range(20)]
    names = [
        federation.write_vcf("nuclear", " ".join(people), [format_snv(100, " ".join(["0/1"] * 20))]),
        federation.write_vcf("mito", " ".join(people[9:]), [format_snv(3243, " ".join(["1"] + ["0"] * 10), "chrM")]),
    ]
    rows = (f"{name} {'case' if index < 10 else 'control'}" for index, name in enumerate(people))
    federation.write_table("samples.tsv", "sample status", *rows)
    source = write_sources(federation, names)[2] if is_summary else names
    federation.add_dataset(*source, "--samples", "samples.tsv", "--queryable-columns", "status")

    def list_sizes(variant):
        return [
            group["sample_count"] for group in federation.get_result(variant=variant, group_by=["status"])["groups"]
        ]

    assert min(list_sizes("chr1:100:A:G")) >= 5
    sizes = list_sizes("chrM:3243:A:G")
    assert sorted(filter(None, sizes)) == [5, 6]


def test_gap_of_a_removed_shard_starts_at_a_short_neighbor(federation):
    """The catalog stores the first shard as position 1,536."""
    shards = {"first": range(1100, 1300, 10), "middle": range(1300, 60_000, 10), "last": range(60_000, 72_000, 10)}
    first, middle, last = (federation.write_vcf(name, "P1", map(format_snv, shards[name])) for name in shards)
    for paths, expected_verdict in [([first, middle, last], "present"), ([first, last], "inconclusive")]:
        federation.add_dataset(*paths)
        assert federation.get_result(variant="chr1:1400:A:G")["verdict"] == expected_verdict
        assert federation.get_result(variant="chr1:1200:A:G")["carrier_count"] == 1


def test_watch_of_a_mitochondrial_identifier_can_name_hg19(federation):
    identifiers_path = federation.write_table(
        "ids.vcf", "##fileformat=VCFv4.2", "#CHROM POS ID REF ALT QUAL FILTER INFO", "chrM 3243 rs199474657 A G . . ."
    )
    reference_url = write_reference(federation.directory / "reference.fa", "chrM", "A" * 16_569)
    assembly = {"reference_url": reference_url, "identifiers_url": identifiers_path.as_uri()}
    federation.service.register_resource("assemblies/GRCh37", assembly)
    federation.add_dataset(federation.write_vcf("a", "P1", [format_snv(3243, "1", "chrM")]), "--assembly", "GRCh37")
    assert federation.get_result(assembly="hg19", variant="rs199474657")["verdict"] == "present"
    members = Members(federation)
    for name in ("GRCh37", "hg19"):
        members.client.create_watch("rs199474657", assembly=name)
    wait_until(lambda: all(watch["state"] == "active" or "error" in watch for watch in members.client.list_watches()))
    control_code, code = members.list_error_codes()
    assert control_code is None
    assert code is None


def test_removal_does_not_admit_a_withdrawn_persons_file_without_its_owner(federation):
    paths = [
        federation.write_vcf("c", "P1", [format_snv(100)]),
        federation.write_vcf("s", "", ["chr1 200 . A G . PASS ."]),
    ]
    federation.write_table("samples.tsv", "sample withdrawn", "P1 no", "P2 yes")
    federation.write_table("files.tsv", "path person", "c.vcf.gz ", "s.vcf.gz P2")
    federation.add_dataset("--manifest", "files.tsv", "--samples", "samples.tsv")
    federation.add_dataset(*paths, check=False)
    assert federation.get_result(variant="chr1:200:A:G")["verdict"] != "present"
    federation.run_command("dataset", "remove", "lab")
    federation.run_command("summarize", "--manifest", federation.write_table("all.tsv", *paths), "--output", "summary")
    for source in (paths, ["--summary", "summary"]):
        message = federation.add_dataset(*source, check=False).stderr
        assert "sites-only files have no person" in message and "removed dataset lab" in message, message
    assert "error" in federation.run_query(variant="chr1:200:A:G")
    federation.write_table("files.tsv", "path person", "c.vcf.gz ", "s.vcf.gz aggregate")
    federation.add_dataset("--manifest", "files.tsv")
    assert federation.get_result(variant="chr1:200:A:G")["verdict"] == "present"
