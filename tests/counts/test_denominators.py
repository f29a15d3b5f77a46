"""A call counts once, and only for the variants and frequencies of which it is evidence."""

from support.federation import format_snv
from support.sources import check_verdicts, register_source, write_sources


def test_short_symbolic_call_supports_no_absent_snv(federation):
    name = federation.write_vcf("P1", "P1", ["chr1 500 . A <DEL> . PASS END=529 GT 0/0"])
    expected = dict.fromkeys(["chr1:500-500", "chr1:490-510"], "inconclusive")
    check_verdicts(federation, [name], expected, filter={"max_length": 49})


def test_only_indel_of_files_of_snvs_is_off_target(federation):
    snvs = [format_snv(position) for position in range(100, 200_000, 100)]
    names = [federation.write_vcf("A", "A", ["chr1 50 . AC A . PASS . GT 0/1", *snvs])]
    names += [federation.write_vcf(name, name, snvs) for name in "BC"]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        rows = federation.get_result(kind="records", region="chr1:1-60")["records"]
        for counts in (federation.get_result(variant="chr1:50:AC:A"), *rows):
            assert (counts["off_target_carrier_count"], counts["carrier_frequency"]) == (1, None), source
        assert federation.get_result(region="chr1:1-60", filter={"max_carrier_frequency": 0.5})["verdict"] == "present"


def test_combination_counts_a_call_once(federation):
    records = [
        format_snv(100, "0/0 0/1 0/0"),
        "chr1 200 . A <DEL> . PASS . GT 0/1 1/1 0/0",
        "chr1 200 . A <DEL> . PASS END=500 GT 0/0 0/0 0/1",
        "chr1 200 . A <DEL> . PASS END=900 GT 0/0 0/0 0/1",
        "chr1 2000 . A <DUP:TANDEM> . PASS END=3000 GT 0/1 0/0 0/0",
    ]
    federation.write_table("samples.tsv", "sample status", "A affected", "B control", "C control")
    ends = ["1-200-A-<DEL> END=500", "1-200-A-<DEL> END=900"]
    # With `group_by`, a task has 32 entries, so its limit falls between the two ends.
    other_variants = [f"1-{position}-A-T" for position in range(1, 32)]
    for source in write_sources(federation, [federation.write_vcf("cohort", "A B C", records)]):
        assert (
            register_source(
                federation, source, "--samples", "samples.tsv", "--min-cohort-size=1", "--queryable-columns", "status"
            ).returncode
            == 0
        )
        for mode in ("any", "all"):
            result = federation.get_result(variants=ends, combine=mode)
            assert (result["allele_count"], [entry["allele_count"] for entry in result["variants"]]) == (5, [4, 4])
            result = federation.get_result(variants=["1-2000-A-<DUP>", "1-2000-A-<DUP:TANDEM>"], combine=mode)
            assert (result["carrier_count"], result["allele_count"]) == (1, 1)
        result = federation.get_result(variants=other_variants + ends, combine="any", group_by=["status"])
        assert [group["allele_count"] for group in result["groups"]] == [1, 4]


def test_pseudoautosomal_regions_of_another_assembly_make_no_gap(federation):
    """PAR1 of X starts at 10,001 in GRCh38, and at 60,001 in GRCh37."""
    records = [format_snv(90_000, "0/1 0/0", contig) for contig in ("chrX", "chrY")]
    name = federation.write_vcf("cohort", "A B", records)
    federation.add_dataset(name)
    assert federation.get_result(region="chrX:20000-50000")["sample_count"] == 2
    federation.run_command("dataset", "remove", "lab")
    federation.service.register_resource("assemblies/other", {"allow_missing_reference": True})
    for source in write_sources(federation, [name]):
        federation.add_dataset(*source, "--replace", "--assembly", "other")
        for region in ("chrX:1-5000", "chrX:5000000-5001000"):
            assert federation.get_result(assembly="other", region=region)["sample_count"] == 2, source


def test_reference_call_of_a_withdrawn_person_puts_no_indel_on_target(federation):
    snvs = [format_snv(position) for position in range(100, 200_000, 100)]
    calls = {"A": "0/1", "B": "0/0"}
    names = [federation.write_vcf(name, name, [f"chr1 50 . AC A . PASS . GT {calls[name]}", *snvs]) for name in calls]
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    for source in write_sources(federation, names):
        for options, expected in [([], 0.5), (["--samples", "samples.tsv"], None)]:
            assert register_source(federation, source, *options).returncode == 0
            assert federation.get_result(variant="chr1:50:AC:A")["carrier_frequency"] == expected, source
