"""One expected failure for each open bug. A test that passes fails the run: remove its mark, and move it to its suite.

This is a package so that its `conftest` does not shadow that of `tests/interfaces`.
"""
