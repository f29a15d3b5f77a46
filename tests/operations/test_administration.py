"""Repeated changes, drains, site checks and large listings."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import parse_qs, urlsplit

import pytest
import urllib3
from support.cluster import kill_node, restart_node, start_process
from support.federation import format_snv, start_federation
from support.mock_site import Site, SiteHandler
from support.polling import wait_until
from support.ports import is_listening, reserve_port

PAGE_COUNT = 80


class BucketHandler(SiteHandler):
    """Lists 80 MB of keys that end with `server.extension`, and then one variant file."""

    def do_GET(self):
        if not (query := urlsplit(self.path).query):
            return super().do_GET()
        page = int(parse_qs(query).get("continuation-token", [0])[0])
        keys = [f"{page}/{index:01000}{self.server.extension}" for index in range(1000)]
        head = f"<IsTruncated>true</IsTruncated><NextContinuationToken>{page + 1}</NextContinuationToken>"
        if page == PAGE_COUNT:
            keys, head = ["P1.vcf.gz", "P1.vcf.gz.tbi"], "<IsTruncated>false</IsTruncated>"
        contents = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys)
        self.send_body(200, f"<ListBucketResult>{head}{contents}</ListBucketResult>".encode())


@pytest.mark.parametrize("extension", [".csv", ".bcf"])
def test_prefix_with_many_objects_is_registered_or_refused_with_its_cause(tmp_path, extension):
    with start_federation(tmp_path) as federation, Site(tmp_path, federation.service) as site:
        site.RequestHandlerClass, site.extension = BucketHandler, extension
        (tmp_path / "bucket").mkdir()
        federation.write_vcf("bucket/P1", "P1", [format_snv(100)])
        body = {"url": f"{site.url}bucket/", "max_concurrent_reads": 4, "ca_file": str(tmp_path / "server.pem")}
        federation.service.register_resource("sites/b", body)
        process = federation.add_dataset("--prefix", "", site_id="b", check=False)
        assert process.returncode == 0 if extension == ".csv" else "use a longer prefix" in process.stderr, (
            process.stderr
        )


def test_removal_of_coordinator_can_be_repeated(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation:
        addresses = [node["rpc_address"] for node in federation.get_nodes("coordinator")]
        for _ in range(2):
            federation.run_command("admin", "coordinator", "remove", addresses[2])
        federation.run_command("admin", "coordinator", "replace", addresses[2], addresses[1])
        assert len(federation.get_status()["coordinators"]) == 2
        assert (
            "not a member"
            in federation.run_command("admin", "coordinator", "remove", "127.0.0.1:1", check=False).stderr
        )


def test_non_voter_is_not_replaced_and_cannot_force_a_new_cluster(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation:
        _, new_node, old_node = federation.get_nodes("coordinator")
        old_address, new_address = old_node["rpc_address"], new_node["rpc_address"]
        for address in [old_address, new_address]:
            federation.run_command("admin", "coordinator", "add", "--non-voter", address)
        for expected_error in ["is a non-voter", "is not in the cluster"]:
            process = federation.run_command("admin", "coordinator", "replace", old_address, new_address, check=False)
            assert process.returncode != 0 and expected_error in process.stderr, process.stderr
            federation.run_command("admin", "coordinator", "remove", old_address)
            assert sorted(node["role"] for node in federation.get_status()["coordinators"]) == ["non_voter", "voter"]
        kill_node(new_node)
        process = federation.run_command(*new_node["command"][1:], "--force-new-cluster", check=False)
        assert "is a non-voter" in process.stderr, process.stderr


def test_coordinator_without_a_membership_does_not_deny_a_lost_member(tmp_path):
    port, token = reserve_port(), "a" * 32
    address, peer, lost_address = (f"127.0.0.1:{reserve_port()}" for _ in range(3))
    (tmp_path / "token").write_text(token)
    options = ["--listen", f"127.0.0.1:{port}", "--rpc-listen", address, "--peers", f"{address},{peer}"]
    options += ["--data-directory", tmp_path / "data", "--admin-token-file", tmp_path / "token"]
    with start_process("coordinator", *options):
        wait_until(lambda: is_listening(port))
        url, headers = (
            f"http://127.0.0.1:{port}/v1/coordinators/{lost_address}/lost",
            {"Authorization": f"Bearer {token}"},
        )
        assert urllib3.request("POST", url, headers=headers, retries=False).status == 503


@contextmanager
def pause_worker(federation):
    (worker,) = federation.get_nodes("worker")
    os.kill(worker["pid"], signal.SIGSTOP)
    try:
        yield worker
    finally:
        os.kill(worker["pid"], signal.SIGCONT)


def wait_for_suspension(federation):
    wait_until(lambda: federation.get_status()["sites"][0]["reader_count"] == 0)


def test_paused_sole_worker_is_not_drained(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        with ThreadPoolExecutor() as pool, pause_worker(federation) as worker:
            wait_for_suspension(federation)
            drain = pool.submit(federation.run_command, "admin", "worker", "drain", worker["rpc_address"], check=False)
            wait_until(lambda: drain.done() or federation.get_status()["workers"][0]["is_draining"])
        assert "last_worker" in drain.result().stderr
        wait_until(lambda: federation.run_query(variant="chr1:100:A:G").get("state") == "complete")


def test_site_check_waits_for_a_reader(tmp_path):
    with start_federation(tmp_path) as federation:
        service = federation.service
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        with ThreadPoolExecutor() as pool, pause_worker(federation):
            wait_for_suspension(federation)
            check = pool.submit(service.administer, "POST", "/v1/sites/a/check", {})
            time.sleep(0.5)
        assert [reader.get("problem") for reader in check.result()["readers"]] == [None]


def test_site_check_and_move_need_each_kind_of_object_that_queries_read(tmp_path):
    with start_federation(tmp_path) as federation, federation.start_site("b"):
        url = federation.service.administer("GET", "/v1/sites/b", None)["url"]
        federation.run_command("admin", "site", "remove", "b")
        path = federation.write_vcf("P1", "P1", [format_snv(100)])
        federation.write_table("sheet.tsv", "sample sex", "P1 f")
        federation.run_command("summarize", path)
        federation.add_dataset(
            path, "--summaries", "--samples", "sheet.tsv", "--min-cohort-size=1", "--queryable-columns", "sex"
        )
        move = ["add", "a", url, "--max-concurrent-reads", 4]
        for name in [f"{path}.tbi", f"{path}.fvs", "sheet.tsv"]:
            (tmp_path / name).rename(tmp_path / "hidden")
            for arguments in [["check", "a"], move]:
                process = federation.run_command("admin", "site", *arguments, check=False)
                assert process.returncode != 0 and name in process.stdout + process.stderr, process
            (tmp_path / "hidden").rename(tmp_path / name)
        for arguments in [move, ["check", "a"]]:
            federation.run_command("admin", "site", *arguments)


@pytest.mark.parametrize(
    ("command", "path"), [("dataset remove lab", "/v1/datasets/lab"), ("admin site remove b", "/v1/sites/b")]
)
def test_removal_succeeds_if_its_coordinator_restarts_after_the_commit(tmp_path, command, path):
    with start_federation(tmp_path) as federation, federation.start_site("b"):
        service, (coordinator,) = federation.service, federation.get_nodes("coordinator")
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        with ThreadPoolExecutor() as pool, pause_worker(federation):
            start_time = time.monotonic()
            removal = pool.submit(federation.run_command, *command.split())
            wait_until(lambda: service.send_request("GET", path).status == 404)
            kill_node(coordinator)
            with restart_node(coordinator):
                removal.result()
                assert time.monotonic() - start_time > 5, "the lease of the paused worker has not ended"
                assert "not_found" in federation.run_command(*command.split(), check=False).stderr


@pytest.mark.slow
def test_site_check_and_move_pass_at_a_latency_of_one_second(tmp_path):
    with start_federation(tmp_path) as federation, federation.start_site("b", "--latency-median-ms", 1000):
        url = federation.service.administer("GET", "/v1/sites/b", None)["url"]
        federation.run_command("admin", "site", "remove", "b")
        path = federation.write_vcf("P1", "P1", [format_snv(100)])
        federation.write_table("sheet.tsv", "sample sex", "P1 f")
        federation.run_command("summarize", path)
        federation.add_dataset(
            path, "--summaries", "--samples", "sheet.tsv", "--min-cohort-size=1", "--queryable-columns", "sex"
        )
        federation.run_command("admin", "site", "add", "a", url, "--max-concurrent-reads", 4)
        federation.run_command("admin", "site", "check", "a")
