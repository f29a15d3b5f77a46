"""A spelled indel is not absent beside a structural record that can be the same allele."""

from support.simple_gene import HEADER_LINES, create_snv, format_record, format_variant, get_verdict, register_gene

RELATED = ["related_variants"]


def list_sources(federation, sequence, records):
    small_records = [format_record(create_snv(sequence, position), "0/1") for position in (100, 9900)]
    names = [federation.write_vcf("small", "P", small_records), federation.write_vcf("sv", "P", records, HEADER_LINES)]
    federation.write_table("files.tsv", *names)
    federation.run_command("summarize", "--manifest=files.tsv", "--output=summary", "--reference=reference.fa")
    return [names, ["--summary", "summary"]]


def get_deletion_verdict(federation, sequence, position, length):
    variant = (position, sequence[position - 1 : position + length], sequence[position - 1])
    return get_verdict(federation, variant=format_variant(variant))


def test_short_deletion_is_related_to_its_breakends(federation):
    sequence = register_gene(federation)
    mates = [(6020, "N", "N[chr1:6057["), (6057, "N", "]chr1:6020]N")]
    for source in list_sources(federation, sequence, [format_record(mate, "0/1") for mate in mates]):
        federation.add_dataset(*source, "--replace")
        assert [get_deletion_verdict(federation, sequence, 6020, length) for length in (36, 3)] == [RELATED, "absent"]
        assert get_verdict(federation, variant=format_variant(create_snv(sequence, 6030))) == "absent"


def test_indel_in_a_repeat_is_related_to_an_allele_of_that_locus(federation):
    sequence = register_gene(federation, replacements=[(5000, "T" + "CAG" * 80 + "T")])
    records = [format_record((5000, "T", "<STR92>"), "0/1", info="END=5240")]
    for source in list_sources(federation, sequence, records):
        federation.add_dataset(*source, "--replace")
        for unit_count in (1, 12, 20):
            assert "related_variants" in get_verdict(federation, variant="chr1:5000:T:T" + "CAG" * unit_count)
            assert "related_variants" in get_deletion_verdict(federation, sequence, 5000, 3 * unit_count)
        assert get_deletion_verdict(federation, sequence, 5260, 3) == "absent"
        assert get_verdict(federation, variant=format_variant(create_snv(sequence, 5100))) == "absent"


def test_allele_of_a_locus_is_related_to_an_indel_in_its_repeat(federation):
    sequence = register_gene(federation, replacements=[(5000, "T" + "CAG" * 31 + "T")])
    records = [
        format_record((5000, "T", "TCAGCAG"), "0/1"),
        format_record((8000, "N", "<DEL>"), "0/1", info="END=9000"),
    ]
    federation.add_dataset(*list_sources(federation, sequence, records)[0])
    assert "related_variants" in get_verdict(federation, variant="chr1:5000:T:<STR33>")


def test_indel_of_a_structural_caller_can_be_one_base_off(federation):
    sequence = register_gene(federation, replacements=[(6018, "ACGT"), (6053, "TTAA"), (7018, "ACGT"), (7038, "TTAA")])
    deletions = [
        (start, sequence[start - 1 : start + length], sequence[start - 1]) for start, length in ((6020, 34), (7020, 20))
    ]
    for source in list_sources(federation, sequence, [format_record(deletion, "0/1") for deletion in deletions]):
        federation.add_dataset(*source, "--replace")
        queries = ((6019, 35), (6019, 32), (6060, 34), (7019, 20))
        assert [get_deletion_verdict(federation, sequence, *query) for query in queries] == [RELATED, *["absent"] * 3]


def test_filter_of_short_variants_keeps_another_placement_of_a_short_symbolic_allele(federation):
    sequence = register_gene(federation, replacements=[(5000, "T" + "CAG" * 31 + "T")])
    records = [format_record((5000, "T", "<DEL>"), "0/1", info="END=5030")]
    for source in list_sources(federation, sequence, records):
        federation.add_dataset(*source, "--replace")
        verdicts = [
            get_verdict(federation, region="chr1:5060-5070", filter={"max_length": limit}) for limit in (49, 29)
        ]
        assert verdicts == [RELATED, "absent"]
