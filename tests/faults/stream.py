"""What a bank on a stream adds to a synthetic update. Each version brings one slot of data."""

import dataclasses
import fcntl
import zlib
from pathlib import Path
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np

from fedspectra.client.counterparties import CounterpartyWorker
from fedspectra.protocol.evidence import (
    MAX_INTERVAL_COUNT,
    SLOT_SECONDS,
    SLOTS_PER_DAY,
    STREAM_SOURCE,
    ClockOffset,
    Deadlines,
    Evidence,
    FeedStatus,
    Interval,
    Score,
)
from fedspectra.protocol.tensors import round_delta
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.reconciliation.counting import Counts, PeriodCounts
from fedspectra.reconciliation.series import DAY_COUNT, SLOT_COUNT
from fedspectra.reconciliation.session import PeerSession, Round
from tests.faults.checker.reconciliation import DROP_RATE, FIRST_SLOT, is_faulty_slot

ROWS_PER_SLOT = 50
MIN_CLOCK_FLOOR = 10**12


def count_versions(directory: Path, version: int) -> int:
    """Return `version` without the numbers that were skipped to a floor from the clock.

    The first bank with that base version records the result in `directory`, so it never changes.
    """
    directory.mkdir(exist_ok=True)
    if version < MIN_CLOCK_FLOOR:
        (directory / f"{version}-{version}").touch()
        return version
    with (directory / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        counts = dict(map(int, path.name.split("-")) for path in directory.glob("*-*"))
        previous_count = max((counts[each] for each in counts if each < version), default=0)
        count = min([previous_count + 1, *(counts[each] for each in counts if each > version)])
        (directory / f"{version}-{counts.setdefault(version, count)}").touch()
        return counts[version]


def add_stream_report(update: Update, client: str, base: ModelVersion, step: int) -> Update:
    """Return `update` in float16, with the slots since the last seen cursor."""
    end = FIRST_SLOT + step
    cursor = base.entry and base.entry.cursors.get(STREAM_SOURCE)
    start = max(int(cursor.token) if cursor else 0, end - MAX_INTERVAL_COUNT)
    snapshot = update.report.snapshot
    intervals = tuple(_create_interval(client, slot, snapshot) for slot in range(start, end))
    report = msgspec.structs.replace(
        update.report,
        evidence={STREAM_SOURCE: Evidence(previous_token=str(start), intervals=intervals)},
        feed=FeedStatus(
            window_start=(end - SLOTS_PER_DAY) * SLOT_SECONDS,
            latest_time=end * SLOT_SECONDS,
            observed_at=end * SLOT_SECONDS,
            deadlines=Deadlines((end + 1) * SLOT_SECONDS, (end + 6) * SLOT_SECONDS),
            clock_offset=ClockOffset(0),
        ),
    )
    return dataclasses.replace(update, delta=round_delta(update.delta), report=report)


def _create_interval(client: str, slot: int, snapshot: int) -> Interval:
    mean = 4 if client.endswith("3") and is_faulty_slot(slot) else 0
    return Interval(
        token=str(slot + 1),
        snapshot=snapshot,
        start_time=slot * SLOT_SECONDS,
        end_time=(slot + 1) * SLOT_SECONDS,
        scores={"near_copies": Score(Random(f"{client}/{slot}").gauss(mean, 1), 1 / 16)},
    )


class _SyntheticSession(PeerSession):
    """Its counts follow from the names of a pair and from the step, which is `Round.time`."""

    _counts = None

    def _count_rows(self, pinned: Round) -> Counts:
        names, end = tuple(each.name for each in self._directory.peers), FIRST_SLOT + pinned.time
        if (counts := self._counts) and (counts.names, counts.slots.end) == (names, end):
            return counts
        own_seed = zlib.crc32(self._name.encode())
        seeds = np.array([own_seed ^ zlib.crc32(each.encode()) for each in names], np.int64)

        def create_periods(width: int, period_count: int) -> PeriodCounts:
            periods = np.arange(end // width - period_count, end // width)
            noise = (periods * seeds[:, None] % 65_521) ** 2 % 65_521 % 21 - 10
            counts = width * ROWS_PER_SLOT + width**0.5 * noise
            if width == 1 and self._name.endswith("2"):
                counts *= 1 - DROP_RATE * (is_faulty_slot(periods) & (periods >= FIRST_SLOT))
            values = np.stack([counts, counts], axis=1).round().astype(np.int32)
            return PeriodCounts(end // width, values, np.ones(period_count, np.bool_))

        self._counts = Counts(
            snapshot=pinned.graph.snapshot,
            names=names,
            days=create_periods(SLOTS_PER_DAY, DAY_COUNT),
            slots=create_periods(1, SLOT_COUNT),
            late_share=0.0,
            recount_serial=len(names),
        )
        return self._counts


class SyntheticWorker(CounterpartyWorker):
    """The real exchange through the mailbox, of synthetic counts."""

    def __init__(self, kit_directory: Path, state_directory: Path) -> None:
        async def run_step(name, function):
            return function()

        config = SimpleNamespace(
            kit_directory=kit_directory, state_directory=state_directory, matching=False
        )
        super().__init__(config, SimpleNamespace(run_step=run_step))
        self._session = _SyntheticSession(self._key)

    def start_step(self, update: Update, base: ModelVersion, step: int) -> None:
        """Start the round of `update`."""
        graph = SimpleNamespace(snapshot=update.report.snapshot, transfer_parts=())
        self.start_round(Round(graph, SimpleNamespace(), step, base.entry))
