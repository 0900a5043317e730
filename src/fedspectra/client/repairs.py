"""Keeps a bank's repair and its reports in step with its incidents."""

import logging
import math
import time
from collections.abc import Callable, Hashable
from functools import partial
from typing import NamedTuple

import polars as pl

from fedspectra.client.config import ClientConfig
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.detection.incidents import ACCOUNT_KINDS
from fedspectra.detection.matching_statistics import UNRECORDED_ROWS
from fedspectra.detection.statistics import STATISTICS
from fedspectra.graph.matched_rows import MatchedRows
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import ROW_FAULT_KINDS
from fedspectra.protocol.update import ModelVersion
from fedspectra.repair import Repair, is_append, repair_stream, repair_window
from fedspectra.repair.extension import match_parts
from fedspectra.repair.missing_rows import find_missing_rows, list_disagreements
from fedspectra.repair.periods import find_displaced_period, locate_incidents, merge_incidents
from fedspectra.repair.report import write_repair_report
from fedspectra.repair.unmatched import update_unmatched_rows
from fedspectra.system.files import replace_atomically
from fedspectra.system.locks import lock_whole_graph_work
from fedspectra.tables.write_errors import translate_write_errors

logger = logging.getLogger(__name__)

_REFIT_GROWTH = 1.5
"""A stream's repair is fitted again each time that the incident's rows grow by this factor."""
_REPORT_DELAY_FACTOR = 20
"""The reports are rewritten at most once per this multiple of the time that it takes."""


class _Plan(NamedTuple):
    """The inputs of a repair. It is fitted again when `key` changes."""

    key: Hashable
    fit_repair: Callable[[], Repair]
    find_missing_rows: Callable[[], pl.DataFrame] | None


class Repairer:
    """Fits a repair when an incident or an export is new. Each ingest then extends it."""

    def __init__(self, graphs: ScoredGraphs, config: ClientConfig) -> None:
        self._graphs, self._config = graphs, config
        self.report_path = config.state_directory / "repair-report.parquet"
        self.missing_rows_path = config.state_directory / "missing-rows.parquet"
        self._inputs: object = None
        self._fit_key: Hashable = None
        self._reported_version: str | None = None
        self._next_report_time = 0.0

    def update_repair(
        self, model_version: ModelVersion, matched_rows: MatchedRows | None = None
    ) -> None:
        """Match the current graph's overlay and the reports to `model_version.entry`.

        `matched_rows` are the latest findings of matching.
        """
        if not self._graphs.is_stored:
            return
        incidents = _list_incidents(model_version.entry) if self._config.repair else []
        inputs = (self._get_repair().graph.snapshot_id, model_version.version, incidents)
        if inputs == self._inputs and not self._is_report_due():
            return
        plan = _plan_repair(self._graphs, incidents, model_version)
        if plan and plan.key != self._fit_key:
            with lock_whole_graph_work(self._config.state_directory), use_background_pool():
                # A snapshot may have arrived during the wait for the lock.
                if plan := _plan_repair(self._graphs, incidents, model_version):
                    repair = plan.fit_repair()
                    # Publishing holds the lock that an ingest needs, so it must find the index.
                    repair.graph.inherit_indexes(self._get_repair().graph)
                    self._graphs.publish_repair(repair)
                    self._fit_key, self._reported_version = plan.key, None
                    self._next_report_time = 0.0
        is_stream = self._get_repair().unrepaired_share is not None
        if plan and is_stream and matched_rows:
            self._apply_matched_rows(matched_rows, incidents[-1])
        if plan is None:
            self._remove_repair()
        elif self._is_report_due():
            self._update_reports(plan)
        self._inputs = inputs

    def _apply_matched_rows(self, rows: MatchedRows, latest: Incident) -> None:
        if not latest.is_open:
            rows = rows._replace(extra=rows.extra._replace(rows=rows.extra.rows[:0]))
        current, is_altered = self._get_repair(), UNRECORDED_ROWS in latest.evidence
        snapshot = self._graphs.store.open_version(current.graph.snapshot_id)
        if repair := update_unmatched_rows(current, snapshot, rows, is_altered):
            repair.graph.inherit_indexes(current.graph)
            self._graphs.publish_repair(repair)
            self._reported_version = None

    def _get_repair(self) -> Repair:
        assert self._graphs.current is not None
        return self._graphs.current.repair

    def _is_report_due(self) -> bool:
        is_outdated = self._fit_key and self._reported_version != self._get_repair().graph.version
        return bool(is_outdated) and time.monotonic() >= self._next_report_time

    def _remove_repair(self) -> None:
        repair = self._get_repair()
        if self._fit_key or repair.graph.overlay or repair.residual_fault:
            self._graphs.publish_repair(None)
        self._fit_key = None
        self._delete_reports()

    def _delete_reports(self) -> None:
        self.report_path.unlink(missing_ok=True)
        self.missing_rows_path.unlink(missing_ok=True)

    def _update_reports(self, plan: _Plan) -> None:
        repair, started_at = self._get_repair(), time.monotonic()
        try:
            with use_background_pool():
                self._write_reports(repair, plan)
        except Exception:
            self._delete_reports()  # An outdated report could name an erased account.
            raise
        finally:
            duration = time.monotonic() - started_at
            self._next_report_time = started_at + _REPORT_DELAY_FACTOR * duration
        self._reported_version = repair.graph.version

    def _write_reports(self, repair: Repair, plan: _Plan) -> None:
        if repair.changes:
            write_repair_report(self.report_path, repair, self._config.source)
            counts = (f"{len(c.rows):,} {c.reason} rows {c.action}" for c in repair.changes)
            logger.info("Repair: %s. They are listed in %s", ", ".join(counts), self.report_path)
        else:
            self.report_path.unlink(missing_ok=True)
        if plan.find_missing_rows is None:
            self.missing_rows_path.unlink(missing_ok=True)
            return
        with (
            translate_write_errors(self.missing_rows_path, "the missing rows"),
            replace_atomically(self.missing_rows_path) as path,
        ):
            plan.find_missing_rows().write_parquet(path, metadata={"format_version": "1"})
        logger.info("%s shows where rows are missing", self.missing_rows_path)


def _plan_repair(
    graphs: ScoredGraphs, incidents: list[Incident], model_version: ModelVersion
) -> _Plan | None:
    """Return the plan for the current snapshot, or None if it has no row of `incidents`."""
    if not incidents:
        return None
    open_incident = incidents[-1] if len(incidents) > 1 and incidents[-1].is_open else None
    drop = next((each for each in reversed(incidents) if _lacks_rows(each)), None)
    incidents = merge_incidents(incidents)
    snapshot, previous, trusted = graphs.open_references()
    latest, model = incidents[-1], (model_version.parameters, model_version.policy.model)
    extent: Hashable
    if _is_stream(snapshot, previous, latest):
        ranges, trusted = locate_incidents(snapshot, incidents), None
        feed = graphs.current.derived.stream.feed if graphs.current else None
        if drop and not drop.is_open and not (feed and feed.window_start <= (drop.ended_at or 0)):
            drop = None
        periods = map(partial(find_displaced_period, snapshot), incidents, ranges)
        is_affected = latest.is_open or any(ranges) or drop is not None or any(periods)
        open_rows = locate_incidents(snapshot, [open_incident])[0] if open_incident else ranges[-1]
        growth = latest.is_open and int(math.log(len(open_rows) + 1, _REFIT_GROWTH))
        extent = growth, snapshot.full_read_id
        current = graphs.current.repair if graphs.current else None
        fit_repair = partial(repair_stream, snapshot, incidents, *model, current, open_incident)
    else:
        is_affected = latest.is_open and latest.kind in ROW_FAULT_KINDS
        extent, drop = snapshot.transfer_parts, drop if drop and drop.is_open else None
        fit_repair = partial(repair_window, snapshot, trusted, latest, *model, previous)
    if not is_affected:
        return None

    def locate_drop(incident: Incident) -> pl.DataFrame:
        own_findings = find_missing_rows(
            snapshot, latest if incident.is_open else incident, trusted
        )
        return pl.concat([own_findings, list_disagreements(model_version.disagreements)])

    faults = tuple((each.opened_version, each.kind, each.is_open) for each in incidents)
    return _Plan(
        # Early versions are poor judges, so each doubling of the version number is a new fit too.
        (faults, extent, drop is None, model_version.version.bit_length(), model[1]),
        fit_repair,
        partial(locate_drop, drop) if drop else None,
    )


def _lacks_rows(incident: Incident) -> bool:
    """Return whether rows of `incident` are being lost, or still await their backfill."""
    if not incident.is_open:
        return incident.kind == "drop" and incident.remaining_share > 0
    kinds = (STATISTICS[name].kind for name in incident.evidence.keys() & STATISTICS.keys())
    return "drop" in {incident.kind, *kinds}


def _is_stream(snapshot: Graph, previous: Graph | None, latest: Incident) -> bool:
    """Return whether `snapshot` is of appended parts, even if all its files were read again."""
    if 0 < snapshot.new_row_start < snapshot.row_count:
        return True
    if previous is None:  # After a rebuild. Only the evidence of a stream dates an incident.
        return latest.started_at is not None and len(snapshot.transfer_parts) > 1
    shared_count = sum(part.stop - part.start for part, _ in match_parts(previous, snapshot))
    # Only a stream's incident has an end, and a full export has no row of a closed one.
    has_ended = not latest.is_open and latest.ended_at is not None
    return (
        has_ended
        or is_append(previous, snapshot)
        or (shared_count > 0 and latest.started_at is not None)
        or 2 * shared_count > snapshot.row_count
    )


def _list_incidents(entry: Contributor | None) -> list[Incident]:
    """Return the incidents of `entry` that concern its transfers, oldest first."""
    incidents = [each for each in entry.incidents if not each.is_accepted] if entry else []
    return [each for each in incidents if each.kind not in ACCOUNT_KINDS]
