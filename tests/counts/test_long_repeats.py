"""A person is called for an indel in a repeat only if they are at each of its bases, however long it is."""

import random

import pytest
from support.hot_blocks import repeat_until_hot
from support.simple_gene import (
    HEADER_LINES,
    create_snv,
    format_record,
    format_variant,
    get_verdict,
    list_people,
    register_gene,
)

REFERENCE = "--reference=reference.fa"
SHEET_OPTIONS = ("--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
BASE_COUNT = 30_000
GENOME_COUNT, COHORT_SIZE = 12, 8
LONG_UNIT = "ACGGTCATTGCAAGTCCGATAGGCTTAACGCGCAG"
# The anchor's position, the unit and the length of each repeat. One crosses an edge of the index's bins.
REPEATS = [
    (3000, "CAG", 120),
    (5000, "A", 63),
    (7000, "A", 65),
    (9000, LONG_UNIT, 70),
    (12_000, "GA", 900),
    (16_300, "CAG", 300),
]


def register_repeats(federation):
    """Returns the sequence, and each repeat's deletion and insertion with the first and the last affected base."""
    indels, replacements = {}, []
    for position, unit, length in REPEATS:
        replacements.append((position, "T" + (unit * length)[:length] + "T"))
        indels[position, "T" + unit, "T"] = (position + 1, position + length)
        indels[position, "T", "T" + unit] = (position, position + length + 1)
    return register_gene(federation, BASE_COUNT, replacements), indels


def format_block(sequence, start, end, depth):
    return format_record((start, sequence[start - 1], "<NON_REF>"), f"0/0:{depth}", keys="GT:DP", info=f"END={end}")


@pytest.mark.parametrize("gap_start", [3021, 3081])
def test_person_without_reads_in_a_part_of_a_repeat_is_missing(federation, gap_start):
    sequence = register_repeats(federation)[0]
    blocks = [(1, gap_start - 1, 30), (gap_start, gap_start + 39, 0), (gap_start + 40, BASE_COUNT, 30)]
    records = [format_block(sequence, *block) for block in blocks]
    federation.add_dataset(federation.write_vcf("genome", "P1", records, HEADER_LINES))
    result = federation.get_result(variant="chr1:3000:TCAG:T")
    assert (result["verdict"], result["missing_sample_count"]) == ("inconclusive", 1)


def write_files(federation, generator, sequence, indels):
    """Returns the names of gVCFs and of a cohort's file. Returns also, by person, the missing bases and the indels that
    the person carries."""
    names, people = [], []
    for index in range(GENOME_COUNT):
        # Many gaps beside the repeats give a summary many pages.
        gaps = {base for base in range(2, BASE_COUNT) if generator.random() < 0.08}
        gaps -= {base for start, end in indels.values() for base in range(start - 1, end + 1)}
        own_indel = generator.choice(list(indels))
        for position, _, length in REPEATS:
            offset = generator.choice(
                [None, length + 1, length, generator.randint(50, length), generator.randint(64, length + 1)]
            )
            gaps |= {position + offset} if offset else set()
        records, start = [], 1
        for position in sorted({*gaps, own_indel[0], BASE_COUNT + 1}):
            records += [format_block(sequence, start, position - 1, 30)] * (start < position)
            records += [format_record(own_indel, "0/1:30", keys="GT:DP")] * (position == own_indel[0])
            start = position + (len(own_indel[1]) if position == own_indel[0] else 1)
        names.append(federation.write_vcf(f"P{index}", f"P{index}", records, HEADER_LINES))
        people.append((gaps, own_indel))
    records, missing_bases = [], [set() for _ in range(COHORT_SIZE)]
    for position in sorted(position + offset for position, _, length in REPEATS for offset in (length, length + 1)):
        calls = [generator.choice(["0/0", "0/0", "0/0", "./."]) for _ in missing_bases]
        records.append(format_record((position, sequence[position - 1], "C"), " ".join(calls)))
        for bases, call in zip(missing_bases, calls, strict=True):
            bases.update([position] * (call == "./."))
    names.append(federation.write_vcf("cohort", list_people(COHORT_SIZE, "C"), records, HEADER_LINES))
    return names, people + [(bases, None) for bases in missing_bases]


def is_missing(person, indel, bases):
    missing_bases, own_indel = person
    return own_indel != indel and any(bases[0] <= base <= bases[1] for base in missing_bases)


def check_counts(federation, indels, people_by_index):
    """The dataset `other` has one further person, who is a control and carries each of `indels`."""
    variants = list(map(format_variant, indels))

    def count_missing_people(status=None):
        people = [person for index, person in people_by_index.items() if status in (None, get_status(index))]
        return [sum(is_missing(person, *entry) for person in people) for entry in indels.items()]

    def check_results(results, expected_counts, person_count):
        assert [result["missing_sample_count"] for result in results] == expected_counts
        totals = {
            sum(result[f"{name}_sample_count"] for name in ("called", "missing", "unlisted")) for result in results
        }
        assert totals == {person_count}

    def list_rows(regions, **options):
        rows = [
            row
            for region in regions
            for row in federation.get_result(kind="records", region=region, **options)["records"]
        ]
        rows_by_variant = {(row["position"], row["ref"], row["alt"]): row for row in rows}
        return [rows_by_variant[indel] for indel in indels]

    def check_everybody():
        expected = (count_missing_people(), len(people_by_index) + 1)
        check_results([federation.get_result(variant=variant) for variant in variants], *expected)
        check_results(federation.get_result(variants=variants)["variants"], *expected)
        check_results(list_rows(["chr1:1-20000"]), *expected)
        # The regions end at the anchors, and start at the ends of the repeats.
        check_results(list_rows(f"chr1:{position - 9}-{position}" for position, *_ in REPEATS), *expected)
        check_results(
            list_rows(f"chr1:{start + length}-{start + length + 9}" for start, _, length in REPEATS), *expected
        )

    repeat_until_hot(federation, check_everybody, ["chr1:1000-2000"])
    control_count = 1 + sum(get_status(index) == "control" for index in people_by_index)
    expected, controls = (count_missing_people("control"), control_count), {"status": ["control"]}
    check_results(federation.get_result(variants=variants, people=controls)["variants"], *expected)
    check_results(list_rows(["chr1:1-20000"], people=controls), *expected)
    groups = [federation.get_result(variant=variant, group_by=["status"])["groups"] for variant in variants]
    check_results([group for entry in groups for group in entry if group["values"]["status"] == "control"], *expected)


def get_status(person_index):
    return "case" if person_index % 2 else "control"


def write_sheet(federation, withdrawn_indexes=()):
    names = [*list_people(GENOME_COUNT).split(), *list_people(COHORT_SIZE, "C").split()]
    rows = [
        f"{name} {get_status(index)} {'yes' if index in withdrawn_indexes else 'no'}"
        for index, name in enumerate(names)
    ]
    federation.write_table("sheet.tsv", "sample status withdrawn", *rows)


def add_other_dataset(federation, indels):
    federation.write_table("other.tsv", "sample status", "O control")
    name = federation.write_vcf("other", "O", [format_record(indel, "0/1") for indel in indels])
    federation.add_dataset(name, "--samples=other.tsv", *SHEET_OPTIONS[1:], dataset_id="other")


@pytest.mark.parametrize("form", ["files", "file_summaries", "summary", "resident_counts"])
def test_counts_use_every_affected_base(federation, form):
    sequence, indels = register_repeats(federation)
    settings = {"cache_ttl_s": 600, "resident": "counts" if form == "resident_counts" else "keys"}
    federation.service.administer("PATCH", "/v1/sites/a", settings)
    names, people = write_files(federation, random.Random(form), sequence, indels)
    add_other_dataset(federation, indels)
    write_sheet(federation)
    source, summarize_arguments = names, ("summarize", "--manifest=files.tsv", "--output=summary")
    if form == "file_summaries":
        source = [*names, "--summaries"]
        for name in names:
            federation.run_command("summarize", name, REFERENCE)
    elif form != "files":
        source = ["--summary", "summary"]
        for file_count in (5, len(names)):
            federation.write_table("files.tsv", *names[:file_count])
            federation.run_command(*summarize_arguments, REFERENCE)
    federation.add_dataset(*source, *SHEET_OPTIONS)
    people_by_index = dict(enumerate(people))
    check_counts(federation, indels, people_by_index)

    withdrawn_indexes = [0, 3, GENOME_COUNT]
    write_sheet(federation, withdrawn_indexes)
    federation.add_dataset(*source, *SHEET_OPTIONS, "--replace")
    for index in withdrawn_indexes:
        del people_by_index[index]
    check_counts(federation, indels, people_by_index)
    if form == "summary":
        # An update that reads no file has no reference.
        federation.run_command(*summarize_arguments, "--samples=sheet.tsv")
        federation.add_dataset(*source, *SHEET_OPTIONS, "--replace")
        check_counts(federation, indels, people_by_index)


def test_combination_needs_a_person_who_is_called_in_the_whole_repeat(federation):
    sequence = register_repeats(federation)[0]
    records_by_person = {
        "A": [format_block(sequence, 1, 3099, 30), format_block(sequence, 3101, BASE_COUNT, 30)],
        "B": [format_block(sequence, 1, 3999, 30), format_block(sequence, 4001, BASE_COUNT, 30)],
    }
    federation.add_dataset(
        *(federation.write_vcf(name, name, records, HEADER_LINES) for name, records in records_by_person.items())
    )
    variants = ["chr1:3000:TCAG:T", format_variant(create_snv(sequence, 4000))]
    assert get_verdict(federation, variants=variants, combine="all") == ["no_genotypes"]


@pytest.mark.parametrize("has_summary", [False, True])
def test_verdict_needs_every_base_where_counts_use_the_first(federation, has_summary):
    """A substitution of 200 bases, and a deletion in a repeat of 12 kb."""
    sequence = register_gene(federation, BASE_COUNT, [(10_000, "T" + "CAG" * 4000 + "T")])
    substitution = (5000, sequence[4999:5199], sequence[4999:5199].translate(str.maketrans("ACGT", "CATG")))
    variants = [format_variant(substitution), "chr1:10000:TCAG:T"]
    for name, depth, expected in (("gaps", 0, ["no_genotypes"]), ("whole", 30, "absent")):
        blocks = [
            (1, 5149, 30),
            (5150, 5150, depth),
            (5151, 20_999, 30),
            (21_000, 21_000, depth),
            (21_001, BASE_COUNT, 30),
        ]
        source = [federation.write_vcf(name, "P1", [format_block(sequence, *block) for block in blocks], HEADER_LINES)]
        if has_summary:
            federation.write_table("files.tsv", *source)
            federation.run_command("summarize", "--manifest=files.tsv", f"--output={name}", REFERENCE)
            source = ["--summary", name]
        federation.add_dataset(*source, "--replace")

        def check_verdicts(expected=expected):
            for kind in ("exists", "count"):
                assert [get_verdict(federation, kind=kind, variant=variant) for variant in variants] == [expected] * 2

        federation.service.administer("PATCH", "/v1/sites/a", {"cache_ttl_s": 600})
        repeat_until_hot(federation, check_verdicts, ["chr1:1000-2000"])
