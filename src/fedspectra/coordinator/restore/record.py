"""The etcd keys from which the replicas publish a restored version."""

import asyncio

import msgspec

from fedspectra.coordinator.audit import create_audit_entry
from fedspectra.coordinator.bank_directives import create_record_write
from fedspectra.coordinator.certificates import create_certificate_write
from fedspectra.coordinator.config import Genesis, ReplicaConfig, read_genesis
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.operations import Put, create_existence_condition
from fedspectra.coordinator.etcd.status import MemberState
from fedspectra.coordinator.revocations import NOTIFICATION_PREFIX
from fedspectra.coordinator.storage.checkpoint import Amendment, UnpublishedRestore, read_checkpoint
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import OperatorState, RestorePoint
from fedspectra.protocol.request_size import split_by_size
from fedspectra.protocol.wire import Bridges, decode_message

UNPUBLISHED_REASON = (
    "the restored replica has not published the restore. If it has lost its disk, stop every "
    "replica and repeat `fedspectra restore`"
)
_RESTORE_KEY = "/fedspectra/restore"
_ENROLLMENT_PREFIX = "/fedspectra/restored-enrollments/"


class RestoreRecord(Message, frozen=True):
    """The restored version's header, and the values with which it is published again."""

    header_digest: Digest
    version_floor: int
    enrollments: dict[ClientId, Enrollment]
    point: RestorePoint | None = None
    """Releases 0.1 and 0.2 write neither this field nor the later ones."""
    amendments: tuple[Amendment, ...] = ()
    bridges: Bridges = msgspec.field(default_factory=dict)


class RestoredGenesis(Genesis, frozen=True, kw_only=True):
    """What an etcd cluster that a restore created starts from."""

    record: RestoreRecord


def list_restore_transactions(restore: UnpublishedRestore, state: OperatorState) -> list[list[Put]]:
    """Return the writes of `restore` and its `state`, in groups that each fit into one request.

    The last one writes the record, so a replica that finds it also finds the rest.
    """
    # One transaction per key, because the audit log is ordered by revision.
    writes = [
        create_audit_entry(f"restored-{index}", records)
        for index, records in enumerate(split_by_size((*state.audit_log, restore.audit_record)))
    ]
    writes += (Put(NOTIFICATION_PREFIX + k, v) for k, v in state.notification_cursors.items())
    writes += (
        Put(f"{_ENROLLMENT_PREFIX}{index}", msgspec.json.encode(dict(group)))
        for index, group in enumerate(split_by_size(state.enrollments.items()))
    )
    markers = [create_audit_entry(operation_id, []) for operation_id in state.operation_ids]
    bank_writes = [
        *(create_certificate_write(k, v.encode()) for k, v in (state.certificates or {}).items()),
        *(create_record_write(*each) for each in (state.directives or {}).items()),
    ]
    point = restore.point
    record = RestoreRecord(
        point.header_digest, restore.version_floor, {}, point, restore.amendments, restore.bridges
    )
    last_write = Put(_RESTORE_KEY, msgspec.json.encode(record))
    return [*([write] for write in writes), *split_by_size(markers + bank_writes), [last_write]]


async def read_restore_record(gateway: EtcdGateway) -> RestoreRecord | None:
    """Return the record of the restore that created this etcd cluster, if one did."""
    if (record := await _read_without_enrollments(gateway)) is None:
        return None
    enrollments = dict(record.enrollments)
    for item in (await gateway.read_range(_ENROLLMENT_PREFIX, prefix=True)).items:
        enrollments |= decode_message(item.value, dict[ClientId, Enrollment])
    return msgspec.structs.replace(record, enrollments=enrollments)


async def read_version_floor(gateway: EtcdGateway) -> int | None:
    """Return the floor of the restore that created this etcd cluster, if one did."""
    record = await _read_without_enrollments(gateway)
    return record.version_floor if record else None


async def load_genesis(config: ReplicaConfig, gateway: EtcdGateway, state: MemberState) -> Genesis:
    """Return what an etcd cluster without a version starts from: a restore, otherwise the kit.

    `state` is that of the verified local member. If the checkpoint has its restore, that is first
    written to etcd. Any other member raises UnavailableError until then.
    """
    genesis = read_genesis(config.kit_directory)
    if state.epoch and await read_version_floor(gateway) is None:
        checkpoint = await asyncio.to_thread(read_checkpoint, config.data_directory)
        if (
            checkpoint
            and checkpoint.restore
            and checkpoint.restore_summary == state.restore_summary
        ):
            for writes in list_restore_transactions(checkpoint.restore, checkpoint.state):
                await gateway.transact([create_existence_condition(writes[0].key)], failure=writes)
    if (record := await read_restore_record(gateway)) is None:
        if state.epoch:
            raise UnavailableError(UNPUBLISHED_REASON)
        return genesis
    return RestoredGenesis(
        policy=genesis.policy,
        model=genesis.model,
        enrollments=record.enrollments,
        restored_header_digest=record.header_digest,
        version_floor=record.version_floor,
        record=record,
    )


async def _read_without_enrollments(gateway: EtcdGateway) -> RestoreRecord | None:
    items = (await gateway.read_range(_RESTORE_KEY)).items
    return decode_message(items[0].value, RestoreRecord) if items else None
