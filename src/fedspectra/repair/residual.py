"""Estimates how many faulty rows remain after a repair, without identifying any of them."""

import math
from statistics import median_low

import numpy as np

from fedspectra.arrays import BoolArray
from fedspectra.detection.statistics import STATISTICS
from fedspectra.graph.transfers import Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning.distillation import ResidualFault
from fedspectra.learning.inputs.faults import FaultRates
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.protocol.incident import Incident
from fedspectra.repair.blocks import Period
from fedspectra.repair.pairs import ONE_OFF
from fedspectra.repair.phantoms import Sample
from fedspectra.repair.rows import (
    MIN_Z_SCORE,
    find_members,
    find_reference_shift,
    measure_time_range,
    sample_rows,
)

_MAX_DROP_RATE = 0.9
_MIN_DROP_RATE = 0.1
_MIN_PHANTOM_RATE = 0.05
_MAX_REFERENCE_COUNT = 5
_MIN_WINDOW_SHARE = 0.02
"""A shorter incident costs less AUPRC than can be measured."""


def count_affected_rows(fault: Incident, delivered_count: float) -> float:
    """Return the rows that `fault` has added or dropped, given the rows that were delivered."""
    ratio = 1 - min(fault.rate, _MAX_DROP_RATE) if fault.kind == "drop" else 1 + fault.rate
    return abs(delivered_count - delivered_count / ratio)


def estimate_residual_fault(
    graph: Graph, incident: Incident, unrepaired_count: float, sample: Sample | None
) -> ResidualFault | None:
    """Return what remains of `incident` in the repaired `graph`, or None if that is negligible.

    Args:
        unrepaired_count: The diagnosed faulty rows that the repair does not account for.
        sample: Of all rows, if some are outside `incident`. It then replaces the diagnosis, which
            may be mistaken.
    """
    if sample and (start := incident.started_at) is not None:
        rates = _measure_rates(graph, (start, incident.ended_at or math.inf), sample)
        kinds = {STATISTICS[name].kind for name in incident.evidence.keys() & STATISTICS}
        hidden_share = 1 - graph.transfer_count / graph.snapshot_row_count
        has_wrong_rows = hidden_share > _MIN_DROP_RATE * _MIN_WINDOW_SHARE or any(rates[1:])
        # A quiet week has few rows too, so a drop needs its evidence, or wrong rows in their stead.
        if not has_wrong_rows and "drop" not in {incident.kind, *kinds}:
            return None
        return ResidualFault(rates, start, incident.ended_at) if any(rates) else None
    share = min(unrepaired_count / graph.transfer_count, 0.5)
    if incident.kind != "phantom" or share < _MIN_PHANTOM_RATE:
        return None
    uniform_share = min(_measure_uniform_share(graph, (-math.inf, math.inf)), share)
    return ResidualFault(_round_rates(0, share, uniform_share))


def _measure_rates(graph: Graph, period: Period, sample: Sample) -> FaultRates:
    """Compare the rows of `period` with the others: phantoms dilute the recurring pairs, and a
    drop leaves fewer true rows than the same hours of earlier weeks have."""
    rows, classes = sample
    is_kept = ~find_members(rows, graph.overlay.removed_rows if graph.overlay else rows[:0])
    transfers, is_recurring = graph.read_transfers(rows[is_kept]), classes[is_kept] != ONE_OFF
    first, last = measure_time_range(transfers) or (0, 0)
    start, end = max(period[0], first), min(period[1], last)
    is_inside = _is_in_period(transfers, (start, end))
    if is_inside.all() or end - start <= _MIN_WINDOW_SHARE * (last - first):
        return FaultRates()
    expected_count = is_recurring[~is_inside].mean() * is_inside.sum()
    deficit = expected_count - is_recurring[is_inside].sum()
    min_deficit = max(MIN_Z_SCORE * math.sqrt(expected_count), _MIN_PHANTOM_RATE * expected_count)
    share = min(deficit / expected_count, _MAX_DROP_RATE) if deficit > min_deficit else 0.0
    drop_rate = (
        1 - (1 - share) * ratio if (ratio := _compare_volume(transfers, (start, end))) else 0
    )
    drop_rate = min(drop_rate, _MAX_DROP_RATE)
    uniform_share = min(_measure_uniform_share(graph, period), share) if share else 0.0
    return _round_rates(drop_rate if drop_rate > _MIN_DROP_RATE else 0, share, uniform_share)


def _compare_volume(transfers: Transfers, period: Period) -> float | None:
    """Return the rows of `period` over those of the same hours earlier, if there are such hours.

    The latest timestamp is left out. If it is a date, most of its rows may be yet to come.
    """
    assert transfers.timestamp is not None
    (first, last), times = measure_time_range(transfers) or (0, 0), transfers.timestamp
    start, end = period[0], min(period[1], float(times[times < last].max(initial=first)))
    if end <= start or not (shift := find_reference_shift(start, end, first)):
        return None
    # One busy reference period must not make this one look like a drop.
    shifts = shift * np.arange(min((start - first) // shift, _MAX_REFERENCE_COUNT) + 1)
    count, *usual = (_is_in_period(transfers, (start - i, end - i)).sum() for i in shifts)
    return float((count + 1) / (median_low(usual) + 1))


def _measure_uniform_share(graph: Graph, period: Period) -> float:
    """Return the share of the rows of `period` that are spread evenly over the accounts.

    With Poisson counts, the accounts with one row over those with none is the rate of the quietest
    accounts (Robbins' formula). The rows outside `period` show how much of that rate is real.
    """
    nodes, shares = graph.account_nodes[sample_rows(range(graph.account_count))], []
    rows = graph.read_transfers(sample_rows(range(graph.row_count)), ("timestamp",))
    period_share = _is_in_period(rows, period).mean()
    for direction, all_degrees in zip(DIRECTIONS, (graph.out_degree, graph.in_degree), strict=True):
        degrees = all_degrees[nodes]
        single = graph.gather_transfers(nodes[degrees == 1], direction, ("timestamp",)).transfers
        counts = np.bincount(_is_in_period(single, period), minlength=2)
        counts[1] += 1  # If every account has several rows, any share of them can be uniform.
        mean_degrees = degrees.mean() * np.array([1 - period_share, period_share])
        usual, present = counts / (np.sum(degrees == 0) * mean_degrees + 1e-9)
        shares.append((present - usual) / (1 - usual) if usual < min(present, 1) else 0.0)
    return float(min(shares))


def _is_in_period(transfers: Transfers, period: Period) -> BoolArray:
    times = np.zeros(len(transfers)) if transfers.timestamp is None else transfers.timestamp
    return (times > period[0]) & (times <= period[1])


def _round_rates(drop_rate: float, phantom_share: float, uniform_share: float) -> FaultRates:
    """Return the rates per true row, given the phantoms' shares of the delivered rows."""
    delivered = (1 - drop_rate) / (1 - phantom_share)
    rates = drop_rate, (phantom_share - uniform_share) * delivered, uniform_share * delivered
    return FaultRates(*(round(min(float(rate), 1.0), 2) for rate in rates))
