"""How a bank's baseline and hysteresis advance when it reports a new snapshot."""

from collections.abc import Sequence

import numpy as np

from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.weighting.diagnosis import choose_tests
from fedspectra.weighting.fault_tests import IS_HISTORY, KIND_INDICES
from fedspectra.weighting.reference import Reference
from fedspectra.weighting.scoring import score_signatures
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import (
    NAME_INDEX,
    STATISTIC_COUNT,
    Floats,
    replace_absent,
    stack_signatures,
)

MIN_GAIN = 0.2
MIN_VOLATILITY_GAIN = 0.1
SUSPECT_SCORE = 3.0
"""A snapshot with this suspicion does not move the baseline, which would absorb a slow ramp."""
SHIFT_GAIN = 0.3
OUTLIER_DEVIATIONS = 3.0
MERGER_CHANGE = 0.1
"""Change of `accounts` from which the old baseline describes a different bank."""


def get_thresholds(banks: DetectorState, policy: WeightingPolicy) -> Floats:
    """Return the suspicion from which each bank's latest snapshot is flagged."""
    return np.where(banks.flag_count > 0, policy.release_threshold, policy.flag_threshold)


def create_first_state(contributions: Sequence[Contribution], version: int) -> DetectorState:
    """Return the state that stands in for a parent without banks: the contributors themselves."""
    ordered = sorted(contributions, key=lambda each: each.client_id)
    state = DetectorState.create([each.client_id for each in ordered])
    record_snapshots(state, ordered, version)
    state.update_norm[:] = [each.update_norm for each in ordered]
    return state


def record_snapshots(
    banks: DetectorState, contributions: Sequence[Contribution], version: int
) -> None:
    """Make `contributions` the latest snapshots of `banks`, first counted in `version`."""
    banks.snapshot_ids[:] = [each.snapshot_id for each in contributions]
    banks.latest = stack_signatures([each.scores for each in contributions])
    banks.previous_arrival, banks.arrival = banks.arrival, np.full_like(banks.arrival, version)
    snapshots = [each.snapshot for each in contributions]
    banks.first_snapshot = np.where(banks.flag_count > 0, banks.first_snapshot, snapshots)


def archive_snapshots(banks: DetectorState, reference: Reference, policy: WeightingPolicy) -> None:
    """Score the latest snapshots of `banks` for the last time, and add them to the history."""
    evidence = score_signatures(reference, banks.latest, banks)
    is_flagged = evidence.scores.max(axis=0) >= get_thresholds(banks, policy)
    is_lasting_shift = (banks.flag_count + 1 >= policy.rebaseline_snapshots) & (
        evidence.scores[~IS_HISTORY].max(axis=0) < policy.release_threshold
    )
    is_flagged &= ~is_lasting_shift
    banks.flag_count = np.where(is_flagged, banks.flag_count + 1, 0)
    banks.flag_kind = np.where(is_flagged, KIND_INDICES[choose_tests(evidence)], 0)

    values = banks.latest[:STATISTIC_COUNT] - reference.shift
    expected = reference.get_baselines(banks)
    change = values - expected
    is_restart = is_lasting_shift | (np.abs(change[NAME_INDEX["accounts"]]) > MERGER_CHANGE)
    is_clear = evidence.scores.max(axis=0) < SUSPECT_SCORE
    count = np.where(is_restart, 1, banks.baseline_count + 1)
    # One spike must not move the baseline, or the return to normal would look like a fault.
    # A second snapshot at the same level makes it the new baseline.
    is_outlier = np.abs(evidence.deviations["history"]) > OUTLIER_DEVIATIONS
    is_repeated = np.abs(values - banks.previous) < np.abs(change) / 2
    gain = is_clear * np.where(is_outlier, is_repeated, np.maximum(1 / count, MIN_GAIN))
    baseline = np.where(
        is_restart | np.isnan(expected), values, expected + gain * replace_absent(change)
    )
    sizes = np.minimum(np.abs(evidence.sizes), OUTLIER_DEVIATIONS * evidence.allowances)
    gain = (is_clear | is_restart) * np.maximum(1 / np.maximum(count - 1, 1), MIN_VOLATILITY_GAIN)
    volatility = banks.volatility + gain * (np.square(sizes[IS_HISTORY]) - banks.volatility)

    banks.baseline = np.where(is_flagged, banks.baseline, baseline)
    banks.previous = np.where(is_flagged, banks.previous, values)
    banks.volatility = np.where(is_flagged, banks.volatility, volatility)
    banks.baseline_count = np.where(is_flagged, banks.baseline_count, count)


def absorb_shift(state: DetectorState, reference: Reference, advanced_count: int) -> None:
    """Move part of the common shift into every baseline, so that the shift stays a recent one."""
    step = reference.shift * (SHIFT_GAIN * advanced_count / len(state.client_ids))
    state.baseline, state.previous = state.baseline + step, state.previous + step


def accept_baselines(banks: DetectorState, reference: Reference) -> None:
    """Make the latest snapshots of `banks` their baselines, and stop comparing them with peers."""
    banks.baseline = banks.latest[:STATISTIC_COUNT] - reference.shift
    banks.previous = banks.baseline.copy()
    banks.baseline_count[:] = 1
    banks.flag_count[:] = 0
    banks.accepted[:] = 1
