"""The etcd keys from which the replicas publish a restored version."""

import msgspec

from fedspectra.coordinator.config import Genesis, ReplicaConfig, read_genesis
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.storage.request_size import split_by_size
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import RestorePoint
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import decode_message

_RESTORE_KEY = "/fedspectra/restore"
_ENROLLMENT_PREFIX = "/fedspectra/restored-enrollments/"


class Amendment(Message, frozen=True):
    """An audited `set-policy` or `rollback` after the restored version. One field is set."""

    policy: Policy | None = None
    model_digest: Digest | None = None


class RestoreRecord(Message, frozen=True):
    """The restored version's header, and the values with which it is published again."""

    header_digest: Digest
    version_floor: int
    enrollments: dict[ClientId, Enrollment]
    point: RestorePoint | None = None
    """Releases 0.1 and 0.2 write neither this field nor the next."""
    amendments: tuple[Amendment, ...] = ()


class RestoredGenesis(Genesis, frozen=True, kw_only=True):
    """What an etcd cluster that a restore created starts from."""

    record: RestoreRecord


def create_restore_entries(record: RestoreRecord) -> list[Put]:
    """Return the writes of `record`, each of which fits into one etcd request."""
    writes = [
        Put(f"{_ENROLLMENT_PREFIX}{index}", msgspec.json.encode(dict(group)))
        for index, group in enumerate(split_by_size(record.enrollments.items()))
    ]
    remainder = msgspec.structs.replace(record, enrollments={})
    return [*writes, Put(_RESTORE_KEY, msgspec.json.encode(remainder))]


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


async def load_genesis(config: ReplicaConfig, gateway: EtcdGateway) -> Genesis:
    """Return what an etcd cluster without a version starts from: a restore, otherwise the kit."""
    genesis = read_genesis(config.kit_directory)
    if (record := await read_restore_record(gateway)) is None:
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
