"""A miss under `pass_only` or `calls` is absent only if it is absent without them."""

from support.hot_blocks import repeat_until_hot
from support.simple_gene import (
    HEADER_LINES,
    LOSS_OF_FUNCTION,
    STOP_GAINED,
    create_snv,
    format_record,
    format_variant,
    get_verdict,
    register_gene,
)
from support.sources import register_source

OPTION_SETS = [{"pass_only": True}, {"calls": "high_quality"}, {"pass_only": True, "calls": "high_quality"}]
REFERENCE_OPTIONS = ("--reference", "reference.fa")


def format_hidden(variant, calls="0/1:4 0/0:30"):
    return format_record(variant, calls, "LowQual", "GT:DP")


def format_visible(variant, calls="0/1:30 0/0:30"):
    return format_record(variant, calls, keys="GT:DP")


def register_each_source(federation, records):
    name = federation.write_vcf("cohort", "A B", records, HEADER_LINES)
    federation.write_table("files.tsv", name)
    federation.run_command("summarize", name, *REFERENCE_OPTIONS)
    federation.run_command("summarize", "--manifest", "files.tsv", "--output", "summary", *REFERENCE_OPTIONS)
    for source in ([name], [name, "--summaries"], ["--summary", "summary"]):
        process = register_source(federation, source)
        assert process.returncode == 0, process.stderr
        yield source


def test_hidden_carrier_makes_every_kind_of_target_inconclusive(federation):
    sequence = register_gene(federation)
    first, second, other = (create_snv(sequence, position) for position in (2020, 5000, 6000))
    # The two SNVs change codon 3 from GTG to AAG.
    hidden_variants = [STOP_GAINED, (1007, "G", "A"), (1008, "T", "A")]
    records = [*map(format_hidden, hidden_variants), format_visible(first)]
    records += [format_hidden(second), format_visible(second, "0/0:30 0/1:30"), format_visible(other, "0/0:30 0/1:30")]
    carried_targets = [
        {"variant": format_variant(STOP_GAINED)},
        {"region": "chr1:1004", "kind": "exists"},
        {"region": "chr1:900-1100", "kind": "records"},
        LOSS_OF_FUNCTION,
        {"target": "GENE1 p.Val3Lys"},
        {"target": "GENE1 c.7_8delinsAA"},
        {"regions": ["chr1:2010-2030", "chr1:4990-5010"], "min_dosage": 2},
        {"variants": [format_variant(first), format_variant(second)], "combine": "all"},
    ]
    other_targets = [
        {"variant": format_variant(create_snv(sequence, 1005))},
        {"region": "chr1:3000-4000"},
        {"regions": ["chr1:2010-2030", "chr1:5990-6010"], "min_dosage": 2},
        {"variants": [format_variant(first), format_variant(other)], "combine": "all"},
    ]
    for source in register_each_source(federation, records):
        for options in OPTION_SETS:
            for target in carried_targets:
                assert get_verdict(federation, **target, **options) == ["filtered"], (source, target, options)
            for target in other_targets:
                assert get_verdict(federation, **target, **options) == "absent", (source, target, options)


def test_hot_blocks_and_resident_keys_keep_the_reason(federation):
    sequence = register_gene(federation)
    deletion = format_record((5000, "N", "<DEL>"), "0/1 0/0", "LowQual", info="END=5200;CIEND=-100,100")
    records = [format_hidden((1007, "G", "A")), format_hidden((1008, "T", "A")), deletion]
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    expected = {
        "chr1:1007:GT:AA": ["filtered"],
        "chr1:900-1100": ["filtered"],
        "chr1:5250-5280": ["filtered"],
        "chr1:3000-4000": "absent",
        format_variant(create_snv(sequence, 3000)): "absent",
    }

    def check_verdicts():
        for kind in ("exists", "count", "records"):
            actual = {target: get_verdict(federation, kind=kind, target=target, pass_only=True) for target in expected}
            assert actual == expected, kind

    for _ in register_each_source(federation, records):
        repeat_until_hot(federation, check_verdicts, ["chr1:3000-4000"], pass_only=True)


def test_summary_of_a_file_keeps_a_call_of_two_lines(federation):
    register_gene(federation, replacements=[(5000, "CAAAAAAAAG")])
    records = [format_visible((5000, "CA", "C"), "0/0:30 0/0:30"), format_visible((5007, "AA", "A"), "0/1:8 0/0:30")]
    for source in register_each_source(federation, records):
        result = federation.get_result(variant="chr1:5000:CA:C", calls="high_quality")
        fields = ("verdict_reasons", "low_quality_carrier_count", "called_sample_count")
        assert [result[name] for name in fields] == [["filtered"], 1, 2], source
