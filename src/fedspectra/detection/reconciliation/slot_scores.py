"""The statistics of each bank's latest slots, and what each of them tolerates."""

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array
from fedspectra.detection.reconciliation.recent_slots import (
    RecentSlots,
    collect_slots,
    remove_irregular_slots,
)
from fedspectra.detection.reconciliation.state import PairState, view_by_bank
from fedspectra.detection.reconciliation.windows import (
    SlotScores,
    measure_volume_changes,
    score_windows,
)
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_ERROR = 0.0015
"""This and the next four give the part of a standard error that all slots have in common."""
ERROR_PER_DISPERSION = 0.024
SCATTER_ERROR_PER_DISPERSION = 0.1
ERROR_PER_INHERITED_DEFICIT = 0.2
"""The share of an unexported product changes during the day."""
ERROR_PER_DISPERSION_VARIANCE = 0.4
"""A small bank's dispersion takes hours to learn."""
POSTING_TOLERANCE = 0.3
"""Per share of the banks that post a batch. Others do too, with batches too small to be found."""
EXTRA_POSTING_TOLERANCE = 0.8
DIRECT_DEBIT_TOLERANCE = 0.3
"""Per share of the banks that post debits, which can come with credits."""
ONE_SIDED_TOLERANCE = 0.6
"""Per unit of mismatch. A change in a bank's mix of rails moves one direction this much."""
ONE_SIDED_POSTING_TOLERANCE = 1.0
HOLIDAY_FACTOR = 4.0
"""A sponsored institution's transfers carry the bank's code, but do not fall with its volume."""
FILE_EFFECT = 0.65
ROUTINE_FALL = 1.5
USUAL_AGES = slice(6, 24)
CHANCE_SILENT_ROWS = 6.0
"""A pair's silence is evidence beyond this many expected rows."""


def score_slots(state: PairState) -> dict[str, SlotScores]:
    """Return each statistic of the slots before `state.comparable_slots`."""
    scores = score_counts(remove_irregular_slots(collect_slots(state)))
    return scores | {"missing_counterparties": _score_silences(state)}


def score_counts(slots: RecentSlots) -> dict[str, SlotScores]:
    """Return the statistics of missing, extra and misrouted rows."""
    postings, deficits = slots.posting_shares, -slots.inherited_effects.clip(max=0)
    errors = np.sqrt(
        (MIN_ERROR + ERROR_PER_DISPERSION * slots.dispersions) ** 2
        + (ERROR_PER_INHERITED_DEFICIT * deficits) ** 2
        + (ERROR_PER_DISPERSION_VARIANCE * slots.dispersion_variances) ** 2
        + slots.dispersions / (slots.learned_sizes + 1)
    )
    # If the baseline has a fault in it, the fix must not look like the opposite fault.
    missing = -slots.effects - slots.inherited_effects.clip(0) + slots.common_effects.clip(max=0)
    missing -= POSTING_TOLERANCE * postings[..., ::-1]
    # When a bank stops sending, its counterparties still book its earlier transfers.
    falls = _compute_usual_values(slots.activities) / (slots.activities + 1e-9)
    trailing = slots.dispersions.clip(max=0.5) * (falls - ROUTINE_FALL).clip(0)
    missing[..., DEBIT] -= np.minimum(trailing, missing.clip(0))[..., DEBIT]
    missing[_find_files(slots, 1.5 * FILE_EFFECT)] = 0
    extra = slots.effects - deficits - slots.common_effects.clip(0)
    extra -= EXTRA_POSTING_TOLERANCE * postings + DIRECT_DEBIT_TOLERANCE * postings[..., [DEBIT]]
    one_sided = missing - ONE_SIDED_POSTING_TOLERANCE * postings[..., ::-1]
    mismatches = np.maximum(slots.mismatches, slots.dispersions / 2).max(axis=1, keepdims=True)
    one_sided -= ONE_SIDED_TOLERANCE * mismatches.clip(max=1)
    one_sided -= slots.routine_deficits + 2 * errors + HOLIDAY_FACTOR * deficits
    one_sided[_find_files(slots, FILE_EFFECT)] = 0
    scatter_error = SCATTER_ERROR_PER_DISPERSION * slots.dispersions.clip(
        slots.daily_dispersions / 2
    )
    scatter_errors = np.sqrt((MIN_ERROR + scatter_error) ** 2 + slots.dispersion_variances)

    counts = slots.variances, errors, measure_volume_changes(slots.volumes)
    scores = {
        "missing_rows": score_windows(-1, missing, *counts),
        "extra_rows": score_windows(1, extra, *counts),
        # A row that moves between two pairs adds to the variance of both.
        "misrouted_rows": score_windows(
            0.5, slots.scatters, slots.scatter_variances, scatter_errors
        ),
    }
    for name, index in (("missing_debits", [DEBIT]), ("missing_credits", [CREDIT])):
        scores[name] = score_windows(-1, *(each[..., index] for each in (one_sided, *counts)))
    return scores


def _find_files(slots: RecentSlots, min_deficit: float) -> BoolArray:
    """Return where a deficit above `min_deficit` is a file that counterparties have booked.

    A large loss would lower the bank's own count below that of its earlier slots.
    """
    usual = _compute_usual_values(slots.volumes)
    has_fallen = slots.volumes + 1 < (1 + slots.effects / 3) * usual
    return np.asarray(~has_fallen & (slots.effects < -min_deficit) & ~slots.is_flagged)


def _compute_usual_values(values: Float32Array) -> Float32Array:
    """Return the lower tercile of the earlier slots' `values` [age, bank, direction], or NaN."""
    ordered = np.sort(values[USUAL_AGES], axis=0)
    return np.take_along_axis(ordered, (ordered >= 0).sum(axis=0, keepdims=True) // 3, 0)


def _score_silences(state: PairState) -> SlotScores:
    """Score the counterparties with which a bank has no rows any more, although they have."""
    debits, credits = view_by_bank(state.silent_rows)
    # The expected rows are minus the logarithm of the chance that there are none.
    rows = np.minimum(debits + credits, 4 * np.minimum(debits, credits))
    evidence, sizes = (rows - CHANCE_SILENT_ROWS).clip(0), state.pair_sums[CREDIT]
    deviations = np.sqrt(1.5 * evidence.sum(axis=1))
    return SlotScores(
        deviations=deviations,
        slot_counts=np.full(len(rows), 3),
        effects=-np.vecdot(sizes, np.sign(evidence)) / (sizes.sum(axis=1) + 1),
        latest_deviations=deviations,
        latest_errors=np.where(state.has_baseline, np.float32(1e-3), np.inf),
    )
