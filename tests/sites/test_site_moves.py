"""A site that moves away from a failing server."""

from support.cluster import start_process
from support.federation import format_snv, start_federation
from support.polling import wait_until


def test_site_moves_while_its_only_permit_is_withheld(tmp_path):
    with start_federation(tmp_path, "--workers", 2) as federation, federation.start_site("b"):
        service = federation.service
        new_url = service.administer("PATCH", "/v1/sites/b", {"max_concurrent_reads": 1})["url"]
        assert service.send_request("DELETE", "/v1/sites/b", token=service.admin_token).status < 300
        reader, other_worker = (node["rpc_address"] for node in federation.get_nodes("worker"))
        federation.run_command("admin", "worker", "drain", other_worker)
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        service.administer("PATCH", "/v1/sites/a", {"max_concurrent_reads": 1, "max_read_duration_s": 3600})
        federation.inject_fault("reset")
        query = {"kind": "count", "assembly": "GRCh38", "variant": "chr1:100:A:G"}
        assert service.send_request("POST", "/v1/queries?wait=0", query).status < 300
        wait_until(lambda: federation.get_counters()["fault_count"] > 0)
        # The drain replaces the reader at once, as 30 s of the site's silence do.
        federation.run_command("admin", "worker", "undrain", other_worker)
        with start_process("admin", "worker", "drain", reader, "--url", service.url, f"--token={service.admin_token}"):
            wait_until(lambda: federation.get_status()["sites"][0]["reader_count"] == 0)
        body = {"url": new_url, "max_concurrent_reads": 1}
        response = service.send_request("PUT", "/v1/sites/a", body, token=service.admin_token)
        assert response.status == 200, response.data
        assert service.administer("GET", "/v1/sites/a", None)["url"] == new_url
