"""The section "Scores": from a signature and its record to a suspicion and a fault kind."""

from typing import NamedTuple

import numpy as np

from tests.faults.checker.detector.reference import Banks, Reference, replace_absent
from tests.faults.checker.detector.specification import (
    COEFFICIENTS,
    COLUMNS,
    HISTORY,
    INDEX,
    KINDS,
    PEERS,
)

DUPLICATE, PHANTOM, DROP = range(len(KINDS))
_IS_HISTORY = COLUMNS.comparison == HISTORY
_IS_DIFFERENCE = COLUMNS.mark == "difference"
_IS_DROP = COLUMNS.kind == DROP


class Assessment(NamedTuple):
    suspicion: np.ndarray
    kind: np.ndarray
    highest_without_history: np.ndarray
    sizes: np.ndarray
    allowances: np.ndarray
    deviations: np.ndarray
    """`r / sqrt(v)` under the history comparison."""


def assess_banks(reference: Reference, banks: Banks) -> Assessment:
    is_first = (banks.previous_arrival >= reference.median_arrival)[:, None]
    was_flagged, flag_kind = banks.flag_count[:, None] > 0, banks.flag_kind[:, None]
    is_early = is_first & ~(was_flagged & (flag_kind == COLUMNS.kind))
    residuals = reference.compute_residuals(banks)
    residuals = residuals._replace(variances=residuals.variances + is_first * reference.shift**2)

    size, variance = reference.estimate_tests(residuals)
    size, deviation = replace_absent(size), replace_absent(reference.tail * np.sqrt(variance))
    count_factor = 1 / np.sqrt(np.maximum(reference.z_count, 8))
    account_change = replace_absent(residuals.values[HISTORY][:, [INDEX["accounts"]]])
    causes = (
        deviation,
        1,
        is_early,
        deviation * count_factor,
        count_factor,
        account_change * (_IS_HISTORY | _IS_DIFFERENCE),
        reference.compute_peer_sizes(residuals.peers),
        np.sqrt(banks.volatility),
    )
    products = [value * row for value, row in zip(causes, COEFFICIENTS, strict=True)]
    allowance = np.sqrt(sum(product**2 for product in products))
    scores = size / allowance

    scores[is_first & ~was_flagged & (COLUMNS.comparison == PEERS)] = 0
    phantoms, drops = _IS_DIFFERENCE & (COLUMNS.kind == PHANTOM), _IS_DIFFERENCE & _IS_DROP
    phantom_limit = np.where(flag_kind == DROP, 0, scores[:, drops].max(axis=1, keepdims=True))
    scores = np.where(was_flagged & phantoms, np.minimum(scores, phantom_limit), scores)
    scores = np.where(was_flagged & (flag_kind != DROP) & drops, np.minimum(scores, 0), scores)
    is_reversed = _IS_HISTORY & (COLUMNS.mark == "reversible") & (scores <= -2)
    fixed = (-size * is_reversed).max(axis=1, keepdims=True, initial=0)
    scores[_IS_DROP & (_IS_DIFFERENCE | (COLUMNS.mark == "count")) & (size < 2 * fixed)] = 0

    best = scores.argmax(axis=1)
    best_size = np.take_along_axis(size, best[:, None], axis=1)
    is_preferred = ~_IS_DROP & (scores >= 4) & (size >= 0.75 * best_size)
    best = np.where(is_preferred.any(axis=1), (scores * is_preferred).argmax(axis=1), best)
    return Assessment(
        suspicion=scores.max(axis=1, initial=0),
        kind=COLUMNS.kind[best],
        highest_without_history=scores[:, ~_IS_HISTORY].max(axis=1),
        sizes=size,
        allowances=allowance,
        deviations=residuals.values[HISTORY] / np.sqrt(residuals.variances[HISTORY]),
    )
