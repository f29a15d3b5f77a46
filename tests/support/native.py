"""Builds the Python package's extension in this checkout, so that the tests import the package from its sources."""

import filecmp
import os
import shutil
import subprocess
import sys
from pathlib import Path

from support.paths import REPOSITORY

EXTENSION = REPOSITORY / "clients/python/src/fedvar/_native.abi3.so"
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))


def install_extension():
    """`FEDVAR_PYTHON_LIBRARY` names a library that is already built. It is set for pytest's worker processes."""
    if "FEDVAR_PYTHON_LIBRARY" not in os.environ:
        subprocess.run(["cargo", "build", "--quiet", "--package", "fedvar-python"], cwd=REPOSITORY, check=True)
        suffix = "dylib" if sys.platform == "darwin" else "so"
        os.environ["FEDVAR_PYTHON_LIBRARY"] = str(TARGET_DIRECTORY / f"debug/libfedvar_python.{suffix}")
    library = os.environ["FEDVAR_PYTHON_LIBRARY"]
    if not EXTENSION.exists() or not filecmp.cmp(library, EXTENSION):
        # Another process can have the old file mapped.
        os.replace(shutil.copy2(library, EXTENSION.with_suffix(f".{os.getpid()}.so")), EXTENSION)
