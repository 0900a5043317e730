"""When a statistic's deviations are no evidence."""

import math
from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import Float64Array
from fedspectra.detection.incidents import compute_faulty_share, get_open_incident
from fedspectra.protocol.incident import Incident
from fedspectra.signature.stream.summaries import STATISTIC_INDICES

_PAIR_NAMES = ("new_pairs", "dormant_pairs")
_MAX_ACCOUNT_GROWTH = 1.03
_MAX_FAULTY_LOOKBACK_SHARE = 0.03
_MAX_SWAPPED_LOOKBACK_SHARE = 0.3
_DELIVERY_NAMES = ("repeated_ids", "identical_rows", "near_copies", "time_gaps")
_CLEAR_DEVIATION = 5.0


def list_unreliable_statistics(
    account_growth: float, incidents: Sequence[Incident], start_time: float, end_time: float
) -> list[int]:
    """Return the indices of the statistics whose lookback is no longer a reference.

    The lookback is from `start_time` to `end_time`. `account_growth` is the factor by which the
    accounts table has grown since the profile was fitted.
    """
    distorting = [
        each
        for each in incidents
        if each.kind in ("duplicate", "drop", "swapped")
        or (each.kind == "phantom" and not each.is_open)
    ]
    share, names = compute_faulty_share(distorting, start_time, end_time), set[str]()
    # The accounts that a merger brings have no history, so all their pairs look invented.
    if account_growth > _MAX_ACCOUNT_GROWTH:
        names |= {*_PAIR_NAMES, "dense_block", "silent_accounts"}
        # An ignored statistic has a deviation of 0, which would end its alarm.
        if incident := get_open_incident(incidents):
            names -= incident.evidence.keys()
    if share > _MAX_SWAPPED_LOOKBACK_SHARE:
        names |= {*_PAIR_NAMES, "reversed_pairs"}
    elif share > _MAX_FAULTY_LOOKBACK_SHARE:
        names |= {*_PAIR_NAMES}
    if find_freeze_time(incidents) < math.inf:
        names.add("dense_block")
    return [STATISTIC_INDICES[name] for name in names]


def find_freeze_time(incidents: Sequence[Incident]) -> float:
    """Return the onset of the open incident if it is one of unknown pairs, or else infinity.

    Its pairs must not become known, or a fixed wrong mapping of accounts would end the incident.
    """
    incident = get_open_incident(incidents)
    if incident and incident.kind == "phantom" and "dense_block" not in incident.evidence:
        return incident.started_at or math.inf
    return math.inf


def discard_unaffected_slots(deviations: Float64Array) -> None:
    """Set the small ones of a delivery's `[slot, statistic]` `deviations` to NaN, where another
    slot shows a defect of the delivery, such as a repeated start. They must not end its alarm."""
    for name in _DELIVERY_NAMES:
        values = deviations[:, STATISTIC_INDICES[name]]
        if np.any(values >= _CLEAR_DEVIATION):
            values[values < _CLEAR_DEVIATION / 2] = np.nan
