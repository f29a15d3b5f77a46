"""`fedvar summarize` makes no version from a damaged or stale part."""

from support.federation import format_snv

SUMMARIZE = ["summarize", "--manifest", "files.tsv", "--output", "summary"]


def test_damaged_part_is_refused(federation):
    federation.write_table("files.tsv", federation.write_vcf("P1", "P1", map(format_snv, range(10, 2000, 10))))
    federation.run_command(*SUMMARIZE, "--part", "1/1")
    for pattern in ("*.run", "*.part"):
        (path,) = (federation.directory / "summary/.parts").rglob(pattern)
        content = path.read_bytes()
        for offset in range(0, len(content), len(content) // 12):
            path.write_bytes(content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1 :])
            process = federation.run_command(*SUMMARIZE, "--merge", check=False)
            assert process.returncode != 0 and "again" in process.stderr, (pattern, offset)
        path.write_bytes(content)
    federation.run_command(*SUMMARIZE, "--merge")


def test_part_that_has_read_earlier_content_is_refused(federation):
    def write_file(carried_position):
        positions = range(1000, 1_000_000, 100)
        records = [format_snv(position, "0/1" if position == carried_position else "0/0") for position in positions]
        return federation.write_vcf("P1", "P1", records, compression_level=0)

    federation.write_table("files.tsv", write_file(1000))
    federation.run_command(*SUMMARIZE, "--part", "2/2")
    write_file(990_000)
    federation.run_command(*SUMMARIZE, "--part", "1/2")
    assert "other content" in federation.run_command(*SUMMARIZE, "--merge", check=False).stderr
    federation.run_command(*SUMMARIZE, "--part", "2/2")
    federation.run_command(*SUMMARIZE, "--merge")
