"""Lists for which another question is answered, or of which a name is sent."""

import fedvar
import pytest
from support.known_bugs import check_promise


def parse_list(federation, *lines):
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        return client.read_variants(federation.write_table("list.tsv", *lines), assembly="GRCh38")


@pytest.mark.known_bug("input-7", "a name of one word in the gene's column is sent")
def test_name_in_the_gene_column(federation):
    entries = parse_list(federation, "Gene cDNA", "KIT c.7A>G", "SURNAME c.7A>G")
    check_promise("SURNAME" not in str(entries), entries)


@pytest.mark.known_bug("input-21", "an indel within 100 bases of its GRCh37 position is taken to be on GRCh37")
def test_indel_near_its_position_on_another_assembly(federation):
    entries = parse_list(federation, "Variant GRCh37_location", "1-500-GCA-G 1:580")
    check_promise(entries == ["1-500-GCA-G"], entries)


@pytest.mark.known_bug("input-46", "a second variant with a legacy name is ignored under an unknown title")
def test_second_variant_with_a_legacy_name(federation):
    entries = parse_list(federation, "Gene Paternal Maternal", "CFTR c.1624G>T F508del", "CFTR c.350G>A 1677delTA")
    check_promise(entries == ["row 2 (several variants)", "row 3 (several variants)"], entries)


@pytest.mark.known_bug("input-28", "a change under an unknown title is not compared with the row's rsID")
@pytest.mark.parametrize(
    "text",
    [
        "rsID,Finding\nrs11,\nrs11,\nrs11,\nrs11,NM_000001.2:c.8C>T\n",
        "rsID,Finding\nrs11,\nrs11,\nrs11,\nrs11,chr17:g.101A>C\n",
        "rs11\t\tSmith\nrs11\t\tSmith\nrs11\tNM_000001.2:c.8C>T\tSmith\n",
    ],
    ids=["transcript", "genomic", "untitled"],
)
def test_change_under_an_unknown_title(federation, tmp_path, text):
    path = tmp_path / "list.csv"
    path.write_text(text)
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        entries = client.read_variants(path, assembly="GRCh38")
    assert entries[0] == "rs11"
    check_promise(entries[-1] != "rs11", entries)
