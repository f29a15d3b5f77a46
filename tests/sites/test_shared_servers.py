"""Sites that are on the same server."""

from contextlib import ExitStack
from socketserver import ThreadingTCPServer
from threading import Thread

import pytest
from support.federation import format_snv
from support.known_bugs import check_promise
from support.mock_site import Site, SiteHandler
from support.polling import poll_condition


@pytest.mark.known_bug("guard-17", "one server that is registered under two hosts gets its cap twice")
def test_cap_of_server_with_two_hosts(federation):
    """Two loopback addresses stand for two DNS names, because `localhost` is recognized as 127.0.0.1."""
    with Site(federation.directory, federation.service) as site, ExitStack() as stack:
        port = 0
        for name, host in {"b": "127.0.0.1", "c": "127.0.0.2"}.items():
            listener = ThreadingTCPServer((host, port), lambda request, address, _: SiteHandler(request, address, site))
            listener.daemon_threads = True
            Thread(target=stack.enter_context(listener).serve_forever).start()
            stack.callback(listener.shutdown)
            port = listener.server_address[1]
            body = {"url": f"http://{host}:{port}/", "max_concurrent_reads": 1, "cache_ttl_s": 0}
            federation.service.register_resource(f"sites/{name}", body)
            federation.add_dataset(federation.write_vcf(name, name, [format_snv(100)]), dataset_id=name, site_id=name)
        site.response_event.clear()

        def is_cap_exceeded():
            federation.run_query(variant="chr1:100:A:G", timeout_s=1)
            return len(site.authorizations) - len(site.paths) > 1

        check_promise(not poll_condition(is_cap_exceeded, 50), "2 concurrent reads at a cap of 1")
