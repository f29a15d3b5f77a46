"""Lists for which another question is answered, or of which a name is sent."""

import fedvar

from .harness import check_promise, mark_known_bug


def parse_list(federation, *lines):
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        return client.read_variants(federation.write_table("list.tsv", *lines), assembly="GRCh38")


@mark_known_bug("input-7: a name of one word in the gene's column is sent")
def test_name_in_the_gene_column(federation):
    entries = parse_list(federation, "Gene cDNA", "KIT c.7A>G", "SURNAME c.7A>G")
    check_promise("SURNAME" not in str(entries), entries)


@mark_known_bug("input-21: an indel within 100 bases of its GRCh37 position is taken to be on GRCh37")
def test_indel_near_its_position_on_another_assembly(federation):
    entries = parse_list(federation, "Variant GRCh37_location", "1-500-GCA-G 1:580")
    check_promise(entries == ["1-500-GCA-G"], entries)


@mark_known_bug("input-46: a second variant with a legacy name is ignored under an unknown title")
def test_second_variant_with_a_legacy_name(federation):
    entries = parse_list(federation, "Gene Paternal Maternal", "CFTR c.1624G>T F508del", "CFTR c.350G>A 1677delTA")
    check_promise(entries == ["row 2 (several variants)", "row 3 (several variants)"], entries)
