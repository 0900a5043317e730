"""How a bank's baseline and hysteresis advance when it reports a new snapshot."""

from collections.abc import Sequence

import numpy as np

from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.policy import WeightingPolicy
from fedspectra.weighting.reference import TESTS, Reference
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import NAME_INDEX, STATISTIC_COUNT, Floats, stack_signatures

MINIMUM_GAIN = 0.2
OUTLIER_DEVIATIONS = 3.0
MERGER_CHANGE = 0.1
"""Change of `accounts` from which the old baseline describes a different bank."""
_IS_PEER_TEST = np.array([comparison == "peers" for _, comparison in TESTS])


def get_thresholds(banks: DetectorState, policy: WeightingPolicy) -> Floats:
    """Return the suspicion from which each bank's latest snapshot is flagged."""
    return np.where(banks.flag_count > 0, policy.release_threshold, policy.flag_threshold)


def record_snapshots(
    banks: DetectorState, contributions: Sequence[Contribution], version: int
) -> None:
    """Make `contributions` the latest snapshots of `banks`, first counted in `version`."""
    banks.snapshot_ids[:] = [each.snapshot_id for each in contributions]
    banks.latest = stack_signatures([each.scores for each in contributions])
    banks.previous_arrival, banks.arrival = banks.arrival, np.full_like(banks.arrival, version)
    snapshots = [each.snapshot for each in contributions]
    banks.first_snapshot = np.where(banks.flag_count > 0, banks.first_snapshot, snapshots)


def retire_snapshots(banks: DetectorState, reference: Reference, policy: WeightingPolicy) -> None:
    """Judge the latest snapshots of `banks` for the last time, and add them to the history."""
    evidence = reference.test_signatures(banks.latest, banks)
    is_flagged = evidence.scores.max(axis=0) >= get_thresholds(banks, policy)
    is_lasting_shift = (banks.flag_count + 1 >= policy.rebaseline_snapshots) & (
        evidence.scores[_IS_PEER_TEST].max(axis=0) < policy.release_threshold
    )
    is_flagged &= ~is_lasting_shift
    banks.flag_count = np.where(is_flagged, banks.flag_count + 1, 0)

    values = banks.latest[:STATISTIC_COUNT] - reference.shift
    change = values - banks.baseline
    is_restart = is_lasting_shift | (np.abs(change[NAME_INDEX["accounts"]]) > MERGER_CHANGE)
    count = np.where(is_restart, 1, banks.baseline_count + 1)
    # One spike must not move the baseline, or the return to normal would look like a fault.
    # A second snapshot at the same level makes it the new baseline.
    is_outlier = np.abs(evidence.deviations["history"]) > OUTLIER_DEVIATIONS
    is_repeated = np.abs(values - banks.previous) < np.abs(change) / 2
    gain = np.where(is_outlier, is_repeated, np.maximum(1 / count, MINIMUM_GAIN))
    baseline = np.where(
        is_restart | np.isnan(banks.baseline), values, banks.baseline + gain * np.nan_to_num(change)
    )
    banks.baseline = _round_to_storage(np.where(is_flagged, banks.baseline, baseline))
    banks.previous = _round_to_storage(np.where(is_flagged, banks.previous, values))
    banks.baseline_count = np.where(is_flagged, banks.baseline_count, count)


def accept_baselines(banks: DetectorState, reference: Reference) -> None:
    """Make the latest snapshots of `banks` their baselines, and stop comparing them with peers."""
    banks.baseline = _round_to_storage(banks.latest[:STATISTIC_COUNT] - reference.shift)
    banks.previous = banks.baseline.copy()
    banks.baseline_count[:] = 1
    banks.flag_count[:] = 0
    banks.accepted[:] = 1


def _round_to_storage(values: Floats) -> Floats:
    """Return `values` as the stored state has them, so later rounds reach the same decision."""
    return values.astype(np.float32).astype(np.float64)
