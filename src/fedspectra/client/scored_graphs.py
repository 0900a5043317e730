"""The bank's current graph version, together with the signatures that describe it."""

import logging
import shutil
import threading
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
from msgspec.structs import replace

from fedspectra.client.derived_data import DerivedData, DerivedStores
from fedspectra.client.feed import FeedObserver
from fedspectra.graph.storage.arrays import DamagedStoreError
from fedspectra.graph.store import GraphStore
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_concurrently
from fedspectra.learning.examples import Examples, ExampleSettings
from fedspectra.protocol.base import Message, compute_digest
from fedspectra.protocol.errors import InputError, StorageError, locate_input_errors
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.signature import (
    MIN_ACCOUNT_COUNT,
    UNREPAIRED_SHARE,
    ScoreReport,
    check_reportable,
    remove_window_scores,
)
from fedspectra.protocol.update import ModelVersion
from fedspectra.repair import Repair, extend_repair
from fedspectra.repair.changes import Change
from fedspectra.signature import compute_signature
from fedspectra.signature.compute import VolumeOrigin, create_volume_origin
from fedspectra.signature.report import APPENDED_SHARE, create_snapshot_report
from fedspectra.system.files import read_file_revision, write_atomically
from fedspectra.system.records import read_stored_file
from fedspectra.tables import BankSource

logger = logging.getLogger(__name__)

_STORE_NAME = "graphs"
_RECORD_NAME = "scores.json"


@dataclass(frozen=True)
class ScoredGraph:
    """What a round pins. The update and its scores both come from this one object."""

    repair: Repair
    report: ScoreReport
    derived: DerivedData

    @property
    def graph(self) -> Graph:
        """The snapshot, with the overlay of `repair` if that has one."""
        return self.repair.graph


class _Record(Message, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    report: ScoreReport
    previous_snapshot_id: str | None
    """The version, repaired or not, whose snapshot the signatures compare with."""
    trusted_snapshot_id: str | None
    """The latest snapshot that was counted without a flag. Repair restores rows from it."""
    volume_origin: VolumeOrigin | None = None
    checksum: str = ""
    """The digest of the file with an empty `checksum`. Format version 1 has none."""


def open_latest_snapshot(state_directory: Path) -> Graph | None:
    """Return the latest snapshot, or None if the graph store is absent, empty or damaged."""
    if not (directory := state_directory / _STORE_NAME).is_dir():
        return None
    try:
        return GraphStore(directory).get_latest()
    except StorageError as error:
        logger.warning("Continuing without the graph store: %s", error)
        return None


class ScoredGraphs:
    """Builds graph versions, scores them, and publishes each with its scores in one step.

    One thread may ingest while another repairs. Any thread may read `current`.
    """

    def __init__(
        self,
        state_directory: Path,
        example_settings: ExampleSettings | None = None,
        feed: FeedObserver | None = None,
    ) -> None:
        self._open_store = partial(
            GraphStore, state_directory / _STORE_NAME, state_directory / "row-order"
        )
        self.store = self._open_store()
        self.current: ScoredGraph | None = None
        self.offer_graph: Callable[[Graph], None] = lambda _: None
        """Gets each new snapshot with its repair, before its examples and signatures exist."""
        self._unscored: tuple[Graph, Examples | None] | None = None
        self._record_path = state_directory / _RECORD_NAME
        self._record: _Record | None = None
        self._lock = threading.Lock()
        self._derived_stores = DerivedStores(state_directory, example_settings, feed)
        self._arrivals = feed.arrivals if feed else None
        self._is_current_recorded = False
        self._counted_window: int | None = None
        self._inherited_window = 0
        """The last snapshot for whose window the bank's other client has reported."""
        self._trusted_snapshot_id: str | None = None
        self._pinned_snapshot_ids: dict[str, str] = {}
        if self._record_path.exists():
            self.load_current()

    @staticmethod
    def read_revision(state_directory: Path) -> object:
        """Return a value that changes with the published graph version, or None without one."""
        return read_file_revision(state_directory / _RECORD_NAME)

    def load_current(self) -> ScoredGraph:
        """Set `current` to the version that the owner of the state has published; return it."""
        self._record = record = self._read_record()
        graph = self.store.open_version(record.report.graph_version)
        snapshot = self.store.open_version(graph.snapshot_id)
        derived = self._derived_stores.load_snapshot(snapshot)
        # The hidden rows stay hidden through appends until the repair is fitted again.
        changes = (Change("copy", graph.overlay.removed_rows),) if graph.overlay else ()
        self.current = ScoredGraph(Repair(graph, changes), record.report, derived)
        self._trusted_snapshot_id = record.trusted_snapshot_id
        return self.pin_current()

    @classmethod
    def open_current(cls, state_directory: Path) -> ScoredGraph | None:
        """Return the published graph version, if there is one, also beside a running client."""
        return cls(state_directory).current if (state_directory / _RECORD_NAME).exists() else None

    @classmethod
    def open_or_reset(
        cls,
        state_directory: Path,
        example_settings: ExampleSettings | None = None,
        feed: FeedObserver | None = None,
    ) -> Self:
        """Open the stored graphs, or discard them if they are damaged. The caller owns the lock.

        Nothing is lost: the next ingest rebuilds the graph from the input files.
        """
        for path in state_directory.glob(".*.tmp"):
            path.unlink()  # A killed process left it, and it may name accounts.
        try:
            graphs = cls(state_directory, example_settings, feed)
            # Every ingest opens the latest snapshot and reads every snapshot's record.
            graphs.store.get_latest()
            graphs._collect_garbage()
            return graphs
        except StorageError as error:
            logger.warning("Rebuilding the graph store from the input files: %s", error)
        (state_directory / _RECORD_NAME).unlink(missing_ok=True)
        shutil.rmtree(state_directory / _STORE_NAME)
        return cls(state_directory, example_settings, feed)

    def ingest_snapshot(
        self, source: BankSource, model_version: ModelVersion, feature_names: tuple[str, ...] = ()
    ) -> None:
        """Publish the next snapshot, if the files of `source` have changed.

        `model_version` is the latest that the bank has, and its features are the default of
        `feature_names`. A store that was deleted or damaged since it was opened is rebuilt.
        """
        source = replace(source, features=feature_names or model_version.policy.model.feature_names)
        current = self.current if self.is_stored else None
        if current and not self.store.has_snapshot(current.graph.snapshot_id):
            self._reset_store(f"{self.store.directory} was deleted")
        try:
            self._ingest_files(source, model_version)
        except DamagedStoreError as error:
            self._reset_store(str(error))
            self._ingest_files(source, model_version)

    @property
    def is_stored(self) -> bool:
        """Whether `current` is in the store, which it is not before or during a rebuild."""
        return self._record is not None

    def _reset_store(self, reason: str) -> None:
        """Start an empty store. `current` stays usable until the next snapshot replaces it."""
        logger.warning("Rebuilding the graph store from the input files: %s", reason)
        with self._lock:
            self._record_path.unlink(missing_ok=True)
            shutil.rmtree(self.store.directory, ignore_errors=True)
            self.store, self._record = self._open_store(), None
            self._trusted_snapshot_id = self._counted_window = None
            self._pinned_snapshot_ids, self._is_current_recorded = {}, True
            self._inherited_window = 0

    def _ingest_files(self, source: BankSource, model_version: ModelVersion) -> None:
        if (current := self.current) and self.is_stored and not current.graph.is_outdated:
            has_expired = self._derived_stores.has_expired_examples(current.derived.examples)
            if has_expired or not self._is_current_recorded:
                self._record_current(current, model_version)
        self._is_current_recorded = True
        # A snapshot that a crash left unscored goes first, or its new rows would never be scored.
        stored = self.store.get_latest()
        if stored and not stored.is_outdated and stored.account_count >= MIN_ACCOUNT_COUNT:
            self._publish_snapshot(stored, source, model_version)
        self._derived_stores.loose_keys.mark_keys_as_loose(stored, source)
        if (latest := self.store.ingest(source, self._arrivals) or stored) is None:
            raise InputError(f"{source.accounts} and {source.transfers} have no complete file yet.")
        with locate_input_errors(source.accounts):
            check_reportable(latest.account_count)
        self._publish_snapshot(latest, source, model_version)
        if self.current and self._derived_stores.is_recording_due():
            self._record_current(self.current, model_version)

    def _record_current(self, current: ScoredGraph, model_version: ModelVersion) -> None:
        """Derive the data of the snapshot of `current` again, and publish it."""
        snapshot = self.store.open_version(current.graph.snapshot_id)
        examples = self._derived_stores.record_examples(snapshot, None, model_version)
        derived = self._derived_stores.record_snapshot(snapshot, examples, model_version)
        with self._lock:
            current = self.current or current
            self.current = ScoredGraph(current.repair, current.report, derived)

    def get_newest(self) -> tuple[Graph, Examples | None] | None:
        """Return the graph and examples that are current, or will be after their signatures."""
        unscored, current = self._unscored, self.current
        return unscored or ((current.graph, current.derived.examples) if current else None)

    def pin_current(self) -> ScoredGraph:
        """Return `current` for a round, and keep its snapshot until the round has been decided."""
        pinned = self.current
        assert pinned is not None, "a failed first ingest cancels the round"
        self._pinned_snapshot_ids = {pinned.graph.version: pinned.graph.snapshot_id}
        return pinned

    def record_decision(self, entry: Contributor) -> None:
        """Make the pinned snapshot the trusted one, if `entry` counted it without a flag."""
        if "accounts" in entry.scores and entry.graph_version in self._pinned_snapshot_ids:
            self._counted_window = entry.snapshot
        if not entry.flagged and entry.graph_version in self._pinned_snapshot_ids:
            self._trusted_snapshot_id = self._pinned_snapshot_ids[entry.graph_version]

    def inherit_window(self, entry: Contributor) -> None:
        """Continue the signatures of a stream's window from the other client's `entry`.

        The next one is then due when 2% of the rows are new, and not at a takeover.
        """
        is_first = not (self._counted_window or self._inherited_window)
        if "accounts" in entry.scores or is_first:
            self._counted_window = self.current.graph.snapshot if self.current else 1
            is_export = "relative_volume" in entry.scores
            self._inherited_window = 0 if is_export else self._counted_window

    def remove_inherited_window(self, report: ScoreReport) -> ScoreReport:
        """Return `report` without the statistics of a window that `inherit_window` has covered."""
        if report.snapshot > self._inherited_window:
            return report
        return replace(report, scores=remove_window_scores(report.scores))

    def _publish_snapshot(
        self, snapshot: Graph, source: BankSource, model_version: ModelVersion
    ) -> None:
        previous = self._open_earlier_snapshot(
            self.current.graph.snapshot_id if self.current else None
        )
        if previous and previous.snapshot_id == snapshot.snapshot_id:
            return
        base = self.current.repair if self.current and previous else None
        self._derived_stores.loose_keys.resolve_keys(source)
        repair = extend_repair(base, snapshot) if base else Repair(snapshot)
        self.offer_graph(repair.graph)

        def derive_data() -> DerivedData:
            try:
                examples = self._derived_stores.record_examples(snapshot, previous, model_version)
            except Exception:
                if base and self.current:  # The offered graph must still follow new versions.
                    self._unscored = repair.graph, self.current.derived.examples
                raise
            self._unscored = repair.graph, examples
            return self._derived_stores.record_snapshot(snapshot, examples, model_version)

        results: list[Any] = run_concurrently(derive_data, partial(self._score_snapshot, snapshot))
        derived, record = results
        with self._lock:
            if base and self.current and self.current.repair is not base:  # Fitted meanwhile.
                repair = self.current.repair
            self._publish_version(snapshot, repair, record, derived)
            self._unscored = None
        logger.info(
            "Ingested snapshot %d: %d accounts, %d transfers",
            snapshot.snapshot,
            snapshot.account_count,
            snapshot.transfer_count,
        )

    def open_references(self) -> tuple[Graph, Graph | None, Graph | None]:
        """Return the current snapshot, the version before it, and an earlier trusted snapshot."""
        with self._lock:
            assert self._record is not None and self.current is not None
            snapshot = self.store.open_version(self.current.graph.snapshot_id)
            previous = self._open_earlier_snapshot(self._record.previous_snapshot_id)
            trusted = self._open_earlier_snapshot(self._trusted_snapshot_id)
        return (
            snapshot,
            previous,
            None if trusted and trusted.snapshot == snapshot.snapshot else trusted,
        )

    def publish_repair(self, repair: Repair | None) -> None:
        """Replace or remove the current repair. It is extended to any rows appended since."""
        with self._lock:
            assert self._record is not None and self.current is not None
            snapshot = self.store.open_version(self.current.graph.snapshot_id)
            self._publish_version(snapshot, repair, self._record, self.current.derived)

    def compact_store(self) -> None:
        """Merge the store's segments, and delete the versions that are no longer needed."""
        self.store.compact()
        self._collect_garbage()

    def _collect_garbage(self) -> None:
        # The lock keeps the stored record from changing, so a crash finds what it names.
        with self._lock:
            if (record := self._record) is None:
                return
            versions = (
                record.report.graph_version,
                record.previous_snapshot_id,
                record.trusted_snapshot_id,
                self._trusted_snapshot_id,
                *self._pinned_snapshot_ids.values(),
            )
            self.store.collect_garbage([version for version in versions if version])

    def _score_snapshot(self, snapshot: Graph) -> _Record:
        """Return the record of `snapshot`, which follows the current snapshot."""
        record, previous_id, has_removed_rows = self._record, None, False
        if record and self.current:
            previous_id = record.previous_snapshot_id
            graph = self.current.graph
            if 0 < snapshot.new_row_start < (1 - APPENDED_SHARE / 2) * graph.snapshot_row_count:
                self._counted_window = None  # The removed rows may have had its fault.
            if snapshot.is_compaction or 0 < snapshot.new_row_start == snapshot.transfer_count:
                has_removed_rows = snapshot.transfer_count < graph.snapshot_row_count
            else:
                # The repair of a full export can build on that of the export before.
                previous_id = graph.snapshot_id if snapshot.new_row_start else graph.version
        origin = (record.volume_origin if record else None) or create_volume_origin(snapshot)
        report = create_snapshot_report(
            snapshot,
            self._open_ingested_snapshot(previous_id),
            record.report if record else None,
            origin,
            self._counted_window,
            has_removed_rows,
        )
        return _Record(
            report=report,
            previous_snapshot_id=previous_id,
            trusted_snapshot_id=self._trusted_snapshot_id,
            volume_origin=origin,
        )

    def _publish_version(
        self, snapshot: Graph, repair: Repair | None, record: _Record, derived: DerivedData
    ) -> None:
        """Make `snapshot` current, with `repair` of it or of an earlier snapshot. Hold the lock."""
        repair, repaired_scores = repair or Repair(snapshot), None
        if repair.graph.snapshot_id != snapshot.snapshot_id:
            repair = extend_repair(repair, snapshot)
        if repair.graph.overlay:
            self.store.publish_graph(repair.graph)
            repaired_scores = compute_signature(
                repair.graph,
                self._open_ingested_snapshot(record.previous_snapshot_id),
                volume_origin=record.volume_origin,
                includes_window=repair.unrepaired_share is None,
                is_export="relative_volume" in record.report.scores,
            )
            if repair.unrepaired_share is not None:
                repaired_scores[UNREPAIRED_SHARE] = repair.unrepaired_share
        version = repair.graph.version
        report = replace(record.report, graph_version=version, repaired_scores=repaired_scores)
        record = replace(record, report=report, format_version=2, checksum="")
        record = replace(record, checksum=compute_digest(msgspec.json.encode(record)))
        write_atomically(self._record_path, msgspec.json.encode(record))
        self._record, self.current = record, ScoredGraph(repair, report, derived)

    def _open_ingested_snapshot(self, version: str | None) -> Graph | None:
        """Return the snapshot of an earlier `version`, without its overlay."""
        graph = self._open_earlier_snapshot(version)
        return graph and self.store.open_version(graph.snapshot_id)

    def _open_earlier_snapshot(self, snapshot_id: str | None) -> Graph | None:
        """Return an earlier snapshot. Scoring and repair also work without it."""
        try:
            snapshot = self.store.open_version(snapshot_id) if snapshot_id else None
        except StorageError as error:
            logger.warning("Continuing without an earlier snapshot: %s", error)
            return None
        # Its differences from a later snapshot would be corrections of misread values, not faults.
        return None if snapshot and snapshot.is_outdated else snapshot

    def _read_record(self) -> _Record:
        try:
            content = read_stored_file(self._record_path) or b""
            record = msgspec.json.decode(content, type=_Record)
        except ValueError as error:  # Also invalid UTF-8.
            raise StorageError(f"{self._record_path} is damaged: {error}") from error
        digest = compute_digest(content.replace(record.checksum.encode(), b""))
        if (record.format_version > 1 or record.checksum) and record.checksum != digest:
            raise StorageError(f"{self._record_path} is damaged: checksum mismatch")
        return record
