"""The statistics of the bank's latest slots, and what each tolerates."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.baseline import Baseline
from fedspectra.reconciliation.recent_slots import DELAY_FACTOR, RecentSlots
from fedspectra.reconciliation.routines import Routines
from fedspectra.reconciliation.series import CREDIT, DEBIT
from fedspectra.reconciliation.windows import SlotScore, measure_volume_changes, score_windows

MIN_ERROR = 0.0015
"""This and the next three give the part of a standard error that all slots have in common."""
ERROR_PER_DISPERSION = 0.024
SCATTER_ERROR_PER_DISPERSION = 0.1
ERROR_PER_INHERITED_DEFICIT = 0.2
"""The share of an unexported product changes during the day."""
POSTING_TOLERANCE = 0.3
"""Per share of the banks that post a batch. Others do too, with batches too small to be found."""
EXTRA_POSTING_TOLERANCE = 0.8
EXTRA_MIX_TOLERANCE = 0.3
"""Per unit of mismatch. More batch debits and fewer batch credits look like an excess of both."""
COPY_TOLERANCE = 1.5
"""Per unit of `copy_rate`. The own table shows the end of copies far sooner than counts do."""
DIRECT_DEBIT_TOLERANCE = 0.3
"""Per share of the banks that post debits, which can come with credits."""
ONE_SIDED_TOLERANCE = 0.6
"""Per unit of mismatch. A change in a bank's mix of rails moves one direction this much."""
ONE_SIDED_POSTING_TOLERANCE = 1.0
NET_MARGIN = 2.0
"""One direction's deviation is at most this above that of its deficit less `DELAY_FACTOR` times the
other direction's excess."""
CHANCE_DEVIATION = 2.0
"""Beyond this many standard errors, an opposite effect offsets that of the other direction."""
HOLIDAY_FACTOR = 4.0
"""A sponsored institution's transfers carry the bank's code, but do not fall with its volume."""
FILE_EFFECT = 0.65
ROUTINE_FALL = 1.5
USUAL_AGES = slice(6, 24)
CHANCE_SILENT_ROWS = 6.0
"""A pair's silence is evidence beyond this many expected rows."""


class Tolerances(NamedTuple):
    """What the bank knows besides its slots."""

    inherited_effect: float
    """The effect over whole days that the baseline treats as normal."""
    daily_dispersion: float
    """That of the references' days."""
    late_deficits: FloatArray
    """By direction: the deficit that rows can cause which the baseline's slots got late."""
    copy_rate: float
    """The share of copies that an open incident already accounts for."""
    routines: Routines
    """By age."""


def score_counts(
    slots: RecentSlots, baseline: Baseline, tolerances: Tolerances, is_flagged: bool
) -> dict[str, SlotScore]:
    """Return the statistics of missing, extra and misrouted rows."""
    inherited_effect, daily_dispersion, late_deficits, copy_rate, routines = tolerances
    slots = slots._replace(effects=slots.effects - slots.effects.clip(-late_deficits, 0))
    postings, deficit, dispersions = (
        slots.posting_shares,
        -min(inherited_effect, 0),
        baseline.dispersions,
    )
    errors = np.sqrt(
        (MIN_ERROR + ERROR_PER_DISPERSION * dispersions) ** 2
        + (ERROR_PER_INHERITED_DEFICIT * deficit) ** 2
        + dispersions / (baseline.learned_sizes + 1)
        + baseline.drifts**2
    )
    # If the baseline has a fault in it, the fix must not look like the opposite fault.
    missing = -slots.effects - max(inherited_effect, 0) - POSTING_TOLERANCE * postings[:, ::-1]
    # When a bank stops sending, its counterparties still book its earlier transfers.
    falls = _compute_usual_values(slots.activities) / (slots.activities + 1e-9)
    trailing = np.minimum(dispersions, 0.5) * np.maximum(falls - ROUTINE_FALL, 0)
    missing[:, DEBIT] -= np.minimum(trailing, np.maximum(missing, 0))[:, DEBIT]
    missing[_find_files(slots, 1.5 * FILE_EFFECT) & (not is_flagged)] = 0
    extra = slots.effects - deficit
    extra -= extra.clip(
        0, EXTRA_MIX_TOLERANCE * baseline.mismatches.max() + COPY_TOLERANCE * copy_rate
    )
    extra -= extra.clip(0, routines.excesses[:, None])
    extra -= EXTRA_POSTING_TOLERANCE * postings + DIRECT_DEBIT_TOLERANCE * postings[:, [DEBIT]]
    one_sided = missing - ONE_SIDED_POSTING_TOLERANCE * postings[:, ::-1]
    one_sided -= ONE_SIDED_TOLERANCE * min(
        np.maximum(baseline.mismatches, dispersions / 2).max(), 1
    )
    one_sided -= baseline.routine_deficits + 2 * errors + HOLIDAY_FACTOR * deficit
    one_sided -= one_sided.clip(0, routines.deficits)
    one_sided[_find_files(slots, FILE_EFFECT) & (not is_flagged)] = 0
    scatter_errors = np.sqrt(
        (MIN_ERROR + SCATTER_ERROR_PER_DISPERSION * dispersions.clip(daily_dispersion / 2)) ** 2
        + 4 * dispersions / (baseline.learned_sizes + 1)
        + (late_deficits.max() / 2) ** 2
    )

    weights, changes = slots.weights, measure_volume_changes(slots.volumes)
    # A delay and its release move the two directions of a window in turn, and never in one slot.
    chances = CHANCE_DEVIATION * np.sqrt(slots.variances)
    for values, opposite in ((missing, slots.effects), (extra, -slots.effects)):
        values -= values.clip(0, DELAY_FACTOR * (opposite - chances).clip(0)[:, ::-1])
    scores = {
        "missing_rows": score_windows(-1, missing, slots.variances, errors, weights, changes),
        "extra_rows": score_windows(1, extra, slots.variances, errors, weights, changes),
        # A row that moves between two pairs adds to the variance of both.
        "misrouted_rows": score_windows(
            0.5, slots.scatters, slots.scatter_variances, scatter_errors, weights
        ),
    }
    opposite_variances = np.nan_to_num(slots.variances[:, ::-1], posinf=0)
    net = (
        one_sided - DELAY_FACTOR * (slots.effects + slots.ignored_excesses)[:, ::-1],
        slots.variances + DELAY_FACTOR**2 * opposite_variances,
    )
    for name, index in (("missing_debits", [DEBIT]), ("missing_credits", [CREDIT])):
        values, variances, lasting = one_sided[:, index], slots.variances[:, index], errors[index]
        score = score_windows(-1, values, variances, lasting, weights, changes[..., index])
        if score.deviation > NET_MARGIN:
            values, variances = (each[:, index] for each in net)
            limit = score_windows(-1, values, variances, lasting, weights).deviation
            score = score._replace(deviation=min(score.deviation, limit + NET_MARGIN))
        scores[name] = score
    if not is_flagged:  # Counts that could hide a drop must not confirm a fall in volume.
        error = max(scores["missing_rows"].latest_error, float(late_deficits.max()))
        scores["missing_rows"] = scores["missing_rows"]._replace(latest_error=error)
    return scores


def score_silences(silent_rows: FloatArray, baseline: Baseline) -> SlotScore:
    """Score the references with which the bank has no rows any more, although they have.

    `silent_rows` is from `count_silent_rows`.
    """
    # The expected rows are minus the logarithm of the chance that there are none.
    rows = np.minimum(silent_rows.sum(axis=1), 4 * silent_rows.min(axis=1))
    evidence = np.maximum(rows - CHANCE_SILENT_ROWS, 0)
    deviation, sizes = float(np.sqrt(1.5 * evidence.sum())), baseline.model.mean_sizes
    effect = -sizes[evidence > 0].sum() / (sizes.sum() + 1e-6)
    return SlotScore(deviation, 3, float(effect), deviation, 1e-3)


def _find_files(slots: RecentSlots, min_deficit: float) -> BoolArray:
    """Return where a deficit above `min_deficit` is a file that counterparties have booked.

    A large loss would lower the bank's own count below that of its earlier slots.
    """
    usual = _compute_usual_values(slots.volumes)
    has_fallen = slots.volumes + 1 < (1 + slots.effects / 3) * usual
    return np.asarray(~has_fallen & (slots.effects < -min_deficit))


def _compute_usual_values(values: FloatArray) -> FloatArray:
    """Return the lower tercile of the earlier slots' `values` [age, direction], or NaN."""
    ordered = np.sort(values[USUAL_AGES], axis=0)
    return np.asarray(ordered[(ordered >= 0).sum(axis=0) // 3, (DEBIT, CREDIT)])
