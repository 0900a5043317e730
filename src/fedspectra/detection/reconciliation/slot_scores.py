"""The statistics of a bank's slot, from its comparison with the counterparties."""

from typing import NamedTuple

import numpy as np

from fedspectra.detection.reconciliation import days, slots
from fedspectra.detection.reconciliation.effects import Estimate
from fedspectra.detection.reconciliation.slots import Rows
from fedspectra.detection.reconciliation.state import Floats, PairState
from fedspectra.protocol.totals import CREDIT, DEBIT

MIN_TOLERANCE = 0.003
BASELINE_ERRORS = 1.5
SHARED_TOLERANCE = 0.015
"""Per unit of dispersion."""
ONE_SIDED_TOLERANCE = 0.5
"""Per unit of dispersion. A change in a bank's mix of rails moves one direction by this much."""
MAX_DISPERSION = 1.5
"""Above this, the two banks' booking times are unrelated, and only whole days are compared."""
PAUSE_SHARE = 0.5
MAX_BURST_SHARE = 0.015
MAX_ROUTING_BURST_SHARE = 0.08
MAX_ROUTING_DISPERSION = 0.2
SHARED_OFFSET = 0.4
"""The mean that `_combine_directions` loses on two independent standard normal deviations."""


class RowScores(NamedTuple):
    """One statistic of each row. The deviation is NaN where the statistic abstains."""

    deviations: Floats
    standard_errors: Floats
    effects: Floats


def score_counts(
    state: PairState, rows: Rows, estimate: Estimate, late_shares: Floats
) -> dict[str, RowScores]:
    """Return the statistics of missing and extra rows. `late_shares` has one value per row."""
    differences, sizes, (effects, variances) = rows.differences, rows.sizes, estimate
    dispersions = slots.compute_dispersions(state)[rows.banks]
    normal_sizes = state.own_sums[rows.banks].sum(axis=2) + 1
    total_sizes = sizes.sum(axis=2)
    errors = np.sqrt(
        variances
        + (0.5 / (total_sizes + 1e-3)) ** 2
        + np.abs(effects) / (3 * total_sizes + 1e-3)
        + MIN_TOLERANCE**2
    )

    # The counterparties' own effects are too small to exclude them, but they add up.
    weights = slots.weigh_pairs(sizes) * sizes
    peer_effects = np.vecdot(state.slot_effects[rows.indices, ::-1], weights)
    peer_effects /= weights.sum(axis=2) + 1e-6
    margins = (
        MIN_TOLERANCE
        + SHARED_TOLERANCE * dispersions
        + BASELINE_ERRORS * np.sqrt(dispersions / normal_sizes)
    )
    tolerances = state.tolerances[rows.banks] + margins[:, :, None]
    mirror_shares = (total_sizes - differences.sum(axis=2) / 2) / (rows.normal_sizes.sum(2) + 1)
    missing = -effects - tolerances[:, :, 0] - peer_effects.clip(min=0) - late_shares[:, None]
    missing -= _estimate_foreign_excess(state, rows, mirror_shares)
    extra = effects - tolerances[:, :, 1] + peer_effects.clip(max=0)

    # A bank that has stopped booking sends nothing either, and books its credits afterwards.
    is_paused = mirror_shares[:, DEBIT] < PAUSE_SHARE * mirror_shares[:, CREDIT]
    is_paused &= effects[:, CREDIT] < -slots.BURST_EFFECT
    is_valid = (dispersions < MAX_DISPERSION) & (np.count_nonzero(sizes, axis=2) > 1)
    is_valid &= ~is_paused[:, None]
    is_valid[:, CREDIT] &= rows.volumes.any(axis=1)
    can_lack = is_valid & (effects < 3 * errors)
    mismatches = np.abs(np.log(normal_sizes / (state.own_sums.sum(axis=0)[::-1].T[rows.banks] + 1)))
    burst_shares = slots.compute_burst_shares(state, rows)
    mix_tolerances = ONE_SIDED_TOLERANCE * (
        np.maximum(dispersions, mismatches).max(axis=1)[:, None] + burst_shares[:, ::-1]
    )
    one_sided = np.where(can_lack, (missing - mix_tolerances) / errors, np.nan)
    both_missing = _combine_directions(np.where(can_lack, missing / errors, np.nan))
    both_extra = _combine_directions(np.where(is_valid, extra / errors, np.nan))
    # Direct debits are posted in both directions at once.
    may_be_batch = burst_shares.min(axis=1) > MAX_BURST_SHARE
    may_be_batch |= effects.max(axis=1) > slots.BURST_EFFECT
    both_extra[may_be_batch & (both_extra > 0)] = np.nan

    shared = np.hypot(*errors.T) / 2, effects.mean(axis=1)
    return {
        "missing_debits": RowScores(one_sided[:, DEBIT], errors[:, DEBIT], effects[:, DEBIT]),
        "missing_credits": RowScores(one_sided[:, CREDIT], errors[:, CREDIT], effects[:, CREDIT]),
        "missing_rows": RowScores(both_missing, *shared),
        "extra_rows": RowScores(both_extra, *shared),
    }


def score_routing(state: PairState, rows: Rows, estimate: Estimate, previous: Rows) -> RowScores:
    """Return the statistic of rows that are right in number but name the wrong counterparties.

    `previous` has the slots before `rows`. A transfer that is booked across
    a slot boundary gives opposite differences in the two slots, which cancel in this variance.
    """
    sizes, effects = rows.sizes, estimate.effect
    weights, limits = slots.weigh_pairs(sizes), 2 + 1.5 * np.sqrt(sizes)

    def compute_residuals(differences: Floats, sizes: Floats) -> Floats:
        means = np.vecdot(weights, differences) / (np.vecdot(weights, sizes) + 1)
        return np.asarray((differences - means[..., None] * sizes).clip(-limits, limits))

    residuals = compute_residuals(rows.differences, sizes)
    terms = (
        weights
        * residuals
        * (residuals + 2 * compute_residuals(previous.differences, previous.sizes))
    )
    total_sizes = np.vecdot(weights, sizes) + 1e-3
    normal = slots.compute_dispersions(state)[rows.banks]
    observed = np.vecdot(weights * residuals, residuals) / total_sizes
    lasting = np.minimum(terms.sum(axis=(1, 2)) / total_sizes.sum(axis=1), 2 * observed.min(axis=1))
    excess = lasting - (normal + np.abs(effects)).mean(axis=1)
    variances = slots.compute_pair_dispersions(state, rows.banks) * sizes
    null_variances = np.vecdot(np.square(weights), variances * (1 + 6 * variances)).sum(axis=1)
    errors = np.sqrt(null_variances + np.square(terms).sum(axis=(1, 2)) / 10 + 2) / total_sizes.sum(
        1
    )
    # A dispersion near 2 is a clock that has jumped.
    is_valid = (normal.max(axis=1) < MAX_ROUTING_DISPERSION) & (observed.mean(axis=1) < 1.3)
    is_valid &= slots.compute_burst_shares(state, rows).max(axis=1) <= MAX_ROUTING_BURST_SHARE
    is_valid &= total_sizes.min(axis=1) > 1
    return RowScores(np.where(is_valid, excess / errors, np.nan), errors / 2, excess / 2)


def _estimate_foreign_excess(state: PairState, rows: Rows, mirror_shares: Floats) -> Floats:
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
    return np.asarray(deficits[:, None] * 1.5 * (falls - 1))


def _combine_directions(deviations: Floats) -> Floats:
    """Return the deviation of the mean of [row, direction], less a penalty if they differ.

    A change in one direction alone is usually business, and adds nothing here.
    """
    debit, credit = deviations.clip(-8, 8).T * np.float32(0.5**0.5)
    penalties = 2 * (np.abs(debit - credit) - 1).clip(min=0)
    return np.asarray(
        np.maximum(debit + credit - penalties, 2 * np.minimum(debit, credit) - SHARED_OFFSET)
        + SHARED_OFFSET
    )
