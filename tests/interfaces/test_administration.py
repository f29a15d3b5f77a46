"""Repeated changes of the membership."""

from known_bugs.harness import start_federation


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
