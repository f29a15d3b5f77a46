"""Rows that are answered for their rsID, although their change is another variant."""

import pytest
from known_bugs.harness import check_promise, mark_known_bug

UNCOMPARED = mark_known_bug("input-28: a change on an unversioned transcript or under an unknown title is not compared")


@pytest.mark.parametrize(
    ("title", "change"),
    [
        ("HGVSc", "NM_000001.2:c.8C>T"),
        ("HGVS cDNA", "NM_000001.2:c.8C>T"),
        pytest.param("HGVSc", "NM_000001:c.8C>T", marks=UNCOMPARED),
        pytest.param("Finding", "NM_000001.2:c.8C>T", marks=UNCOMPARED),
    ],
)
def test_change_that_contradicts_the_identifier_is_refused(client, tmp_path, title, change):
    path = tmp_path / "list.csv"
    path.write_text(f"rsID,{title}\nrs11,\nrs11,\nrs11,\nrs11,{change}\n")
    entries = client.count(client.read_variants(path, assembly="GRCh38"), assembly="GRCh38")["variants"]
    assert entries[0]["verdict"] == "present"
    check_promise("error" in entries[-1], entries[-1])
