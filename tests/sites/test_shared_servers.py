"""Sites that are on the same server."""

from urllib.parse import urlsplit


def test_adding_a_site_names_the_others_with_its_address_and_port(federation):
    service = federation.service
    port = urlsplit(service.administer("GET", "/v1/sites/a", None)["url"]).port
    assert service.send_request("DELETE", "/v1/sites/a", token=service.admin_token).status < 300
    for name, host, expected_sites in [("b", "127.0.0.1", None), ("c", "127.0.0.2", None), ("d", "localhost", ["b"])]:
        body = {"url": f"http://{host}:{port}/{name}/", "max_concurrent_reads": 1, "paused": True}
        assert service.administer("PUT", f"/v1/sites/{name}", body).get("sites_at_same_address") == expected_sites
    process = federation.run_command(
        "admin", "site", "add", "e", f"http://127.0.0.1:{port}/e/", "--max-concurrent-reads", 1
    )
    assert "same address and port as b, d" in process.stderr
