"""A change of a file that one query has noticed stays known, also to queries that do not read that file."""

import pytest
from support.cluster import kill_node, start_process
from support.federation import format_snv
from support.polling import wait_until

NEW_VARIANT = "chr2:900:A:G"


def get_version(federation):
    return federation.service.administer("GET", "/v1/datasets/lab", None)["version"]


@pytest.fixture
def paths(federation):
    """File `b` had only chr1, and now also has NEW_VARIANT."""
    records = [format_snv(100), format_snv(100, contig="chr2")]
    paths = [federation.write_vcf("a", "A", records), federation.write_vcf("b", "B", records[:1])]
    paths.append(federation.write_vcf("c", "C", records))
    federation.write_table("samples.tsv", "sample withdrawn")
    federation.add_dataset(*paths, "--samples", "samples.tsv")
    assert federation.get_result(variant=NEW_VARIANT)["verdict"] == "absent"
    version = get_version(federation)
    federation.write_vcf("b", "B", [records[0], format_snv(900, contig="chr2")])
    assert federation.run_query(variant="chr1:100:A:G")["state"] == "partial"
    wait_until(lambda: get_version(federation) > version, 30)
    return paths


def test_refused_registration_forgets_no_change(federation, paths):
    federation.write_table("samples.tsv", "sample withdrawn", "C yes")
    assert federation.is_refused(*paths, "mistyped.vcf.gz")
    assert federation.run_query(variant=NEW_VARIANT)["state"] == "partial"
    federation.add_dataset(*paths)
    assert federation.get_result(variant=NEW_VARIANT)["verdict"] == "present"


def test_restart_of_a_worker_forgets_no_change(federation, paths):
    (worker,) = federation.get_nodes("worker")
    kill_node(worker)
    with start_process(*worker["command"][1:], "--tuning", "worker.prefetches_indexes=false"):

        def has_found_change():
            document = federation.run_query(variant=NEW_VARIANT)
            assert document["state"] == "partial"
            return "changed after its registration" in document["incomplete_reasons"]["a"]

        wait_until(has_found_change)


@pytest.mark.parametrize(("samples", "other_count"), [("P1", 1), ("P1 P2", 3), ("", 1), ("", 6)])
def test_file_is_confirmed_beyond_the_records_of_a_file_that_is_no_shard(federation, samples, other_count):
    """The other files have the same people and only an indel, or are sites-only like the first."""
    calls = " GT" * bool(samples) + " 0/1" * len(samples.split())

    def write_file(name, alternate, *positions):
        return federation.write_vcf(name, samples, [f"chr1 {pos} . A {alternate} . PASS .{calls}" for pos in positions])

    other_paths = [write_file(f"other{index}", "AT", 5_000_000 + 10_000 * index) for index in range(other_count)]
    federation.add_dataset(write_file("first", "G", 1000), *other_paths)
    assert federation.get_result(variant="chr1:9000000:A:G")["verdict"] == "absent"
    write_file("first", "G", 1000, 9_000_000)
    assert federation.run_query(variant="chr1:9000000:A:G")["state"] == "partial"
