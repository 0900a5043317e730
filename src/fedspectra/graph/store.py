"""The directory of a bank's graph versions.

    arrays/     append-only raw arrays, shared between snapshots
    snapshots/  NUMBER-ID.json, one record per snapshot
    overlays/   SNAPSHOT_ID-VERSION.safetensors
    row-order/  the order of transfer parts, labels and account updates, by default
    problems.json  what the latest ingest set aside or held, if anything

A version exists once its file is renamed into place, which follows the fsync of everything that it
refers to. Deletion takes the opposite order. A kill therefore leaves unreferenced bytes at worst.
"""

import dataclasses
import fcntl
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace

from fedspectra.graph.ingest.builder import SnapshotBuilder
from fedspectra.graph.ingest.changes import (
    TABLE_NAMES,
    IngestedSource,
    TableName,
    count_rows,
    has_corrections,
    is_merged,
)
from fedspectra.graph.ingest.migration import migrate_source
from fedspectra.graph.ingest.part_order import restore_part_order, save_part_order
from fedspectra.graph.ingest.plan import IngestPlan, PlanChangedError
from fedspectra.graph.ingest.problems import (
    InputProblem,
    read_problems,
    report_problems,
    write_confirmation,
)
from fedspectra.graph.ingest.reading import apply_change, recycle_memory
from fedspectra.graph.ingest.shrinkage import IdCounts
from fedspectra.graph.ingest.stored_rows import StoredRows
from fedspectra.graph.memory import check_memory
from fedspectra.graph.order.files import HistoryFiles
from fedspectra.graph.order.history import RowHistory
from fedspectra.graph.order.parts import OrderRules
from fedspectra.graph.storage.arrays import ArrayVerifier, FileStorage, create_damage_error
from fedspectra.graph.storage.compaction import Compaction, estimate_compaction_bytes
from fedspectra.graph.storage.layout import (
    MIN_SUMMARIZED_READER_VERSION,
    READER_VERSION,
    iter_references,
)
from fedspectra.graph.storage.mappings import FileMappings
from fedspectra.graph.storage.records import (
    RecordCache,
    SnapshotRecord,
    read_overlay,
    write_overlay,
)
from fedspectra.graph.storage.retention import Retention
from fedspectra.graph.storage.snapshot import LoadedSnapshot, NodeIndexes
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import use_background_pool
from fedspectra.protocol.errors import InputError, StorageError
from fedspectra.system.files import create_directory, sync_directory, try_lock_file
from fedspectra.tables import ArrivalLog, BankSource, TableOptions
from fedspectra.tables.sources.locations import respell_location

_MAX_PLAN_ATTEMPTS = 5
"""Limits how often deletions during an ingest make it list the files."""


class GraphStore:
    """Immutable graph versions on disk. Any thread or process may call any method.

    `ingest` and `collect_garbage` wait for each other, and for the instants at which a compaction
    starts and is published. A `Graph` stays valid whatever happens to the store.
    """

    def __init__(
        self, directory: Path, order_directory: Path | None = None, *, saves_order: bool = True
    ) -> None:
        """An `order_directory` outside `directory` keeps the order of rows through a rebuild.

        Without `saves_order` it is only read, so it can be that of another store.
        """
        self._saves_order = saves_order
        self.directory = directory
        self._order_directory = order_directory or directory / "row-order"
        self._arrays = directory / "arrays"
        self._snapshots = directory / "snapshots"
        self._overlays = directory / "overlays"
        self._problems_path = directory / "problems.json"
        self._confirmation_path = directory / "confirmed"
        create_directory(directory, 0o700)
        for path in (self._arrays, self._snapshots, self._overlays):
            path.mkdir(exist_ok=True)
        sync_directory(directory)
        self._verifier = ArrayVerifier(self._arrays)
        self._mappings = FileMappings()
        self._records = RecordCache()
        self._index_lock = threading.Lock()
        self._plan: IngestPlan | None = None
        self._latest: Graph | None = None
        self._open_graphs: weakref.WeakValueDictionary[str, Graph] = weakref.WeakValueDictionary()
        # After a compaction, two objects can have the same version.
        self._pinned_graphs: weakref.WeakSet[Graph] = weakref.WeakSet()

    def ingest(self, source: BankSource, arrivals: ArrivalLog | None = None) -> Graph | None:
        """Publish the next snapshot, or return None if `source` has nothing new that is usable.

        New part files are appended and the oldest ones expire. Any other change to the transfer
        files, or to an option but the features, gives a full window. An invalid part is set aside,
        and a table that has mostly vanished keeps its stored rows: see `read_problems`.
        A table without usable files raises `InputError`, unless another table gives a snapshot.
        Each listing is recorded in `arrivals`.
        """
        with self._write_exclusively():
            record = self._read_latest_record()
            if is_confirmed := self._confirmation_path.exists():
                self._plan = None
            ingested = record.source if record else IngestedSource()
            if record and record.layout.reader_version < MIN_SUMMARIZED_READER_VERSION:
                ingested = migrate_source(ingested)
            for name in TABLE_NAMES:
                if location := getattr(source, name):
                    names = [part.key for part in ingested.get_parts(name)]
                    source = replace(source, **{name: respell_location(location, names)})
            for attempt in range(1, _MAX_PLAN_ATTEMPTS + 1):
                plan = self._create_plan(source, ingested, arrivals)
                try:
                    graph = self._execute_plan(plan, record)
                    break
                except (InputError, OSError):
                    if attempt < _MAX_PLAN_ATTEMPTS and plan.has_deleted_files():
                        continue
                    if record and plan.has_other_options and plan.held_tables:
                        self._report_problems(plan)
                    raise
            if is_confirmed:
                self._confirmation_path.unlink()
            self._report_problems(plan)
            for problem in plan.held_tables.values():
                if graph is None and problem.cause != "shrunken":
                    raise problem.create_error()
            return graph

    def read_problems(self) -> tuple[InputProblem, ...]:
        """Return the parts that the latest ingest set aside, its held tables and its conflicts."""
        return read_problems(self._problems_path)

    def has_held_rows(self) -> bool:
        """Return whether the latest ingest held a table, or the stored rows of a set-aside part."""
        with self._lock_file("delete.lock", fcntl.LOCK_SH):
            record = self._read_latest_record()
        source = record.source if record else IngestedSource()
        for problem in self.read_problems():
            keys = (part.key for part in source.get_parts(problem.table) if part.row_count)
            # Each key is absolute, but `path` can be relative.
            if (path := problem.path) is None or (path and any(k.endswith(path) for k in keys)):
                return True
        return False

    def confirm_shrinkage(self) -> list[InputProblem]:
        """Return the shrunken tables' problems, and have the next ingest accept those sizes."""
        problems = [problem for problem in self.read_problems() if problem.cause == "shrunken"]
        if problems:
            with self._translate_errors():
                write_confirmation(self._confirmation_path, problems)
        return problems

    def get_latest(self) -> Graph | None:
        """Return the most recent snapshot without an overlay, or None if there is none."""
        with self._lock_file("delete.lock", fcntl.LOCK_SH):
            record = self._read_latest_record()
            return self._open_latest(record) if record else None

    def has_snapshot(self, snapshot_id: str) -> bool:
        return snapshot_id in _list_versions(self._snapshots)

    def has_ingested(self, source: BankSource, snapshot: int) -> bool:
        """Return whether `snapshot` is the latest, and has exactly the files of `source`."""
        with self._lock_file("delete.lock", fcntl.LOCK_SH):
            record = self._read_latest_record()
        if record is None or record.layout.snapshot != snapshot:
            return False
        change = (plan := IngestPlan(source, record.source, None)).compute_change()
        return not plan.held_tables and all(each.is_empty for each in change.values())

    def find_delivery_time(self) -> float:
        """Return the Unix time at which the newest stored transfer part was delivered, or 0."""
        with self._lock_file("delete.lock", fcntl.LOCK_SH):
            record = self._read_latest_record()
        parts, now = record.source.transfers if record else (), time.time()
        return max((part.delivered_at for part in parts if part.delivered_at <= now), default=0)

    def open_version(self, version: str) -> Graph:
        """Return the snapshot or the repaired graph whose id is `version`."""
        with self._lock_file("delete.lock", fcntl.LOCK_SH):
            if graph := self._open_graphs.get(version):
                return graph
            overlay_path = _list_versions(self._overlays).get(version)
            snapshot_id = overlay_path.stem.partition("-")[0] if overlay_path else version
            record_path = _list_versions(self._snapshots).get(snapshot_id)
            if record_path is None:
                raise StorageError(f"{self.directory}: graph version {version} is not stored.")
            graph = self._open_graphs.get(snapshot_id) or self._open_record(
                self._records.read_record(record_path)
            )
            if overlay_path:
                try:
                    graph = graph.with_overlay(read_overlay(overlay_path))
                except (InputError, KeyError, TypeError, ValueError) as error:
                    raise create_damage_error(overlay_path, f"is damaged ({error!r})") from error
                if graph.version != version:
                    raise create_damage_error(overlay_path, "does not match its digest")
                if earlier := self._find_predecessor(
                    graph.snapshot, lambda each: bool(each.overlay)
                ):
                    graph.inherit_indexes(earlier)
            return self._track_graph(graph)

    def publish_graph(self, graph: Graph) -> Graph:
        """Store and return `graph`, which has an overlay on one of this store's snapshots."""
        assert graph.overlay is not None
        with self._lock_file("delete.lock", fcntl.LOCK_SH), self._translate_errors():
            name = f"{graph.snapshot_id}-{graph.version}.safetensors"
            write_overlay(self._overlays / name, graph.overlay)
            return self._track_graph(graph)

    def compact(self) -> None:
        """Merge the latest snapshot's segments and drop its expired rows, if that is due.

        Ingests continue meanwhile, and the result applies to the snapshot that is then the latest.
        That keeps its id and its content. `collect_garbage` frees the replaced arrays.
        """
        with ExitStack() as locks, self._translate_errors(), use_background_pool():
            locks.enter_context(self._lock_file("compaction.lock", fcntl.LOCK_EX))
            with self._write_exclusively():
                record = self._read_latest_record()
                if record is None or not estimate_compaction_bytes(record.layout.transfers):
                    return
                self._open_latest(record)
                with self._lock_file("delete.lock", fcntl.LOCK_EX):
                    self._delete_unreferenced_arrays()
            with self._write_arrays() as storage:
                compaction = Compaction(storage, record)
                locks.enter_context(self._write_exclusively())
                record = self._read_latest_record() or record
                indexes = self._open_latest(record).storage.indexes
                compacted = compaction.apply_to_record(record)
            if compacted:
                self._publish_record(compacted, storage, indexes)

    def collect_garbage(self, keep: Collection[str] = ()) -> None:
        """Delete every version except `keep`, the latest snapshot, and those still in use.

        A version is in use while a `Graph` that this object returned for it is referenced.
        `keep` does not save a snapshot with rows that left the files nearly a day ago.
        While a compaction runs, the versions' arrays remain until the next call.
        """
        with self._write_exclusively(), self._lock_file("delete.lock", fcntl.LOCK_EX):
            overlays, records = _list_versions(self._overlays), _list_versions(self._snapshots)
            latest = self._read_latest_record()
            overdue = latest.retention.list_overdue_snapshots() if latest else set()
            overdue |= {v for v, path in overlays.items() if path.stem.partition("-")[0] in overdue}
            pinned = set(keep) - overdue
            pinned |= {*list(records)[-1:], *(graph.version for graph in self._pinned_graphs)}
            kept_paths = {path for version, path in overlays.items() if version in pinned}
            pinned |= {path.stem.partition("-")[0] for path in kept_paths}
            kept_paths |= {path for version, path in records.items() if version in pinned}
            for directory in (self._overlays, self._snapshots):
                if obsolete_paths := set(directory.iterdir()) - kept_paths:
                    for path in obsolete_paths:
                        path.unlink()
                    sync_directory(directory)
            self._delete_arrays_unless_compacting()

    def _create_plan(
        self, source: BankSource, ingested: IngestedSource, arrivals: ArrivalLog | None
    ) -> IngestPlan:
        """Return a plan of the current files, once a deletion that has left a gap has settled.

        `rm -r` deletes in directory order, and a gap would make the ingest read every file again.
        """
        previous, plan = self._plan, IngestPlan(source, ingested, self._plan, arrivals)
        if previous is None or previous.parts["transfers"] != plan.parts["transfers"]:
            for _ in range(_MAX_PLAN_ATTEMPTS):
                if not plan.has_transfer_gap():
                    break
                time.sleep(source.settle_seconds)
                if not plan.has_deleted_files():
                    break
                plan = IngestPlan(source, ingested, previous, arrivals)
        self._plan = plan
        return plan

    def _execute_plan(self, plan: IngestPlan, record: SnapshotRecord | None) -> Graph | None:
        """Add the store's state to `plan`, and ingest its files, again whenever it changes."""
        plan.must_reread = record is not None and record.retention.is_reread_due()
        plan.shrunken_tables = {p.table for p in self.read_problems() if p.cause == "shrunken"}
        confirmed = read_problems(self._confirmation_path)
        plan.confirmed_counts = {p.table: p.row_count or 0 for p in confirmed}
        orders = record.layout.get_orders() if record else {}
        histories = self._open_histories(plan)
        for table, history in histories.items():
            if self._saves_order:
                history.forget_absent_ids()
            if table not in orders or not history.is_current(orders[table].history_id):
                plan.unordered_tables.add(table)
        while True:
            with suppress(PlanChangedError):
                return self._ingest_plan(plan, record, histories)
            histories = self._open_histories(plan)

    def _ingest_plan(
        self,
        plan: IngestPlan,
        record: SnapshotRecord | None,
        histories: dict[TableName, RowHistory],
    ) -> Graph | None:
        change = plan.compute_change()
        transfers = change["transfers"]
        # Expiry leaves the nodes of expired rows behind. Numbering the nodes afresh each time that
        # their count doubles bounds that waste at a constant cost per row.
        if record and transfers.expired:
            plan.must_reread |= record.layout.node_keys.length > 2 * record.initial_node_count
        is_reread = plan.must_reread and not (plan.held_tables and transfers.kept)
        is_reread |= record is not None and record.layout.reader_version != READER_VERSION
        if not transfers.kept:
            added = restore_part_order(
                self._order_directory, transfers.added, plan.stored.transfers
            )
            replacement = dataclasses.replace(transfers, added=added)
            correction = None if is_reread else replacement.reuse_unchanged_parts()
            change["transfers"], is_reread = correction or replacement, correction is None
        if not is_reread and all(table.is_empty for table in change.values()):
            return None
        base = self._open_latest(record).storage if record and not is_reread else None
        if is_reread:
            change = {
                name: table.reread_parts(is_merged=is_merged(plan.source, name))
                for name, table in change.items()
            }
        stored = None
        if record:
            stored = StoredRows(
                self._open_latest(record).storage,
                plan.stored,
                plan.source,
                keeps_nodes=not is_reread,
            )
        # A killed process may have left arrays that use the space that this write needs.
        with self._lock_file("delete.lock", fcntl.LOCK_EX):
            self._delete_arrays_unless_compacting()
        with recycle_memory(change), self._write_arrays() as storage:
            builder = SnapshotBuilder(storage, base, accepts_updates=plan.source.account_updates)
            ingested = apply_change(builder, plan, change, storage, stored, histories)
            count_ids = partial(self._count_ids, record, builder)
            peaks = plan.check_sizes(record.peaks if record else {}, ingested, histories, count_ids)
            storage.start_sync()
            kept_names = {part.key for part in transfers.kept}
            layout = builder.finish_snapshot(
                snapshot=record.layout.snapshot + 1 if record else 1,
                new_row_start=count_rows([p for p in ingested.transfers if p.key in kept_names]),
            )
        if record and plan.may_repeat_transfers():
            layout = replace(layout, is_compaction=layout.sum_rows() == record.layout.sum_rows())
            ingested = ingested if layout.is_compaction else plan.date_compactions(ingested)
        if self._saves_order:
            if not change["transfers"].is_empty:
                save_part_order(self._order_directory, ingested.transfers)
            if "accounts" not in histories and not change["accounts"].is_empty:
                HistoryFiles(self._order_directory, "accounts").delete_files()
            for history in histories.values():
                history.save_selection()
        retention = (record.retention if record else Retention()).add_snapshot(
            _list_versions(self._snapshots),
            removes_rows=is_reread
            or plan.has_other_options
            or any(table.expired for table in change.values()),
            shares_arrays=not is_reread,
        )
        node_count = record.initial_node_count if record and base else layout.node_keys.length
        checksums = record.checksums if record else {}
        record = SnapshotRecord(layout, checksums, ingested, node_count, peaks, retention)
        return self._publish_record(record, storage, builder.get_indexes())

    def _count_ids(
        self, record: SnapshotRecord | None, builder: SnapshotBuilder, table: TableName
    ) -> IdCounts:
        """Compare the ids of the accounts or labels `table` in `record` with those in `builder`."""
        assert record is not None and builder.accounts is not None
        stored, layout = self._open_latest(record).storage, record.layout
        if table == "accounts":
            nodes = stored.account_nodes[stored.arrays[layout.accounts.labels] > 0]
            is_kept = builder.find_accounts(stored.node_keys[nodes])
            counts = layout.accounts.nodes.length, builder.accounts.nodes.length
        elif layout.labels:
            keys, new_keys = stored.arrays[layout.labels.keys], builder.load_label_keys()
            is_kept = np.isin(np.unique(keys[stored.arrays[layout.labels.labels] > 0]), new_keys)
            counts = pl.Series(keys).n_unique(), pl.Series(new_keys).n_unique()
        else:
            return IdCounts(0, 0, 0, 0)
        return IdCounts(*counts, len(is_kept), int(is_kept.sum()))

    def _open_histories(self, plan: IngestPlan) -> dict[TableName, RowHistory]:
        directory, source, options = self._order_directory, plan.source, plan.ingested.options
        return {
            table: RowHistory(directory, table, OrderRules.from_source(source, table), options)
            for table in TABLE_NAMES
            if has_corrections(source, table)
        }

    def _report_problems(self, plan: IngestPlan) -> None:
        report_problems(self._problems_path, [*plan.list_problems(), *self._list_conflicts()])

    def _list_conflicts(self) -> list[InputProblem]:
        record = self._read_latest_record()
        orders = record.layout.get_orders() if record else {}
        return [
            InputProblem(table, "", message, "conflict")
            for table in TABLE_NAMES
            if table in orders
            for message in orders[table].conflict_messages
        ]

    def _publish_record(
        self, record: SnapshotRecord, storage: FileStorage, indexes: NodeIndexes
    ) -> Graph:
        """Publish `record`, whose checksums are those from before the writes of `storage`."""
        checksums = storage.extend_checksums(record.checksums)
        arrays = list(iter_references(record.layout))
        checksums = {array.name: checksums.get(array.name, 0) for array in arrays}
        record = replace(record, checksums=checksums)
        self._records.write_record(self._snapshots, record)
        self._verifier.accept_arrays(arrays, checksums)
        self._latest = self._open_record(record, indexes)
        return self._latest

    def _read_latest_record(self) -> SnapshotRecord | None:
        paths = list(_list_versions(self._snapshots).values())
        return self._records.read_record(paths[-1]) if paths else None

    def _open_latest(self, record: SnapshotRecord) -> Graph:
        graph = self._latest
        if graph is None or graph.storage.layout != record.layout:
            self._latest = graph = self._open_record(record)
        return graph

    def _open_record(self, record: SnapshotRecord, indexes: NodeIndexes | None = None) -> Graph:
        indexes = indexes or NodeIndexes()
        earlier = self._find_predecessor(record.layout.snapshot, lambda _: True)
        if earlier and earlier.storage.layout.accounts == record.layout.accounts:
            indexes.account_values = earlier.storage.account_values
        snapshot = LoadedSnapshot(record.layout, FileStorage(self._arrays, self._mappings), indexes)
        check_memory(snapshot.client_bytes)
        self._verifier.verify_arrays(snapshot.arrays, record.checksums)
        if earlier:
            with self._index_lock:
                snapshot.inherit_indexes(earlier.storage)
        graph = Graph(
            snapshot, options=msgspec.json.decode(record.source.options, type=TableOptions)
        )
        graph.delivery_times = {part.key: part.delivered_at for part in record.source.transfers}
        graph.compacted_names = {part.key for part in record.source.transfers if part.is_compaction}
        graph.has_loose_ids = graph.options.id_matching == "loose"
        if earlier := self._find_predecessor(graph.snapshot, lambda each: each.overlay is None):
            graph.inherit_indexes(earlier)
        return self._track_graph(graph)

    def _find_predecessor(
        self, snapshot: int, is_eligible: Callable[[Graph], bool]
    ) -> Graph | None:
        """Return the latest eligible graph up to `snapshot` that is still in use."""
        graphs = [graph for reference in self._open_graphs.valuerefs() if (graph := reference())]
        eligible = (
            each for each in graphs[::-1] if each.snapshot <= snapshot and is_eligible(each)
        )
        return max(eligible, key=lambda each: each.snapshot, default=None)

    def _track_graph(self, graph: Graph) -> Graph:
        self._open_graphs[graph.version] = graph
        self._pinned_graphs.add(graph)
        return graph

    def _delete_arrays_unless_compacting(self) -> None:
        """No record need refer to the arrays that a compaction reads and writes."""
        with (self.directory / "compaction.lock").open("a") as file:
            if try_lock_file(file.fileno()):
                self._delete_unreferenced_arrays()

    def _delete_unreferenced_arrays(self) -> None:
        paths = _list_versions(self._snapshots).values()
        names = {name for path in paths for name in self._records.list_file_names(path)}
        for path in self._arrays.iterdir():
            if path.name not in names:
                path.unlink()

    @contextmanager
    def _write_arrays(self) -> Iterator[FileStorage]:
        storage = FileStorage(self._arrays, self._mappings)
        try:
            yield storage
            storage.sync_writes()
        except BaseException:
            storage.close_files(discard=True)
            raise
        storage.close_files(discard=False)

    @contextmanager
    def _write_exclusively(self) -> Iterator[None]:
        with self._translate_errors(), self._lock_file("write.lock", fcntl.LOCK_EX):
            yield

    @contextmanager
    def _lock_file(self, name: str, mode: int) -> Iterator[None]:
        with (self.directory / name).open("a") as file:
            fcntl.flock(file, mode)
            yield

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise StorageError(
                f"{self.directory}: cannot write the graph store ({error}). The stored versions "
                "are intact. Check the disk's free space and permissions."
            ) from error


def _list_versions(directory: Path) -> dict[str, Path]:
    """Return the published files in `directory` by version id, in the order of their names."""
    return {path.stem.partition("-")[2]: path for path in sorted(directory.glob("[!.]*"))}
