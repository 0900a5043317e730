"""Dates the erasures of a doubtful wall clock by the machine's uptime.

An age is a lower bound, because it counts from when the current boot first saw the erasure.
"""

import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedspectra.system.records import DamagedRecordError, read_record, write_record
from fedspectra.tables.erasures import MAX_CLOCK_SKEW, Erasure

AGES_FILE_NAME = "erasure-ages.json"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class _Uptimes(msgspec.Struct):
    boot_id: str
    uptimes: dict[str, float]
    """`CLOCK_BOOTTIME` at the first sight of each erasure, by its id."""


def record_erasure_ages(state_directory: Path, erasures: Sequence[Erasure]) -> None:
    """Start the age of each doubtful one of `erasures` that has none. The caller holds a lock."""
    if names := [each.erasure_id for each in erasures if each.earliest_at]:
        stored, uptime = _load_uptimes(state_directory), time.clock_gettime(time.CLOCK_BOOTTIME)
        if (uptimes := {name: stored.get(name, uptime) for name in names}) != stored:
            with suppress(OSError):  # The age is then 0, so the erasure covers more.
                record = _Uptimes(_BOOT_ID_PATH.read_text(), uptimes)
                write_record(state_directory / AGES_FILE_NAME, record)


def correct_erasure_times(
    state_directory: Path, erasures: Sequence[Erasure], observed_time: float
) -> tuple[Erasure, ...]:
    """Return `erasures`, with the true time of those whose clock was ahead.

    They would cover new customers. The present is the wall clock or, if that is behind, the
    `observed_time` of another clock.
    """
    uptimes = _load_uptimes(state_directory) if any(e.earliest_at for e in erasures) else {}
    uptime = time.clock_gettime(time.CLOCK_BOOTTIME)
    now = max(time.time(), observed_time)

    def correct_time(erasure: Erasure) -> Erasure:
        if not 0 < erasure.earliest_at <= now:
            return erasure
        erased_at = now - max(uptime - uptimes.get(erasure.erasure_id, uptime), 0)
        if erasure.earliest_at - MAX_CLOCK_SKEW <= erased_at < erasure.cutoff - MAX_CLOCK_SKEW:
            return replace(erasure, corrected_at=max(erased_at, erasure.earliest_at))
        return erasure

    return tuple(map(correct_time, erasures))


def _load_uptimes(state_directory: Path) -> dict[str, float]:
    with suppress(DamagedRecordError, OSError):
        record = read_record(state_directory / AGES_FILE_NAME, _Uptimes)
        if record and record.boot_id == _BOOT_ID_PATH.read_text():
            return record.uptimes
    return {}
