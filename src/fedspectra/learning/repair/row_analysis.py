"""The facts about each row that the repair steps select by. Each is computed only on demand."""

from collections.abc import Callable
from functools import partial

import numpy as np

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.row_keys import hash_rows, hash_undirected_pairs
from fedspectra.graph.transfers import ALL_COLUMNS, Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.repair.delays import DelayClasses, DelayScale
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.partitions import Comparison, KeyedRows, Results, compare_rows
from fedspectra.learning.repair.related_rows import find_related_rows
from fedspectra.learning.repair.rows import (
    Rows,
    RowSelection,
    RowStatus,
    list_rows,
    sample_senders,
    select_rows,
)
from fedspectra.signature.grouping import Keys, Mask

_CHUNK_SIZE = 1 << 20

_trusted_repeats: dict[str, Rows] = {}
"""The repeated ids of the last trusted snapshot, by its id. Every later append needs them."""


class RowAnalysis:
    """The status of every row of `snapshot`, and the means to compare its rows with each other."""

    def __init__(self, snapshot: Graph, history: History | None) -> None:
        self.snapshot, self.history = snapshot, history
        self.sample = sample_senders(snapshot)
        self._delay_scale = DelayScale(self.sample, snapshot.transfer_count)
        self.sample_delay_classes = self._delay_scale.classify_rows(self.sample)
        self.statuses = (
            history.match_rows() if history else np.zeros(snapshot.transfer_count, np.uint8)
        )
        self.repeated_rows = self._find_repeated_rows()
        """The rows whose status is `RowStatus.REPEATED_ID`."""
        self.statuses[self.repeated_rows] = RowStatus.REPEATED_ID.value

    def classify_delays(self, create_mask: Callable[[slice], Mask]) -> DelayClasses:
        """Return each row's delay class. It is valid for the rows that `create_mask` selects."""
        scale, related_rows = self._delay_scale, find_related_rows(self.snapshot, create_mask)
        rows = RowSelection(self.snapshot, related_rows, ("amount", "timestamp"))
        table = KeyedRows(rows, partial(hash_rows, columns=("amount",)), scale.get_positions)
        return _compare_rows("Repair: finding copies", Comparison.DELAY, table, span=scale.span)

    def find_one_offs(self) -> Mask:
        """Return whether each row is unmatched, and the only one between its two endpoints."""
        snapshot, history = self.snapshot, self.history

        def is_unmatched(rows: slice) -> Mask:
            return np.asarray(self.statuses[rows] == RowStatus.UNMATCHED.value)

        rows = RowSelection(snapshot, find_related_rows(snapshot, is_unmatched))
        table, other_tables = KeyedRows(rows, _hash_pairs), []
        if history and len(rows):
            trusted_rows = history.select_rows(range(len(history.statuses)))
            other_tables.append(KeyedRows(trusted_rows, partial(_hash_missing_pairs, history)))
        step = "Repair: finding one-off transfers"
        is_one_off = _compare_rows(step, Comparison.UNIQUE, table, *other_tables).view(np.bool_)

        def exclude_rows(start: int, stop: int) -> None:
            is_one_off[start:stop] &= is_unmatched(slice(start, stop))
            if is_one_off[start:stop].any():
                # A transfer to the same account is its own reverse.
                transfers = snapshot.slice_transfers(start, stop, ())
                is_one_off[start:stop] &= transfers.src != transfers.dst

        run_in_parallel(exclude_rows, len(is_one_off), chunk_size=_CHUNK_SIZE)
        return is_one_off

    def _find_repeated_rows(self) -> Rows:
        snapshot, history = self.snapshot, self.history
        if "transfer_key" not in snapshot.columns:
            return np.empty(0, np.uint32)
        if history is None or history.shared_row_count == 0:
            return _find_repeated_ids(snapshot, range(snapshot.transfer_count))
        trusted = history.graph
        if (trusted_rows := _trusted_repeats.get(trusted.snapshot_id)) is None:
            trusted_rows = _find_repeated_ids(trusted, range(trusted.transfer_count))
            _trusted_repeats.clear()
            _trusted_repeats[trusted.snapshot_id] = trusted_rows
        # They are compared again, because the row that one repeated may have expired.
        expired_count = trusted.transfer_count - history.shared_row_count
        is_candidate = np.zeros(snapshot.transfer_count, np.bool_)
        is_candidate[trusted_rows[trusted_rows >= expired_count] - expired_count] = True
        is_candidate[history.shared_row_count :] = True
        return _find_repeated_ids(snapshot, find_related_rows(snapshot, is_candidate.__getitem__))


def _find_repeated_ids(graph: Graph, rows: Rows | range) -> Rows:
    table = KeyedRows(
        RowSelection(graph, rows, ALL_COLUMNS),
        partial(hash_rows, columns=ALL_COLUMNS),
        lambda transfers: transfers.transfer_key,
    )
    results = _compare_rows("Repair: finding repeated ids", Comparison.REPEAT, table)
    return select_rows(len(results), results.view(np.bool_).__getitem__)


def _hash_pairs(transfers: Transfers) -> Keys:
    return hash_undirected_pairs(transfers.src, transfers.dst)


def _hash_missing_pairs(history: History, transfers: Transfers) -> Keys:
    """Return the keys of the trusted `transfers` that have no equal row in the snapshot."""
    statuses = history.statuses[transfers.row[0] : transfers.row[-1] + 1]
    missing = transfers.select_rows(list_rows(statuses != RowStatus.MATCHED.value, 0))
    return _hash_pairs(history.translate_endpoints(missing))


def _compare_rows(
    step: str, comparison: Comparison, *tables: KeyedRows, span: float = 1.0
) -> Results:
    """Return the results of the first of `tables`, by row of its snapshot."""
    results = [np.empty(len(table.rows), np.uint8) for table in tables]
    compare_rows(step, comparison, tables, results, span)
    return tables[0].rows.expand_values(results[0])
