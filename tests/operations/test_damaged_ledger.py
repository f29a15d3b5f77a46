"""Repair of the ledger's files at a majority of the voters."""

import re
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.cluster import kill_node, restart_node
from support.federation import start_federation
from support.polling import wait_until

# While FAULT_PATH exists, fails the reads of the second sector of FAULT_INODE, and all reads below FAULT_DIRECTORY
# of the files whose path contains FAULT_EXTENSION, if that is set.
READ_FAULTS = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static ssize_t limit_size(int descriptor, off_t offset, size_t size) {
    char link[64], path[4096] = {0}, *directory = getenv("FAULT_DIRECTORY");
    struct stat status, fault;
    if (fstat(descriptor, &status) || !S_ISREG(status.st_mode) || stat(getenv("FAULT_PATH"), &fault)) return size;
    /* The page cache has what was written during the fault. */
    if (status.st_mtime > fault.st_mtime) return size;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!*directory || readlink(link, path, sizeof path - 1) < 0 || strncmp(path, directory, strlen(directory))
        || (getenv("FAULT_EXTENSION") && !strstr(path, getenv("FAULT_EXTENSION")))) {
        if (status.st_ino != atol(getenv("FAULT_INODE")) || offset >= 8192 || offset + size <= 4096) return size;
        if (offset < 4096) return 4096 - offset;
    }
    errno = EIO;
    return -1;
}

ssize_t read(int descriptor, void *buffer, size_t size) {
    ssize_t limit = limit_size(descriptor, lseek(descriptor, 0, SEEK_CUR), size);
    return limit < 0 ? -1 : syscall(SYS_read, descriptor, buffer, limit);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off_t offset) {
    ssize_t limit = limit_size(descriptor, offset, size);
    return limit < 0 ? -1 : syscall(SYS_pread64, descriptor, buffer, limit, offset);
}
"""


def damage_journals(node, fraction, is_zeroed, stores=("log", "state")):
    """Flips a bit or zeroes the end of a batch, at about `fraction` of each of the ledger's `stores`."""
    paths = [path for name in stores for path in Path(node["data_directory"]).glob(f"ledger/{name}*/0.jnl")]
    assert len(paths) >= len(stores), paths
    for path in paths:
        content = path.read_bytes()
        # A batch ends with its payload, a tag, a checksum of 8 bytes and the magic.
        offsets = [match.start() - 10 for match in re.finditer(b"FJL", content)]
        offset = offsets[int(len(offsets) * fraction)]
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(14) if is_zeroed else bytes([content[offset] ^ 4]))


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_majority_with_disjoint_damage(tmp_path, is_zeroed):
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        service, nodes = federation.service, federation.get_nodes("coordinator")
        kill_node(nodes[2])
        for index in range(20):
            federation.run_command("admin", "assembly", "add", f"other-{index}", "--allow-missing-reference")
        for node in [*nodes[:2], *federation.get_nodes("worker")]:
            kill_node(node)
        damage_journals(nodes[0], 0.4, is_zeroed)
        damage_journals(nodes[1], 0.6, is_zeroed)
        for node in nodes:
            stack.enter_context(restart_node(node))
        wait_until(lambda: service.send_request("GET", "/v1/assemblies/other-19").status != 503)
        for index in range(20):
            assert service.send_request("GET", f"/v1/assemblies/other-{index}").status == 200


@pytest.mark.slow
def test_repair_does_not_stop_at_the_end_of_a_lagging_log(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        service, (current, lagging, restored) = federation.service, federation.get_nodes("coordinator")
        kill_node(restored)
        shutil.copytree(restored["data_directory"], tmp_path / "copy")
        with restart_node(restored):
            for index in range(20):
                if index == 10:
                    kill_node(lagging)
                federation.run_command("admin", "assembly", "add", f"other-{index}", "--allow-missing-reference")
            for node in [current, *federation.get_nodes("worker")]:
                kill_node(node)
        for node, name in [(lagging, b"other-5"), (current, b"other-12")]:
            damage_journals(node, 0.4, False, ["state"])
            path = Path(node["data_directory"]) / "ledger/log/0.jnl"
            assert name in path.read_bytes()
            path.write_bytes(path.read_bytes().replace(name, name.upper()))
        shutil.rmtree(restored["data_directory"])
        (tmp_path / "copy").rename(restored["data_directory"])
        for node in (current, lagging, restored):
            stack.enter_context(restart_node(node))
        wait_until(lambda: b"--force-new-cluster" in service.send_request("GET", "/v1/assemblies/other-19").data)
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            assert service.send_request("GET", "/v1/assemblies/other-19").status == 503
            time.sleep(0.2)


def compile_read_faults(directory):
    library = directory / "read_faults.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=READ_FAULTS, text=True, check=True)
    return library


@pytest.mark.slow
def test_unreadable_sector_is_repaired_and_an_unreadable_disk_keeps_its_stores(tmp_path, monkeypatch):
    library, fault_path = compile_read_faults(tmp_path), tmp_path / "fault"
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        service, nodes = federation.service, federation.get_nodes("coordinator")
        for index in range(20):
            federation.run_command("admin", "assembly", "add", f"other-{index}", "--allow-missing-reference")
        for node in [*nodes, *federation.get_nodes("worker")]:
            kill_node(node)
        directories = [Path(node["data_directory"], "ledger").resolve() for node in nodes]
        inodes = [next(directory.glob("state-*/0.jnl")).stat().st_ino for directory in directories]
        # The open files keep their inodes from being reused.
        for directory in directories:
            stack.enter_context(next(directory.glob("state-*/0.jnl")).open())
        fault_path.touch()
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAULT_PATH", str(fault_path))
        for index in (2, 1, 0):
            monkeypatch.setenv("FAULT_INODE", str(inodes[index]))
            monkeypatch.setenv("FAULT_DIRECTORY", str(next(directories[index].glob("state-*"))) if index == 2 else "")
            stack.enter_context(restart_node(nodes[index]))
        wait_until(lambda: all(any(directory.glob("damaged-state-*")) for directory in directories[:2]), 240)
        assert not any(directories[2].glob("damaged-*"))
        fault_path.unlink()
        wait_until(lambda: service.send_request("GET", "/v1/assemblies/other-19").status == 200)


@pytest.mark.slow
@pytest.mark.parametrize("readable_stores", ["damaged-*", "damaged-log", "damaged-state-*"])
def test_stores_are_reinstated_when_their_read_errors_end(tmp_path, monkeypatch, readable_stores):
    library, fault_path = compile_read_faults(tmp_path), tmp_path / "fault"
    with start_federation(tmp_path) as federation:
        service, (node,) = federation.service, federation.get_nodes("coordinator")
        for other in [node, *federation.get_nodes("worker")]:
            kill_node(other)
        directory = Path(node["data_directory"], "ledger").resolve()
        fault_path.touch()
        monkeypatch.setenv("LD_PRELOAD", str(library))
        monkeypatch.setenv("FAULT_PATH", str(fault_path))
        monkeypatch.setenv("FAULT_INODE", "0")
        monkeypatch.setenv("FAULT_DIRECTORY", str(directory))
        monkeypatch.setenv("FAULT_EXTENSION", ".jnl")
        # The replacements must be newer than the fault, whose time has a resolution of 1 s.
        time.sleep(1.1)
        with restart_node(node):
            wait_until(lambda: b"is damaged" in service.send_request("GET", "/v1/sites/a").data, 400)
            assert (directory / "damaged-log").exists() and any(directory.glob("damaged-state-*"))
            # A file that is newer than the fault is readable.
            for path in directory.glob(f"{readable_stores}/*.jnl"):
                path.touch()
            wait_until(lambda: service.send_request("GET", "/v1/sites/a").status != 503, 60)
            assert service.send_request("GET", "/v1/sites/a").status == 200
            wait_until(lambda: not any(directory.glob("damaged-*")))
            assert not any(directory.glob("*/lost-sector"))
