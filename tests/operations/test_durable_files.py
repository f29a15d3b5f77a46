"""Commands and coordinators sync each file that they write, and its directory."""

import re
import subprocess
from pathlib import Path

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
POSITION_SYNC_LOGGER = r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int fsync(int descriptor) {
    return faccessat(descriptor, "position-1", F_OK, 0) == 0 && dprintf(2, "synced its name\n") < 0 ? -1 : 0;
}

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return -1;
    return strstr(path, "/position-1") && dprintf(2, "synced its content\n") < 0 ? -1 : 0;
}
"""


def build_library(path, source):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, "-xc", "-"], input=source, text=True, check=True)
    return path


def test_coordinator_syncs_the_name_of_its_position_before_the_first_position(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(build_library(tmp_path / "sync_logger.so", POSITION_SYNC_LOGGER)))
    with start_federation(tmp_path) as federation:
        (coordinator,) = federation.get_nodes("coordinator")
        syncs = re.findall(r"synced its (\w+)", Path(coordinator["log_path"]).read_text())
    assert syncs[0] == "name" and "content" in syncs


def test_commands_sync_the_directory_last(tmp_path, monkeypatch):
    library, output_directory = build_library(tmp_path / "sync_logger.so", SYNC_LOGGER), tmp_path / "output"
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
