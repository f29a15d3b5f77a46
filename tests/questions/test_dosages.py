"""`min_dosage` together with `people` and with half calls."""

import pytest
from support.known_bugs import check_promise
from support.simple_gene import HEADER_LINES, create_snv, format_record, get_verdict, list_people, register_gene
from support.sources import write_sources

RELATED = ["related_variants"]
TWO_ALLELES = {"gene": "GENE1", "feature": "cds", "min_dosage": 2}


def test_people_with_unknown_values_do_not_double_dosages(federation):
    sequence = register_gene(federation)
    calls_by_position = {1050: "0/1 0/1 0/0 0/1 0/1", 2050: "0/1 0/0 0/1 0/1 0/0"}
    records = [format_record(create_snv(sequence, position), calls) for position, calls in calls_by_position.items()]
    federation.write_table("sheet.tsv", "sample status", "P0 affected", "P1 affected", "P2 control", "P3 ", "P4 ")
    name = federation.write_vcf("cohort", list_people(5), records)
    federation.add_dataset(name, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    fields = ("carrier_count", "allele_count", "unknown_value_carrier_count")
    for status, expected in (("affected", [1, 2, 1]), ("control", [0, 0, 1])):
        result = federation.get_result(**TWO_ALLELES, people={"status": [status]})
        assert [result[name] for name in fields] == expected


def test_half_call_may_have_a_second_allele(federation):
    sequence = register_gene(federation)
    records = [
        format_record(create_snv(sequence, 1050), "./1 0/0"),
        format_record(create_snv(sequence, 5000), "0/0 0/1"),
    ]
    federation.add_dataset(federation.write_vcf("cohort", "A B", records))
    assert get_verdict(federation, **TWO_ALLELES) == RELATED
    assert get_verdict(federation, **TWO_ALLELES | {"min_dosage": 3}) == "absent"
    assert get_verdict(federation, region="chr1:4000-6000", min_dosage=2) == "absent"


def test_variant_on_both_haplotypes_may_have_two_copies(federation):
    sequence = register_gene(federation)
    for second_call, expected in (("0|1:1", RELATED), ("1|0:1", "absent")):
        records = [format_record(create_snv(sequence, 1050), call, keys="GT:PS") for call in ("1|0:1", second_call)]
        federation.add_dataset(federation.write_vcf("person", "P", records), "--replace")
        assert get_verdict(federation, **TWO_ALLELES) == expected


def test_haploid_call_with_a_copy_number_is_diploid_on_an_autosome(federation):
    calls = "1:1 1:0 2:3 0:2 ./1:1"
    records = [
        format_record((5000, "N", "<DEL>,<DUP>"), calls, keys="GT:CN", info="END=9000", contig=contig)
        for contig in ("chr1", "chrX", "chrY")
    ]
    federation.add_dataset(federation.write_vcf("segments", list_people(5), records, HEADER_LINES))
    names = ("carrier_count", "allele_count", "homozygous_count", "hemizygous_count", "allele_number")
    for contig, expected in (
        ("chr1", [[3, 4, 1, 0, 9], [1, 1, 0, 0, 9]]),
        ("chrX", [[3, 3, 0, 1, 8], [1, 1, 0, 0, 8]]),
        ("chrY", [[3, 3, 0, 2, 5], [1, 1, 0, 1, 5]]),
    ):
        rows = federation.get_result(kind="records", region=f"{contig}:6000-7000")["records"]
        assert [[row[name] for name in names] for row in rows] == expected
    assert federation.get_result(region="chr1:6000-7000", min_dosage=2)["carrier_count"] == 1


@pytest.mark.parametrize("has_summary", [False, True])
def test_copy_number_call_that_leaves_the_dosage_open_is_inconclusive(federation, has_summary):
    """A case has the contig, the first person's GT:CN, `min_dosage`, and the verdicts for the loss and the gain."""
    cases = [
        ("chr1", "1:.", 1, "present absent"),
        ("chr1", "1:.", 2, "inconclusive absent"),
        ("chr1", "2:.", 2, "absent inconclusive"),
        ("chr1", "./.:3", 2, "absent absent"),
        ("chr1", "./.:4", 2, "absent inconclusive"),
        ("chrX", "1:.", 2, "present absent"),
        ("chrX", "./.:1", 1, "inconclusive absent"),
        ("chrY", "./.:1", 1, "absent absent"),
    ]
    positions = range(5_000_000, 6_000_000, 100_000)
    records = [
        format_record(
            (start, "N", "<DEL>,<DUP>"), f"{call} 0/0:2", keys="GT:CN", info=f"END={start + 4000}", contig=contig
        )
        for (contig, call, *_), start in zip(cases, positions, strict=False)
    ]
    arguments = [federation.write_vcf("segments", list_people(2), records, HEADER_LINES)]
    if has_summary:
        manifest = federation.write_table("segments.tsv", *arguments).name
        federation.run_command("summarize", "--manifest", manifest, "--output", "segments-summary")
        arguments = ["--summary", "segments-summary"]
    federation.add_dataset(*arguments)
    for (contig, call, min_dosage, expected), start in zip(cases, positions, strict=False):
        request = {"region": f"{contig}:{start + 1000}-{start + 2000}"} | ({"min_dosage": 2} if min_dosage > 1 else {})
        filters = [{"variant_types": [name], "min_length": 3000} for name in ("DEL", "DUP")]
        verdicts = [federation.get_result(**request, filter=conditions)["verdict"] for conditions in filters]
        assert verdicts == expected.split(), (contig, call, min_dosage)


def test_copy_number_gives_the_ploidy_of_a_haploid_call_on_x(federation):
    calls = {"female": "1:1 2:3 0:2", "male": "1:0 2:2 0:1"}
    record = format_record(
        (5000, "N", "<DEL>,<DUP>"), " ".join(calls.values()), keys="GT:CN", info="END=9000", contig="chrX"
    )
    name = federation.write_vcf("segments", list_people(6), [record], HEADER_LINES)
    federation.write_table("sheet.tsv", "sample sex", *(f"P{index} {list(calls)[index // 3]}" for index in range(6)))
    for options in ([], ["--samples=sheet.tsv", "--sex-column=sex"]):
        federation.add_dataset(name, "--replace", *options)
        rows = federation.get_result(kind="records", region="chrX:6000-7000")["records"]
        names = ("carrier_count", "allele_count", "hemizygous_count", "allele_number")
        assert [[row[name] for name in names] for row in rows] == [[2, 2, 1, 9]] * 2
        assert federation.get_result(region="chrX:6000-7000", min_dosage=2)["carrier_count"] == 2


def test_male_repeat_expansion_on_x_is_hemizygous(federation):
    record = format_record((5000, "N", "<CNV:TR>"), "1:3 0/0:2", keys="GT:CN", info="END=9000", contig="chrX")
    federation.write_table("sheet.tsv", "sample sex", "P0 male", "P1 female")
    name = federation.write_vcf("segments", list_people(2), [record], HEADER_LINES)
    for options in ([], ["--samples=sheet.tsv", "--sex-column=sex"]):
        federation.add_dataset(name, "--replace", *options)
        assert federation.get_result(variant="chrX:5000:N:<CNV:TR>")["hemizygous_count"] == 1


def test_sex_decides_the_ploidy_that_a_copy_number_leaves_open(federation):
    """P0 and P1 are male. Without the sexes, a gain to CN 3 is heterozygous, and CN 0 is hemizygous."""
    calls_by_position = {3_000_000: "2:3 0:1 0:2 0:2", 3_010_000: "0:1 0:1 2:3 0:2", 3_020_000: "0:1 0:1 1:0 0:2"}
    records = [
        format_record((position, "N", "<DEL>,<DUP>"), calls, keys="GT:CN", info=f"END={position + 4000}", contig="chrX")
        for position, calls in calls_by_position.items()
    ]
    federation.write_table("sheet.tsv", "sample sex", "P0 male", "P1 male", "P2 female", "P3 female")
    names = ("allele_count", "homozygous_count", "hemizygous_count", "allele_number")
    # Each has the counts of `names` for the carried ALT, and the alleles of the people who meet `min_dosage` 2.
    expected_by_options = {
        ("--samples=sheet.tsv", "--sex-column=sex"): [[1, 0, 1, 6, 1], [1, 0, 0, 6, 0], [2, 1, 0, 6, 2]],
        (): [[1, 0, 0, 7, 0], [1, 0, 0, 6, 0], [1, 0, 1, 5, 1]],
    }
    for source in write_sources(federation, [federation.write_vcf("segments", list_people(4), records, HEADER_LINES)]):
        for options, expected_counts in expected_by_options.items():
            federation.add_dataset(*source, "--replace", *(options or ["--samples=none"]))
            for position, expected in zip(calls_by_position, expected_counts, strict=True):
                region = f"chrX:{position + 1000}-{position + 2000}"
                [row] = federation.get_result(kind="records", region=region)["records"]
                biallelic_count = federation.get_result(region=region, min_dosage=2)["allele_count"]
                assert [*(row[name] for name in names), biallelic_count] == expected, (source, options, position)
                assert federation.get_result(region=region)["allele_count"] == expected[0]
                result = federation.get_result(variant=f"chrX:{position}:N:{row['alt']}")
                assert [result[name] for name in names] == expected[:-1]


def format_structural_records(*alleles):
    """Each of `alleles` has a position, an ALT, an end or `None`, and a call."""
    return [
        format_record((position, "N", alternate), call, info=f"END={end}" if end else ".")
        for position, alternate, end, call in alleles
    ]


def test_calls_that_can_be_one_structural_variant_do_not_add_up(federation):
    sequence = register_gene(federation, 100_000)
    first_records = format_structural_records(
        (5800, "<DEL>", 6700, "0/1"),
        (10_000, "N[chr1:17001[", None, "0/1"),
        (17_001, "]chr1:10000]N", None, "0/1"),
        (20_000, "<INS>", None, "0/1"),
        (30_000, "<DEL>", 31_000, "0/1"),
        (31_101, "<DEL>", 32_000, "0/1"),
        (40_000, "<DEL>,<DUP>", 41_000, "1/2"),
        (50_000, "<DEL>", 51_000, "0/1"),
        (60_000, "<DEL>", 61_000, "1/1"),
    )
    insertions = ",".join(sequence[69_999] + base * length for base, length in (("C", 60), ("C", 90)))
    first_records.append(format_record((70_000, sequence[69_999], insertions), "1/2"))
    second_records = format_structural_records((5750, "<DEL>", 6760, "0/1"), (20_010, "<INS:ME>", None, "0/1"))
    second_records.append(format_record(create_snv(sequence, 50_500), "0/1"))
    second_records += format_structural_records((60_010, "<DEL>", 61_010, "0/1"))
    records_by_name = {"first": first_records, "second": second_records}
    names = [federation.write_vcf(name, "P", records, HEADER_LINES) for name, records in records_by_name.items()]
    federation.write_table("files.tsv", *names)
    federation.run_command("summarize", "--manifest=files.tsv", "--output=summary", "--reference=reference.fa")
    for source in (names, ["--summary", "summary"]):
        federation.add_dataset(*source, "--replace")
        for start in (0, 9500, 19_500):
            assert get_verdict(federation, region=f"chr1:{start + 1}-{start + 9000}", min_dosage=2) == RELATED
        for start in (29_500, 39_500, 49_500, 59_500, 69_500):
            assert get_verdict(federation, region=f"chr1:{start}-{start + 9000}", min_dosage=2) == "present", start
        verdicts = [get_verdict(federation, region="chr1:1-25000", min_dosage=dosage) for dosage in (3, 4, 6)]
        assert verdicts == ["present", RELATED, RELATED]


@pytest.mark.known_bug("calls-139", "the calls are taken to differ")
@pytest.mark.parametrize(
    "files",
    [
        [[(5000, 5600, "0/1"), (5600, 6300, "0/1"), (6300, 7000, "0/1")]],
        [[(5000, 7000, "0|1")], [(5004, 7003, "1|0")]],
    ],
    ids=["three segments", "independent phases"],
)
def test_one_heterozygous_deletion_is_not_biallelic(federation, files):
    register_gene(federation)
    names = []
    for index, calls in enumerate(files):
        records = format_structural_records(*((start, "<DEL>", end, call) for start, end, call in calls))
        names.append(federation.write_vcf(f"caller{index}", "P", records, [*HEADER_LINES, f"##source=caller{index}"]))
    federation.add_dataset(*names)
    assert get_verdict(federation, region="chr1:4000-8000") == "present"
    verdict = get_verdict(federation, region="chr1:4000-8000", min_dosage=2)
    check_promise(verdict != "present", verdict)


def test_structural_calls_that_certainly_differ_add_up(federation):
    sequence = register_gene(federation, 100_000)
    records = format_structural_records(
        (5000, "<DEL>", 6500, "0|1"),
        (5200, "<DEL>", 6600, "1|0"),
        (10_000, "<DEL>", 18_000, "0/1"),
        (12_000, "<DEL>", 12_500, "0/1"),
    )
    # The two deletions of this record start on both sides of an edge of the index's bins.
    bases = sequence[32_699:32_900]
    records.append(format_record((32_700, bases, f"{bases[0]}{bases[61:]},{bases[:140]}"), "1/2"))
    records += format_structural_records(
        (45_000, "<DEL>", 46_500, "0|1"),
        (45_200, "<DEL>", 46_600, "0|1"),
        (50_000, "<DUP>", 58_000, "0/1"),
        (52_000, "<INS>", None, "0/1"),
        (60_000, "<DEL>", 68_000, "0/1"),
        (60_050, "<DEL>", 61_000, "0/1"),
    )
    names = [federation.write_vcf("person", "P", records, HEADER_LINES)]
    federation.write_table("files.tsv", *names)
    federation.run_command("summarize", "--manifest=files.tsv", "--output=summary", "--reference=reference.fa")
    for source in (names, ["--summary", "summary"]):
        federation.add_dataset(*source, "--replace")
        regions = [f"chr1:{start}-{start + 9000}" for start in (1, 9500, 30_000, 40_000, 49_500, 59_500)]
        verdicts = [get_verdict(federation, region=region, min_dosage=2) for region in regions]
        assert verdicts == ["present"] * 3 + [RELATED] * 3, source
        for regions in (["chr1:32710-32720", "chr1:32880-32890"], ["chr1:10500-10600", "chr1:12100-12200"]):
            assert get_verdict(federation, regions=regions, min_dosage=2) == "present", source
