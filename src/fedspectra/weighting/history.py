"""How a bank's baseline and hysteresis advance when it reports a new snapshot."""

from collections.abc import Sequence

import numpy as np

from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.protocol.signature import FAULT_KINDS, NEW_PREFIX, STATISTIC_NAMES
from fedspectra.weighting.diagnosis import choose_tests
from fedspectra.weighting.hypotheses import TESTS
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
SUSPECT_SCORE = 2.5
"""A snapshot with this suspicion does not move the baseline, which would absorb a slow ramp."""
SHIFT_GAIN = 0.3
OUTLIER_DEVIATIONS = 3.0
MERGER_CHANGE = 0.1
"""Change of `accounts` from which the old baseline describes a different bank."""
_IS_APPENDED = np.array([[name.startswith(NEW_PREFIX)] for name in STATISTIC_NAMES])
_IS_PEER_TEST = np.array([test.comparison != "history" for test in TESTS])
_KIND_INDICES = np.array([FAULT_KINDS.index(test.hypothesis.kind) for test in TESTS], np.float64)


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
        evidence.scores[_IS_PEER_TEST].max(axis=0) < policy.release_threshold
    )
    is_flagged &= ~is_lasting_shift
    banks.flag_count = np.where(is_flagged, banks.flag_count + 1, 0)
    banks.flag_kind = np.where(is_flagged, _KIND_INDICES[choose_tests(evidence)], 0)

    values = banks.latest[:STATISTIC_COUNT] - reference.shift
    change = values - banks.baseline
    is_restart = is_lasting_shift | (np.abs(change[NAME_INDEX["accounts"]]) > MERGER_CHANGE)
    count = np.where(is_restart, 1, banks.baseline_count + 1)
    # One spike must not move the baseline, or the return to normal would look like a fault.
    # A second snapshot at the same level makes it the new baseline.
    is_outlier = np.abs(evidence.deviations["history"]) > OUTLIER_DEVIATIONS
    is_repeated = np.abs(values - banks.previous) < np.abs(change) / 2
    gain = np.where(is_outlier, is_repeated, np.maximum(1 / count, MIN_GAIN))
    gain = gain * (evidence.scores.max(axis=0) < SUSPECT_SCORE)
    baseline = np.where(
        is_restart | np.isnan(banks.baseline),
        values,
        banks.baseline + gain * replace_absent(change),
    )
    # The first append has no history to be an outlier against, but its size has a consortium.
    is_first_spike = (
        np.abs(evidence.deviations["consortium"][NAME_INDEX["new.growth"]]) > OUTLIER_DEVIATIONS
    )
    baseline[_IS_APPENDED & is_first_spike & np.isnan(banks.previous)] = np.nan
    banks.baseline = np.where(is_flagged, banks.baseline, baseline)
    banks.previous = np.where(is_flagged, banks.previous, values)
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
