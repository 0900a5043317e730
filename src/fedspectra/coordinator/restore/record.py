"""The etcd key from which the replicas publish a restored version."""

import msgspec

from fedspectra.coordinator.config import Genesis, ReplicaConfig, read_genesis
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.operator import Backup
from fedspectra.protocol.wire import decode_message

_RESTORE_KEY = "/fedspectra/restore"


class RestoreRecord(Message, frozen=True):
    """The restored version's header, and the values with which it is published again."""

    header_digest: Digest
    version_floor: int
    enrollments: dict[ClientId, Enrollment]


def create_restore_entry(backup: Backup, version_floor: int) -> Put:
    """Return the write that makes a new etcd cluster continue `backup` above `version_floor`."""
    record = RestoreRecord(backup.header_digest, version_floor, backup.enrollments)
    return Put(_RESTORE_KEY, msgspec.json.encode(record))


async def read_restore_record(gateway: EtcdGateway) -> RestoreRecord | None:
    """Return the record of the restore that created this etcd cluster, if one did."""
    items = (await gateway.read_range(_RESTORE_KEY)).items
    return decode_message(items[0].value, RestoreRecord) if items else None


async def load_genesis(config: ReplicaConfig, gateway: EtcdGateway) -> Genesis:
    """Return what an etcd cluster without a version starts from: a restore, otherwise the kit."""
    genesis = read_genesis(config.kit_directory)
    if (record := await read_restore_record(gateway)) is None:
        return genesis
    return msgspec.structs.replace(
        genesis,
        restored_header_digest=record.header_digest,
        version_floor=record.version_floor,
        enrollments=record.enrollments,
    )
