"""Queries whose coordinator is paused."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.federation import format_snv, start_federation
from support.polling import wait_until

DEFAULT_TIMEOUT_S = 10


def test_healthy_site_is_complete_after_a_pause_of_the_coordinator(tmp_path):
    with start_federation(tmp_path) as federation:
        federation.add_dataset(federation.write_vcf("P1", "P1", [format_snv(100)]))
        federation.set_latency(3)
        # The worker is paused too, as on a suspended machine, so that no reply races with the deadline.
        nodes = federation.get_nodes("coordinator") + federation.get_nodes("worker")
        with ThreadPoolExecutor() as pool:
            # The query has no ID while its client waits, so it cannot be taken over.
            query = pool.submit(federation.service.run_query, kind="count", variant="chr1:100:A:G")
            wait_until(lambda: federation.get_counters()["concurrency"] > 0)
            try:
                for node in nodes:
                    os.kill(node["pid"], signal.SIGSTOP)
                time.sleep(DEFAULT_TIMEOUT_S + 1)
            finally:
                for node in nodes:
                    os.kill(node["pid"], signal.SIGCONT)
                    time.sleep(1)
        assert query.result()["state"] == "complete", query.result()["sites"]
