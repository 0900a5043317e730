"""The statistics of missing and extra rows in a bank's slot."""

from typing import NamedTuple

import numpy as np

from fedspectra.arrays import BoolArray, Float32Array
from fedspectra.detection.reconciliation import days, slots
from fedspectra.detection.reconciliation.effects import Estimate
from fedspectra.detection.reconciliation.slots import Rows
from fedspectra.detection.reconciliation.state import PairState
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_TOLERANCE = 0.003
BASELINE_ERRORS = 1.5
SHARED_TOLERANCE = 0.015
"""Per unit of dispersion."""
ONE_SIDED_TOLERANCE = 0.5
"""Per unit of normal mismatch. A change in a bank's mix of rails moves one direction this much."""
DEFERRAL_TOLERANCE = 0.12
"""Per unit of normal mismatch. Debits exceed credits while a rail is closed for the night."""
REVERSAL_SHARE = 0.01
FOREIGN_TOLERANCE = 1.5
MAX_DISPERSION = 1.5
"""Above this, the two banks' booking times are unrelated, and only whole days are compared."""
SETTLING_SLOTS = 6
MAX_BULK_DEVIATION = 1.5
PAUSE_SHARE = 0.5
MAX_BURST_SHARE = 0.015
COARSE_DEVIATIONS = 1.5
DIRECTION_PENALTY = 2.0
SHARED_OFFSET = 0.4
"""The mean that the penalty takes from two independent standard normal deviations."""


class RowScores(NamedTuple):
    """One statistic of each row. The deviation is NaN where the statistic abstains."""

    deviations: Float32Array
    standard_errors: Float32Array
    effects: Float32Array


def score_counts(
    state: PairState, rows: Rows, estimate: Estimate, late_shares: Float32Array
) -> dict[str, RowScores]:
    """Return the statistics of missing and extra rows. `late_shares` has one value per row."""
    (effects, variances), sizes = estimate, rows.sizes.sum(axis=2) + 1e-3
    # The two middle terms widen the tails of small counts.
    errors = np.sqrt(
        variances + (0.5 / sizes) ** 2 + np.abs(effects) / (3 * sizes) + MIN_TOLERANCE**2
    )
    mirror_shares = (sizes - rows.differences.sum(axis=2) / 2) / (rows.normal_sizes.sum(axis=2) + 1)
    missing_tolerances, mix_tolerances, extra_tolerances = _compute_tolerances(state, rows)
    missing_tolerances += late_shares[:, None] + _estimate_foreign_excess(
        state, rows, mirror_shares
    )
    # Some payers book a rejected payment's reversal as a credit from this bank.
    inbound_surges = mirror_shares[:, CREDIT] / (mirror_shares[:, DEBIT] + 1e-9)
    missing_tolerances[:, DEBIT] += REVERSAL_SHARE * (inbound_surges.clip(1.5, 20) - 1.5)
    shared_errors = coarsen_errors(np.hypot(*errors.T) / 2)

    def standardize(values: Float32Array, tolerances: Float32Array) -> Float32Array:
        return standardize_effects(values, tolerances, errors, 1.4 * shared_errors[:, None])

    missing, extra = (
        standardize(-effects, missing_tolerances),
        standardize(effects, extra_tolerances),
    )

    # A bank that has stopped booking sends nothing either, and books its credits afterwards.
    is_paused = mirror_shares[:, DEBIT] < PAUSE_SHARE * mirror_shares[:, CREDIT]
    is_paused &= effects[:, CREDIT] < -slots.BURST_EFFECT
    abstains = slots.compute_dispersions(state)[rows.banks] >= MAX_DISPERSION
    abstains |= is_paused[:, None] | (np.count_nonzero(rows.sizes, axis=2) < 2)
    abstains[:, CREDIT] |= ~rows.volumes.any(axis=1)
    extra[abstains] = missing[abstains | (effects >= 3 * errors)] = np.nan
    missing[_has_recent_debit_burst(state, rows), DEBIT] = np.nan

    one_sided = standardize(-effects, missing_tolerances + mix_tolerances)
    one_sided[np.isnan(missing)] = np.nan
    # A large loss lowers the bank's own count. If that is steady, payers have sent bulk files.
    is_steady = rows.volumes > (1 + effects / 3) * slots.compute_usual_volumes(state, rows.banks)
    is_bulk = is_steady & (effects < -slots.BURST_EFFECT / 2) & ~state.is_flagged[rows.banks, None]
    one_sided[is_bulk] = np.minimum(one_sided[is_bulk], MAX_BULK_DEVIATION)
    both_extra = _combine_directions(extra)
    # Direct debits are posted in both directions at once.
    may_be_batch = slots.compute_burst_shares(state, rows).min(axis=1) > MAX_BURST_SHARE
    may_be_batch |= effects.max(axis=1) > slots.BURST_EFFECT
    both_extra[may_be_batch & (both_extra > 0)] = np.nan
    return {
        "missing_debits": RowScores(one_sided[:, DEBIT], 2 * shared_errors, effects[:, DEBIT]),
        "missing_credits": RowScores(one_sided[:, CREDIT], 2 * shared_errors, effects[:, CREDIT]),
        "missing_rows": RowScores(
            _combine_directions(missing), shared_errors, effects.mean(axis=1)
        ),
        "extra_rows": RowScores(both_extra, shared_errors, effects.mean(axis=1)),
    }


def coarsen_errors(errors: Float32Array) -> Float32Array:
    """Round `errors` to powers of 2, which correspond to row counts in powers of 4."""
    return np.asarray(np.exp2(np.log2(errors.clip(max=4)).round()), np.float32)


def standardize_effects(
    effects: Float32Array,
    tolerances: Float32Array,
    errors: Float32Array,
    coarse_errors: Float32Array,
) -> Float32Array:
    """Return about `(effects - tolerances) / errors`.

    The mean of that quotient would give the row count away. So up to `COARSE_DEVIATIONS` of it are
    computed with `coarse_errors`.
    """
    coarse_part = np.minimum(tolerances, COARSE_DEVIATIONS * coarse_errors)
    return np.asarray((effects - tolerances + coarse_part) / errors - coarse_part / coarse_errors)


def _compute_tolerances(
    state: PairState, rows: Rows
) -> tuple[Float32Array, Float32Array, Float32Array]:
    """Return by [row, direction] the effects that are no evidence.

    They are: that of missing rows, its increase for one direction alone, and that of extra rows.
    """
    dispersions = slots.compute_dispersions(state)[rows.banks]
    own_sums = state.own_sums[rows.banks].sum(axis=2) + 1
    mirror_sums = state.own_sums.sum(axis=0)[::-1].T[rows.banks] + 1
    margins = MIN_TOLERANCE + SHARED_TOLERANCE * dispersions
    margins += BASELINE_ERRORS * np.sqrt(dispersions / own_sums)
    missing, extra = np.moveaxis(state.tolerances[rows.banks], -1, 0) + margins
    # The counterparties' own effects are too small to exclude them, but they add up.
    weights = slots.weigh_pairs(rows.sizes) * rows.sizes
    peer_effects = np.vecdot(state.slot_effects[rows.indices, ::-1], weights)
    peer_effects /= weights.sum(axis=2) + 1e-6
    mismatches = np.maximum(dispersions, np.abs(np.log(own_sums / mirror_sums))).max(axis=1)
    mix = ONE_SIDED_TOLERANCE * (
        mismatches[:, None] + slots.compute_burst_shares(state, rows)[:, ::-1]
    )
    extra[:, DEBIT] += DEFERRAL_TOLERANCE * mismatches
    return missing + peer_effects.clip(min=0), mix, extra - peer_effects.clip(max=0)


def _estimate_foreign_excess(
    state: PairState, rows: Rows, mirror_shares: Float32Array
) -> Float32Array:
    """Return the deficit that a fall in the bank's own business adds to its normal one.

    Transfers of a sponsored institution carry the bank's code, but do not fall with its volume.
    `mirror_shares` [row, direction] is the counterparties' count over its baseline sum.
    """
    shares = state.volumes / (state.own_sums.sum(axis=2).T + 1)
    is_known = state.slots.is_reported & state.has_baseline
    ordered = np.sort(np.where(is_known[:, None], shares, np.inf), axis=2)
    usual = ordered[rows.indices, :, is_known.sum(axis=1)[rows.indices] // 2]
    deficits = np.fmax(-days.get_shared_effect(state.daily_effects[rows.banks]).min(axis=1), 0)
    deficits *= state.has_baseline[rows.banks] & ~state.is_flagged[rows.banks]
    falls = (usual / (mirror_shares + 1e-9)).clip(1, 20)
    return np.asarray(deficits[:, None] * FOREIGN_TOLERANCE * (falls - 1))


def _has_recent_debit_burst(state: PairState, rows: Rows) -> BoolArray:
    """Return whether each row follows a batch of debits whose credits may still be arriving."""
    is_burst = state.slots.is_reported & (state.slot_effects[:, DEBIT] > 2 * slots.BURST_EFFECT)
    ages = rows.slots - state.slots.periods[:, None]
    return np.asarray((is_burst[:, rows.banks] & (ages > 0) & (ages <= SETTLING_SLOTS)).any(axis=0))


def _combine_directions(deviations: Float32Array) -> Float32Array:
    """Return the deviation of the mean of [row, direction], less a penalty if they differ.

    A change in one direction alone is usually business, and adds nothing here.
    """
    debit, credit = deviations.clip(-8, 8).T * np.float32(0.5**0.5)
    penalties = DIRECTION_PENALTY * (np.abs(debit - credit) - 1).clip(min=0)
    return np.asarray(
        np.maximum(debit + credit - penalties, 2 * np.minimum(debit, credit) - SHARED_OFFSET)
        + SHARED_OFFSET
    )
