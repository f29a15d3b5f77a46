"""A command syncs each file that it writes, and then its directory."""

import subprocess

from support.federation import format_snv, start_federation

SYNC_LOGGER = r"""
#include <stdio.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) < 0 || dprintf(2, "fsync %s\n", path) < 0 ? -1 : 0;
}
"""


def test_commands_sync_the_directory_last(tmp_path, monkeypatch):
    library, output_directory = tmp_path / "sync_logger.so", tmp_path / "output"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SYNC_LOGGER, text=True, check=True)
    output_directory.mkdir()
    (output_directory / "backup").touch()
    (tmp_path / "link").symlink_to(output_directory / "backup")
    with start_federation(tmp_path) as federation:
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        query_id = federation.run_query(kind="records", region="chr1")["id"]
        monkeypatch.setenv("LD_PRELOAD", str(library))
        for arguments in [
            ("admin", "backup", "link"),
            ("query", "--id", query_id, "--output", "output/rows.tsv"),
            ("certificates", "--directory", "output"),
        ]:
            lines = federation.run_command(*arguments).stderr.splitlines()
            *_, file_path, directory_path = (line.removeprefix("fsync ") for line in lines if line.startswith("fsync "))
            assert file_path.startswith(f"{output_directory}/") and directory_path == str(output_directory), arguments
    assert (tmp_path / "link").is_symlink() and (tmp_path / "link").stat().st_size > 0
