"""Inputs and faults that leave a healthy site or the service unavailable."""

import re
from contextlib import ExitStack
from pathlib import Path

from .harness import (
    check_promise,
    kill_node,
    mark_known_bug,
    poll_condition,
    restart_node,
    start_federation,
)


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
