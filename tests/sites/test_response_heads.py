"""Valid responses that few servers send."""

import pytest
from support.cluster import start_cluster
from support.mock_site import Site, SiteHandler


class HeaderHandler(SiteHandler):
    def send_body(self, status, body, headers=()):
        headers = [(name, str(value).replace("bytes ", "Bytes ")) for name, value in headers]
        super().send_body(status, body, [*headers, *self.server.extra_headers])


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    directory = tmp_path_factory.mktemp("site")
    with start_cluster(directory, "--coordinators", 1) as service, Site(directory, service) as server:
        server.RequestHandlerClass, server.extra_headers = HeaderHandler, []
        server.register_site(None)
        server.register_datasets(1)
        yield server


@pytest.mark.parametrize(
    "headers",
    [
        *([("Content-Encoding", label)] for label in ["", "GZIP", "aws-chunked", "gzip,aws-chunked"]),
        [("Content-Security-Policy", "a;\r\n b")],
        [(f"x-ms-meta-key{index}", "value") for index in range(110)],
    ],
)
def test_stored_bytes_are_read(site, headers):
    site.extra_headers = headers
    assert site.submit_query()["result"]["carrier_count"] == 1
