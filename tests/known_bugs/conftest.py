import pytest

from .harness import start_federation


@pytest.fixture
def federation(tmp_path):
    with start_federation(tmp_path) as federation:
        yield federation
