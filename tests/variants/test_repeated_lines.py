"""Two lines of one indel in one file can be two indels on one haplotype of its repeat."""

import pytest
from support import simple_gene
from support.hot_blocks import repeat_until_hot
from support.simple_gene import HEADER_LINES, format_record, get_verdict

REFERENCE = "--reference=reference.fa"
RELATED = ["related_variants"]
SHEET_OPTIONS = ("--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
# By the position of a repeat's anchor: whether the indels are deletions, the offset of the second line, the calls of
# A and B on both lines, and the verdict of an indel of two units.
CASES = {
    3000: (True, 9, ["0|1:1 0/0:.", "0|1:1 0/0:."], RELATED),
    3500: (False, 9, ["0/1:. 0/0:.", "0/1:. 0/0:."], RELATED),
    # `bcftools norm` moves both lines to the start of the repeat.
    4000: (True, 0, ["0|1:1 0/0:.", "0|1:1 0/0:."], RELATED),
    4500: (True, 9, ["1|0:1 0/0:.", "0|1:2 0/0:."], RELATED),
    5000: (True, 9, ["1|0:1 0/0:.", "0|1:1 0/0:."], "absent"),
    5500: (True, 9, ["0/1:. 0/0:.", "0/0:. 0/1:."], "absent"),
    6000: (True, 0, ["1/1:. 0/0:.", "0/0:. 0/0:."], "absent"),
    # The second line of this repeat fails FILTER.
    6500: (True, 9, ["0/1:. 0/0:.", "0/1:. 0/0:."], RELATED),
    # The repeat crosses an edge of the index's bins.
    16_378: (True, 9, ["0|1:1 0/0:.", "0|1:1 0/0:."], RELATED),
}
FAILING_POSITION = 6500
# C has one line here in each of two files.
SHARED_POSITION = 7000
# A has an insertion with one placement here twice.
UNIQUE_POSITION = 7500


def create_indel(position, is_deletion, unit_count=1, offset=0):
    anchor = "G" if offset else "T"
    alleles = (anchor + "CAG" * unit_count, anchor)
    return position + offset, *(alleles if is_deletion else reversed(alleles))


def register_repeats(federation):
    replacements = [(position, "T" + "CAG" * 6 + "T") for position in (*CASES, SHARED_POSITION)]
    simple_gene.register_gene(federation, 20_000, [*replacements, (UNIQUE_POSITION, "TACGT")])


def write_files(federation):

    lines = [((UNIQUE_POSITION, "T", "TCC"), "0/1:. 0/0:.", "PASS")] * 2
    for position, (is_deletion, offset, calls, _) in CASES.items():
        status = "LowQual" if position == FAILING_POSITION else "PASS"
        lines.append((create_indel(position, is_deletion), calls[0], "PASS"))
        lines.append((create_indel(position, is_deletion, offset=offset), calls[1], status))
    records = [format_record(*line, keys="GT:PS") for line in sorted(lines)]
    names = [federation.write_vcf("pair", "A B", records, HEADER_LINES)]
    for name, offset in (("first", 0), ("second", 9)):
        records = [format_record(create_indel(SHARED_POSITION, True, offset=offset), "0/1")]
        names.append(federation.write_vcf(name, "C", records, HEADER_LINES))
    return names


def get_indel_verdict(federation, position, is_deletion=True, **request):
    variant = simple_gene.format_variant(create_indel(position, is_deletion, unit_count=2))
    return get_verdict(federation, variant=variant, **request)


def check_verdicts(federation, is_withdrawn=False):
    for position, (is_deletion, _, _, verdict) in CASES.items():
        expected = "absent" if is_withdrawn else verdict
        for kind in ("exists", "count"):
            assert get_indel_verdict(federation, position, is_deletion, kind=kind) == expected, (position, kind)
        assert get_indel_verdict(federation, position, is_deletion, people={"status": ["control"]}) == "absent"
        assert get_verdict(federation, variant=f"chr1:{position + 5}:A:T") == "absent"
    region = {"region": "chr1:16390-16400", "filter": {"min_length": 6}}
    assert get_verdict(federation, **region) == ("absent" if is_withdrawn else RELATED)
    assert get_indel_verdict(federation, SHARED_POSITION) == "absent"
    assert get_verdict(federation, variant=f"chr1:{UNIQUE_POSITION}:T:TGGGG") == "absent"
    if not is_withdrawn:
        assert get_indel_verdict(federation, 3000, pass_only=True) == RELATED
        assert get_indel_verdict(federation, FAILING_POSITION, pass_only=True) == ["filtered"]
        # Without a phase, the two lines can also be the two copies of one insertion.
        assert get_verdict(federation, region="chr1:3490-3530", min_dosage=2) == RELATED
        [row] = federation.get_result(kind="records", region="chr1:2990-3030")["records"]
        assert (row["ref"], row["carrier_count"], row["allele_count"]) == ("TCAG", 1, 1)


@pytest.mark.parametrize("form", ["files", "file_summaries", "summary"])
def test_indel_of_two_units_is_not_absent_beside_two_lines_of_one(federation, form):
    register_repeats(federation)
    federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
    source = names = write_files(federation)
    summarize_arguments = ("summarize", "--manifest=files.tsv", "--output=summary", REFERENCE)
    if form == "file_summaries":
        source = [*names, "--summaries"]
        for name in names:
            federation.run_command("summarize", name, REFERENCE)
    elif form == "summary":
        source = ["--summary", "summary"]
        for file_count in (1, len(names)):
            federation.write_table("files.tsv", *names[:file_count])
            federation.run_command(*summarize_arguments)
    for is_withdrawn in (False, True):
        rows = (f"A case {'yes' if is_withdrawn else 'no'}", "B control no", "C control no")
        federation.write_table("sheet.tsv", "sample status withdrawn", *rows)
        federation.add_dataset(*source, *SHEET_OPTIONS, "--replace")
        repeat_until_hot(federation, lambda flag=is_withdrawn: check_verdicts(federation, flag), ["chr1:1000-2000"])


def test_two_lines_without_genotypes_can_be_one_haplotype(federation):
    register_repeats(federation)
    indels = [create_indel(3000, True), create_indel(3000, True, offset=9), create_indel(4000, True)]
    records = [f"chr1 {position} . {reference} {alternate} . PASS ." for position, reference, alternate in indels]
    federation.add_dataset(federation.write_vcf("sites", "", records))
    assert [get_indel_verdict(federation, position) for position in (3000, 4000)] == [RELATED, "absent"]
