"""Selects earlier rows of the trusted snapshot to stand in for rows that it cannot restore."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.row_keys import draw_uniform
from fedspectra.graph.transfers import Transfers
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.repair.changes import Change
from fedspectra.repair.history import UNMATCHED, History
from fedspectra.repair.rows import Rows, measure_time_range

_TIME_BIN_COUNT = 28
_PRIOR_ROW_COUNT = 2
_LOSS_EXPONENT = 3
"""Any node can lose a few rows by chance, so only a large loss counts fully."""
_MIN_LOSS = 0.02
_CHUNK_SIZE = 1 << 18


def select_imputed_rows(history: History, row_count: float) -> Change:
    """Return about `row_count` trusted rows from before the overlap, moved to the new period.

    A row is more likely to be chosen if its sender, its receiver or its part of the period has
    lost more rows. That covers dropped partitions, hubs and time windows alike.
    """
    candidate_count = np.count_nonzero(history.statuses == UNMATCHED)
    sample = history.sample.select_rows(history.statuses[history.sample.row] == UNMATCHED)
    if len(sample) == 0:
        return Change("imputed", sample.row)
    time_shift = _measure_time_shift(history.snapshot_sample, history.sample)
    model = _LossModel(history, time_shift)
    factor = _solve_factor(model.estimate_losses(sample), row_count / int(candidate_count))

    def select_chunk(start: int, stop: int) -> Rows:
        indices = np.flatnonzero(history.statuses[start:stop] == UNMATCHED)
        transfers = history.read_chunk(history.graph, start, stop).select_rows(indices)
        limits = factor * model.estimate_losses(transfers)
        return transfers.row[draw_uniform(transfers.row) < limits]

    chunks = run_in_parallel(select_chunk, len(history.statuses), chunk_size=_CHUNK_SIZE)
    return Change("imputed", np.concatenate(chunks), history.graph.snapshot, time_shift)


class _LossModel:
    """The share of its rows that each node and each time bin has lost."""

    def __init__(self, history: History, time_shift: float) -> None:
        snapshot, trusted = history.snapshot, history.graph
        self._sender_losses, self._receiver_losses = (
            _compute_node_losses(np.append(degrees, 0), trusted_degrees, history)
            for degrees, trusted_degrees in (
                (snapshot.out_degree, trusted.out_degree),
                (snapshot.in_degree, trusted.in_degree),
            )
        )
        self._bin_edges, self._bin_losses = np.empty(0), np.zeros(1, np.float32)
        times, trusted_times = history.snapshot_sample.timestamp, history.sample.timestamp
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
    observed = degrees.astype(np.float32).take(history.snapshot_nodes)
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
    factors = np.geomspace(1e-3, 1 / _MIN_LOSS, 64)
    shares = [np.minimum(factor * weights, 1).mean() for factor in factors]
    return float(np.interp(share, shares, factors))
