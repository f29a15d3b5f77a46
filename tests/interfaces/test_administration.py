"""Repeated changes of the membership, and large listings."""

from urllib.parse import parse_qs, urlsplit

import pytest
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
