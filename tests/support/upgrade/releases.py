"""Runs a consortium of the released commit, and switches its processes between releases."""

import asyncio
import contextlib
import shutil
import subprocess
import sys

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
