"""The locations of the repository, the binary and the stored fixtures."""

import os
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]
BINARY = os.environ.get("FEDVAR_BINARY", str(REPOSITORY / "target/debug/fedvar"))
FIXTURE_DIRECTORY = REPOSITORY / "tests/fixtures"
