"""One bank's side of the detector, on a graph that already has the rows of all deliveries.

A *step* is one round of `SLOT_SECONDS`. Step 0 delivers the history.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.detection.offline import create_empty_contribution
from fedspectra.graph.transfers import ALL_COLUMNS, Column, Direction, Neighborhoods, TransferPart
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import SLOT_SECONDS, STREAM_SOURCE
from fedspectra.protocol.manifest import Contribution, Contributor
from fedspectra.signature.feed.schedule import FeedObservation, FeedSchedule
from fedspectra.signature.source_totals.checker import SourceTotalsChecker
from fedspectra.signature.stream.report import StreamReport
from fedspectra.signature.stream.store import StreamStore


class ReplayedSnapshot(Graph):
    """The first `parts` of `graph`, which is far cheaper than an append.

    Of the methods that use the adjacency index, only `gather_transfers` omits the later rows.

    Args:
        unindexed_start: The first row whose values differ from those that `graph` has indexed.
    """

    def __init__(
        self,
        graph: Graph,
        step: int,
        parts: tuple[TransferPart, ...],
        account_count: int,
        unindexed_start: int,
    ) -> None:
        vars(self).update(vars(graph), time_kind=graph.time_kind, transfer_parts=parts)
        self._arguments = graph, step, parts, account_count, unindexed_start
        self._indexed_count = min(unindexed_start, parts[-1].stop)
        self.snapshot, self.snapshot_id = step + 1, f"{step + 1:08x}"
        self.row_count = self.snapshot_row_count = self.transfer_count = parts[-1].stop
        self.new_row_start, self.account_count = parts[-1].start, account_count

    def __reduce__(self) -> tuple[Any, ...]:
        return ReplayedSnapshot, self._arguments

    def count_shared_rows(self, earlier: Graph) -> int:
        return earlier.row_count if earlier.snapshot < self.snapshot else 0

    def gather_transfers(
        self, nodes: NDArray[Any], direction: Direction, columns: Sequence[Column] = ALL_COLUMNS
    ) -> Neighborhoods:
        """Return all transfers of each of the ascending `nodes`, in row order."""
        _, indexed = self.gather_rows(nodes, direction)
        endpoints = self.storage.columns["src" if direction == "outgoing" else "dst"]
        is_found = np.isin(endpoints[self._indexed_count : self.row_count], nodes)
        rows: NDArray[Any] = np.append(
            indexed[indexed < self._indexed_count], self._indexed_count + np.flatnonzero(is_found)
        )
        rows = rows[endpoints[rows].argsort(kind="stable")]
        offsets = np.append(endpoints[rows].searchsorted(nodes), len(rows))
        return Neighborhoods(offsets, self.read_transfers(rows, columns))


class _VolatileStreamStore(StreamStore):
    """A store that writes no files, and fits its baseline before it returns."""

    scans_in_background = False

    def __init__(self) -> None:
        super().__init__(Path(__file__).with_name("absent-directory"))
        del self._executor  # It cannot be pickled.

    def _write_log(self, snapshot: Graph) -> None:
        pass


class BankReplay:
    """Computes what a client submits about the rows of `graph`, step by step.

    Args:
        start_time: The Unix time of step 0.
        source_totals: All rows that `input.control_totals` will have, by ascending `period_end`.
    """

    snapshot: ReplayedSnapshot
    """That of the last step."""

    def __init__(
        self,
        bank_id: str,
        graph: Graph,
        start_time: int,
        schedule: FeedSchedule,
        source_totals: pl.DataFrame | None = None,
    ) -> None:
        self.step, self.unindexed_start = -1, graph.row_count
        self._bank_id, self._graph, self._start_time = bank_id, graph, start_time
        self._schedule, self._source_totals = schedule, source_totals
        self._store, self._report = _VolatileStreamStore(), StreamReport()
        self._checker = SourceTotalsChecker(schedule.lateness_seconds)
        self._parts: tuple[TransferPart, ...] = ()

    def run_step(
        self, stop: int, entry: Contributor | None, account_count: int | None = None
    ) -> Contribution:
        """Deliver the rows before `stop`, and return the contribution, which has no signature.

        `entry` is that of the last round. `account_count` is by default that of the graph.
        """
        self.step = step = self.step + 1
        start = self._parts[-1].stop if step else 0
        parts = (*self._parts, TransferPart(str(step), str(step), start, stop))
        # After the first append, an empty part changes nothing, and most of a small bank's are.
        if is_ingested := step <= 1 or stop > start:
            self._parts = parts
        account_count = account_count or self._graph.account_count
        self.snapshot = snapshot = ReplayedSnapshot(
            self._graph, step, parts, account_count, self.unindexed_start
        )
        incidents, cursors = (entry.incidents, entry.cursors) if entry else (None, {})
        cursor, time = cursors.get(STREAM_SOURCE), self._start_time + SLOT_SECONDS * step
        if is_ingested or self._store.has_settled_export(time):
            observation = FeedObservation(time, time if step else None, None, self._schedule)
            self._report = self._store.record_snapshot(snapshot, incidents, cursor, observation)
        report = self._report
        evidence = {STREAM_SOURCE: report.select_evidence(cursor)} if report.intervals else {}
        if (totals := self._source_totals) is not None:
            totals = totals.head(totals["period_end"].search_sorted(time - SLOT_SECONDS, "right"))
            evidence |= self._checker.create_evidence(snapshot, totals, time, entry)
        return replace(
            create_empty_contribution(self._bank_id, self._graph.account_count, step),
            evidence=evidence,
            feed=report.feed and replace(report.feed, observed_at=time),
        )
