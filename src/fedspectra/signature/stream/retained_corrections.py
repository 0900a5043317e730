"""Retains a correction while its rows are unchanged.

The tests of a period need earlier rows, so it cannot be measured again once those have expired.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import Correction
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.keys import hash_columns
from fedspectra.signature.stream.reader import ReadPlan
from fedspectra.signature.stream.sample import draw_sample
from fedspectra.signature.stream.slots import DAY_SECONDS

_BUCKET_COUNT = 32
_MAX_CHANGED_SHARE = 0.05
"""Changes of up to this share of an incident's faulty rows, such as erasures, are ignored."""


class RetainedCorrection(NamedTuple):
    """A correction, and the count sketch of its rows in a sample of `stride` at its measurement."""

    correction: Correction
    stride: int
    sketch: tuple[int, ...]


def update_retained_corrections(
    retained: Sequence[RetainedCorrection],
    measured: Sequence[Correction],
    incidents: Sequence[Incident],
    graph: Graph,
    plan: ReadPlan,
    window_start: float,
) -> tuple[RetainedCorrection, ...]:
    """Return the corrections of the closed `incidents`, given those `measured` in `graph`.

    One of `retained` with a lower remaining share applies instead if its rows are unchanged, or
    have begun to expire, which `window_start` shows.
    """
    earlier_by_period = {_get_period(each.correction): each for each in retained}
    measured_by_period, results = {_get_period(each): each for each in measured}, []
    for period, incident in {_get_period(each): each for each in incidents}.items():
        earlier, correction = earlier_by_period.get(period), measured_by_period.get(period)
        share = correction.remaining_share if correction else 1.0
        start = period[0] // DAY_SECONDS * DAY_SECONDS if plan.is_date_only else period[0]
        if earlier and earlier.correction.remaining_share < share:
            sketch, row_count = _compute_sketch(graph, start, period[1], earlier.stride)
            changed_count = np.square(np.subtract(sketch, earlier.sketch)).sum()
            max_count = _MAX_CHANGED_SHARE * min(incident.rate, 1) * row_count
            if changed_count <= max_count or start < window_start:
                results.append(earlier)
                continue
        if correction:
            sketch, _ = _compute_sketch(graph, start, period[1], plan.stride)
            results.append(RetainedCorrection(correction, plan.stride, sketch))
    return tuple(results)


def _get_period(value: Correction | Incident) -> tuple[int, int]:
    return value.started_at or 0, value.ended_at or 0


def _compute_sketch(graph: Graph, start: int, end: int, stride: int) -> tuple[tuple[int, ...], int]:
    """Return the count sketch and the number of the sampled rows from the time `start` to `end`.

    The squared distance of two sketches estimates the number of rows that only one of them has.
    """
    sample = draw_sample(graph, 0, graph.row_count, stride)
    times = sample.transfers.timestamp
    assert times is not None
    rows = sample.transfers.select_rows(sample.has_sampled_pair & (times >= start) & (times <= end))
    endpoint_keys = graph.node_keys[rows.src], graph.node_keys[rows.dst]
    keys = hash_columns(*endpoint_keys, rows.amount, rows.timestamp)
    buckets = ((keys >> 32) % (2 * _BUCKET_COUNT)).astype(np.intp)
    counts = np.bincount(buckets, minlength=2 * _BUCKET_COUNT)
    return tuple((counts[::2] - counts[1::2]).tolist()), len(keys)
