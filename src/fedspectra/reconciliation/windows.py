"""Finds the window of latest slots with the strongest evidence of a fault."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import FloatArray
from fedspectra.reconciliation.recent_slots import BURST_EFFECT

MAX_SLOT_DEVIATION = 1.9
WEAKER_DIRECTION_MARGINS = (2.4, 1.4)
"""Business often moves one direction, so two count at most this much more than the weaker one: in
the shortest window, and in the longest."""
MIN_RECOVERY_SLOT_COUNT = 4
OPPOSITE_EFFECT = 0.2
REFERENCE_SLOT_COUNT = 8
VOLUME_DRIFT = 0.04
"""By this much a healthy bank's logarithmic volume moves from one slot to the next."""
SUPPORT_PER_LOG_LIKELIHOOD = 0.23
MAX_FALL_SUPPORT, MAX_RISE_SUPPORT = 1.2, 0.7
"""By this much the bank's own volume can raise a deviation. Sudden rises are more common."""
MAX_CONTRADICTION = 3.0
"""By this much it can lower one."""


class SlotScore(NamedTuple):
    """One statistic."""

    deviation: float
    """Of the window that has the largest."""
    slot_count: int
    """The length of that window."""
    effect: float
    """Its mean effect."""
    latest_deviation: float
    """Of the latest complete slot alone, like `latest_error`."""
    latest_error: float


def measure_volume_changes(volumes: FloatArray) -> FloatArray:
    """Return the log ratio of each window's `volumes` to the slots' before it, and its variance.

    All three are [age, direction], and a window has the slots up to its age.
    """
    stops = np.minimum(np.arange(len(volumes)) + REFERENCE_SLOT_COUNT, len(volumes) - 1)
    rows, slot_counts = np.nancumsum(volumes, 0), np.cumsum(volumes >= 0, 0, np.float32)
    earlier_rows, earlier_counts = rows[stops] - rows, slot_counts[stops] - slot_counts
    ratios = (rows + 1) * (earlier_counts + 1e-3) / ((earlier_rows + 1) * (slot_counts + 1e-3))
    variances = 1 / (rows + 1e-3) + 1 / (earlier_rows + 1e-3) + VOLUME_DRIFT**2 * (slot_counts + 3)
    return np.stack([np.log(ratios), variances])


def score_windows(
    scale: float,
    values: FloatArray,
    variances: FloatArray,
    lasting_errors: FloatArray,
    slot_weights: FloatArray,
    volume_changes: FloatArray | None = None,
) -> SlotScore:
    """Test whether `values` [age, direction] are positive in every direction.

    A value times `scale` is an effect. `lasting_errors` [direction] are the same in every slot, so
    no window averages them out. `slot_weights` is `RecentSlots.weights`, and `volume_changes` is
    from `measure_volume_changes`.
    """
    terms, precisions = values / variances, np.cumsum(1 / variances, axis=0) + 1e-9
    sums = np.cumsum(terms, axis=0)
    # The largest outlier counts like the second largest, so that one late part opens no incident.
    outliers = np.maximum(terms - MAX_SLOT_DEVIATION * np.sqrt(slot_weights / variances), 0)
    largest, second = np.maximum.accumulate(outliers), np.zeros_like(outliers)
    second[1:] = np.maximum.accumulate(np.minimum(outliers[1:], largest[:-1]))
    means = (sums - largest + second) / precisions

    weights = 1 / (1 / precisions + lasting_errors**2)
    margins = np.linspace(*WEAKER_DIRECTION_MARGINS, len(values))
    deviations = np.minimum(
        (means * weights).sum(axis=1) / np.sqrt(weights.sum(axis=1)),
        (means * np.sqrt(weights)).min(axis=1) + margins,
    )
    if volume_changes is None:
        deviations -= MAX_FALL_SUPPORT / 2  # Nothing else can contradict this statistic.
    else:
        (changes, change_variances), expected = volume_changes, scale * means.clip(0, 2)
        log_likelihoods = (expected * (changes - expected / 2) / change_variances).sum(axis=1)
        support = SUPPORT_PER_LOG_LIKELIHOOD * log_likelihoods
        deviations += support.clip(
            -MAX_CONTRADICTION, MAX_RISE_SUPPORT if scale > 0 else MAX_FALL_SUPPORT
        )
    sums, precisions = sums.sum(axis=1), precisions.sum(axis=1)
    means, errors = sums / precisions, precisions**-0.5
    bounds = means + errors
    bounds[: MIN_RECOVERY_SLOT_COUNT - 1] = np.inf
    has_ended = means / 2 > np.minimum.accumulate(bounds)
    deviations[has_ended | (scale * means > BURST_EFFECT)] = 0
    age = int((means / errors * (deviations > deviations.max() - 1)).argmax())
    # The slot of the onset is partly healthy, so the later ones alone can show a larger effect.
    mean = means[max(age - 1, 0) : age + 1].max()
    # A batch posting can hide a fault, so such a slot is no evidence that the fault has ended.
    limits = np.maximum(OPPOSITE_EFFECT, 2 * np.sqrt(variances[1]))
    # The values of one direction alone include a large tolerance, so a healthy one is negative.
    is_opposite = (values[1] < -limits) & (values.shape[1] == 2)
    is_regular = (np.isfinite(variances[1]) & ~is_opposite).all()
    slot_precision = is_regular * (1 / variances[1]).sum() + 1e-9
    return SlotScore(
        deviation=float(deviations.max()),
        slot_count=age + 1,
        effect=float(scale * mean),
        latest_deviation=float(terms[1].sum() / np.sqrt(slot_precision)),
        latest_error=float(abs(scale) / np.sqrt(slot_precision)),
    )
