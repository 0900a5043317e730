"""A bank's examples as of one snapshot, and the step to the next snapshot.

Examples are captured on two occasions. A new label's account is captured from the snapshot before
the label, with random controls. And since the fraud may have left the window by then, a random
cohort of accounts is captured about weekly, whose labels arrive later. A label stays pending until
a snapshot has its account and a transfer of it.
"""

import logging
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Annotated, Any

import msgspec
import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.examples.capture import ExampleSource
from fedspectra.learning.examples.erased_keys import list_erased_keys
from fedspectra.learning.examples.eviction import (
    Interval,
    find_touched_examples,
    limit_segments,
    remove_unused_labels,
)
from fedspectra.learning.examples.segment import Segment
from fedspectra.learning.label_log import (
    DEFAULT_LABEL_DELAY_DAYS,
    LabelLog,
    find_account_rows,
    find_activity_spans,
    has_transfers,
    update_label_log,
)
from fedspectra.learning.window import DAY_SECONDS
from fedspectra.protocol.base import Message
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import ModelSpec
from fedspectra.tables.erasures import Erasure

logger = logging.getLogger(__name__)

COHORT_SIZE = 16_384
_MIN_COHORT_SIZE = 2048
_LARGE_ACCOUNT_COUNT = 500_000
"""A cohort of a larger bank holds almost none of its fraud, so it only supplies controls."""
_COHORTS_PER_DELAY = 6
_MIN_WINDOW_SHARE = 0.24
"""An example shows at least this share of a window. A share of 1/4 would fix the weekday."""
_MAX_INITIAL_COHORT_COUNT = 6
_MAX_BACKLOG_CAPTURE_COUNT = 16
_MAX_SNAPSHOT_COUNT = 1024

_SourceFactory = Callable[[Graph, LabelLog], ExampleSource]
"""Takes a snapshot and its own label log."""


class ExampleSettings(Message, frozen=True, kw_only=True):
    """The `[examples]` table of a bank's TOML file."""

    label_delay_days: Annotated[float, Meta(gt=0, le=3650)] = DEFAULT_LABEL_DELAY_DAYS
    """The longest usual time from a fraud to its label."""
    retention_days: Annotated[float, Meta(gt=0)] = 365.0
    """An example is deleted this long after its capture."""


class Origin(Message, frozen=True):
    """The snapshot that examples belong to, and the step that led to it."""

    snapshot_id: str
    previous_snapshot_id: str | None
    recorded_at: float
    """The `RetentionClock` at the step's start. Its examples have at least this `captured_at`."""
    snapshot_times: dict[int, float] = {}
    """The `recorded_at` of the latest snapshots, by number."""
    faulty_periods: dict[int, Interval] = {}
    """The `recorded_at` of the first and last flagged snapshot of each incident without an onset,
    by its `opened_version`."""
    loose_at: float | None = None
    """The `recorded_at` of the latest snapshot with loose id matching."""
    corrected_periods: dict[float, tuple[Interval, ...]] = {}
    """By a closed incident's `started_at`, the half-open ranges of `recorded_at` of the snapshots
    in which the bank had corrected its rows."""
    accepted_incidents: tuple[Incident, ...] = ()
    """The latest that an operator has accepted, even if a restore has since lost the acceptance."""

    def advance_to_snapshot(self, graph: Graph, previous: Graph | None, now: float) -> "Origin":
        """Return the origin of the examples of `graph`, whose step begins at `now`."""
        first = graph.snapshot - _MAX_SNAPSHOT_COUNT
        times = {key: at for key, at in self.snapshot_times.items() if first < key < graph.snapshot}
        previous_id = previous.snapshot_id if previous else None
        times[graph.snapshot] = now
        loose_at = now if graph.has_loose_ids else self.loose_at
        return Origin(
            graph.snapshot_id,
            previous_id,
            now,
            times,
            self.faulty_periods,
            loose_at,
            self.corrected_periods,
            self.accepted_incidents,
        )


@dataclass(frozen=True)
class Examples:
    """The label log and the stored examples that belong to one snapshot. Immutable."""

    log: LabelLog = field(default_factory=LabelLog)
    segments: tuple[Segment, ...] = ()
    cohort_time: float | None = None
    """The cutoff of the latest cohort."""
    model: ModelSpec | None = None
    """The model of the latest snapshot. Earlier segments can be of others."""
    incidents: tuple[Interval, ...] = ()
    """Training skips the examples that these touch. They are not stored."""
    faulty_cutoffs: tuple[Interval, ...] = ()
    """Training also skips the examples whose cutoff is in one of these. They are not stored."""
    origin: Origin | None = None
    aliases: UInt64Array = field(default_factory=lambda: np.empty((0, 2), np.uint64))
    """The exact and the loose key of each account that is stored under its loose key."""

    def erase_accounts(
        self, keys: UInt64Array, loose_keys: UInt64Array | None = None, until: float = np.inf
    ) -> "Examples":
        """Return the examples without the labels of `keys` and any example that shows them.

        `loose_keys` are the same ids' keys in the snapshots with loose id matching, if any.
        Examples whose `source_time` is after `until` stay, with their labels.
        """
        entries, loose_at = self.log.entries, self.origin.loose_at if self.origin else None
        if loose_keys is None or loose_at is None:
            loose_keys, loose_at = keys[:0], 0.0
        segments = []
        for each in self.segments:
            is_erased, is_loose_erased = map(each.find_dependent_examples, (keys, loose_keys))
            is_loose = each.examples["source_time"] <= loose_at
            is_erased = (is_erased | is_loose & is_loose_erased) & (
                each.examples["source_time"] <= until
            )
            segments.append(each.remove_examples(is_erased))
        if until < np.inf:
            shown = Examples(segments=tuple(segments))
            keys, loose_keys = (each[~shown.find_stored_keys(each)] for each in (keys, loose_keys))
        is_erased = np.isin(entries["key"], loose_keys)
        if self.origin and loose_at < self.origin.recorded_at:
            # In an exact snapshot, a listed label with a loose key is that of another account.
            is_erased &= ~entries["is_listed"]
        entries = entries[~(is_erased | np.isin(entries["key"], keys))]
        return replace(
            self,
            log=replace(self.log, entries=entries),
            segments=tuple(each for each in segments if len(each.examples)),
            aliases=self.aliases[~np.isin(self.aliases, np.append(keys, loose_keys)).any(axis=1)],
        )

    def find_stored_keys(self, keys: UInt64Array) -> NDArray[np.bool_]:
        """Return whether the label log or an example has each of `keys`."""
        is_stored = np.isin(keys, self.log.entries["key"])
        for each in self.segments:
            is_stored |= np.isin(keys, each.subgraph.node_keys) | np.isin(
                keys, each.evidence["key"]
            )
        return is_stored

    def align_with_snapshot(self, graph: Graph) -> "Examples":
        """Return the examples as of the snapshot `graph`, without capturing any.

        The store is one snapshot ahead of the published graph during an ingest, and after a kill.
        """
        origin, log = self.origin, self.log
        if origin is None or self.model is None or origin.snapshot_id == graph.snapshot_id:
            return self
        segments = self.segments
        if origin.previous_snapshot_id == graph.snapshot_id:
            earlier = (
                each.remove_examples(each.examples["captured_at"] >= origin.recorded_at)
                for each in segments
            )
            segments = tuple(each for each in earlier if len(each.examples))
        day_count = DEFAULT_LABEL_DELAY_DAYS
        if log.window:
            day_count = log.label_delay / log.window.convert_days(1)
        log = update_label_log(log, graph, None, self.model.class_count, day_count)
        return replace(self, log=remove_unused_labels(log, segments), segments=segments)

    def mark_uncaptured_labels(self) -> "Examples":
        """Return the examples with each label pending that has no example within its delay."""
        entries = self.log.entries.copy()
        entries["is_pending"] = True
        for table in (segment.examples for segment in self.segments):
            lead_times = self.log.find_entries(table["key"])["time"] - table["cutoff"]
            is_case = (lead_times >= 0) & (lead_times < self.log.label_delay)
            keys = table["key"][is_case & (table["activity"] > 0)]
            entries["is_pending"][entries["key"].searchsorted(keys)] = False
        return replace(self, log=replace(self.log, entries=entries))

    def remove_sources(self, period: Interval) -> "Examples":
        """Return the examples without those whose `source_time` is in `period`.

        Their labels are pending again, so that a correct snapshot replaces them.
        """
        entries, segments = self.log.entries.copy(), []
        for each in self.segments:
            times = each.examples["source_time"]
            is_removed = (times >= period[0]) & (times <= period[1])
            if is_removed.any():
                entries["is_pending"] |= np.isin(entries["key"], each.examples["key"][is_removed])
            if not is_removed.all():
                segments.append(each.remove_examples(is_removed))
        return replace(self, log=replace(self.log, entries=entries), segments=tuple(segments))

    def count_examples(self) -> int:
        """Return the number of stored examples."""
        return sum(len(segment.examples) for segment in self.segments)


def advance_examples(
    examples: Examples,
    graph: Graph,
    previous: Graph | None,
    model: ModelSpec,
    incidents: Sequence[Interval] = (),
    settings: ExampleSettings | None = None,
    now: float | None = None,
    erasures: Sequence[Erasure] = (),
) -> Examples:
    """Return the examples as of the snapshot `graph`. A repeated call captures nothing.

    `previous` is the snapshot of `examples`, or None if it is not available. `incidents` are the
    periods in which the bank's transfers were faulty; the examples that they touch are deleted.
    `now` is the time of a stored `RetentionClock`. No new example shows what `erasures` cover.
    """
    now = time.time() if now is None else now
    settings, origin = settings or ExampleSettings(), examples.origin or Origin("", None, 0.0)
    if origin.snapshot_id != graph.snapshot_id:
        origin = origin.advance_to_snapshot(graph, previous, now)
    log = update_label_log(
        examples.log, graph, previous, model.class_count, settings.label_delay_days
    )
    if len(erased_keys := list_erased_keys(graph, erasures)):
        log = replace(log, entries=log.entries[~np.isin(log.entries["key"], erased_keys)])

    def create_source(snapshot: Graph, own_log: LabelLog) -> ExampleSource:
        assert own_log.window is not None
        labels = read_bank_labels(snapshot, model.class_count, own_log)
        recorded_at = origin.snapshot_times.get(snapshot.snapshot, 0.0)
        # A snapshot from before a change of the model lacks the added features.
        names = tuple(filter(set(snapshot.feature_names).__contains__, model.feature_names))
        own_model = msgspec.structs.replace(model, feature_names=names)
        keys = erased_keys
        if snapshot is not graph:
            keys = np.union1d(keys, list_erased_keys(snapshot, erasures))
        return ExampleSource(
            snapshot, own_log.window, labels, log, own_model, recorded_at, now, keys
        )

    segments, cohort_time = list(examples.segments), examples.cohort_time
    if log.window is not None and graph.account_count:
        segments += _capture_pending_labels(examples, log, graph, previous, create_source)
        if cutoffs := _schedule_cohorts(log, cohort_time):
            source, cohort_time = create_source(graph, log), cutoffs[-1]
            late = log.entries[log.entries["is_late"]]
            is_large = graph.account_count > _LARGE_ACCOUNT_COUNT
            size = _MIN_COHORT_SIZE if is_large else COHORT_SIZE
            for cutoff in cutoffs:
                is_case = (late["time"] > cutoff) & (late["time"] <= cutoff + log.label_delay)
                segments.append(source.capture_segment(cutoff, late["key"][is_case], size))

    expiry_time = now - settings.retention_days * DAY_SECONDS
    segments = _report_deletions(
        segments,
        [each.remove_examples(each.examples["captured_at"] < expiry_time) for each in segments],
        f"are older than retention_days ({settings.retention_days:g})",
    )
    segments = _report_deletions(
        segments,
        [
            each.remove_examples(find_touched_examples(each, incidents, origin.corrected_periods))
            for each in segments
        ],
        "a closed incident touches",
    )
    segments = _report_deletions(segments, limit_segments(segments, log), "exceed the size limit")
    log = remove_unused_labels(log, segments)
    return Examples(log, tuple(segments), cohort_time, model, origin=origin)


def _report_deletions(
    before: Sequence[Segment], after: Sequence[Segment], reason: str
) -> list[Segment]:
    """Log how many examples of `before` are not in `after`, and return its non-empty segments."""
    before_count, count = (sum(len(each.examples) for each in group) for group in (before, after))
    if deleted_count := before_count - count:
        logger.info(
            "Deleting %d training examples that %s; %d remain", deleted_count, reason, count
        )
    return [each for each in after if len(each.examples)]


def _get_cohort_interval(log: LabelLog) -> float:
    assert log.window is not None
    return min(_MIN_WINDOW_SHARE * log.window.length, log.label_delay / _COHORTS_PER_DELAY)


def _schedule_cohorts(log: LabelLog, cohort_time: float | None) -> list[float]:
    """Return the ascending cutoffs of the cohorts that are due after the one at `cohort_time`."""
    assert log.window is not None
    window, interval = log.window, _get_cohort_interval(log)
    if not log.entries["is_late"].any():
        return []
    if cohort_time is not None:
        return [window.end] if abs(window.end - cohort_time) >= interval else []
    # The first cohorts reach back into the window, where labels have already followed.
    span = window.length - min(_MIN_WINDOW_SHARE * window.length, log.label_delay)
    span = min(span, window.end - log.entries["time"][log.entries["is_late"]].min())
    count = min(round(span / interval) + 1, _MAX_INITIAL_COHORT_COUNT)
    return sorted(np.linspace(window.end, window.end - span, count).tolist())


def _capture_pending_labels(
    examples: Examples,
    log: LabelLog,
    graph: Graph,
    previous: Graph | None,
    create_source: _SourceFactory,
) -> Iterator[Segment]:
    """Yield examples of the pending labels of `log` whose accounts have transfers.

    It updates those entries in place. `log` is that of `graph`, and `examples` are of `previous`.
    """
    assert log.window is not None
    entries = log.entries
    if (is_due := entries["is_pending"] & entries["is_static"]).any():
        segment = create_source(graph, log).capture_segment(
            log.window.end,
            entries["key"][is_due],
            0 if examples.segments else _MIN_COHORT_SIZE,
        )
        # An example that ends after its label's time would not be trained on.
        entries["time"][is_due & np.isin(entries["key"], segment.examples["key"])] = log.window.end
        entries["is_pending"][is_due] = False
        yield segment
    sources = [(previous, examples.log)] if previous and examples.log.window else []
    for snapshot, own_log in (*sources, (graph, log)):
        due = np.flatnonzero(entries["is_pending"] & (entries["label"] > 0))
        due = due[has_transfers(snapshot, find_account_rows(snapshot, entries["key"][due]))]
        entries["is_pending"][due] = False
        if examples.log.window is None:  # The first cohorts have the labels after their cutoffs.
            due = due[entries["time"][due] <= min(_schedule_cohorts(log, None), default=np.inf)]
        yield from _capture_before_labels(entries[due], snapshot, own_log, log, create_source)
        if window := examples.log.window:
            yield from _capture_backlog(entries[due], window.end, graph, log, create_source)


def _capture_backlog(
    entries: NDArray[Any],
    previous_end: float,
    graph: Graph,
    log: LabelLog,
    create_source: _SourceFactory,
) -> Iterator[Segment]:
    """Yield the examples that daily snapshots since the data time `previous_end` would have given.

    After a downtime, a fraud can have begun after the previous snapshot. An undated label has the
    time of the window's end. It is taken to follow the day of its account's last transfer, so that
    no example shows the account's closure.
    """
    assert log.window is not None
    window, day = log.window, log.window.convert_days(1)
    first_time = max(previous_end + day, window.start + _get_cohort_interval(log))
    entries = entries[entries["time"] > first_time]
    rows = find_account_rows(graph, entries["key"])
    width = max(day, (window.end - first_time) / _MAX_BACKLOG_CAPTURE_COUNT)
    step_count, is_undated = (window.end - first_time) // width, entries["time"] == window.end
    is_due = has_transfers(graph, rows) & (~is_undated | (step_count > 0))
    if not is_due.any():
        return
    entries, rows, is_undated = entries[is_due], rows[is_due], is_undated[is_due]
    cutoffs = np.minimum(np.nextafter(entries["time"], -np.inf), window.end)
    groups, source = (window.end - cutoffs) // width, create_source(graph, log)
    _, last_times = find_activity_spans(graph, rows[is_undated])
    groups[is_undated] = np.floor((window.end - last_times) / width).clip(1, step_count)
    cutoffs[is_undated] = window.end - groups[is_undated] * width
    for group in np.unique(groups)[::-1]:
        is_member = groups == group
        yield source.capture_segment(cutoffs[is_member].min(), entries["key"][is_member])


def _capture_before_labels(
    entries: NDArray[Any],
    graph: Graph,
    own_log: LabelLog,
    log: LabelLog,
    create_source: _SourceFactory,
) -> Iterator[Segment]:
    """Yield examples from `graph`, whose log is `own_log`, that end before the `entries`' times."""
    assert own_log.window is not None
    window, interval = own_log.window, _get_cohort_interval(log)
    cutoffs = np.minimum(np.nextafter(entries["time"], -np.inf), window.end)
    groups = np.ceil((window.end - cutoffs) / interval)
    groups[cutoffs < window.start + interval] = np.nan
    if not (groups >= 0).any():
        return
    source = create_source(graph, own_log)
    for group in np.unique(groups[groups >= 0])[:_MAX_INITIAL_COHORT_COUNT]:
        is_member = groups == group
        yield source.capture_segment(cutoffs[is_member].min(), entries["key"][is_member])
