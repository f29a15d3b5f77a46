"""A list is not answered for another question than its own, and no name in it is sent."""

import fedvar
import pytest


def parse_list(federation, *lines):
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        return client.read_variants(federation.write_table("list.tsv", *lines), assembly="GRCh38")


def test_name_in_the_gene_column(federation):
    entries = parse_list(federation, "Gene cDNA", "KIT c.7A>G", "SURNAME c.7A>G")
    assert "SURNAME" not in str(entries)


def test_indel_near_its_position_on_another_assembly(federation):
    lines = ["Variant GRCh37_location", "1-500-GCA-G 1:580"]
    assert parse_list(federation, *lines, "1-700-A-G 1:780") == ["1-500-GCA-G", "1-700-A-G"]
    # Alone, the row can also be one indel of GRCh37 at both ends of a repeat.
    with pytest.raises(fedvar.ApiError, match="columns='GRCh37_location=ROLE'"):
        parse_list(federation, *lines)


def test_second_variant_with_a_legacy_name(federation):
    with pytest.raises(fedvar.ApiError, match="columns='Maternal=ROLE'"):
        parse_list(federation, "Gene Paternal Maternal", "CFTR c.1624G>T F508del", "CFTR c.350G>A 1677delTA")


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
    with (
        fedvar.Client(federation.service.urls, federation.service.token) as client,
        pytest.raises(fedvar.ApiError, match=r"columns='.*(Finding|2)=ROLE'"),
    ):
        client.read_variants(path, assembly="GRCh38")
