"""When a statistic's deviations are no evidence."""

import math
from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.incidents import compute_faulty_share, get_open_incident
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.baseline import Deviations
from fedspectra.signature.stream.rows import Rows
from fedspectra.signature.stream.summaries import STATISTIC_INDICES

_PAIR_NAMES = ("new_pairs", "dormant_pairs")
_MAX_ACCOUNT_GROWTH = 1.03
_MAX_FAULTY_LOOKBACK_SHARE = 0.03
_MAX_SWAPPED_LOOKBACK_SHARE = 0.3
_DISTORTION_MULTIPLES = {"new_pairs": 2.0, "dormant_pairs": 4.0, "reversed_pairs": math.inf}
"""The largest rate that a statistic shows per share of faulty rows in the lookback."""
_DELIVERY_NAMES = ("repeated_ids", "identical_rows", "near_copies", "time_gaps")
_CLEAR_DEVIATION = 5.0
_EXACT_ERROR = 2.0**-8


def list_unreliable_statistics(
    account_growth: float, incidents: Sequence[Incident], start_time: float, end_time: float
) -> list[int]:
    """Return the indices of the statistics whose lookback is no longer a reference.

    The lookback is from `start_time` to `end_time`. `account_growth` is the factor by which the
    accounts table has grown since the profile was fitted.
    """
    names = set[str]()
    # The accounts that a merger brings have no history, so all their pairs look invented.
    if account_growth > _MAX_ACCOUNT_GROWTH:
        names |= {*_PAIR_NAMES, "dense_block", "silent_accounts"}
    if _compute_distorted_share(incidents, start_time, end_time) > _MAX_SWAPPED_LOOKBACK_SHARE:
        names.add("reversed_pairs")
    if find_freeze_time(incidents) < math.inf:
        names.add("dense_block")
    # An alarm ends only on scores, so its statistic is never withheld.
    if incident := get_open_incident(incidents):
        names -= incident.evidence.keys()
    return [STATISTIC_INDICES[name] for name in names]


def discount_deviations(
    deviations: Deviations, incidents: Sequence[Incident], start_time: float, end_time: float
) -> list[int]:
    """Subtract what the faulty rows of the lookback, `start_time` to `end_time`, can explain.

    True pairs that a fault has kept out of the lookback look new, or reversed, when they return.
    Return the indices of the discounted statistics.
    """
    share = _compute_distorted_share(incidents, start_time, end_time)
    names = [*_PAIR_NAMES] * (share > _MAX_FAULTY_LOOKBACK_SHARE)
    names += ["reversed_pairs"] * (share > _MAX_SWAPPED_LOOKBACK_SHARE)
    indices = [STATISTIC_INDICES[name] for name in names]
    for name, index in zip(names, indices, strict=True):
        values, multiple = deviations.values[:, index], _DISTORTION_MULTIPLES[name]
        explained = multiple * share / deviations.standard_errors[:, index]
        values -= np.clip(values, 0, explained)
    return indices


def find_freeze_time(incidents: Sequence[Incident]) -> float:
    """Return the onset of the open incident if its evidence rests on the lookback, or infinity.

    Its pairs must not become known, or a fixed wrong mapping of accounts would end the incident.
    """
    incident = get_open_incident(incidents)
    if incident is None or "dense_block" in (names := incident.evidence.keys()):
        return math.inf
    has_only_reversed_pairs = "reversed_pairs" in names and "reversed_roles" not in names
    if incident.kind == "phantom" or names & {*_PAIR_NAMES} or has_only_reversed_pairs:
        return incident.started_at or math.inf
    return math.inf


def _compute_distorted_share(
    incidents: Sequence[Incident], start_time: float, end_time: float
) -> float:
    """Return the share of the lookback's true rows that `incidents` have removed or replaced."""
    is_frozen = find_freeze_time(incidents) < math.inf
    distorting = [
        each
        for each in incidents
        if (each.kind in ("drop", "swapped") and not (each.is_open and is_frozen))
        or (each.kind == "phantom" and not each.is_open)
    ]
    return compute_faulty_share(distorting, start_time, end_time)


def score_removed_columns(
    deviations: Deviations, rows: Rows, incidents: Sequence[Incident]
) -> None:
    """Give `deviations` to the open incident's statistics whose column `rows` no longer have.

    Without ids, near copies show a duplicate. Without amounts, none is scaled.
    """
    names = incident.evidence if (incident := get_open_incident(incidents)) else {}
    if "repeated_ids" in names and rows.transfers.transfer_key is None:
        for each in deviations:
            each[:, STATISTIC_INDICES["repeated_ids"]] = each[:, STATISTIC_INDICES["near_copies"]]
    if "scaled_amounts" in names and rows.transfers.amount is None:
        index = STATISTIC_INDICES["scaled_amounts"]
        deviations.values[:, index], deviations.standard_errors[:, index] = 0, _EXACT_ERROR


def discard_unaffected_slots(deviations: Float64Array) -> None:
    """Set the small ones of a delivery's `[slot, statistic]` `deviations` to NaN, where another
    slot shows a defect of the delivery, such as a repeated start. They must not end its alarm."""
    for name in _DELIVERY_NAMES:
        values = deviations[:, STATISTIC_INDICES[name]]
        if np.any(values >= _CLEAR_DEVIATION):
            values[values < _CLEAR_DEVIATION / 2] = np.nan
