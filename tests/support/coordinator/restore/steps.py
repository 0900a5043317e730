"""The operator's steps around a restore, on a cluster of `tests.support.coordinator.cluster`."""

import asyncio
import dataclasses
import shutil

from fedspectra.coordinator.checkpoints import CheckpointPosition
from fedspectra.coordinator.etcd.restore_rule import describe_later_data
from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.restore.sources import read_stored_content
from fedspectra.coordinator.storage.checkpoint import read_checkpoint
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.operator import OperatorClient
from fedspectra.operator.backup import write_backup
from fedspectra.pki import layout
from tests.support.polling import TIMEOUT, wait_until


def open_operator(cluster):
    return OperatorClient(cluster.get_kit_directory("operator"), TIMEOUT)


async def back_up(cluster, name="backup"):
    async with open_operator(cluster) as operator:
        return (await write_backup(operator, cluster.directory / name)).backup


def delete_kit_revocations(cluster):
    """Leave the replicas' kits without their revocations, as offline copies are."""
    for directory in cluster.directory.glob(f"replicas/*/{layout.REVOCATIONS}"):
        shutil.rmtree(directory, ignore_errors=True)


async def stop_cluster(cluster, *lost_indices, keeps_kit_revocations=False):
    """Stop every replica, and delete the data directories `lost_indices`."""
    await cluster.stop_replicas(*cluster.replicas)
    if not keeps_kit_revocations:
        delete_kit_revocations(cluster)
    for index in lost_indices:
        shutil.rmtree(cluster.get_data_directory(index))


async def restore_cluster(cluster, version_floor, backup_name=None, **options):
    """Restore the first replica, start all, and return the result of the restore."""
    backup_path = cluster.directory / backup_name if backup_name else None
    result = await restore_replica(cluster.load_config(0), version_floor, backup_path, **options)
    await cluster.start_replicas(*range(len(cluster.addresses)))
    return result


async def get_audit_actions(cluster):
    async with open_operator(cluster) as operator:
        return [record.action for record in await operator.get_audit_log()]


async def wait_for_records(cluster, version):
    """Wait until the first replica has `version` in its checkpoint, and every file up to it."""
    replica = cluster.replicas[0]
    await replica.synchronize()
    await wait_until(lambda: replica._recovery.get_recovered_version() == version)
    await wait_until(
        lambda: read_checkpoint(replica.config.data_directory).linked_version == version
    )


async def synchronize_disks(cluster):
    """Return once every running replica has the current state in its checkpoint and its files."""
    for replica in cluster.replicas.values():
        await replica.synchronize()
        for version in replica.chain.versions:
            await replica._recovery._recover_version(version)
        head, state = await replica.checkpoints.read_state()
        count = len(state.audit_log) + len(state.operation_ids)
        position = CheckpointPosition(head.header.version, count)
        await replica.checkpoints.save_position(replica.member.state.history_id, position)


async def launch_replicas(cluster, *indices):
    """Start the replicas without waiting for their readiness."""
    start = asyncio.create_task(cluster.start_replicas(*indices))
    await asyncio.sleep(0)
    start.cancel()


async def wait_until_excluded(cluster, index):
    """Return the reason of replica `index`, once it says that it stays out of a restore."""
    member = cluster.replicas[index].member
    await wait_until(lambda: "keeps its data and stays out" in str(member.waiting_reason))
    return member.waiting_reason


async def find_later_data(cluster, directory, seed_index=0):
    """Return what the stopped replica in `directory` has, and the restore on `seed_index` lacks."""
    config = dataclasses.replace(cluster.load_config(seed_index), data_directory=directory)
    async with open_member_storage(cluster.get_data_directory(seed_index)) as storage:
        target = MemberStatus(restore_summary=storage.read_state().restore_summary)
    async with open_member_storage(directory) as storage:
        content = await read_stored_content(config, DiskStore(config.data_directory), storage)
        return describe_later_data(content, target)


def damage_etcd_files(cluster, index, *patterns):
    """Overwrite the start of the etcd files of replica `index` that match `patterns`."""
    for pattern in patterns:
        [path] = (cluster.get_data_directory(index) / "etcd" / "current").rglob(pattern)
        with path.open("r+b") as file:
            file.write(b"\xff" * 16384)
