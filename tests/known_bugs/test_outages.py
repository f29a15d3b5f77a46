"""Inputs and faults that leave a healthy site or the service unavailable."""

import random
import re
from contextlib import ExitStack
from pathlib import Path

from .harness import (
    check_promise,
    format_snv,
    kill_node,
    mark_known_bug,
    poll_condition,
    restart_node,
    start_federation,
)


@mark_known_bug("outage-19: a query whose rows exceed its buffer gives up a slow site at half of timeout_s")
def test_slow_site_in_large_record_list(tmp_path):
    generator = random.Random(1)
    records = [
        f"chr1 {position} . A G . PASS NOTE={generator.randbytes(800).hex()} GT 0/1"
        for position in range(1, 600_000, 200)
    ]
    with start_federation(tmp_path, "--tuning", "query.row_buffer_kib=64") as federation, federation.start_site("slow"):
        federation.add_dataset(federation.write_vcf("P1", "P1", records))
        federation.add_dataset(federation.write_vcf("P2", "P2", [format_snv(50)]), dataset_id="slow", site_id="slow")
        federation.inject_fault("hang", "slow")
        # On a loaded machine, the other site's rows can use up the rest of the shorter timeout.
        for timeout_s in (8, 50):
            document = federation.run_query(kind="records", region="chr1:1-600000", timeout_s=timeout_s)
            assert "slow" in document["incomplete_sites"], document
            check_promise(document["duration_ms"] > 900 * timeout_s, (document["duration_ms"], document["sites"]))


def damage_journals(node, fraction):
    """Flips one bit in the payload of a batch, at about `fraction` of the ledger's log and of its state."""
    paths = [path for name in ("log", "state") for path in Path(node["data_directory"]).glob(f"ledger/{name}*/0.jnl")]
    assert len(paths) >= 2, paths
    for path in paths:
        content = path.read_bytes()
        # A batch ends with its payload, a tag, a checksum of 8 bytes and the magic.
        offsets = [match.start() - 10 for match in re.finditer(b"FJL", content)]
        offset = offsets[int(len(offsets) * fraction)]
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([content[offset] ^ 4]))


@mark_known_bug("outage-21: two voters that are damaged in different batches do not repair each other")
def test_majority_with_disjoint_damage(tmp_path):
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        service, nodes = federation.service, federation.get_nodes("coordinator")
        kill_node(nodes[2])
        for index in range(20):
            federation.run_command("admin", "assembly", "add", f"other-{index}", "--allow-missing-reference")
        for node in [*nodes[:2], *federation.get_nodes("worker")]:
            kill_node(node)
        damage_journals(nodes[0], 0.4)
        damage_journals(nodes[1], 0.6)
        for node in nodes:
            stack.enter_context(restart_node(node))
        is_repaired = poll_condition(lambda: service.send_request("GET", "/v1/assemblies/other-19").status == 200, 15)
        check_promise(is_repaired, "the last acknowledged write is still unreadable after 15 s")
