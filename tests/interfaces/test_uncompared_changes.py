"""A row whose rsID is queried is refused if its change is another variant."""

import pytest


@pytest.mark.parametrize("title", ["HGVSc", "HGVS cDNA"])
@pytest.mark.parametrize("prefix", ["NM_000001.2:", "NM_000001:", "NM_000001.1(ABC1):", "ABC1 ", "ABCC1X:", ""])
def test_change_that_contradicts_the_identifier_is_refused(client, tmp_path, title, prefix):
    path = tmp_path / "list.csv"
    rows = ["rs11,"] * 9 + [f"rs11,{prefix}{change}" for change in ("c.7A>G", "c.7A>C", "c.8C>T", "c.8G>T")]
    path.write_text("\n".join([f"rsID,{title}", *rows]))
    entries = client.count(client.read_variants(path, assembly="GRCh38"), assembly="GRCh38")["variants"]
    assert [entry.get("verdict") for entry in entries[:-3]] == ["present"] * 10
    assert [entry.get("error", {}).get("code") for entry in entries[-3:]] == ["ambiguous_variant"] * 3
