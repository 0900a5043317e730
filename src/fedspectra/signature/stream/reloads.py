"""Copies of earlier rows that one snapshot has added in bulk.

The next slots are healthy while those copies remain, so the slots alone would end their alarm.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.detection.incidents import get_open_incident
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import Interval, Score
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.sample import Sample, draw_sample, hash_columns, hash_payments
from fedspectra.signature.stream.slots import HOUR_SECONDS, is_calendar_time

MIN_RELOADED_SHARE = 0.05
_MIN_REMAINING_SHARE = 0.01
_MIN_FOLLOWED_SHARE = 0.002
"""Copies of old rows are added up from this share of the window, as a rerun can have many parts."""
_MIN_COPY_COUNT = 100
_DEVIATION = 10.0


class Reload(msgspec.Struct, frozen=True, kw_only=True):
    """The excess of identical rows up to the time `end`."""

    end: float
    usual_share: float
    """The share of the rows up to `end` that were identical to another before the reload."""
    rate: float = 0.0
    """The remaining copies over the other rows of the window."""
    measured_at: float = 0.0
    row_count: int = 0
    """The data time and the snapshot's rows at the measurement of `rate`."""
    is_alarmed: bool = False
    """Whether `rate` has reached `MIN_RELOADED_SHARE`."""

    def extend_earlier(self, earlier: "Reload | None") -> "Reload":
        """Return this reload together with the `earlier` one, whose copies are not usual."""
        return (
            replace(earlier, end=max(self.end, earlier.end), measured_at=0.0) if earlier else self
        )

    def add_scores(self, intervals: Sequence[Interval], is_date_only: bool) -> list[Interval]:
        """Return `intervals` with the copies as the score of a statistic that the slots have."""
        name = _get_statistic_name(is_date_only)
        scores = {name: Score(_DEVIATION, 2**-4, round(min(self.rate, 1.0), 2))}
        return [
            replace(each, scores=each.scores | scores) if each.weight and self.is_alarmed else each
            for each in intervals
        ]


def find_reload(
    previous: Graph, snapshot: Graph, added: Sample, stride: int, old_end: float
) -> Reload | None:
    """Return the reload, if the `added` rows of `snapshot` are mostly copies of rows of
    `previous`, and these reach `MIN_RELOADED_SHARE` of it, or `_MIN_FOLLOWED_SHARE` before the
    time `old_end`."""
    rows = _select_timed_rows(added)
    assert rows.timestamp is not None
    window_count = previous.snapshot_row_count / stride
    min_count = max(_MIN_FOLLOWED_SHARE * window_count, _MIN_COPY_COUNT)
    if np.count_nonzero(rows.timestamp < old_end) < min_count:
        min_count = max(MIN_RELOADED_SHARE * window_count, _MIN_COPY_COUNT)
    if len(rows) < min_count:
        return None
    earlier_rows = _select_timed_rows(draw_sample(previous, 0, previous.row_count, stride))
    assert earlier_rows.timestamp is not None
    earlier_keys = _hash_rows(previous, earlier_rows)
    keys, sorted_keys = _hash_rows(snapshot, rows), np.sort(earlier_keys)
    # For 600,000 keys, `np.isin` takes 80 times as long.
    times = rows.timestamp[sorted_keys.searchsorted(keys, "right") > sorted_keys.searchsorted(keys)]
    if len(times) < max(min_count, np.count_nonzero(rows.timestamp <= times.max(initial=0)) / 2):
        return None
    earlier_keys = earlier_keys[earlier_rows.timestamp <= times.max()]
    return Reload(end=float(times.max()), usual_share=_compute_copy_share(earlier_keys))


def resume_reload(
    incidents: Sequence[Incident], ceilings: Mapping[str, float], is_date_only: bool
) -> Reload | None:
    """Return the reload that the open one of `incidents` may stand for, after a lost log.

    The usual share is lost too, so only identical rows beyond their one of `ceilings` count.
    """
    name = _get_statistic_name(is_date_only)
    incident, ceiling = get_open_incident(incidents), ceilings.get(name)
    if not (incident and incident.started_at and ceiling and name in incident.evidence):
        return None
    # The ceiling is for copies within a slot, and a whole date has more by chance.
    return Reload(end=incident.started_at, usual_share=ceiling, is_alarmed=not is_date_only)


def update_reload(reload: Reload, snapshot: Graph, stride: int, time: float) -> Reload | None:
    """Return `reload` with its rate in `snapshot`, or None if its copies are gone.

    While the window only grows or slides, the rate is measured once per hour of the data's `time`.
    """
    has_shrunk = snapshot.row_count < (1 - _MIN_REMAINING_SHARE) * reload.row_count
    if snapshot.new_row_start and not has_shrunk and abs(time - reload.measured_at) < HOUR_SECONDS:
        return reload
    rows = _select_timed_rows(draw_sample(snapshot, 0, snapshot.row_count, stride))
    assert rows.timestamp is not None
    keys = _hash_rows(snapshot, rows)[rows.timestamp <= reload.end]
    count = len(keys) * (_compute_copy_share(keys) - reload.usual_share) / (1 - reload.usual_share)
    rate = count / max(len(rows) - count, 1)
    if rate < (_MIN_REMAINING_SHARE if reload.is_alarmed else _MIN_FOLLOWED_SHARE / 2):
        return None
    reload = replace(reload, rate=rate, measured_at=time, row_count=snapshot.row_count)
    return replace(reload, is_alarmed=reload.is_alarmed or rate >= MIN_RELOADED_SHARE)


def remove_copies(graph: Graph, sample: Sample) -> Sample:
    """Return `sample` with only the first of each group of identical rows."""
    is_first = np.zeros(len(sample.transfers), np.bool_)
    is_first[np.unique(_hash_rows(graph, sample.transfers), return_index=True)[1]] = True
    return sample.select_rows(is_first)


def _get_statistic_name(is_date_only: bool) -> str:
    return "near_copies" if is_date_only else "identical_rows"


def _select_timed_rows(sample: Sample) -> Transfers:
    times = sample.transfers.timestamp
    assert times is not None
    return sample.transfers.select_rows(sample.has_sampled_pair & is_calendar_time(times))


def _hash_rows(graph: Graph, rows: Transfers) -> UInt64Array:
    return hash_columns(hash_payments(graph, rows), rows.timestamp, rows.end_to_end_key)


def _compute_copy_share(keys: UInt64Array) -> float:
    return (len(keys) - len(np.unique(keys))) / max(len(keys), 1)
