"""Large writes of the ledger leave `--min-free-disk-mib`, and a low disk stops no withdrawal."""

import random
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
import urllib3
from support.cluster import kill_node, restart_node
from support.federation import format_snv, start_federation
from support.polling import wait_until

MIN_FREE_MIB = 256
PERSON_COUNT = 20_000

# If DIRECTORY.capacity exists, reports its value minus the size of DIRECTORY as that directory's free space.
SMALL_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <ftw.h>
#include <stdio.h>
#include <sys/statvfs.h>

static __thread long long free_size;

static int subtract_file(const char *path, const struct stat *status, int type) {
    free_size -= type == FTW_F ? status->st_blocks * 512 : 0;
    return 0;
}

#define DEFINE_STATVFS(name) int name(const char *path, struct name *output) { \
    char capacity_path[4096]; \
    snprintf(capacity_path, sizeof capacity_path, "%s.capacity", path); \
    int result = ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))(path, output); \
    FILE *file = fopen(capacity_path, "r"); \
    if (file && fscanf(file, "%lld", &free_size) == 1) { \
        ftw(path, subtract_file, 16); \
        output->f_bavail = free_size > 0 ? free_size / output->f_frsize : 0; \
    } \
    if (file) fclose(file); \
    return result; }
DEFINE_STATVFS(statvfs)
DEFINE_STATVFS(statvfs64)
"""


@pytest.fixture
def federation(tmp_path, monkeypatch, request):
    library = tmp_path / "small_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-"], input=SMALL_DISK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    with start_federation(tmp_path, "--coordinators", getattr(request, "param", 3)) as federation:
        federation.add_dataset(federation.write_vcf("small", "P1", [format_snv(100)]), dataset_id="small")
        yield federation


def measure_size(node, pattern="*"):
    size = 0
    for path in Path(node["data_directory"], "ledger").glob(f"{pattern}/**/*"):
        with suppress(FileNotFoundError):
            size += path.stat().st_blocks * 512 * path.is_file()
    return size


def list_coordinators(federation):
    return federation.get_status()["coordinators"]


def set_free_space(federation, nodes, free_mib):
    for node in nodes:
        Path(node["data_directory"], "ledger.capacity").write_text(str(measure_size(node) + (free_mib << 20)))

    def count_updated_nodes():
        sizes = [node["available_disk_byte_count"] or 0 for node in list_coordinators(federation)]
        return sum(abs((size >> 20) - free_mib) < 20 for size in sizes)

    wait_until(lambda: count_updated_nodes() >= len(nodes))
    # Coordinators learn each other's free space from pings, every 0.2 s.
    time.sleep(2)


def count_warnings(federation, text):
    return sum(text in warning for node in list_coordinators(federation) for warning in node.get("warnings", []))


def write_genomes(federation, file_count):
    """Each file adds about 2.5 MB to the catalog."""
    generator = random.Random(1)
    contigs = [f"{'chr' if number < 23 else 'scaffold'}{number}" for number in range(1, 3367)]

    def write_genome(name):
        records = [format_snv(generator.randrange(1, 40_000), contig=contig) for contig in contigs]
        return {"path": federation.write_vcf(name, name, records)}

    return [write_genome(f"G{index}") for index in range(file_count)]


def register_dataset(federation, dataset_id, files, **fields):
    """Returns the document of the ended registration."""
    service, path = federation.service, f"/v1/datasets/{dataset_id}"
    body = {"site": "a", "assembly": "GRCh38", "files": files, "whole_genome": True, **fields}
    assert service.send_request("PUT", f"{path}?wait=0", body, service.admin_token).status == 202
    wait_until(lambda: service.administer("GET", path, None)["state"] != "validating")
    return service.administer("GET", path, None)


def test_registration_that_does_not_fit_is_rejected_and_queries_go_on(federation):
    nodes, files = federation.get_nodes("coordinator"), write_genomes(federation, 10)
    set_free_space(federation, nodes, MIN_FREE_MIB + 8)
    sizes = [measure_size(node) for node in nodes]
    document = register_dataset(federation, "large", files)
    assert document["state"] == "rejected" and document["error"]["code"] == "disk_full"
    assert "MiB of free disk space" in document["error"]["message"]
    assert all(measure_size(node) < size + (2 << 20) for node, size in zip(nodes, sizes, strict=True))
    assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 1
    set_free_space(federation, nodes, 1_000)
    assert register_dataset(federation, "large", files)["state"] == "active"


@pytest.mark.parametrize(("low_disk_count", "expected_state"), [(1, "active"), (3, "rejected")])
def test_low_disks_do_not_stop_a_withdrawal(federation, low_disk_count, expected_state):
    nodes = federation.get_nodes("coordinator")
    samples = " ".join(f"S{index}" for index in range(PERSON_COUNT))
    calls = " ".join(["0/1"] * 2 + ["0/0"] * (PERSON_COUNT - 2))
    files = [{"path": federation.write_vcf("cohort", samples, [format_snv(200, calls)])}]
    federation.write_table("sheet.tsv", "sample withdrawn", "S0 no")
    assert register_dataset(federation, "cohort", files, samples_path="sheet.tsv")["state"] == "active"
    set_free_space(federation, nodes[:low_disk_count], 200)
    federation.write_table("sheet.tsv", "sample withdrawn", "S0 yes")
    assert register_dataset(federation, "cohort", files, samples_path="sheet.tsv")["state"] == expected_state
    wait_until(lambda: count_warnings(federation, "below --min-free-disk-mib") == low_disk_count)
    set_free_space(federation, nodes, 1_000)
    assert federation.get_result(variant="chr1:200:A:G", datasets=["cohort"])["carrier_count"] == 1


def test_checkpoint_that_does_not_fit_is_postponed(federation):
    nodes = federation.get_nodes("coordinator")
    assert register_dataset(federation, "large", write_genomes(federation, 24))["state"] == "active"
    checkpoint = Path(nodes[1]["data_directory"], "ledger/checkpoint")
    headers = {"Authorization": f"Bearer {federation.service.token}"}
    wait_until(lambda: urllib3.request("GET", f"{nodes[1]['url']}/v1/datasets/large", headers=headers).status == 200)
    with ExitStack() as stack:
        # A start ends the pause between checkpoints. It can also delete journals, which would raise the free space.
        kill_node(nodes[1])
        inode = checkpoint.stat().st_ino if checkpoint.exists() else None
        with restart_node(nodes[1]):
            wait_until(lambda: is_replaced(checkpoint, inode))
            assert measure_size(nodes[1], "checkpoint") > 8 << 20
            # The copy starts, but does not fit.
            set_free_space(federation, nodes[1:2], MIN_FREE_MIB + 28)
        inode = checkpoint.stat().st_ino
        stack.enter_context(restart_node(nodes[1]))
        wait_until(lambda: count_warnings(federation, "no room for a copy") == 1)
        assert checkpoint.stat().st_ino == inode
        set_free_space(federation, nodes[1:2], 1_000)
        wait_until(lambda: count_warnings(federation, "no room for a copy") == 0)
        assert is_replaced(checkpoint, inode)


def is_replaced(path, inode):
    with suppress(FileNotFoundError):
        return path.stat().st_ino != inode


@pytest.mark.parametrize("federation", [5], indirect=True)
def test_coordinator_with_a_low_disk_takes_over_no_query(federation):
    service, nodes = federation.service, federation.get_nodes("coordinator")
    records = [format_snv(position) for position in range(1, 600_000, 2)]
    federation.add_dataset(federation.write_vcf("rows", "P2", records), dataset_id="rows")
    service.administer("PATCH", "/v1/sites/a", {"max_read_duration_s": 1})
    set_free_space(federation, nodes[1:2], 200)
    federation.inject_fault("unavailable")
    request = {"kind": "records", "assembly": "GRCh38", "region": "chr1", "limit": 1, "timeout_s": 600}
    ids = [service.send_request("POST", "/v1/queries?wait=0", request).json()["id"] for _ in range(16)]
    kill_node(nodes[0])
    federation.clear_fault()
    service.url = nodes[2]["url"]

    def fetch_states():
        return {service.send_request("GET", f"/v1/queries/{query_id}").json().get("state") for query_id in ids}

    wait_until(lambda: not fetch_states() & {"running", None})
    assert fetch_states() == {"complete"}
