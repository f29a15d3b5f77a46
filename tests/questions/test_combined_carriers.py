"""`combine: all` is not absent beside somebody who may carry an entry that others are counted for."""

import pytest
from support.simple_gene import HEADER_LINES, create_snv, format_record, format_variant, get_verdict, register_gene


@pytest.mark.parametrize(
    ("spans", "expected"),
    [([(20_300, 24_000), (24_500, 28_500), (29_000, 31_800)], ["related_variants"]), ([], "absent")],
)
def test_deletion_in_segments_beside_its_exact_call(federation, spans, expected):
    snv = create_snv(register_gene(federation, 50_000), 5050)
    records = [format_record((20_000, "N", "<DEL>"), "0/1 0/0", info="END=32000")]
    records += [format_record((start, "N", "<DEL>"), "0/0 0/1", info=f"END={end}") for start, end in spans]
    small_name = federation.write_vcf("small", "A B", [format_record(snv, "0/0 0/1")])
    federation.add_dataset(small_name, federation.write_vcf("cnv", "A B", records, HEADER_LINES))
    variants = [format_variant(snv), "chr1:20000:N:<DEL> END=32000"]
    assert get_verdict(federation, variants=variants, combine="all") == expected


@pytest.mark.parametrize("uncounted_people", ["A U", "U"])
def test_person_with_an_unknown_value_on_a_line_without_genotypes(federation, uncounted_people):
    """A carries the first SNV. U has no status, carries the second, and is on a line of the first."""
    sequence = register_gene(federation)
    first, second, other = (create_snv(sequence, position) for position in (3000, 4000, 5000))
    names = [federation.write_vcf("calls", "A U", [format_record(first, "0/1 0/0"), format_record(second, "0/0 0/1")])]
    count = len(uncounted_people.split())
    records = [
        format_record(first, " ".join(["20"] * count), keys="DP"),
        format_record(other, " ".join(["0/1"] * count)),
    ]
    names.append(federation.write_vcf("uncounted", uncounted_people, records, HEADER_LINES))
    federation.write_table("sheet.tsv", "sample status", "A affected", "U ")
    federation.add_dataset(*names, "--samples=sheet.tsv", "--queryable-columns=status", "--min-cohort-size=1")
    request = {"variants": [format_variant(first), format_variant(second)], "people": {"status": ["affected"]}}
    document = federation.run_query(**request, combine="all")
    assert document["result"]["verdict_reasons"] == ["related_variants"]
    assert [site["exists"] for site in document["sites"]] == [None]
