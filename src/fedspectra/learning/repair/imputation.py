"""Selects earlier rows of the trusted snapshot to stand in for rows that it cannot restore."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.row_keys import draw_uniform
from fedspectra.graph.transfers import Column, Transfers
from fedspectra.learning.repair.changes import Change
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import (
    SAMPLE_ROW_COUNT,
    Rows,
    RowStatus,
    find_rows,
    measure_time_range,
)
from fedspectra.signature.grouping import Floats

_TIME_BIN_COUNT = 28
_PRIOR_ROW_COUNT = 2
_LOSS_EXPONENT = 3
"""Any node can lose a few rows by chance, so only a large loss counts fully."""
_MIN_LOSS = 0.02
_CHUNK_SIZE = 1 << 18
_COLUMNS: tuple[Column, ...] = ("timestamp",)


def select_imputed_rows(analysis: RowAnalysis, history: History, row_count: float) -> Change:
    """Return about `row_count` trusted rows from before the overlap, moved to the new period.

    A row is more likely to be chosen if its sender, its receiver or its part of the period has
    lost more rows. That covers dropped partitions, hubs and time windows alike.
    """
    rows = find_rows(history.statuses, RowStatus.UNMATCHED)
    if len(rows) == 0:
        return Change("imputed", rows)
    time_shift = _measure_time_shift(analysis.sample, history.sample)
    model = _LossModel(analysis, history, time_shift)
    sample_rows = rows[:: len(rows) // SAMPLE_ROW_COUNT + 1]
    sample = history.select_rows(sample_rows, _COLUMNS).copy_transfers()
    factor = _solve_factor(model.estimate_losses(sample), row_count / len(rows))
    candidates = history.select_rows(rows, _COLUMNS)

    def select_chunk(start: int, stop: int) -> Rows:
        transfers = candidates.read_transfers(start, stop)
        limits = factor * model.estimate_losses(transfers)
        return transfers.row[draw_uniform(transfers.row) < limits]

    chunks = run_in_parallel(select_chunk, len(rows), chunk_size=_CHUNK_SIZE)
    return Change("imputed", np.concatenate(chunks), time_shift)


class _LossModel:
    """The share of its rows that each node and each time bin has lost."""

    def __init__(self, analysis: RowAnalysis, history: History, time_shift: float) -> None:
        snapshot, trusted = analysis.snapshot, history.graph
        self._sender_losses, self._receiver_losses = (
            _compute_node_losses(np.append(degrees, 0), trusted_degrees, history)
            for degrees, trusted_degrees in (
                (snapshot.out_degree, trusted.out_degree),
                (snapshot.in_degree, trusted.in_degree),
            )
        )
        self._bin_edges, self._bin_losses = np.empty(0), np.zeros(1, np.float32)
        times, trusted_times = analysis.sample.timestamp, history.sample.timestamp
        if time_shift and times is not None and trusted_times is not None:
            edges = np.nanquantile(trusted_times, np.linspace(0, 1, _TIME_BIN_COUNT + 1))
            observed = np.histogram(times - time_shift, edges)[0]
            expected = np.histogram(trusted_times, edges)[0]
            self._bin_edges = edges[1:-1]
            self._bin_losses = np.clip(1 - observed / np.maximum(expected, 1), 0, 1, dtype="f4")

    def estimate_losses(self, transfers: Transfers) -> NDArray[np.float32]:
        """Return the largest loss that applies to each trusted row."""
        losses = np.maximum(
            gather_values(self._sender_losses, transfers.src),
            gather_values(self._receiver_losses, transfers.dst),
        )
        if transfers.timestamp is not None:
            bins = np.searchsorted(self._bin_edges, transfers.timestamp)
            losses = np.maximum(losses, self._bin_losses[bins])
        return np.asarray(losses**_LOSS_EXPONENT + np.float32(_MIN_LOSS))


def _compute_node_losses(
    degrees: NDArray[np.integer], trusted_degrees: NDArray[np.uint32], history: History
) -> NDArray[np.float32]:
    """`degrees` ends with a 0, which the nodes that are absent from the snapshot read."""
    expected = trusted_degrees.astype(np.float32)
    observed = degrees.astype(np.float32).take(history.snapshot_nodes, mode="clip")
    return np.asarray(np.clip((expected - observed) / (expected + _PRIOR_ROW_COUNT), 0, 1))


def _measure_time_shift(current: Transfers, trusted: Transfers) -> float:
    """Return the shift from the trusted window's start to the start of the new period."""
    current_range, trusted_range = measure_time_range(current), measure_time_range(trusted)
    if current_range is None or trusted_range is None:
        return 0.0
    start_shift, stop_shift = np.subtract(current_range, trusted_range)
    return float(max(trusted_range[1] - trusted_range[0], min(start_shift, stop_shift)))


def _solve_factor(weights: NDArray[np.float32], share: float) -> float:
    """Return the factor for which the mean of `min(factor * weights, 1)` is `share`."""
    factors: Floats = np.geomspace(1e-3, 1 / _MIN_LOSS, 64)
    shares = [np.minimum(factor * weights, 1).mean() for factor in factors]
    return float(np.interp(share, shares, factors))
