"""A deletion is not absent where a carrier's calls show a part of it, or where no caller could have seen it."""

import itertools

import pytest
from support.simple_gene import register_gene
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


def register_deletions(federation, spans, is_summary=False):
    names = [federation.write_vcf("P1", "P1", [format_deletion(*span) for span in spans])]
    federation.add_dataset(*(write_sources(federation, names)[2] if is_summary else names))


@pytest.mark.parametrize(
    ("is_summary", "cache_ttl_s", "start", "length", "segment_count"),
    [(False, 300, 1_100_000, 200_000, 5), (True, 0, 18_900_000, 2_600_000, 5), (False, 0, 1_100_000, 200_000, 100)],
)
def test_segments_are_joined_across_the_parts_of_a_region(
    federation, is_summary, cache_ttl_s, start, length, segment_count
):
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": cache_ttl_s})
    step = length // segment_count
    spans = [(position, position + step - 200) for position in range(start, start + length, step)]
    register_deletions(federation, spans, is_summary)
    condition = {"variant_types": ["DEL"], "min_reciprocal_overlap": 0.8}
    for kind in ("count", "count", "exists", "records"):
        for end, expected in ((start + length, "inconclusive"), (start + 2 * length, "absent")):
            result = federation.get_result(kind=kind, region=f"chr1:{start}-{end}", filter=condition)
            assert result["verdict"] == expected, (kind, end)


@pytest.mark.parametrize("is_summary", [False, True])
def test_segments_outside_the_region_are_joined(federation, is_summary):
    spans = [(100_000, 160_000), (165_000, 230_000), (235_000, 300_000), (900_000, 901_000)]
    register_deletions(federation, spans, is_summary)
    for region, condition, expected in (
        ("90000-310000", {"min_length": 100_000}, "inconclusive"),
        ("180000-200000", {"min_length": 100_000}, "inconclusive"),
        ("110000-120000", {"min_length": 190_000}, "inconclusive"),
        ("110000-120000", {"min_end": 290_000}, "inconclusive"),
        ("280000-290000", {"max_position": 110_000}, "inconclusive"),
        ("180000-200000", {"min_length": 210_000}, "absent"),
        ("110000-120000", {"min_end": 310_000}, "absent"),
        ("161000-164000", {"min_length": 100_000}, "absent"),
        ("900000-901000", {"min_length": 100_000}, "absent"),
    ):
        assert get_similar_verdict(federation, f"chr1:{region}", **condition) == expected, (region, condition)


@pytest.mark.parametrize(
    ("calls", "expected"), [("./. ./.", "inconclusive"), ("./. 0/0", "absent"), ("0/0 0/0", "absent")]
)
def test_segments_without_any_call_can_be_one_deletion(federation, calls, expected):
    records = [format_deletion(start, start + 60_000, calls) for start in (100_000, 165_000, 230_000)]
    names = [federation.write_vcf("pair", "A B", [*records, format_deletion(900_000, 1_200_000, "0/1 0/0")])]
    for condition in ({"min_length": 150_000}, {"min_reciprocal_overlap": 0.8}):
        for source in write_sources(federation, names):
            assert register_source(federation, source).returncode == 0
            assert get_similar_verdict(federation, "chr1:100000-290000", **condition) == expected, (condition, source)
            assert get_similar_verdict(federation, "chr1:100000-290000", min_length=250_000) == "absent"


@pytest.mark.parametrize(("alt", "expected"), [("INS:ME:ALU", "inconclusive"), ("DUP", "absent")])
def test_loss_of_a_transcript_needs_a_caller_of_copy_numbers(federation, alt, expected):
    register_gene(federation)
    federation.add_dataset(federation.write_vcf("A", "A", [f"chr1 2500 . N <{alt}> . PASS SVLEN=281 GT 0/1"]))
    assert federation.get_result(gene="GENE1", filter={"consequences": ["transcript_ablation"]})["verdict"] == expected


@pytest.mark.parametrize(("kind", "term"), [("DEL", "transcript_ablation"), ("DUP", "transcript_amplification")])
def test_segments_of_one_person_can_contain_a_transcript(federation, kind, term):
    """The gene spans 1,001 to 2,090."""
    register_gene(federation)
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 300})
    for end, second_calls, expected in (
        (3000, "0/1 0/0", "inconclusive"),
        (2050, "0/1 0/0", "absent"),
        (3000, "0/0 0/1", "absent"),
    ):
        segments = [(500, 1200, "0/1 0/0"), (1200, 1700, "0/1 0/0"), (1700, end, second_calls)]
        records = [
            f"chr1 {start} . N <{kind}> . PASS SVTYPE={kind};END={end} GT {calls}" for start, end, calls in segments
        ]
        directory = f"pair-{end}-{expected}"
        name = federation.write_vcf(directory, "A B", records)
        manifest = federation.write_table("files.tsv", name)
        federation.run_command(
            "summarize", "--manifest", manifest, "--reference", "reference.fa", "--output", directory
        )
        for source in ([name], ["--summary", directory]):
            assert register_source(federation, source).returncode == 0
            for query_kind, target in itertools.product(["exists", "count", "records"] * 2, ["GENE1", "chr1:1-1050"]):
                result = federation.get_result(kind=query_kind, target=target, filter={"consequences": [term]})
                assert result["verdict"] == expected, (source, query_kind, target)
        if kind == "DEL":
            result = federation.get_result(gene="GENE1", filter={"consequences": ["transcript_amplification"]})
            assert result["verdict"] == "absent"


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
    for region, condition, expected in (
        ("110000-110060", {"min_length": 50, "min_reciprocal_overlap": 0.5}, "inconclusive"),
        ("110000-110060", {"min_length": 50, "min_position": 109_900, "max_end": 110_200}, "inconclusive"),
        ("110000-112000", {"min_length": 50, "min_reciprocal_overlap": 0.5}, "absent"),
        ("110000-110060", {"min_length": 50}, "absent"),
    ):
        assert get_similar_verdict(federation, f"chr1:{region}", **condition) == expected, (region, condition)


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
