"""Scores each new row once, through rewritten files, restarts and rebuilds of the graph store."""

import logging
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from fedspectra.detection.incidents import (
    ACCOUNT_KINDS,
    apply_corrections,
    get_open_incident,
    reopen_revoked_drop,
)
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.evidence import MAX_CORRECTION_COUNT, Cursor, FeedStatus, Interval
from fedspectra.protocol.incident import Incident
from fedspectra.signature.feed.schedule import NO_OBSERVATION, FeedObservation
from fedspectra.signature.feed.timing import describe_initial_feed
from fedspectra.signature.stream.changes import (
    MAX_REWRITE_PERIOD,
    find_rewritten_rows,
    has_only_grown,
    list_parts,
    remove_moved_rows,
    remove_reloaded_rows,
    remove_revised_rows,
    starts_stream,
    update_open_parts,
)
from fedspectra.signature.stream.files import LogFiles, StreamLog
from fedspectra.signature.stream.monitor import StreamMonitor
from fedspectra.signature.stream.reader import MAX_SAMPLE_ROW_COUNT, describe_columns, probe_times
from fedspectra.signature.stream.reloads import Reload, find_reload, resume_reload, update_reload
from fedspectra.signature.stream.report import StreamReport
from fedspectra.signature.stream.revisions import Revisions, RowLedger
from fedspectra.signature.stream.sample import draw_sample
from fedspectra.signature.stream.slots import DAY_SECONDS, LATE_SECONDS
from fedspectra.signature.stream.state import find_freeze_time
from fedspectra.system.allocator import retain_freed_memory

logger = logging.getLogger(__name__)

_PART_DIGEST_COUNT = 64
_MAX_REFIT_ROW_COUNT = 500_000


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
        self._stop = 0
        """The last snapshot, and the number of its rows that `_monitor` has received."""
        self._revisions = Revisions()
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="backtest")
        self._scan: Future[None] | None = None
        self._observation = NO_OBSERVATION
        self._initial_feed: tuple[list[str], FeedStatus | None] | None = None
        """Before the first append: the digests of the parts, and their feed when they were new."""

    def load_report(self, snapshot: Graph) -> StreamReport:
        """Return the stored report if it is that of `snapshot`, or else an empty one."""
        log = self._read_log()
        return log.report if log.snapshot_id == snapshot.snapshot_id else StreamReport()

    def has_settled_export(self, observed_time: float) -> bool:
        """Return whether recording the last snapshot again would score slots that have waited."""
        arrivals = monitor.state.arrivals if (monitor := self._monitor) else None
        return bool(arrivals and arrivals.settles_at and arrivals.settles_at <= observed_time)

    def record_snapshot(
        self,
        snapshot: Graph,
        incidents: Sequence[Incident] | None,
        cursor: Cursor | None = None,
        observation: FeedObservation = NO_OBSERVATION,
    ) -> StreamReport:
        """Score the rows of `snapshot` that have not been scored, and return the report.

        `incidents` and the stream's `cursor` are those of the bank's latest entry. If `incidents`
        is None, the last known ones apply. `observation` has the arrival time of the new rows.
        """
        self._log, self._observation = self._log or self._read_log(), observation
        if self._scan and not self._scan.done():
            return self._report_during_scan(snapshot)
        try:
            scan, self._scan = self._scan, None
            if scan:
                scan.result()
            if incidents is not None:
                report = self._log.report.apply_acceptances(incidents)
                if report is not self._log.report:
                    self._log = replace(self._log, reload=None)
                incidents = _list_row_incidents(incidents)
                self._log = _adopt_corrections(self._log, incidents)
                report = replace(report, cursor=cursor)
                self._log = replace(self._log, incidents=incidents, report=report)
            return self._score_snapshot(snapshot)
        except BaseException:
            # The monitor may be ahead of the files, so the next call starts from them.
            self._log = self._monitor = self._graph = None
            raise

    def _score_snapshot(self, snapshot: Graph) -> StreamReport:
        log, times = self._log, probe_times(snapshot, 0, snapshot.row_count)
        assert log is not None
        if self._graph is None and log.previous_snapshot_id == snapshot.snapshot_id:
            return StreamReport()  # A crash came between scoring the next one and publishing it.
        has_times = bool(len(times)) and snapshot.time_kind in ("instant", "date")
        if log.state is None and not (has_times and self._is_stream(snapshot)):
            self._graph, self._stop = snapshot, snapshot.row_count
            # A snapshot that changes only the accounts is no delivery.
            digests = [each.digest for each in snapshot.transfer_parts if each.stop > each.start]
            if self._initial_feed is None or self._initial_feed[0] != digests:
                self._initial_feed = digests, describe_initial_feed(snapshot, self._observation)
            return replace(log.report, feed=self._initial_feed[1])
        if not has_times:
            self._monitor = self._graph = None
            self._write_log(snapshot)
            return _suspend_feed(log.report)
        incidents = _predict_incidents(log)
        self._prepare_monitor(snapshot, incidents)
        if self._scan or self._monitor is None:
            return self._report_during_scan(snapshot)

        monitor, window_start = self._monitor, float(np.quantile(times, 0.005))
        monitor.observation = self._observation
        intervals, is_export, reload = self._add_new_rows(monitor, snapshot, incidents)
        log = self._log
        assert log is not None and log.ledger is not None
        plan, time = monitor.state.plan, monitor.state.clock.time
        if reload := reload.extend_earlier(log.reload) if reload else log.reload:
            reload = update_reload(reload, snapshot, plan.stride, time)
        intervals = reload.add_scores(intervals, plan.is_date_only) if reload else intervals
        ledger, incident = log.ledger, get_open_incident(log.incidents)
        if incident and log.reload and log.reload.is_alarmed and not reload:
            # The removed copies were in earlier slots than the incident's.
            ledger = replace(
                ledger, initial_shares=ledger.initial_shares | {incident.opened_version: 1.0}
            )
        corrections = self._revisions.list_corrections(
            snapshot, ledger, monitor.state, log.incidents, window_start
        )[-MAX_CORRECTION_COUNT:]
        feed = replace(monitor.describe_feed(window_start), corrections=corrections)
        report = replace(log.report.add_intervals(intervals), feed=feed)
        was_export = log.report.feed is not None and log.report.feed.is_suspended
        if is_export or (was_export and not intervals):
            report = _suspend_feed(report)
        self._graph, self._stop = snapshot, snapshot.row_count
        is_repeated = log.snapshot_id == snapshot.snapshot_id
        self._log = replace(
            log,
            snapshot_id=snapshot.snapshot_id,
            previous_snapshot_id=log.previous_snapshot_id if is_repeated else log.snapshot_id,
            part_digests=tuple(part.digest for part in list_parts(snapshot)[-_PART_DIGEST_COUNT:]),
            ledger=ledger,
            reload=reload,
            report=report,
            state=monitor.state,
        )
        self._write_log(snapshot)
        incidents = _predict_incidents(self._log)
        if monitor.state.plan.columns != describe_columns(snapshot):
            monitor.state.profile_expiry = 0
        if monitor.is_fit_due(window_start, incidents):
            self._start_scan(snapshot, snapshot.row_count, incidents, is_refit=True)
        return report

    def _is_stream(self, snapshot: Graph) -> bool:
        """Return whether `snapshot` shows a bank that has no monitor yet to deliver a stream."""
        # An append of accounts or labels alone does not make a stream.
        if snapshot.new_row_start:
            return snapshot.new_row_start <= snapshot.transfer_parts[-1].start
        previous = self._get_comparable_graph(snapshot)
        return (
            previous is not None and previous is not snapshot and starts_stream(previous, snapshot)
        )

    def _get_comparable_graph(self, snapshot: Graph) -> Graph | None:
        """Return the last snapshot, if its rows can be compared with those of `snapshot`."""
        graph = self._graph
        is_comparable = graph and not graph.is_outdated and graph.row_count
        return (
            graph
            if graph and is_comparable and describe_columns(graph) == describe_columns(snapshot)
            else None
        )

    def _prepare_monitor(self, snapshot: Graph, incidents: Sequence[Incident]) -> None:
        """Start the scan that is needed, if any, for a monitor that `snapshot` can continue."""
        assert self._log is not None
        state, previous = self._log.state, self._get_comparable_graph(snapshot)
        if previous is None:
            self._start_scan(snapshot, self._find_first_unscored(snapshot), incidents)
        elif not (self._monitor and state and state.is_applicable(snapshot, incidents)):
            is_append = snapshot.count_shared_rows(previous) == previous.row_count
            self._start_scan(snapshot if is_append else previous, self._stop, incidents)

    def _add_new_rows(
        self, monitor: StreamMonitor, snapshot: Graph, incidents: Sequence[Incident]
    ) -> tuple[Sequence[Interval], bool, Reload | None]:
        """Return the intervals of the rows that `snapshot` has and the last snapshot lacks,
        whether it is a full export, after which no further rows are due, and any new reload."""
        log, previous, plan = self._log, self._graph, monitor.state.plan
        assert log is not None and log.ledger is not None and previous is not None
        stride, earlier_time, arrivals = (
            plan.stride,
            monitor.state.clock.time,
            monitor.state.arrivals,
        )
        # Earlier rows are too late for their slots, unless they are further files of an export.
        old_end = earlier_time - (LATE_SECONDS if arrivals else DAY_SECONDS)
        revised_end = min(old_end, arrivals.last_start) if arrivals else old_end
        is_shifted = any(each.kind == "time_shift" for each in incidents[-1:])
        if arrivals and arrivals.end < arrivals.max_end and not is_shifted:
            # Consecutive parts of a backfill have set the clock back.
            revised_end = arrivals.max_end - LATE_SECONDS
        is_same = previous.snapshot_id == snapshot.snapshot_id
        row_count, released = None, []
        if shared_count := previous.row_count if is_same else snapshot.count_shared_rows(previous):
            expired_count = previous.row_count - shared_count
            start = max(self._stop - expired_count, 0)
            added = draw_sample(snapshot, start, snapshot.row_count, stride)
            expired = draw_sample(previous, 0, min(expired_count, self._stop), stride)
            if (sample := remove_moved_rows(previous, expired, snapshot, added)) is added:
                row_count = snapshot.row_count - start
        else:
            sample = find_rewritten_rows(previous, self._stop, snapshot, stride)
        reload = find_reload(previous, snapshot, sample, stride, old_end)
        was_export = log.report.feed is None or log.report.feed.is_suspended
        if row_count is not None:
            monitor.follow_expiry(expired_count)
        else:
            released = monitor.release_dated_rows(previous, incidents)
            monitor.follow_rewrite(snapshot, sample)
            incident = get_open_incident(log.incidents)
            if arrivals and incident and incident.kind == "drop":
                # Rows that a rewrite adds before the last export correct the drop, however recent.
                revised_end = max(revised_end, arrivals.last_start)
            if arrivals and not shared_count:
                sample = remove_reloaded_rows(snapshot, sample, arrivals.end, stride, was_export)
            elif log.open_parts:
                sample = remove_revised_rows(previous, snapshot, sample, log.open_parts)
        intervals = [*released, *monitor.add_sample(snapshot, sample, row_count, incidents)]

        now = arrivals.end if arrivals else monitor.state.clock.time
        if row_count is None:
            self._revisions.follow_rewrite()
        else:
            self._revisions.follow_append(previous, expired, snapshot, sample, now)
        self._log = replace(
            log,
            ledger=log.ledger.add_rows(snapshot, sample, now, revised_end),
            open_parts={}
            if arrivals
            else update_open_parts(log.open_parts, previous, snapshot, plan),
        )
        # A short period between two full exports does not imply that the next one is due as soon.
        is_export = was_export or monitor.state.clock.time - earlier_time > MAX_REWRITE_PERIOD
        is_export = is_export and not shared_count and not has_only_grown(previous, snapshot)
        return intervals, is_export, reload

    def _report_during_scan(self, snapshot: Graph) -> StreamReport:
        """Return the last report. Its feed stays live if `snapshot` has no rows that wait."""
        log = self._log
        assert log is not None
        is_scored = all(part.digest in log.part_digests for part in list_parts(snapshot)[-1:])
        return log.report if is_scored else _suspend_feed(log.report)

    def _find_first_unscored(self, snapshot: Graph) -> int | None:
        """Return the first new row of `snapshot`, or None if only their times tell the new rows."""
        assert self._log is not None
        parts, known, state = list_parts(snapshot), self._log.part_digests, self._log.state
        for stop in range(len(parts), 0, -1):
            if known and parts[stop - 1].digest == known[-1]:
                digests = tuple(part.digest for part in parts[max(stop - len(known), 0) : stop])
                if digests == known[-len(digests) :]:
                    return parts[stop - 1].stop
        if state and state.arrivals:
            return None
        if state:
            state.held_row_count = 0
        return snapshot.new_row_start or snapshot.row_count

    def _start_scan(
        self, graph: Graph, stop: int | None, incidents: Sequence[Incident], is_refit: bool = False
    ) -> None:
        """Replace the monitor with one that has received the rows of `graph` before `stop`.

        If `stop` is None, it receives all, and scores those that are later than its last delivery.
        It resumes the stored state if that applies, and many rows are read in the background.
        """
        row_count = graph.row_count if stop is None else stop

        @retain_freed_memory()
        def scan_rows() -> None:
            log = self._log
            assert log is not None
            self._monitor, self._graph, report = None, None, log.report
            if (
                log.state
                and not is_refit
                and log.state.is_applicable(graph, incidents)
                and not log.state.plan.needs_shorter_lookback(
                    graph, row_count, find_freeze_time(incidents)
                )
            ):
                has_reload = log.reload is not None and log.reload.is_alarmed
                monitor = StreamMonitor.resume(log.state, graph, row_count, incidents, has_reload)
            elif len(probe_times(graph, 0, row_count)):
                monitor, intervals = StreamMonitor.fit(graph, row_count, incidents, 0, log.state)
                if log.state is None:
                    # The incidents may be from before a lost log.
                    report = replace(report, intervals=(*intervals,))
                    ceilings, plan = monitor.state.profile.get_ceilings(), monitor.state.plan
                    reload = resume_reload(incidents, ceilings, plan.is_date_only)
                    log = replace(log, reload=reload)
            else:
                return
            if stop is None:
                monitor.observation = self._observation
                report = report.add_intervals(monitor.add_later_rows(graph, incidents))
            if not (log.ledger and log.ledger.is_compatible(monitor.state.plan)):
                # The coordinators have not seen the corrections of the last report yet.
                corrected = apply_corrections(
                    log.incidents, report.feed.corrections if report.feed else ()
                )
                log = replace(
                    log, ledger=RowLedger.create(graph, row_count, monitor.state, corrected)
                )
            elif stop is None:
                sample = draw_sample(graph, 0, row_count, monitor.state.plan.stride)
                log = replace(
                    log, ledger=log.ledger.add_later_rows(graph, sample, monitor.state.clock.time)
                )
            self._revisions.follow_rewrite()
            self._log = replace(log, report=report, state=monitor.state)
            self._monitor, self._graph, self._stop = monitor, graph, row_count

        max_inline_row_count = _MAX_REFIT_ROW_COUNT if is_refit else MAX_SAMPLE_ROW_COUNT
        if row_count <= max_inline_row_count or not self.scans_in_background:
            scan_rows()
        else:
            self._scan = self._executor.submit(use_background_pool()(scan_rows))

    def _write_log(self, snapshot: Graph) -> None:
        """Store the log, without the key of any account that `snapshot` lacks."""
        assert self._log is not None and self._log.state is not None
        state = self._log.state
        panel = state.profile.panel.remove_absent_accounts(snapshot)
        state = replace(state, profile=replace(state.profile, panel=panel))
        self._files.write_log(replace(self._log, state=state))

    def _read_log(self) -> StreamLog:
        try:
            return self._files.read_log()
        except StorageError as error:
            logger.warning("Learning the baseline again from the graph: %s", error)
            return StreamLog()


def _adopt_corrections(log: StreamLog, incidents: Sequence[Incident]) -> StreamLog:
    """Return `log` with the corrections of `incidents` that the bank's other client has reported.

    This one has missed their ends, so it may have scored only the corrected rows.
    """
    known_versions = {each.opened_version for each in log.incidents if not each.is_open}
    shares = {
        each.opened_version: each.remaining_share
        for each in incidents
        if each.remaining_share < 1 and each.opened_version not in known_versions
    }
    if not (shares and (ledger := log.ledger)):
        return log
    return replace(log, ledger=replace(ledger, initial_shares=ledger.initial_shares | shares))


def _predict_incidents(log: StreamLog) -> Sequence[Incident]:
    """Return the incidents of `log` as the monitor must treat them before its next delivery."""
    incidents: Sequence[Incident] = log.incidents
    if log.state and log.state.arrivals:
        incidents = reopen_revoked_drop(incidents, round(log.state.clock.time))
    return log.report.predict_incidents(incidents)


def _list_row_incidents(incidents: Sequence[Incident]) -> tuple[Incident, ...]:
    """Return those of `incidents` during which transfers were wrong or missing."""
    return tuple(
        each
        for each in incidents
        if each.kind not in ACCOUNT_KINDS and not (each.kind == "stale" and each.is_accepted)
    )


def _suspend_feed(report: StreamReport) -> StreamReport:
    """Return `report` for a snapshot whose rows are not scored, which must not look stale."""
    return replace(report, feed=report.feed and replace(report.feed, is_suspended=True))
