"""A dataset's summary that version 0.2 wrote keeps its carriers, and never supports "absent"."""

import shutil

import pytest
from support.federation import start_federation
from support.paths import FIXTURE_DIRECTORY
from support.sample_data import write_reference

SUMMARY_SOURCE = ["--summary", "summary"]


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with start_federation(tmp_path_factory.mktemp("old-summaries")) as federation:
        yield federation


def register_summary(federation, name, *withdrawn_people, source=SUMMARY_SOURCE):
    federation.forget_withdrawals()
    federation.run_command("dataset", "remove", "lab", check=False)
    shutil.rmtree(federation.directory / "summary", ignore_errors=True)
    shutil.copytree(FIXTURE_DIRECTORY / "summaries-0.2" / name, federation.directory / "summary")
    federation.write_table("samples.tsv", "sample withdrawn", *(f"{person} yes" for person in withdrawn_people))
    federation.add_dataset(*source, "--samples", "samples.tsv" if withdrawn_people else "none")


def collect_verdicts(federation, target, **request):
    kinds = ("exists", "count", "records")
    return {federation.get_result(kind=kind, target=target, **request)["verdict"] for kind in kinds}


@pytest.mark.parametrize(
    ("name", "withdrawn_people", "target"),
    [
        # P1 is `0/1`, and P2 is `0/0` with DP 0.
        ("call-without-reads", ["P1"], "chr1:100:A:G"),
        ("missing-indel-file", [], "chr1:100001-100011"),
        ("breakends", [], "chr1:5000-5100"),
        ("unpaired-mate", [], "chr2:4900-5100"),
        # Only W has records from 100,000 to 900,000.
        ("sparse-files", ["W"], "chr1:500001:A:G"),
        # Only A has a file of small variants.
        ("empty-structural-file", ["A"], "chr1:60:A:G"),
        ("short-structural-calls", ["A"], "chr1:60:A:G"),
    ],
)
def test_miss_is_inconclusive(federation, name, withdrawn_people, target):
    register_summary(federation, name, *withdrawn_people)
    assert collect_verdicts(federation, target) == {"inconclusive"}
    result = federation.get_result(target=target)
    assert result["unverified_datasets"] == ["lab"] and "unverified_datasets" in result["verdict_reasons"]


@pytest.mark.parametrize(
    ("name", "source"),
    [
        ("line-without-genotype", SUMMARY_SOURCE),
        ("sites-only-file", SUMMARY_SOURCE),
        ("shared-line", ["summary/cohort.vcf.gz", "--summaries"]),
    ],
)
def test_withdrawal_removes_evidence_without_genotypes(federation, name, source):
    """P1 and P2 are genotyped at chr1:100. A line without GT at chr1:500 can be that of P1."""
    for withdrawn_people, expected in [([], "present"), (["P1"], "inconclusive")]:
        register_summary(federation, name, *withdrawn_people, source=source)
        assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 2 - len(withdrawn_people)
        for target in ("chr1:500:A:G", "chr1:400-600"):
            assert collect_verdicts(federation, target) == {expected}, target


def test_withdrawn_person_does_not_return_as_the_owner_of_a_sites_only_file(federation):
    """In the summary's first update, P1 becomes X and loses the sample column, while another file is removed."""
    register_summary(federation, "sites-only-file")
    federation.write_vcf("cohort", "P2", ["chr1 100 . A G . PASS . GT 0/1"])
    federation.write_vcf("own", "", ["chr1 700 . A G . PASS ."])
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    for owner, expected in [("X", "no row in the sample sheet"), ("", "sites-only files have no person")]:
        federation.write_table("files.tsv", "path person", "cohort.vcf.gz ", f"own.vcf.gz {owner}")
        arguments = ["summarize", "--manifest", "files.tsv", "--output", "summary", "--samples", "samples.tsv"]
        assert expected in federation.run_command(*arguments, check=False).stderr


def test_file_that_loses_a_column_does_not_become_an_undeclared_panel(federation):
    register_summary(federation, "call-without-reads")
    federation.write_table("files.tsv", federation.write_vcf("cohort", "P2", ["chr1 100 . A G . PASS . GT 0/1"]))
    federation.write_table("samples.tsv", "sample withdrawn", "P1 yes")
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary")
    process = federation.add_dataset(*SUMMARY_SOURCE, "--samples", "samples.tsv", whole_genome=False, check=False)
    assert "--whole-genome" in process.stderr and "are in force" in process.stderr
    for variant in ("chr1:100:A:G", "chr1:100050:A:G"):
        assert collect_verdicts(federation, variant) == {"inconclusive"}


def test_summary_of_one_file_is_ignored(federation):
    register_summary(federation, "junction", source=["summary/junction.vcf.gz", "--summaries"])
    (federation.directory / "summary/junction.vcf.gz.fvs").unlink()
    result = federation.get_result(region="chr1:5000-5100")
    assert result["verdict_reasons"] == ["related_variants"] and "unverified_datasets" not in result


def test_summary_is_in_no_frequency(federation):
    register_summary(federation, "call-without-reads")
    result = federation.get_result(variant="chr1:100:A:G")
    assert (result["carrier_count"], result["carrier_frequency"], result["allele_frequency"]) == (1, None, None)
    name = federation.write_vcf("other", "A B C D", ["chr1 100 . A G . PASS . GT 0/1 0/0 0/0 0/0"])
    assert "summary of fedvar 0.2" in federation.add_dataset(name, dataset_id="other", check=False).stderr
    with federation.start_site("b"):
        federation.add_dataset(name, dataset_id="other", site_id="b")
        row = federation.get_result(kind="records", region="chr1:1-200")["records"][0]
        results = (row, federation.get_result(variant="chr1:100:A:G"))
    for result in results:
        assert (result["carrier_count"], result["carrier_frequency"], result["allele_frequency"]) == (2, 1 / 4, 1 / 8)
    federation.run_command("dataset", "remove", "other")


def test_summary_of_0_3_has_an_indel_throughout_its_repeat(tmp_path):
    """Version 0.3 summarized `records` for O1 and O2, with this reference."""
    records = ["chr1 1009 . TT T . PASS . GT 0/1 0/0", "chr1 5000 . TCA T . PASS . GT 1/1 0/1"]
    sequence = "ACG" * 330 + "T" * 20 + "ACG" * 1329 + "GGT" + "CA" * 1500 + "GAC" * 300
    with start_federation(tmp_path) as federation:
        reference_url = write_reference(tmp_path / "reference.fa", "chr1", sequence)
        federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
        shutil.copytree(FIXTURE_DIRECTORY / "repeat-summary-0.3", tmp_path / "summary")
        federation.add_dataset(*SUMMARY_SOURCE)
        federation.add_dataset(federation.write_vcf("new", "N1 N2", records), dataset_id="new")
        for region, expected in {"chr1:1001-1200": (2, 2), "chr1:7900-8100": (4, 6), "chr1:1011-1200": (0, 0)}.items():
            result = federation.get_result(region=region)
            assert (result["carrier_count"], result["allele_count"]) == expected, region
            rows = federation.get_result(kind="records", region=region)["records"]
            counts = [(row["carrier_count"], row["allele_count"], row["sample_count"]) for row in rows]
            assert counts == [(*expected, 4)] * (expected[0] > 0), region
        assert federation.get_result(kind="exists", region="chr1:7900-8100", datasets=["lab"])["exists"]


def test_contig_with_two_spellings_in_a_summary_of_0_3_is_not_answered_from_one(federation):
    """`fedvar summarize` of 0.3 made it from one file with `chr2 100 A G`, and one with `chr02 200 A G`."""
    federation.forget_withdrawals()
    federation.run_command("dataset", "remove", "lab", check=False)
    shutil.copytree(FIXTURE_DIRECTORY / "padded-summary-0.3", federation.directory / "padded")
    federation.add_dataset("--summary", "padded")
    document = federation.run_query(variants=["2:100:A:G", "2:200:A:G"])
    assert document["state"] == "partial" and "leading zeros" in str(document), document
