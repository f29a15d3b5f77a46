"""Archives the coordinators of 0.4 after a start of 0.3: create_misjudged_fixture.py BINARY ARCHIVE.

BINARY is fedvar 0.3, which takes the intact stores of 0.4 for damaged, and sets them aside.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from deployment import Deployment, wait_until


def main(binary, archive):
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        subprocess.run(["tar", "-xf", Path(__file__).with_name("cluster-0.4.tar.xz")], cwd=directory, check=True)
        with Deployment(binary, directory) as deployment:
            deployment.start_coordinators()
            log_paths = [directory / f"c{index}.log" for index in range(3)]
            wait_until(lambda: all("no member has a log" in path.read_text() for path in log_paths))
        script = 'tar -cSJf "$0" --numeric-owner c?/ expected.json'
        subprocess.run(["sh", "-ec", script, archive], cwd=directory, check=True)


if __name__ == "__main__":
    main(*(Path(argument).resolve() for argument in sys.argv[1:]))
