"""Scores each appended row once, through restarts and rebuilds of the graph store."""

import logging
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.evidence import SLOTS_PER_DAY
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.files import LogFiles, StreamLog
from fedspectra.signature.stream.monitor import MonitorState, StreamMonitor
from fedspectra.signature.stream.reader import MAX_SAMPLE_ROW_COUNT, probe_times
from fedspectra.signature.stream.report import StreamReport
from fedspectra.signature.stream.schedule import describe_initial_feed
from fedspectra.signature.stream.summaries import list_row_incidents
from fedspectra.system.allocator import retain_freed_memory

logger = logging.getLogger(__name__)

_PART_DIGEST_COUNT = 64
_MAX_REFIT_ROW_COUNT = 500_000
_INTERVAL_COUNT = 3 * SLOTS_PER_DAY // 2


class StreamStore:
    """The durable scores of a bank's appends. One thread at a time may call its methods.

    Nothing is computed or stored before the first append, so a bank that exports full windows pays
    nothing. A pass over a large graph runs in the background, and the rows that are appended
    meanwhile are scored with the first snapshot after it.
    """

    scans_in_background = True
    """False makes the ingest wait for each pass, in a process whose parts arrive within seconds."""

    def __init__(self, directory: Path) -> None:
        self._files = LogFiles(directory)
        self._log: StreamLog | None = None
        self._monitor: StreamMonitor | None = None
        self._graph: Graph | None = None
        """The last snapshot that `_monitor` has read."""
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="backtest")
        self._scan: Future[None] | None = None

    def load_report(self, snapshot: Graph) -> StreamReport:
        """Return the stored report if it is that of `snapshot`, or else an empty one."""
        log = self._read_log()
        return log.report if log.snapshot_id == snapshot.snapshot_id else StreamReport()

    def record_snapshot(
        self, snapshot: Graph, incidents: Sequence[Incident] | None
    ) -> StreamReport:
        """Score the rows of `snapshot` that have not been scored, and return the report.

        `incidents` are those of the bank's latest entry. None stands for the last known ones.
        """
        self._log = self._log or self._read_log()
        if self._scan and not self._scan.done():
            return self._report_during_scan(snapshot)
        try:
            scan, self._scan = self._scan, None
            if scan:
                scan.result()
            if incidents is not None:
                report = self._log.report.apply_acceptances(incidents)
                incidents = tuple(list_row_incidents(incidents))
                self._log = replace(self._log, incidents=incidents, report=report)
            return self._score_snapshot(snapshot)
        except BaseException:
            # The monitor may be ahead of the files, so the next call starts from them.
            self._log = self._monitor = self._graph = None
            raise

    def _score_snapshot(self, snapshot: Graph) -> StreamReport:
        assert self._log is not None
        report, times = self._log.report, probe_times(snapshot, 0, snapshot.row_count)
        start = self._find_first_unscored(snapshot) if len(times) else None
        if start is None or snapshot.time_kind not in ("instant", "date"):
            self._monitor = self._graph = None
            if self._log.state is None:
                return replace(report, feed=describe_initial_feed(snapshot, times))
            return _suspend_feed(report)
        is_continued = self._graph and (
            self._graph.snapshot_id == snapshot.snapshot_id
            or snapshot.count_shared_rows(self._graph)
        )
        state = self._log.state
        is_applicable = state and state.is_applicable(snapshot, self._log.incidents)
        if not is_continued or (state and not is_applicable):
            self._start_scan(
                snapshot, start, state if is_applicable else None, MAX_SAMPLE_ROW_COUNT
            )
        if self._scan or self._monitor is None:
            return self._report_during_scan(snapshot)

        log, monitor, window_start = self._log, self._monitor, float(np.quantile(times, 0.005))
        intervals = monitor.add_rows(snapshot, start, snapshot.row_count, log.incidents)
        report = replace(
            log.report,
            intervals=(*log.report.intervals, *intervals)[-_INTERVAL_COUNT:],
            feed=monitor.describe_feed(window_start),
        )
        digests = [part.digest for part in snapshot.transfer_parts if part.stop > part.start]
        self._graph = snapshot
        self._log = replace(
            log,
            snapshot_id=snapshot.snapshot_id,
            part_digests=tuple(digests[-_PART_DIGEST_COUNT:]),
            report=report,
        )
        self._files.write_log(self._log)
        if monitor.is_fit_due(window_start, log.incidents):
            self._start_scan(snapshot, snapshot.row_count, None, _MAX_REFIT_ROW_COUNT)
        return report

    def _report_during_scan(self, snapshot: Graph) -> StreamReport:
        """Return the last report. Its feed stays live if `snapshot` has no rows that wait."""
        log = self._log
        assert log is not None
        return log.report if log.snapshot_id == snapshot.snapshot_id else _suspend_feed(log.report)

    def _find_first_unscored(self, snapshot: Graph) -> int | None:
        """Return the first row to score, or None if `snapshot` does not continue a stream."""
        assert self._log is not None
        if self._graph and (shared_count := snapshot.count_shared_rows(self._graph)):
            return shared_count
        parts = [part for part in snapshot.transfer_parts if part.stop > part.start]
        known = self._log.part_digests
        for stop in range(len(parts), 0, -1):
            if known and parts[stop - 1].digest == known[-1]:
                digests = tuple(part.digest for part in parts[max(stop - len(known), 0) : stop])
                if digests == known[-len(digests) :]:
                    return parts[stop - 1].stop
        # An append of accounts or labels alone does not make a stream.
        if not 0 < snapshot.new_row_start <= snapshot.transfer_parts[-1].start:
            return None
        if self._log.state is None:
            return snapshot.new_row_start
        # The scored parts have been rewritten, so only the time tells which rows are new.
        later_count = sum(
            np.count_nonzero(chunk.timestamp > self._log.state.clock.time)
            for chunk in snapshot.iter_transfers(columns=("timestamp",))
            if chunk.timestamp is not None
        )
        start = snapshot.row_count - int(later_count)
        return min(start, snapshot.new_row_start)

    def _start_scan(
        self, snapshot: Graph, stop: int, state: MonitorState | None, max_inline_row_count: int
    ) -> None:
        """Replace the monitor with one that has read the rows before `stop`.

        It resumes `state`, or is fitted anew if that is None. More than `max_inline_row_count` rows
        are read in the background.
        """

        @retain_freed_memory()
        def scan_rows() -> None:
            log = self._log
            assert log is not None
            self._monitor = self._graph = None
            if state:
                monitor = StreamMonitor.resume(state, snapshot, stop, log.incidents)
            elif len(probe_times(snapshot, 0, stop)):
                monitor, intervals = StreamMonitor.fit(snapshot, stop, log.incidents)
                report = log.report if log.state else replace(log.report, intervals=(*intervals,))
                self._log = replace(log, report=report, state=monitor.state)
            else:
                return
            self._monitor, self._graph = monitor, snapshot

        if stop <= max_inline_row_count or not self.scans_in_background:
            scan_rows()
        else:
            self._scan = self._executor.submit(use_background_pool()(scan_rows))

    def _read_log(self) -> StreamLog:
        try:
            return self._files.read_log()
        except StorageError as error:
            logger.warning("Learning the baseline again from the graph: %s", error)
            return StreamLog()


def _suspend_feed(report: StreamReport) -> StreamReport:
    """Return `report` for a snapshot whose rows are not scored, which must not look stale."""
    return replace(report, feed=report.feed and replace(report.feed, max_pause=None))
