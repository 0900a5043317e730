import io
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest

from tests.faults.processes import REPOSITORY_DIRECTORY

RELEASED_COMMIT = "6a1ceb8"


@pytest.fixture(scope="session")
def released_tree(pytestconfig):
    """A working directory in which `python -m` runs the released package and its fault harness.

    It is cached, together with its compiled kernels.
    """
    cache_directory = pytestconfig.cache.mkdir("released")
    if not (tree := cache_directory / RELEASED_COMMIT).exists():
        command = ["git", "archive", RELEASED_COMMIT]
        result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True)
        if result.returncode:
            pytest.skip(f"this checkout lacks the history of commit {RELEASED_COMMIT}")
        staging = Path(tempfile.mkdtemp(dir=cache_directory))
        with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
            archive.extractall(staging, filter="data")
        (staging / "src" / "fedspectra").rename(staging / "fedspectra")
        try:
            staging.rename(tree)
        except OSError:
            assert tree.exists(), "only another worker's copy may prevent the rename"
    return tree
