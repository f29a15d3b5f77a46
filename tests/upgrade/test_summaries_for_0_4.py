"""Version 0.4 reads a summary that requires no feature, because it has the pages and the names that 0.4 wrote."""

import re
import subprocess

import pytest
from test_upgrade import BINARY, open_archive

FILE_NAMES = ["joint", "genome", "structural", "panel", "sites"]
# By archive, each summary of 0.4 with the arguments from which `summarize` wrote it.
SUMMARIES = [
    ("evidence", "joint-summary/00000001.fvs", "--manifest joint-summary.tsv"),
    ("duplicates", "trios/00000001.fvs", "--manifest trios.tsv"),
    *(
        ("cluster", f"file-summaries/{name}.vcf.gz.fvs", f"file-summaries/{name}.vcf.gz --reference reference.fa")
        for name in FILE_NAMES
    ),
]


def find_pages_end(content):
    """Returns the offset of the update state, which follows the pages. The head has it as a MessagePack integer."""
    encoded = re.findall(rb"\xacupdate_state\x82\xa5range\x82\xa5start(.{1,5}?)\xa3end", content, re.S)[-1]
    return int.from_bytes(encoded[1:] or encoded, "big")


def list_field_names(content):
    """Returns the short MessagePack strings of the description and the head that look like the name of a field."""
    start = content.rindex(b"\xa7Dataset" if b"\xa7Dataset" in content else b"\xa4File")
    strings = (match[2][: match[1][0] - 0xA0] for match in re.finditer(rb"([\xa4-\xbf])([a-z_]{4,})", content[start:]))
    return {text for text in strings if b"_" in text}


@pytest.mark.parametrize(("archive", "path", "arguments"), SUMMARIES)
def test_summary_has_the_pages_and_the_names_of_0_4(tmp_path, archive, path, arguments):
    open_archive(tmp_path, f"{archive}-0.4.tar.xz")
    site = tmp_path / "site"
    subprocess.run([BINARY, "summarize", *arguments.split(), "--output", "new"], cwd=site, check=True)
    expected = (site / path).read_bytes()
    content = (site / ("new/00000001.fvs" if "--manifest" in arguments else "new")).read_bytes()
    end = find_pages_end(expected)
    assert end > 16 and content[:end] == expected[:end]
    assert b"\xb1required_features\x90" in content
    expected_names = list_field_names(expected)
    assert len(expected_names) > 20 and expected_names - list_field_names(content) == set()
