"""Repeated changes of the membership, and large listings."""

import os
import signal
from urllib.parse import parse_qs, urlsplit

import pytest
import urllib3
from conftest import find_free_port, is_listening, start_process, wait_until
from known_bugs.harness import format_snv, start_federation
from mock_site import Site, SiteHandler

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
        os.kill(new_node["pid"], signal.SIGKILL)
        wait_until(lambda: not os.path.exists(f"/proc/{new_node['pid']}"))
        process = federation.run_command(*new_node["command"][1:], "--force-new-cluster", check=False)
        assert "is a non-voter" in process.stderr, process.stderr


def test_coordinator_without_a_membership_does_not_deny_a_lost_member(tmp_path):
    port, token = find_free_port(), "a" * 32
    address, peer, lost_address = (f"127.0.0.1:{find_free_port()}" for _ in range(3))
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
