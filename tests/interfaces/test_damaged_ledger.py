"""Repair of the ledger's files at a majority of the voters."""

import re
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import wait_until
from known_bugs.harness import kill_node, restart_node, start_federation


def damage_journals(node, fraction, is_zeroed):
    """Flips a bit or zeroes the end of a batch, at about `fraction` of the ledger's log and of its state."""
    paths = [path for name in ("log", "state") for path in Path(node["data_directory"]).glob(f"ledger/{name}*/0.jnl")]
    assert len(paths) >= 2, paths
    for path in paths:
        content = path.read_bytes()
        # A batch ends with its payload, a tag, a checksum of 8 bytes and the magic.
        offsets = [match.start() - 10 for match in re.finditer(b"FJL", content)]
        offset = offsets[int(len(offsets) * fraction)]
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(14) if is_zeroed else bytes([content[offset] ^ 4]))


@pytest.mark.parametrize("is_zeroed", [False, True])
def test_majority_with_disjoint_damage(tmp_path, is_zeroed):
    with start_federation(tmp_path, "--coordinators", 3) as federation, ExitStack() as stack:
        service, nodes = federation.service, federation.get_nodes("coordinator")
        kill_node(nodes[2])
        for index in range(20):
            federation.run_command("admin", "assembly", "add", f"other-{index}", "--allow-missing-reference")
        for node in [*nodes[:2], *federation.get_nodes("worker")]:
            kill_node(node)
        damage_journals(nodes[0], 0.4, is_zeroed)
        damage_journals(nodes[1], 0.6, is_zeroed)
        for node in nodes:
            stack.enter_context(restart_node(node))
        wait_until(lambda: service.send_request("GET", "/v1/assemblies/other-19").status != 503)
        for index in range(20):
            assert service.send_request("GET", f"/v1/assemblies/other-{index}").status == 200
