"""Selects the rows of the trusted snapshot that stand in for dropped ones."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import run_in_parallel
from fedspectra.graph.signature.grouping import Floats
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.repair.changes import Change, Rows
from fedspectra.learning.repair.copies import draw_uniform
from fedspectra.learning.repair.overlap import measure_time_range
from fedspectra.learning.repair.survey import Status, Survey, find_new_accounts, find_rows

MAX_ADDED_ROW_COUNT = 1 << 27
"""An added row takes up to 32 bytes of memory."""
_TIME_BIN_COUNT = 28
_PRIOR_ROW_COUNT = 2.0
_CHUNK_SIZE = 1 << 18


def select_restored_rows(survey: Survey) -> Change:
    """Return the trusted rows of the overlap that the snapshot lacks."""
    rows = _exclude_closed_accounts(survey, find_rows(survey.trusted_statuses, Status.CONFLICTING))
    return Change("restored", rows[-MAX_ADDED_ROW_COUNT:])


def select_imputed_rows(survey: Survey, row_count: int, restored: Rows) -> Change:
    """Return about `row_count` trusted rows from before the overlap, moved to the new period.

    A row is more likely to be chosen if its sender, its receiver or its part of the period has
    lost more rows. That covers dropped partitions, hubs and time windows alike.
    """
    trusted = survey.trusted
    assert trusted is not None
    rows = _exclude_closed_accounts(survey, find_rows(survey.trusted_statuses, Status.UNMATCHED))
    if len(rows) == 0:
        return Change("imputed", rows)
    time_shift = _measure_time_shift(survey)
    losses = _LossModel(survey, rows, restored, time_shift)
    sample_losses = losses.estimate_losses(trusted.read_transfers(rows[:: len(rows) // 65536 + 1]))
    factor = _solve_factor(sample_losses, row_count / len(rows))

    def select_chunk(start: int, stop: int) -> Rows:
        transfers = trusted.read_transfers(rows[start:stop], ("timestamp",))
        limits = factor * losses.estimate_losses(transfers)
        return transfers.row[draw_uniform(transfers.row) < limits]

    chunks = run_in_parallel(select_chunk, len(rows), chunk_size=_CHUNK_SIZE)
    return Change("imputed", np.concatenate(chunks), time_shift)


class _LossModel:
    """The share of rows that each node and each time bin has lost since the trusted snapshot."""

    def __init__(self, survey: Survey, rows: Rows, restored: Rows, time_shift: float) -> None:
        snapshot, trusted = survey.snapshot, survey.trusted
        assert trusted is not None
        nodes = snapshot.find_nodes(trusted.node_keys)
        self._node_losses = []
        for name, degrees, trusted_degrees in (
            ("src", snapshot.out_degree, trusted.out_degree),
            ("dst", snapshot.in_degree, trusted.in_degree),
        ):
            pool, returned = (self._count_endpoints(survey, r, name) for r in (rows, restored))
            missing = trusted_degrees - (degrees[nodes] * (nodes >= 0)).astype("f4") - returned
            self._node_losses.append(np.clip(missing / (pool + _PRIOR_ROW_COUNT), 0, 1))
        self._bin_edges, self._bin_losses = self._measure_time_losses(survey, time_shift)

    def estimate_losses(self, transfers: Transfers) -> Floats:
        losses = np.maximum(
            self._node_losses[0][transfers.src], self._node_losses[1][transfers.dst]
        )
        if len(self._bin_edges) and transfers.timestamp is not None:
            bin_losses = self._bin_losses[np.searchsorted(self._bin_edges, transfers.timestamp)]
            losses = np.maximum(losses, bin_losses)
        return np.asarray(losses + 0.02, np.float64) ** POWER

    @staticmethod
    def _count_endpoints(survey: Survey, rows: Rows, name: str) -> NDArray[np.float32]:
        assert survey.trusted is not None
        counts = np.zeros(survey.trusted.node_count, np.float32)
        for start in range(0, len(rows), 1 << 24):
            transfers = survey.trusted.read_transfers(rows[start : start + (1 << 24)], ())
            np.add.at(counts, getattr(transfers, name), np.float32(1))
        return counts

    @staticmethod
    def _measure_time_losses(survey: Survey, time_shift: float) -> tuple[Floats, Floats]:
        assert survey.trusted is not None and survey.trusted_sample is not None
        current, trusted = survey.sample.transfers, survey.trusted_sample.transfers
        if not time_shift or current.timestamp is None or trusted.timestamp is None:
            return np.empty(0), np.empty(0)
        edges = np.nanquantile(trusted.timestamp, np.linspace(0, 1, _TIME_BIN_COUNT + 1))
        observed = np.histogram(current.timestamp - time_shift, edges)[0] / len(current)
        expected = np.histogram(trusted.timestamp, edges)[0] / len(trusted)
        observed *= survey.snapshot.transfer_count / survey.trusted.transfer_count
        return edges[1:-1], np.clip(1 - observed / np.maximum(expected, 1e-9), 0, 1)


POWER = 1.0


def _measure_time_shift(survey: Survey) -> float:
    """Return the shift from the trusted window's start to the start of the new period."""
    assert survey.trusted_sample is not None
    current_range = measure_time_range(survey.sample.transfers)
    trusted_range = measure_time_range(survey.trusted_sample.transfers)
    if current_range is None or trusted_range is None:
        return 0.0
    length = trusted_range[1] - trusted_range[0]
    return max(
        length, min(current_range[0] - trusted_range[0], current_range[1] - trusted_range[1])
    )


def _solve_factor(weights: Floats, share: float) -> float:
    """Return the factor for which the mean of `min(factor * weights, 1)` is `share`."""
    factors = np.geomspace(1e-3, 1e4, 64)
    shares = [np.minimum(factor * weights, 1).mean() for factor in factors]
    return float(np.interp(share, shares, factors))


def _exclude_closed_accounts(survey: Survey, rows: Rows) -> Rows:
    """Leave out the rows of accounts that the bank has since removed from its accounts table."""
    trusted = survey.trusted
    if trusted is None or len(rows) == 0:
        return rows
    is_closed = np.zeros(trusted.node_count, np.bool_)
    accounts = trusted.account_nodes
    is_closed[accounts] = find_new_accounts(trusted, survey.snapshot, accounts)
    if not is_closed.any():
        return rows

    def filter_chunk(start: int, stop: int) -> Rows:
        transfers = trusted.read_transfers(rows[start:stop], ())
        return transfers.row[~(is_closed[transfers.src] | is_closed[transfers.dst])]

    return np.concatenate(run_in_parallel(filter_chunk, len(rows), chunk_size=_CHUNK_SIZE))
