"""Records the snapshots in which a bank had corrected the rows of its closed incidents."""

import sys
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from fedspectra.learning.examples.eviction import Interval, find_touched_examples
from fedspectra.learning.examples.history import Examples
from fedspectra.protocol.evidence import Correction

_MAX_REMAINING_SHARE = 0.2
"""The share is an estimate, which can be above 0 after a complete correction."""
_OPEN_END = sys.float_info.max
"""The end of a period that continues. JSON has no infinity."""


def record_corrections(
    examples: Examples, incidents: Sequence[Interval], corrections: Sequence[Correction]
) -> Examples:
    """Return `examples` with the `corrections` of the closed `incidents` in their own snapshot.

    After a new correction, each label without a valid example is pending again.
    """
    assert examples.origin is not None
    shares: dict[Interval, float] = {
        (each.started_at, each.ended_at): each.remaining_share for each in corrections
    }
    recorded_at, has_new_correction = examples.origin.recorded_at, False
    corrected_periods = {}
    for incident in incidents:
        periods = [*examples.origin.corrected_periods.get(incident[0], ())]
        was_corrected = bool(periods) and periods[-1][1] == _OPEN_END
        is_corrected = shares.get(incident, 1.0) <= _MAX_REMAINING_SHARE
        if is_corrected and not was_corrected:
            periods.append((recorded_at, _OPEN_END))
            has_new_correction = True
        elif was_corrected and not is_corrected:
            periods[-1] = periods[-1][0], recorded_at
        if periods:
            corrected_periods[incident[0]] = tuple(periods)
    origin = msgspec.structs.replace(examples.origin, corrected_periods=corrected_periods)
    log = examples.log
    if has_new_correction:
        valid_segments = tuple(
            each.remove_examples(find_touched_examples(each, incidents, corrected_periods))
            for each in examples.segments
        )
        log = replace(examples, segments=valid_segments).mark_uncaptured_labels().log
    return replace(examples, log=log, origin=origin)
