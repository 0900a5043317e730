"""The record of one slot, which is all that a baseline needs of its rows."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.moments import Moments
from fedspectra.signature.stream.rows import Rows

STATISTIC_INDICES = {statistic.name: index for index, statistic in enumerate(STREAM_STATISTICS)}
SUMMARY_DTYPE = np.dtype(
    [
        ("start", np.float64),
        ("end", np.float64),
        # By statistic, stratum and sum of `Moments`. Without strata, the second is empty.
        ("moments", np.float32, (len(STREAM_STATISTICS), 2, 3)),
        ("ages", np.uint16, len(STREAM_STATISTICS)),
    ]
)
Summaries = NDArray[np.void]
"""An array of `SUMMARY_DTYPE`, in slot order."""

MIN_ROW_COUNT = 4
"""A score of fewer rows would describe a single transfer."""
_KINDS = np.array([each.kind for each in STREAM_STATISTICS])
_DESCRIBES_ROUTINE_ROWS = np.isin(_KINDS, ("phantom", "swapped", "amount_scale"))
_DESCRIBES_ROUTINE_ROWS[STATISTIC_INDICES["dense_block"]] = False
_MIN_ROW_COUNTS = np.select([_KINDS == "drop", _KINDS == "duplicate"], [0, 2], MIN_ROW_COUNT)
"""By statistic. A share of copies says nothing about accounts or amounts."""
_MIN_ROW_COUNTS[[STATISTIC_INDICES[name] for name in ("id_gaps", "one_way_flow")]] = MIN_ROW_COUNT
_ONSET_MARGIN = 3 * SLOT_SECONDS


def create_summaries(rows: Rows, moments: Mapping[str, Moments]) -> Summaries:
    """Return the summaries of the slots of `rows`, given `Profile.measure_rows` of them."""
    summaries = np.zeros(rows.slots.count, SUMMARY_DTYPE)
    summaries["start"], summaries["end"] = rows.slots.edges[:-1], rows.slots.edges[1:]
    target = summaries["moments"].transpose(1, 3, 2, 0)
    for key, values in moments.items():
        name, _, stratum = key.partition("/")
        summaries["ages"][:, STATISTIC_INDICES[name]] = np.maximum(values.age, 0)
        for field, value in enumerate(values[:3]):
            target[STATISTIC_INDICES[name], field, int(stratum or 0)] = value
    row_counts = np.bincount(rows.slot_indices, minlength=rows.slots.count)
    summaries["moments"][row_counts[:, None] < _MIN_ROW_COUNTS] = 0
    has_few_routine_rows = rows.sum_by_slot(rows.is_routine) < MIN_ROW_COUNT
    summaries["moments"][np.ix_(has_few_routine_rows, _DESCRIBES_ROUTINE_ROWS)] = 0
    return summaries


def list_row_incidents(incidents: Sequence[Incident]) -> list[Incident]:
    """Return those of `incidents` during which transfers were wrong or missing."""
    return [
        each
        for each in incidents
        if each.kind not in ("labels", "features")
        and not (each.kind == "stale" and each.is_accepted)
    ]


def find_healthy_slots(
    starts: Float64Array, ends: Float64Array, incidents: Sequence[Incident]
) -> BoolArray:
    """Return whether each slot belongs in the baseline.

    It does unless it overlaps an incident, or precedes a change that an operator has accepted.
    """
    is_healthy = np.ones(len(starts), np.bool_)
    for incident in incidents:
        if incident.started_at is None:
            continue
        if incident.is_accepted:
            is_healthy &= starts >= incident.started_at
        else:
            ended_at = np.inf if incident.ended_at is None else incident.ended_at
            is_healthy &= (ends < incident.started_at - _ONSET_MARGIN) | (starts > ended_at)
    return is_healthy
