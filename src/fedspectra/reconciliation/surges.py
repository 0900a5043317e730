"""Tells a surge of payments, which both banks of each pair book, from simultaneous batch postings.

Both raise the volume of every bank, so that all references mark the slot. In a surge, the two
directions of a pair have the same effect, even if either bank has a fault. The postings of two
banks are unrelated, so that those effects differ at least like Poisson counts.
"""

import numpy as np

from fedspectra.arrays import BoolArray, FloatArray
from fedspectra.reconciliation.comparison import ScaledPairs
from fedspectra.reconciliation.marks import find_bursts
from fedspectra.reconciliation.pairs import Pairs

MIN_LOG_LIKELIHOOD_RATIO = 6.0
POSTING_PAIR_SHARE = 0.1
"""In a surge, this share of the pairs may have a posting too."""
MAX_EQUAL_POSTING_FACTOR, POSTING_ERROR = 4.0, 0.3
"""The rows of two postings beyond this multiple of the usual ones differ by this share too."""
MIN_VARIANCE = 0.2
"""Of the difference between two counts, which are integers."""
MIN_LASTING_SHARE = 0.8


def find_surges(pairs: Pairs, scaled: ScaledPairs) -> tuple[Pairs, FloatArray]:
    """Return `pairs` without the posting marks of surges, and the factor by which each slot has
    raised the bank's rows. That is 1 outside a surge."""
    volumes = np.nan_to_num(pairs.volumes)
    is_burst, levels = find_bursts(volumes)
    indices = np.flatnonzero(is_burst.all(axis=0))
    ratios = volumes[:, indices] / (levels[:, indices] + 1)
    evidence = _compute_log_ratios(ScaledPairs._make(each[..., indices] for each in scaled), ratios)
    evidence *= pairs.priors[:, 0] * pairs.is_agreeing[..., indices].all(axis=1)
    factors = np.ones(volumes.shape[1], np.float32)
    factors[indices] = np.where(evidence.sum(axis=0) > MIN_LOG_LIKELIHOOD_RATIO, ratios.mean(0), 1)
    return pairs._replace(is_posting=pairs.is_posting & (factors == 1)), factors


def find_lasting_differences(pairs: Pairs, scaled: ScaledPairs) -> BoolArray:
    """Return by slot whether `MIN_LASTING_SHARE` of its difference remains in the sum from the
    previous slot on. Otherwise a clock skew or a queue has only moved rows to those slots."""
    differences = (pairs.priors * scaled.differences).sum(axis=(0, 1))
    totals = np.cumsum(differences[::-1])[::-1]
    is_lasting = np.zeros(len(differences), np.bool_)
    is_lasting[1:-1] = totals[:-2] * differences[1:-1] > MIN_LASTING_SHARE * differences[1:-1] ** 2
    return is_lasting


def _compute_log_ratios(scaled: ScaledPairs, volume_ratios: FloatArray) -> FloatArray:
    """Return by [reference, slot] the log likelihood ratio of a surge to two postings, where the
    bank has `volume_ratios` [direction, slot] times its usual rows."""
    differences, sizes, dispersions = scaled
    totals = sizes.sum(axis=1, keepdims=True) + 1e-6
    effects, weights = differences.sum(axis=1, keepdims=True) / totals, sizes[:, ::-1] / totals
    squares = np.square(np.diff(weights * differences, axis=1)[:, 0])
    shared_rows, usual_rows = (1 - np.abs(effects) / 2) * sizes, (1 + effects / 2) * sizes
    usual_rows /= volume_ratios
    fault_dispersions = np.abs(effects) * (1 - np.abs(effects) / 2)
    related = (weights**2 * sizes * (dispersions + fault_dispersions)).sum(axis=1) + MIN_VARIANCE
    errors = POSTING_ERROR * (shared_rows - MAX_EQUAL_POSTING_FACTOR * usual_rows).clip(0)
    added = (weights**2 * (2 * (shared_rows - usual_rows).clip(0) + errors**2)).sum(axis=1)
    log_ratios = (np.log1p(added / related) - squares / related + squares / (related + added)) / 2
    return np.asarray(np.log(POSTING_PAIR_SHARE + (1 - POSTING_PAIR_SHARE) * np.exp(log_ratios)))
