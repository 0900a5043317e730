"""Ordinary events under load. Each test fails if the commits halt, or break a promise."""

import asyncio
import re
import signal
import sys
import time
from functools import partial
from random import Random

import pytest

from tests.faults import history
from tests.faults.cluster import ClusterSettings, run_cluster, verify_versions
from tests.faults.injection import replica_changes, restores
from tests.faults.injection.demotions import recover_voters, restart_replicas, wait_for_demotion
from tests.faults.injection.targets import kill_all
from tests.faults.load import Workload
from tests.faults.stream import MIN_CLOCK_FLOOR

DEMOTION_TIMEOUT = 3
"""Instead of 60 s. A slow restart can then cause a demotion too, which must be harmless."""


@pytest.fixture
async def cluster(tmp_path, monkeypatch, replica_count):
    monkeypatch.setenv("DEMOTION_TIMEOUT", str(DEMOTION_TIMEOUT))
    settings = ClusterSettings(replica_count=replica_count, uses_proxies=True)
    async with run_cluster(tmp_path, settings) as cluster:
        await cluster.start_load(Workload(is_stream=True))
        yield cluster


async def assert_promises(cluster, restore_count=0):
    """Also assert that every replica votes again, and that no version number was skipped."""
    await recover_voters(cluster)
    await cluster.wait_for_contributions()
    await verify_versions(cluster.directory)
    assert await cluster.check_promises() == []
    assert len(cluster.record.restores) == restore_count


async def run_status_command(cluster):
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "fedspectra", "status", cluster.directory / "kits" / "operator"),
        "--timeout=3",
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    return (await process.communicate())[0].decode()


async def wait_for_next_step(cluster, text):
    """Return the only next step that `status` prints, once it contains `text`."""

    async def find_step():
        steps = re.findall("Next step: (.*)", await run_status_command(cluster))
        assert len(steps) <= 1
        return next((step for step in steps if text in step), None)

    return await cluster.wait_until(f"the next step is {text!r}", find_step)


async def follow_restore_step(cluster, replicas):
    """Restore on the one of the running `replicas` that `status` names, and start only them."""
    step = await wait_for_next_step(cluster, "fedspectra restore")
    name = re.search(r"restore` on ([\w-]+)", step)[1]
    await kill_all(replicas)
    # The synthetic streams would take a lower floor for years of data with a third of it faulty.
    kept_version, floor = cluster.observer.latest_version, MIN_CLOCK_FLOOR
    source_version = await restores.restore_replica(
        next(r for r in replicas if r.name == name), floor
    )
    cluster.history.write_event(
        history.Restore(source_version, floor + 1, kept_version, time.monotonic())
    )
    for replica in replicas:
        await replica.start()
    await cluster.wait_for_contributions()


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_majority_survives_restarts_while_the_others_are_down(cluster, replica_count):
    voters, silent = (
        cluster.replicas[: replica_count // 2 + 1],
        cluster.replicas[replica_count // 2 + 1 :],
    )
    for replica in silent:
        await replica.stop(signal.SIGTERM)
    await wait_for_demotion(cluster, voters)
    assert re.search(rf"{silent[0].name} .* DEMOTED", await run_status_command(cluster))
    await restart_replicas(cluster, voters[1:2], signal.SIGTERM)
    voters[0].list_children("etcd")[0].kill()
    await cluster.wait_until(
        "etcd restarts", lambda: "restarting the etcd" in voters[0].log_path.read_text()
    )
    await cluster.wait_for_commits()
    await restart_replicas(cluster, voters)
    await assert_promises(cluster)


@pytest.mark.parametrize("replica_count", [3])
async def test_running_replica_rejoins_after_each_demotion(cluster):
    paused, isolated, *others = cluster.replicas
    paused.send_signal(signal.SIGSTOP)
    await wait_for_demotion(cluster, [isolated, *others])
    await restart_replicas(cluster, others[:1])
    await recover_voters(cluster)
    links = [(isolated.name, each.name) for each in (paused, *others)]
    cluster.network.block_links([*links, *(link[::-1] for link in links)])
    await wait_for_demotion(cluster, [paused, *others])
    await restart_replicas(cluster, others[:1])
    await assert_promises(cluster)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_rolling_restarts_need_no_operator(cluster):
    for replica in cluster.replicas:
        await restart_replicas(cluster, [replica], signal.SIGTERM)
    for replica in cluster.replicas:  # Without a wait for its readiness.
        await replica.stop(signal.SIGKILL)
        await replica.start()
        await asyncio.sleep(1)
    await assert_promises(cluster)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_named_restore_ends_the_halt_after_a_power_cut(cluster, replica_count):
    await kill_all(cluster.replicas)
    for replica in (returned := cluster.replicas[: replica_count // 2 + 1]):
        await replica.start()
    step = await wait_for_next_step(cluster, "fedspectra restore")
    assert step.startswith(f"start {cluster.replicas[len(returned)].name}")
    await follow_restore_step(cluster, returned)
    await wait_for_demotion(cluster, returned)
    await restart_replicas(cluster, returned[:1])
    await assert_promises(cluster, restore_count=1)


@pytest.mark.parametrize("replica_count", [3])
async def test_named_restore_replaces_a_disk_that_is_lost_beside_a_demoted_replica(cluster):
    survivor, lost, demoted = cluster.replicas
    await demoted.kill()
    await wait_for_demotion(cluster, [survivor, lost])
    await lost.destroy()
    await demoted.start()
    await wait_for_next_step(cluster, f"start {lost.name} (")
    await lost.start()
    await wait_for_next_step(
        cluster, f"if this lasts, stop every replica, run `fedspectra restore` on {survivor.name}"
    )
    await follow_restore_step(cluster, cluster.replicas)
    await assert_promises(cluster, restore_count=1)


@pytest.mark.parametrize(
    ("replica_count", "commands"), [(3, "move"), (3, "add remove"), (5, "remove add")]
)
async def test_demoted_replica_is_replaced(cluster, commands):
    *voters, lost = cluster.replicas
    await lost.destroy()
    await wait_for_demotion(cluster, voters)
    functions = {
        "move": partial(replica_changes.move_to_new_machine, name=lost.name),
        "add": replica_changes.add_replica,
        "remove": partial(replica_changes.remove_replica, replica=lost),
    }
    for command in commands.split():
        await functions[command](cluster, Random(0), "kill command")
        await restart_replicas(cluster, voters[:1])
    await assert_promises(cluster)
