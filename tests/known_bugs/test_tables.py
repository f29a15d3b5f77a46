"""Targets files and lists that are misread, and a list that is too large."""

import fedvar
import pytest

from .harness import check_promise, format_snv, mark_known_bug


@mark_known_bug("absent-38: without a track line or a known title, depths that are valid names or scores are targets")
@pytest.mark.parametrize(("first", "second"), [("0", "0"), ("31", "0"), ("A 31", "B 0"), ("A 1 31.2", "B 1 0.0")])
def test_undeclared_depth_of_zero(federation, first, second):
    path = federation.write_vcf("panel", "P1", [format_snv(100)])
    federation.write_table("depths.bed", f"chr1 0 200 {first}", f"chr1 2000 3000 {second}")
    if not federation.is_refused(path, "--targets", "depths.bed", whole_genome=False):
        federation.check_not_absent(variant="chr1-2550-A-G")


@mark_known_bug("input-28: a change under an unknown title is not compared with the row's rsID")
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


@mark_known_bug("input-32: a list with combine is one request, whose body has at most 32 MiB")
def test_combined_list_with_long_entries(federation):
    federation.add_dataset(federation.write_vcf("lab", "P1", [format_snv(100)]))
    entry = "chr1-100-A-G" + " ALSO=NM_000001.2(ABC1):c.1234+56A>G" * 4
    with fedvar.Client(federation.service.urls, federation.service.token) as client:
        assert client.count([entry], combine="any", assembly="GRCh38")
        try:
            client.count([entry] * 220_000, combine="any", assembly="GRCh38")
        except fedvar.ApiError as error:
            assert error.status == 413, error
            check_promise(False, error)
