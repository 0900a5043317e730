"""The releases, and their source trees from the repository's history."""

import io
import subprocess
import tarfile
import tempfile
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.faults.processes import REPOSITORY_DIRECTORY


class Release(NamedTuple):
    name: str
    commit: str
    head_format_version: int
    weighting_rules: int


RELEASES = {
    "0.1.0": Release("0.1.0", "6a1ceb8", 2, 1),
    "0.2.0": Release("0.2.0", "09fe4e6", 3, 2),
    "0.3.0": Release("0.3.0", "ff29922", 4, 3),
    "0.4.0": Release("0.4.0", "e08632d", 5, 4),
}


def extract_release(release, cache_directory=REPOSITORY_DIRECTORY / ".pytest_cache" / "releases"):
    """Return a working directory in which `python -m` runs `release` and its fault harness.

    It is cached in `cache_directory`, together with its compiled kernels. Without the
    repository's whole history, a missing commit skips the test.
    """
    if not (tree := cache_directory / release.commit).exists():
        command = ["git", "archive", release.commit]
        result = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True)
        if result.returncode and not has_whole_history():
            pytest.skip(f"this checkout lacks commit {release.commit}; run `git fetch --unshallow`")
        assert result.returncode == 0, f"the history lacks commit {release.commit}"
        cache_directory.mkdir(parents=True, exist_ok=True)
        staging = Path(tempfile.mkdtemp(dir=cache_directory))
        with tarfile.open(fileobj=io.BytesIO(result.stdout)) as archive:
            archive.extractall(staging, filter="data")
        (staging / "src" / "fedspectra").rename(staging / "fedspectra")
        # Release 0.2 reads its name from the first package metadata on `sys.path`.
        (metadata_directory := staging / f"fedspectra-{release.name}.dist-info").mkdir()
        (metadata_directory / "METADATA").write_text(f"Name: fedspectra\nVersion: {release.name}\n")
        try:
            staging.rename(tree)
        except OSError:
            assert tree.exists(), "only another worker's copy may prevent the rename"
    return tree


def has_whole_history():
    command = ["git", "rev-parse", "--is-shallow-repository"]
    return (
        subprocess.run(command, cwd=REPOSITORY_DIRECTORY, capture_output=True).stdout == b"false\n"
    )
