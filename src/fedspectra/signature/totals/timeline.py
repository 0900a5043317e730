"""Where a snapshot's recent rows are, and up to which time they have all arrived."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.totals import DAY_SECONDS, HOUR_SECONDS

BLOCK_ROW_COUNT = 1 << 20
SAMPLE_SIZE = 128
RECENT_PART_COUNT = 24
MAX_STREAM_PART_SECONDS = 4 * HOUR_SECONDS
"""A part that spans more is a bulk export, whose rows are not late."""
MAX_LATE_SHARE = 0.08
MAX_WAIT_SLOTS = 48
MAX_TIME = 3 * 10**9
"""A timestamp after 2065 is a placeholder."""


class PartTimes(NamedTuple):
    """A summary of one part's timestamps, in seconds."""

    block_maxima: list[float]
    """The latest time in each `BLOCK_ROW_COUNT` rows."""
    quantiles: NDArray[np.float64]
    """Evenly spaced, from the earliest time to the latest that is no outlier. May be empty."""


@dataclass(frozen=True, kw_only=True)
class Timeline:
    """The times of one snapshot's parts."""

    parts: tuple[TransferPart, ...]
    times_by_digest: dict[str, PartTimes]
    unit_seconds: int
    """Seconds per unit of `timestamp`. A step counts as a day."""
    has_time_of_day: bool
    start_time: float
    end_slot: int
    """The slots before this one are complete, but for `late_share`."""
    late_share: float | None

    def iter_blocks(self, min_time: float) -> Iterator[tuple[int, int]]:
        """Yield the start and stop row of each block that has a time of `min_time` or later."""
        for part in self.parts:
            for index, maximum in enumerate(self.times_by_digest[part.digest].block_maxima):
                if maximum >= min_time:
                    start = part.start + index * BLOCK_ROW_COUNT
                    yield start, min(start + BLOCK_ROW_COUNT, part.stop)


def build_timeline(graph: Graph, previous: Timeline | None = None) -> Timeline | None:
    """Return the timeline of `graph`, or None if it lacks bank codes or timestamps.

    The parts that `previous` has summarized are not read again.
    """
    if not graph.has_column("src_bank") or graph.time_kind is None:
        return None
    unit_seconds = DAY_SECONDS if graph.time_kind == "step" else 1
    has_time_of_day = graph.time_kind == "instant"
    known = previous.times_by_digest if previous else {}
    if previous and previous.has_time_of_day != has_time_of_day:
        known = {}
    times_by_digest = {
        part.digest: known.get(part.digest)
        or _summarize_part(graph, part, unit_seconds, has_time_of_day)
        for part in graph.transfer_parts
    }
    samples = [times.quantiles for times in times_by_digest.values() if len(times.quantiles)]
    if not samples:
        return None
    end_slot, late_share = _find_complete_slots(samples[-RECENT_PART_COUNT:])
    return Timeline(
        parts=graph.transfer_parts,
        times_by_digest=times_by_digest,
        unit_seconds=unit_seconds,
        has_time_of_day=has_time_of_day,
        start_time=min(sample[0] for sample in samples),
        end_slot=end_slot,
        late_share=late_share if graph.new_row_start else None,
    )


def _summarize_part(
    graph: Graph, part: TransferPart, unit_seconds: int, has_time_of_day: bool
) -> PartTimes:
    maxima, samples = [], [np.empty(0)]
    stride = (part.stop - part.start) // BLOCK_ROW_COUNT + 1
    for start in range(part.start, part.stop, BLOCK_ROW_COUNT):
        stop = min(start + BLOCK_ROW_COUNT, part.stop)
        timestamps = graph.slice_transfers(start, stop, ("timestamp",)).timestamp
        assert timestamps is not None
        maxima.append(float(np.fmax.reduce(timestamps)) * unit_seconds)
        samples.append(timestamps[::stride] * unit_seconds)
    times = np.concatenate(samples)
    times = np.sort(times[(times >= 0) & (times < MAX_TIME)])
    if has_time_of_day:
        times = times[times % DAY_SECONDS != 0]  # A value date can lie in the future.
    if len(times):
        # A few rows that are dated far beyond the others must not make empty periods complete.
        tail_count = min(len(times) // 4, max(len(times) // 100, 20))
        slack = SLOT_SECONDS if has_time_of_day else DAY_SECONDS
        lower, inner_lower = times[[tail_count, 2 * tail_count]]
        upper, inner_upper = times[[-1 - tail_count, -1 - 2 * tail_count]]
        times = times[
            (times >= lower - 8 * (inner_lower - lower) - DAY_SECONDS)
            & (times <= upper + 8 * (upper - inner_upper) + slack)
        ]
        times = times[np.linspace(0, len(times) - 1, min(len(times), SAMPLE_SIZE)).astype(int)]
    return PartTimes(maxima, times)


def _find_complete_slots(samples: Sequence[NDArray[np.float64]]) -> tuple[int, float | None]:
    """Return `Timeline.end_slot` and `Timeline.late_share`, from the latest parts' quantiles.

    A row is late by the time from its timestamp to the latest timestamp of the earlier parts.
    """
    watermarks = np.maximum.accumulate([sample[-1] for sample in samples])
    last_slot = int(watermarks[-1] // SLOT_SECONDS)
    delays_by_part = [
        watermark - sample[1:]
        for watermark, sample in zip(watermarks, samples[1:], strict=False)
        if len(sample) > 1 and sample[-1] - sample[len(sample) // 2] < MAX_STREAM_PART_SECONDS / 2
    ]
    if not delays_by_part:
        return last_slot, None
    delays = np.concatenate(delays_by_part)
    for end_slot in range(last_slot, max(last_slot - MAX_WAIT_SLOTS, -1), -1):
        age = watermarks[-1] - end_slot * SLOT_SECONDS
        late_share = float((delays > age).mean())
        if late_share <= MAX_LATE_SHARE:
            break
    return end_slot, round(late_share, 3)
