"""The only surviving disk is that of a replica that is leaving, or has left."""

import asyncio

import pytest

from fedspectra.coordinator import checkpoints
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.server import serve_https
from fedspectra.coordinator.storage.checkpoint import read_checkpoint
from fedspectra.operator import replica_changes
from fedspectra.operator.change_waits import wait_for_phase
from fedspectra.operator.replica_changes import remove_replica
from fedspectra.protocol.errors import InputError
from tests.support.coordinator.restore.steps import stop_cluster
from tests.support.operator.changes_beside_failures import run_task
from tests.support.operator.replica_changes import run_consortium
from tests.support.operator.restore_during_changes import (
    commit_version,
)
from tests.support.polling import TIMEOUT, wait_until


async def begin_leaving(cluster, operator, action):
    config, current = cluster.replicas[0].config, await operator.get_configuration()
    await replica_changes._begin_leaving(operator, current, action, config.name, current.replicas)
    await wait_until(lambda: config.configuration.saved_sequence == 1)


async def assert_continues_history(cluster, expected):
    assert await cluster.wait_for_manifest(1) == expected
    assert (await cluster.run_round(101, "a")).version == 102


async def restore_copy(cluster):
    """Restore the first replica's data directory on the second replica."""
    sources = [cluster.get_data_directory(0)]
    result = await restore_replica(cluster.load_config(1), 100, None, source_paths=sources)
    assert result.version == 1


async def test_copy_of_a_survivor_that_a_move_is_leaving_is_restored(tmp_path):
    async with run_consortium(tmp_path, "a") as (cluster, operator):
        expected = await commit_version(cluster)
        await begin_leaving(cluster, operator, "move-replica")
        await stop_cluster(cluster, 1, 2)
        with pytest.raises(InputError, match="as --source"):
            await restore_replica(cluster.load_config(0), 100, None)
        await restore_copy(cluster)
        async with run_task(serve_https(Replica(cluster.load_config(0)))):
            await cluster.start_replicas(1, 2)
            await assert_continues_history(cluster, expected)


async def test_restored_survivor_that_missed_its_removal_is_a_source_for_another_restore(tmp_path):
    async with run_consortium(tmp_path, "a", 5) as (cluster, operator):
        expected, name = await commit_version(cluster), cluster.replicas[0].config.name
        await cluster.stop_replicas(0)
        await remove_replica(operator, name)
        # `remove_replica` returns as soon as any replica has the final configuration.
        store = cluster.replicas[1].config.configuration
        await wait_until(lambda: store.current.sequence == 2)
        record = store.signed
        await stop_cluster(cluster, 1, 2, 3, 4)
        await restore_replica(cluster.load_config(0), 100, None)
        survivor = Replica(cluster.load_config(0))
        async with run_task(serve_https(survivor)):
            survivor.config.configuration.adopt_record(record)
            await wait_until(lambda: "is not a replica" in survivor.describe_unreadiness())
            await wait_until(lambda: survivor.config.configuration.saved_sequence == 2)
        await restore_copy(cluster)
        await cluster.start_replicas(1, 2, 3, 4)
        await assert_continues_history(cluster, expected)


async def test_slow_replica_saves_the_record_of_its_removal_before_it_leaves(tmp_path, monkeypatch):
    async with run_consortium(tmp_path, "a", 5) as (cluster, operator):
        await commit_version(cluster)
        config, keeper = cluster.replicas[0].config, cluster.replicas[0].checkpoints
        read_state = keeper.read_state

        async def read_state_slowly():
            await asyncio.sleep(1.5)
            return await read_state()

        monkeypatch.setattr(keeper, "read_state", read_state_slowly)
        await remove_replica(operator, config.name)
        audit_log = read_checkpoint(config.data_directory).state.audit_log
        assert "remove-replica" in [record.action for record in audit_log]


@pytest.mark.parametrize("is_complete", [False, True])
async def test_copy_of_a_removed_survivor_is_restored(tmp_path, is_complete):
    async with run_consortium(tmp_path, "a", 5) as (cluster, operator):
        expected, config = await commit_version(cluster), cluster.replicas[0].config
        if is_complete:
            await remove_replica(operator, config.name)
            await wait_until(lambda: config.configuration.saved_sequence == 2)
        else:
            await begin_leaving(cluster, operator, "remove-replica")
        await stop_cluster(cluster, 1, 2, 3, 4)
        with pytest.raises(InputError, match="as --source"):
            await restore_replica(cluster.load_config(0), 100, None)
        await restore_copy(cluster)
        async with run_task(serve_https(Replica(cluster.load_config(0)))):
            await cluster.start_replicas(1, 2, 3, 4)
            await remove_replica(operator, config.name)
            await assert_continues_history(cluster, expected)


async def test_removal_that_is_repeated_right_after_the_member_has_left_completes(
    tmp_path, monkeypatch
):
    # So the repetition precedes the first periodic save that fails without etcd.
    monkeypatch.setattr(checkpoints, "_REFRESH_INTERVAL", 600)
    async with run_consortium(tmp_path, "a", 5) as (cluster, operator):
        await commit_version(cluster)
        await begin_leaving(cluster, operator, "remove-replica")
        await wait_for_phase(operator, await operator.get_configuration())
        await wait_until(lambda: not cluster.replicas[0].member.is_ready)
        await cluster.submit("a", 1)
        await operator.wait_for_version(2)
        async with asyncio.timeout(TIMEOUT):
            await remove_replica(operator, cluster.replicas[0].config.name)
        assert len((await operator.get_configuration()).replicas) == 4
