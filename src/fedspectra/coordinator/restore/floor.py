"""The default version floor, and the record of earlier floors in a replica's kit."""

import time
from collections.abc import Iterable
from pathlib import Path

from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.markers import read_floor_records, write_floor_record
from fedspectra.coordinator.restore.record import read_version_floor

_MAX_CLOCK_SKEW_MILLISECONDS = 86_400_000
"""Certificates need clocks that agree within a day."""


def compute_version_floor(kit_directory: Path, versions: Iterable[tuple[int, float]]) -> int:
    """Return a floor above every version that can have followed `versions` or the kit's floors.

    `versions` has version numbers, each with the Unix time of its commit.
    The floor is at least the Unix time in milliseconds. No cluster commits a version per
    millisecond, so the versions after an earlier restore stay below it, though no disk knows them.
    """
    now = int(1000 * time.time())
    timestamps = [*read_floor_records(kit_directory).items()]
    timestamps += ((version, int(1000 * committed_at)) for version, committed_at in versions)
    floors = [now]
    for version, timestamp in timestamps:
        # A clock that is behind the data underestimates the time since `version`.
        margin = _MAX_CLOCK_SKEW_MILLISECONDS if max(version, timestamp) > now else 0
        floors.append(version + max(now - timestamp, 0) + margin)
    return max(floors)


async def find_unrecorded_floor(kit_directory: Path, gateway: EtcdGateway) -> int | None:
    """Return the floor of the cluster's restore, unless the kit has recorded it."""
    floor = await read_version_floor(gateway)
    return None if floor in read_floor_records(kit_directory) else floor


async def record_version_floor(kit_directory: Path, gateway: EtcdGateway) -> None:
    """Record the floor of the cluster's restore in the kit, which outlasts the data directory."""
    if (floor := await read_version_floor(gateway)) is not None:
        write_floor_record(kit_directory, floor, time.time())
