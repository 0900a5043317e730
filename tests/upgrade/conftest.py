import pytest

from tests.support.upgrade.release_trees import RELEASES, extract_release


@pytest.fixture(scope="session")
def release():
    """The only release beside which this one runs."""
    return RELEASES["0.4.0"]


@pytest.fixture(scope="session")
def release_tree(release):
    """The working directory of `release`."""
    return extract_release(release)
