"""Wrong counts, and withdrawals that have no effect."""

import random

from conftest import write_reference

from .harness import check_promise, format_snv, mark_known_bug, poll_condition


@mark_known_bug("count-14: the count of an unverified dataset misses a record that its index hides")
def test_count_of_unverified_dataset(federation):
    sequence = "".join(random.Random(1).choices("ACGT", k=100_000))
    reference_url = write_reference(federation.directory / "reference.fa", "chr1", sequence)
    federation.service.register_resource("assemblies/GRCh38", {"reference_url": reference_url})
    # A tandem duplication of 20,001 to 23,000, which left-aligns to about 20,000.
    duplication = f"chr1 23000 . {sequence[22_999]} {sequence[22_999]}{sequence[20_000:23_000]} . PASS . GT 0/0 0/1"
    records = [format_snv(sequence.index("A", 19_950) + 1, "0/1 0/0"), duplication]
    federation.add_dataset(federation.write_vcf("cohort", "P1 P2", records), "--trust-index")
    carrier_count = federation.get_result(region="chr1:19950-20050")["carrier_count"]
    check_promise(carrier_count in (None, 2), carrier_count)


@mark_known_bug("count-31: over 256 mates in a region make it inconclusive, even those of a withdrawn person")
def test_many_mates_of_a_withdrawn_person(federation):
    records = [f"chr1 {position} . A A[chr2:{position}[ . PASS . GT 0/0 0/1" for position in range(1000, 1300)]
    name = federation.write_vcf("cohort", "A B", [*records, "chr2 9000 . A <DEL> . PASS END=9900 GT 0/1 0/0"])
    federation.write_table("samples.tsv", "sample withdrawn", "B yes")
    federation.add_dataset(name, "--samples", "samples.tsv")
    result = federation.get_result(region="chr2:1-5000", filter={"variant_types": ["BND"]})
    check_promise(result["verdict"] == "absent", result)


@mark_known_bug("count-33: the row of a deletion that starts before its region ignores the lines without an ALT there")
def test_row_that_starts_before_its_region_at_an_uncalled_base(federation):
    federation.add_dataset(federation.write_vcf("P", "P", ["chr1 498 . ACGT A . PASS . GT 0/1"]), dataset_id="other")
    federation.add_dataset(federation.write_vcf("A", "A", [format_snv(100), "chr1 498 . A . . . . GT ./."]))
    assert federation.get_result(variant="chr1:498:ACGT:A")["missing_sample_count"] == 1
    row = federation.get_result(kind="records", region="chr1:500-600")["records"][0]
    check_promise(row["missing_sample_count"] == 1, row)


@mark_known_bug("count-34: with per-file summaries, a hot block lacks a line without an ALT that starts before it")
def test_row_inside_an_uncalled_line_across_the_start_of_a_hot_block(federation):
    federation.run_command("admin", "site", "set", "a", "--cache-ttl-s", 600)
    records = {"A": f"chr1 32767 . {'A' * 10} . . PASS . GT ./.", "G": "chr1 11 . A <NON_REF> . PASS END=50000 GT 0/0"}
    names = [federation.write_vcf(name, name, [format_snv(10), record]) for name, record in records.items()]
    for name in names:
        federation.run_command("summarize", name, "--threads", 1)
    federation.add_dataset(*names, "--summaries")
    federation.add_dataset(federation.write_vcf("X", "X", [format_snv(32_772)]), dataset_id="other")
    assert federation.get_result(variant="chr1:32772:A:G")["carrier_frequency"] == 0.5

    def has_wrong_frequency():
        row = federation.get_result(kind="records", region="chr1:32747-32787")["records"][0]
        return row["carrier_frequency"] != 0.5

    check_promise(not poll_condition(has_wrong_frequency, 30), "carrier_frequency differs from the lookup's 0.5")
