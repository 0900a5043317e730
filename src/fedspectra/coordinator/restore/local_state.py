"""Reading a stopped replica's etcd data, through a copy that a temporary etcd serves."""

import logging
import shutil
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.failures import EtcdExitedError
from fedspectra.coordinator.etcd.gateway import EtcdError, EtcdGateway
from fedspectra.coordinator.etcd.standalone import run_standalone_member, serve_database_copy
from fedspectra.coordinator.etcd.storage import MemberStorage, open_scratch_storage
from fedspectra.coordinator.etcd.wal import commit_all_entries
from fedspectra.coordinator.restore.candidates import parse_audit_version
from fedspectra.coordinator.restore.record import read_restore_record
from fedspectra.coordinator.revocations import read_operator_state
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.coordinator.storage.metadata import (
    read_configuration,
    read_past_heads,
)
from fedspectra.coordinator.storage.state_files import PendingRestore, create_restore_point
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.operator import OperatorState, RestorePoint
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)


class LocalStates(NamedTuple):
    """What a replica's etcd data can restore."""

    points: Sequence[RestorePoint] = ()
    """Each recent version, newest first."""
    operator_state: OperatorState | None = None
    has_whole_log: bool = False
    """Whether there is a first point, and it reflects every entry of the member's raft log."""
    pending_restore: PendingRestore | None = None
    """Set if the data is that of a restore which has published no version."""


class UnreadableDataError(InputError):
    """The replica has etcd data, whose versions and revocations are unknown."""


async def read_local_states(config: ReplicaConfig, storage: MemberStorage) -> LocalStates:
    """Return the states in `storage`, which stays unchanged, or raise UnreadableDataError."""
    data = storage.read_data()
    if data.state.is_joining or not (data.log or data.is_damaged or storage.database_path.exists()):
        return LocalStates()
    try:
        if data.log:
            async with open_scratch_storage(storage) as copy:
                shutil.copytree(storage.data_directory, copy.data_directory)
                commit_all_entries(copy.wal_directory, data.log)
                try:
                    async with run_standalone_member(config, copy) as gateway:
                        states = await _read_states(config, gateway)
                    if states.pending_restore and not data.is_damaged:
                        states = _remove_unpublished_record(states)
                    return states._replace(
                        has_whole_log=bool(states.points) and not data.is_damaged
                    )
                except EtcdExitedError as error:
                    if not error.reports_damage:
                        raise
                    logger.warning("reading etcd's database without its log, because %s", error)
        async with serve_database_copy(config, storage) as gateway:
            return await _read_states(config, gateway)
    except (EtcdError, FileNotFoundError) as error:
        raise UnreadableDataError(
            f"the etcd data in {config.data_directory} is unreadable, and may have versions or "
            "revocations that a backup lacks. Restore on another replica, or pass "
            f"--discard-later-data with --backup and then check `fedspectra audit`. Cause: {error}"
        ) from error


def _remove_unpublished_record(states: LocalStates) -> LocalStates:
    """Return the `states` of a pending restore without its own audit record, which is the last."""
    state = states.operator_state
    if state and state.audit_log and state.audit_log[-1].action == "restore":
        state = msgspec.structs.replace(state, audit_log=state.audit_log[:-1])
    return states._replace(operator_state=state)


async def _read_states(config: ReplicaConfig, gateway: EtcdGateway) -> LocalStates:
    if signed := await read_configuration(gateway):
        config.configuration.adopt_record(signed)
    state, _ = await read_operator_state(gateway)
    if points := list(map(create_restore_point, await read_past_heads(gateway))):
        return LocalStates(points, state)
    # An earlier restore has no head until the replicas start.
    if (record := await read_restore_record(gateway)) is None:
        return LocalStates()
    if not (header := DiskStore(config.data_directory).read_blob(record.header_digest)):
        raise FileNotFoundError(f"blob {record.header_digest} is missing or damaged")
    version = decode_message(header, VersionHeader).version
    point = record.point or RestorePoint(version=version, header_digest=record.header_digest)
    changes = [each for each in state.audit_log if each.action == "set-policy"]
    changes = [each for each in changes if parse_audit_version(each.subject) > version]
    policy = next((each.policy for each in record.amendments if each.policy), None)
    pending_restore = PendingRestore(
        version_floor=record.version_floor, policy_change=(changes[-1], policy) if policy else None
    )
    state = msgspec.structs.replace(state, enrollments=record.enrollments)
    return LocalStates([point], state, pending_restore=pending_restore)
