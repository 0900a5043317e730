"""When each of a bank's fraud labels, those above 0, became known."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.window import Window, estimate_window

DEFAULT_LABEL_DELAY_DAYS = 42.0
_CLOSURE_WINDOW_SHARE = 0.5
"""An account counts as closed if it has no transfer for this share of a window after its label."""
_BULK_FACTOR = 2
"""Undated labels that outnumber all earlier ones by this factor are a load of old labels."""
_LONG_RETRACTION_DELAY_SHARE = 1 / 6

ENTRY_DTYPE = np.dtype(
    [
        ("key", "<u8"),
        ("time", "<f8"),
        ("retracted_at", "<f8"),
        ("label", "<i2"),
        ("is_late", "?"),
        ("is_static", "?"),
        ("is_listed", "?"),
        ("is_pending", "?"),
    ],
    align=True,
)
"""`time` is `labelled_at`, or else the data time at which the label arrived. `label` is 0 once
the bank has retracted it. A late label has a known time, so it describes what the account did
before that. A static label has none and its account is active, so it describes the current graph.
A label is listed while it is in the bank's tables, and pending until its account has been
considered for a capture. `retracted_at` is the data time of the latest retraction.
"""

Times = NDArray[np.float64]


@dataclass(frozen=True)
class LabelLog:
    """The fraud labels as of one snapshot. A graph without time has no window and no entries."""

    entries: NDArray[Any] = field(default_factory=lambda: np.empty(0, ENTRY_DTYPE))
    """Of `ENTRY_DTYPE`, sorted by node key. They include accounts that have left the graph."""
    window: Window | None = None
    label_delay: float = 1.0
    """The longest usual time from a fraud to its label, in the data's unit."""

    def find_entries(self, keys: UInt64Array) -> NDArray[Any]:
        """Return the entry of each of `keys`. A missing one has label 0 and time NaN."""
        found = np.zeros(len(keys), ENTRY_DTYPE)
        found["key"], found["time"] = keys, np.nan
        if len(self.entries):
            candidates = self.entries.take(self.entries["key"].searchsorted(keys), mode="clip")
            np.copyto(found, candidates, where=candidates["key"] == keys)
        return found


def update_label_log(
    log: LabelLog,
    graph: Graph,
    previous: Graph | None,
    class_count: int,
    label_delay_days: float = DEFAULT_LABEL_DELAY_DAYS,
) -> LabelLog:
    """Return the log as of `graph`. `previous` is the snapshot of `log`, if it is available.

    It keeps the classes that `log` has, also beyond `class_count`, for a return to their model.
    """
    class_count = max(class_count, int(log.entries["label"].max(initial=0)) + 1)
    window = estimate_window(graph)
    if window is None:
        return LabelLog(log.entries)
    keys, labels, dates = _read_fraud_labels(graph, class_count)
    entries, rows = log.find_entries(keys), find_account_rows(graph, keys)
    label_delay, is_dated = window.convert_days(label_delay_days), np.isfinite(dates)
    is_new = ~_find_continued_labels(entries, graph, rows, window.end, label_delay)

    entries["is_pending"] |= is_new
    entries["label"], entries["is_listed"] = labels, True
    entries["time"][is_new], entries["is_late"][is_new] = window.end, False
    arrivals = np.flatnonzero(is_new & ~is_dated)
    earlier_count = max(np.count_nonzero(log.entries["label"]), np.count_nonzero(~is_new))
    if len(arrivals) <= _BULK_FACTOR * earlier_count:
        # An undated label is late if it arrives for an account that was there without it.
        entries["is_late"][arrivals] = find_account_rows(previous or graph, keys[arrivals]) >= 0
    else:
        active = arrivals[has_transfers(graph, rows[arrivals])]
        first_times, last_times = find_activity_spans(graph, rows[active])
        if _are_accounts_closed(first_times, last_times, window):
            entries["is_late"][active], entries["time"][active] = True, last_times.clip(*window)
    if previous is not None:
        # An undated label that precedes its account's first transfers arrives with those.
        waiting = np.flatnonzero(entries["is_pending"] & ~is_new & ~is_dated)
        waiting = waiting[has_transfers(graph, rows[waiting])]
        had_transfers = has_transfers(previous, find_account_rows(previous, keys[waiting]))
        entries["time"][waiting[~had_transfers]] = window.end
    entries["is_late"] |= is_dated
    entries["time"][is_new & is_dated] = np.nextafter(window.end, np.inf)
    np.copyto(entries["time"], dates, where=dates <= window.end)
    entries["is_static"] = has_transfers(graph, rows) & ~entries["is_late"]
    tested = np.flatnonzero(
        entries["is_static"]
        & (entries["time"] > window.start)
        & (entries["time"] < window.end - _CLOSURE_WINDOW_SHARE * window.length)
    )
    _, last_times = find_activity_spans(graph, rows[tested])
    entries["is_static"][tested] = last_times > entries["time"][tested]

    current = LabelLog(entries)
    others = log.entries[np.isnan(current.find_entries(log.entries["key"])["time"])]
    others["is_static"] = others["is_listed"] = False
    # The label of a deleted account stays, unless the labels table has another one for its id.
    is_retracted = find_account_rows(graph, others["key"]) >= 0
    is_retracted |= np.isin(others["key"], graph.read_unmatched_labels().keys)
    # A conflict is no retraction: the entry keeps its time for when the conflict is settled.
    is_retracted &= (others["label"] > 0) & ~np.isin(others["key"], graph.read_undecided_keys())
    others["label"][is_retracted], others["retracted_at"][is_retracted] = 0, window.end
    entries = np.insert(entries, keys.searchsorted(others["key"]), others)
    return LabelLog(entries, window, label_delay)


def find_account_rows(graph: Graph, keys: UInt64Array) -> NDArray[np.int64]:
    """Return the account row of each node key, or -1 if `graph` has no such account."""
    rows = graph.find_nodes(keys).astype(np.int64)
    rows[rows >= 0] = graph.account_rows[rows[rows >= 0]]
    return rows


def has_transfers(graph: Graph, rows: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Return whether each of the account `rows` has a transfer. Row -1 has none."""
    nodes, is_active = graph.account_nodes[rows[rows >= 0]], rows >= 0
    is_active[rows >= 0] = np.any([graph.read_degrees(nodes, each) for each in DIRECTIONS], axis=0)
    return is_active


def _find_continued_labels(
    entries: NDArray[Any], graph: Graph, rows: NDArray[np.int64], now: float, label_delay: float
) -> NDArray[np.bool_]:
    """Return whether the fraud label of each of the account `rows` continues its log entry.

    A retracted entry continues if the retraction was the error, and not the label: it lasted no
    longer than the label had, and it was short or the account has had no transfer since.
    """
    is_continued = entries["label"] > 0
    returned = np.flatnonzero(~is_continued & ~np.isnan(entries["time"]))
    retracted_at = entries["retracted_at"][returned]
    durations = now - retracted_at
    is_continued[returned] = durations <= (retracted_at - entries["time"][returned]).clip(min=0)
    tested = returned[durations > _LONG_RETRACTION_DELAY_SHARE * label_delay]
    tested = tested[has_transfers(graph, rows[tested])]
    _, last_times = find_activity_spans(graph, rows[tested])
    is_continued[tested] &= last_times <= entries["retracted_at"][tested]
    return is_continued


def _read_fraud_labels(
    graph: Graph, class_count: int
) -> tuple[UInt64Array, NDArray[np.int16], NDArray[np.float64]]:
    """Return the ascending keys, the labels and the `labelled_at` or NaN of the fraud labels."""
    rows = np.flatnonzero(graph.labels > 0)
    keys, labels = graph.node_keys[graph.account_nodes[rows]], graph.labels[rows]
    # A closed account may leave the accounts table before its label arrives.
    unmatched = graph.read_unmatched_labels()
    keys, labels = np.append(keys, unmatched.keys), np.append(labels, unmatched.classes)
    dates = np.append(graph.positive_label_times, unmatched.times)
    order = np.argsort(keys)
    order = order[(labels[order] > 0) & (labels[order] < class_count)]
    return keys[order], labels[order], dates[order]


def _are_accounts_closed(first_times: Times, last_times: Times, window: Window) -> bool:
    """Return whether accounts with these first and last transfers were closed during `window`.

    Closed accounts stop early far more often than they start late. Sparse ones do both alike.
    """
    stop_count = np.count_nonzero(last_times < window.end - window.length / 3)
    start_count = np.count_nonzero(first_times > window.start + window.length / 3)
    threshold = max(2 * np.sqrt(stop_count + start_count), len(last_times) / 3)
    return bool(stop_count - start_count > threshold)


def find_activity_spans(graph: Graph, rows: NDArray[np.int64]) -> tuple[Times, Times]:
    """Return the times of the first and of the last sampled transfer of the account `rows`."""
    first_times, last_times = np.full(len(rows), np.inf), np.full(len(rows), -np.inf)
    nodes = graph.account_nodes[rows]
    for direction in DIRECTIONS:
        found = graph.sample_transfers(nodes, direction, FANOUT, 0, ("timestamp",))
        assert found.transfers.timestamp is not None
        owners = np.repeat(np.arange(len(rows)), np.diff(found.offsets))
        np.fmin.at(first_times, owners, found.transfers.timestamp)
        np.fmax.at(last_times, owners, found.transfers.timestamp)
    return first_times, last_times
