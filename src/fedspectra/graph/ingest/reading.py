"""Reading of changed part files into the next snapshot."""

import dataclasses
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from fedspectra.graph.ingest.builder import EndpointSample, SnapshotBuilder
from fedspectra.graph.ingest.capacity import check_capacity, estimate_row_count
from fedspectra.graph.ingest.changes import (
    IngestedSource,
    SourceChange,
    TableName,
    count_rows,
)
from fedspectra.graph.ingest.endpoints import EndpointChecker
from fedspectra.graph.ingest.plan import IngestPlan, PlanChangedError
from fedspectra.graph.ingest.problems import EndpointError, describe_error
from fedspectra.graph.ingest.stored_rows import StoredRows
from fedspectra.graph.ingest.sub_accounts import SubAccountChecker
from fedspectra.graph.ingest.table_reader import TableReader
from fedspectra.graph.order.history import RowHistory
from fedspectra.graph.storage.arrays import FileStorage
from fedspectra.system.allocator import retain_freed_memory
from fedspectra.tables.context import DEBITS_FORMAT
from fedspectra.tables.page_cache import PageCacheAdvisor
from fedspectra.tables.read_ahead import ReadAhead
from fedspectra.tables.reader import create_table
from fedspectra.tables.source import TRANSFER_ROLES
from fedspectra.tables.table import Table

_LARGE_INPUT_BYTES = 1 << 23
"""A smaller input is read by persistent threads, because thread start-up would dominate."""
_REPLACED_SAMPLE_SIZE = 1024

_append_pool = ThreadPoolExecutor(3, "append")


def apply_change(
    builder: SnapshotBuilder,
    plan: IngestPlan,
    change: SourceChange,
    storage: FileStorage,
    stored: StoredRows | None,
    histories: Mapping[TableName, RowHistory],
) -> IngestedSource:
    """Apply `change` to `builder`, which writes to `storage`, and return the resulting parts.

    `stored` is the latest snapshot, and `histories` the tables whose row order matters.
    Parts that prove invalid are recorded in `plan`, which can raise `PlanChangedError`.
    """
    endpoints = None
    if not change["accounts"].kept:
        endpoints = builder.sample_stored_endpoints(_REPLACED_SAMPLE_SIZE)
        builder.remove_accounts()
    if not change["labels"].kept:
        builder.labels = None
    builder.remove_parts({part.key for part in change["transfers"].expired})
    tables = _create_tables(builder, plan)
    account_parts = (*change["accounts"].kept, *change["accounts"].copied.values())
    checker = SubAccountChecker(builder, (part.formats for part in account_parts))
    readers = {
        name: TableReader(
            name, tables[name], change[name], builder, plan, stored, histories.get(name), checker
        )
        for name in tables
    }
    streams = [stream for reader in readers.values() for stream in reader.list_streams()]
    pool = storage.pool if _is_large(change) else _append_pool
    parts = [part for name in tables for part in change[name].added_files]
    with PageCacheAdvisor(parts) as advisor, ReadAhead(streams, pool) as results:
        # Numba's runtime then loads while the first files are read, instead of afterwards.
        builder.node_table.find_codes(np.empty(0, np.uint64))
        counts = {
            name: estimate_row_count(change[name].added_files)
            + count_rows([*change[name].copied.values()])
            for name in tables
        }
        check_capacity(tables, change, counts, storage.directory)
        builder.node_table.reserve(counts["accounts"])
        ingested = []
        for name, table in tables.items():
            ingested.append(readers[name].add_parts(results, counts[name], advisor))
            if name == "accounts" and endpoints is not None:
                _check_replaced_accounts(builder, plan, table, endpoints)
    return IngestedSource(plan.ingested.options, *ingested)


def _check_replaced_accounts(
    builder: SnapshotBuilder, plan: IngestPlan, table: Table, endpoints: EndpointSample
) -> None:
    """Hold the accounts `table` and raise `PlanChangedError` if it respells the `endpoints`."""
    try:
        EndpointChecker(builder, table, {}).check_replaced_accounts(endpoints, table.parts[0].name)
    except EndpointError as error:
        plan.hold_table(describe_error("accounts", None, error))
        raise PlanChangedError from error


def _create_tables(builder: SnapshotBuilder, plan: IngestPlan) -> dict[TableName, Table]:
    account_options = source = plan.source
    if builder.accounts and builder.accounts.nodes.length:
        account_options = replace(source, features=builder.accounts.feature_names)
    accounts = create_table("accounts", plan.parts["accounts"], account_options)
    labels = create_table("labels", plan.parts["labels"], source)
    transfer_parts = plan.parts["transfers"]
    debit_paths = {part.key for part in plan.ingested.transfers if DEBITS_FORMAT in part.formats}
    debit_parts = [part for part in transfer_parts if part.key in debit_paths]
    return {
        "accounts": dataclasses.replace(accounts, sibling=labels),
        "labels": dataclasses.replace(labels, sibling=accounts),
        "transfers": Table(transfer_parts, TRANSFER_ROLES, source, debit_parts=debit_parts),
    }


@contextmanager
def recycle_memory(change: SourceChange) -> Iterator[None]:
    """Reuse the memory of batches. The block must end the storage's threads, which also hold it."""
    with nullcontext() if change["transfers"].kept else retain_freed_memory():
        yield
    if _is_large(change):
        pa.default_memory_pool().release_unused()


def _is_large(change: SourceChange) -> bool:
    return sum(part.size for table in change.values() for part in table.added) >= _LARGE_INPUT_BYTES
