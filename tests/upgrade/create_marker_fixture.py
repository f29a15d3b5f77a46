"""Archives a cluster of 0.4 with planted markers: create_marker_fixture.py ARCHIVE.

FEDVAR_BINARY is fedvar 0.4, and PYTHONPATH is the `pythonpath` of pytest.ini.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from deployment import ADMIN_TOKEN, HTTP_PORTS, SITE_ADDRESSES, Deployment
from support.cluster import Service
from support.federation import Federation
from support.paths import BINARY
from support.planted_markers import refuse_registrations, register_patients, use_features


def connect_federation(deployment):
    nodes = [{"role": "coordinator", "url": f"http://127.0.0.1:{HTTP_PORTS['c0']}"}]
    return Federation(deployment.directory / "site", Service({"nodes": nodes, "admin_token": ADMIN_TOKEN}))


def main(archive):
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "site").mkdir()
        with Deployment(BINARY, Path(name)) as deployment:
            deployment.start_all_nodes()
            federation = connect_federation(deployment)
            federation.service.register_resource("assemblies/GRCh38", {"allow_missing_reference": True})
            for site_id, address in zip("ab", SITE_ADDRESSES.values(), strict=True):
                body = {"url": f"http://{address}/", "max_concurrent_reads": 40, "max_read_duration_s": 1}
                federation.service.register_resource(f"sites/{site_id}", body | {"cache_ttl_s": 0})
            register_patients(federation)
            list(use_features(federation))
            refuse_registrations(federation)
        # This format keeps the fractions of a second, which are in each ETag.
        script = 'tar -cSJf "$0" --format=posix --numeric-owner c? site'
        subprocess.run(["sh", "-ec", script, archive], cwd=name, check=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
