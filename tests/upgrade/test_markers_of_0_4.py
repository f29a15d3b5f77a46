"""The upgrade removes the markers from the cluster that `create_marker_fixture.py` archived."""

import os
from pathlib import Path

from create_marker_fixture import connect_federation
from deployment import wait_until
from support.planted_markers import NAMES, find_markers, find_stored_markers, read_as_other_roles, use_features
from support.stored_bytes import read_contents
from test_upgrade import open_archive


def scan_nodes(directory):
    paths = [Path(root, name) for root, _, names in os.walk(directory) for name in names]
    contents = read_contents(path for path in paths if not path.is_relative_to(directory / "site"))
    return find_stored_markers(contents, [directory / "backup", *directory.glob("c?")])


def test_upgrade_removes_the_markers_that_0_4_stored(tmp_path):
    with open_archive(tmp_path, "markers-0.4.tar.xz") as deployment:
        stored_markers = {marker for markers in scan_nodes(tmp_path).values() for marker in markers}
        assert NAMES[0].encode() in stored_markers and any(marker.startswith(b"\xce") for marker in stored_markers)
        deployment.start_all_nodes()
        federation = connect_federation(deployment)
        assert federation.get_result(variant="chr1:100:A:G")["carrier_count"] == 10
        responses = [*use_features(federation), *read_as_other_roles(federation)]
        assert [(response, markers) for response in responses if (markers := find_markers(response))] == []
        deployment.run_command("admin", "backup", tmp_path / "backup")
        wait_until(lambda: not scan_nodes(tmp_path))
