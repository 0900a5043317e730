"""Runs a consortium of the released commit, and switches its processes between releases."""

import asyncio
import contextlib
import io
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import NamedTuple

import pytest

from tests.faults.cluster import ClusterSettings, observe_cluster
from tests.faults.load import LoadProcess, Workload
from tests.faults.processes import REPOSITORY_DIRECTORY

_WRITE_CONSORTIUM = """
import sys
from pathlib import Path
from fedspectra.coordinator.consortium import allocate_local_addresses
from tests.faults.cluster import ClusterSettings, write_consortium
{settings_code}
write_consortium(Path(sys.argv[1]), settings, allocate_local_addresses(3))
"""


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


async def run_python(tree, *arguments):
    command = [sys.executable, *map(str, arguments)]
    result = await asyncio.to_thread(
        subprocess.run, command, cwd=tree, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


async def run_command(tree, *arguments):
    return await run_python(tree, "-m", "fedspectra", *arguments)


@contextlib.asynccontextmanager
async def run_released_cluster(directory, tree, settings_code="settings = ClusterSettings()"):
    """Yield three replicas of `tree`, whose kits `tree` wrote with the `settings` of the code."""
    await run_python(tree, "-c", _WRITE_CONSORTIUM.format(settings_code=settings_code), directory)
    async with observe_cluster(directory, ClusterSettings(source_tree=tree)) as cluster:
        await cluster.start_replicas()
        yield cluster
    shutil.rmtree(directory / "data")


async def restart_process(process, tree=REPOSITORY_DIRECTORY):
    await process.kill()
    process.source_tree = tree
    await process.start()


async def start_released_load(cluster, tree, **workload_settings):
    clients = list(cluster.settings.account_counts)
    for index in range(2):
        workload = Workload(**workload_settings)
        cluster.loads.append(LoadProcess(cluster.directory, clients[index::2], workload))
        await restart_process(cluster.loads[-1], tree)
    await cluster.wait_for_commits(3)


async def read_latest_manifest(cluster):
    name = cluster.replicas[0].name
    version = await cluster.observer.read_latest_version(name)
    return await cluster.observer.read_json(name, f"/v1/versions/{version}/manifest")


async def verify_cluster(cluster, tree=REPOSITORY_DIRECTORY):
    kit_directory = cluster.directory / "kits" / "operator"
    return await run_command(tree, "verify", cluster.addresses[0].url, "--kit", kit_directory)
