import pytest

from tests.graph.banks import Bank


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path)
