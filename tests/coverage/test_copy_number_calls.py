"""A deletion is not absent where a carrier's calls show a part of it, or where no caller could have seen it."""

from support.sources import check_verdicts, register_source, write_sources


def format_deletion(start, end, calls="0/1"):
    return f"chr1 {start} . N <DEL> . PASS SVTYPE=DEL;END={end} GT {calls}"


def format_segments(*segments):
    return [
        f"chr1 {start} . N {'.' if copy_count == 2 else '<DEL>'} . PASS END={end} GT:CN ./.:{copy_count}"
        for start, end, copy_count in segments
    ]


def name_deletion(start, end):
    return f"chr1:{start}:N:<DEL> END={end}"


def get_similar_verdict(federation, region, **condition):
    return federation.get_result(region=region, filter={"variant_types": ["DEL"], **condition})["verdict"]


def test_call_of_one_exon_can_extend_to_the_next_targets(federation):
    federation.write_table("capture.bed", "chr1 100000 100300", "chr1 110000 110300", "chr1 120000 120300")
    names = [federation.write_vcf("P1", "P1", [format_deletion(110_000, 110_300)])]
    verdicts = {name_deletion(105_000, 119_000): "inconclusive", name_deletion(115_000, 125_000): "absent"}
    check_verdicts(federation, names, verdicts | {name_deletion(60_000, 160_000): "absent"}, targets="capture.bed")
    assert get_similar_verdict(federation, "chr1:105000-119000", min_reciprocal_overlap=0.5) == "inconclusive"
    assert get_similar_verdict(federation, "chr1:105000-119000", min_length=10_000) == "inconclusive"
    assert get_similar_verdict(federation, "chr1:105000-119000", min_length=30_000) == "absent"


def test_segments_of_one_person_can_be_one_deletion(federation):
    spans = [(100_000, 160_000), (165_000, 230_000), (235_000, 300_000)]
    records = [format_deletion(*span, "0/1 0/0 0/0") for span in spans]
    calls = ["0/1 0/0 0/0", "0/0 0/1 0/0", "0/0 0/0 0/1"]
    records += [
        format_deletion(start + 10**6, end + 10**6, call) for (start, end), call in zip(spans, calls, strict=True)
    ]
    names = [federation.write_vcf("trio", "A B C", records)]
    verdicts = {name_deletion(99_500, 300_400): "inconclusive", name_deletion(1_099_500, 1_300_400): "absent"}
    check_verdicts(federation, names, verdicts)
    assert get_similar_verdict(federation, "chr1:99500-300400", min_reciprocal_overlap=0.5) == "inconclusive"
    assert get_similar_verdict(federation, "chr1:1099500-1300400", min_reciprocal_overlap=0.5) == "absent"


def test_deletion_without_an_end_can_reach_a_later_region(federation):
    names = [federation.write_vcf("P1", "P1", ["chr1 90000 . N <DEL> . PASS . GT 0/1"])]
    for source in write_sources(federation, names):
        assert register_source(federation, source).returncode == 0
        assert get_similar_verdict(federation, "chr1:100001-120300", min_length=50) == "inconclusive"
        assert get_similar_verdict(federation, "chr1:10001-20300", min_length=50) == "absent"
        assert federation.get_result(variant=name_deletion(95_000, 130_000))["verdict"] == "inconclusive"


def test_read_depth_caller_covers_no_deletion_below_its_bins(federation):
    segments = format_segments((1000, 300_000, 2), (300_001, 305_000, 1), (305_001, 399_000, 2))
    verdicts = {name_deletion(110_000, 110_060): "inconclusive", name_deletion(110_000, 112_000): "absent"}
    check_verdicts(federation, [federation.write_vcf("P1", "P1", segments)], verdicts)
    assert get_similar_verdict(federation, "chr1:110000-112000", min_length=50, max_length=200) == "inconclusive"


def test_witness_of_a_deletion_is_called_at_half_of_it(federation):
    loss = (900_001, 910_000, 1)
    names = [
        federation.write_vcf("P1", "P1", format_segments((1000, 100_000, 2), (400_001, 600_000, 2), loss)),
        federation.write_vcf("P2", "P2", format_segments((1000, 140_000, 2), (220_001, 250_000, 2), loss)),
    ]
    verdicts = {name_deletion(99_000, 290_000): "inconclusive", name_deletion(99_000, 170_000): "absent"}
    check_verdicts(federation, names, verdicts | {name_deletion(450_000, 700_000): "absent"})


def test_reference_call_is_a_witness_without_reads_of_the_deletion(federation):
    calls = ["GT:GQ:RO:AO 0/0:99:30:0", "GT:FT:GQ:PL 0/0:PASS:99:0,99,999", "GT:GQ:RO:AO 0/0:99:30:6", "GT 0/1"]
    spans = [(100_000 * (index + 1), 100_000 * (index + 1) + 8000) for index in range(len(calls))]
    records = [format_deletion(*span).replace("GT 0/1", call) for span, call in zip(spans, calls, strict=True)]
    verdicts = dict(zip((name_deletion(*span) for span in spans), ["absent", "absent", "inconclusive"], strict=False))
    check_verdicts(federation, [federation.write_vcf("P1", "P1", records)], verdicts)
