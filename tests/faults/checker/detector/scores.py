"""The section "Scores": from a signature and its record to a suspicion and a fault kind."""

from typing import NamedTuple

import numpy as np

from tests.faults.checker.detector.reference import Banks, Reference, replace_absent
from tests.faults.checker.detector.specification import COLUMNS, HISTORY, INDEX, KINDS, PEERS

DUPLICATE, PHANTOM, DROP = range(len(KINDS))
_IS_HISTORY = COLUMNS.comparison == HISTORY
_IS_DIFFERENCE = COLUMNS.mark == "difference"
_IS_DROP = COLUMNS.kind == DROP


class Assessment(NamedTuple):
    suspicion: np.ndarray
    kind: np.ndarray
    highest_without_history: np.ndarray
    deviations: np.ndarray
    """`r / sqrt(v)` by comparison, bank and statistic."""


def assess_banks(reference: Reference, banks: Banks) -> Assessment:
    residuals = reference.compute_residuals(banks)
    calibration = reference.compute_calibration(residuals)
    is_first = (banks.previous_arrival >= reference.median_arrival)[:, None]
    was_flagged, flag_kind = banks.flag_count[:, None] > 0, banks.flag_kind[:, None]
    is_early = is_first & ~(was_flagged & (flag_kind == COLUMNS.kind))

    def compute_extra(tests: np.ndarray, statistics: np.ndarray, r: np.ndarray) -> np.ndarray:
        expected = replace_absent(banks.latest[:, statistics] - r)
        relative = (COLUMNS.relative_shift[tests, None] * expected) ** 2
        early = reference.shift[statistics] ** 2 + COLUMNS.unreported_shift[tests, None] ** 2
        extra = np.where(_IS_HISTORY[tests, None], 0.3, 0.6) ** 2 * relative
        return (extra + is_early[:, tests, None] * (early + relative)) / calibration[:, tests, None]

    size, variance = reference.estimate_tests(residuals, compute_extra)
    changes = replace_absent(residuals.values[HISTORY])
    dv = changes[:, np.where(COLUMNS.is_new, INDEX["new.volume"], INDEX["volume"])]
    da = changes[:, [INDEX["accounts"]]] * (_IS_HISTORY | COLUMNS.is_new | _IS_DIFFERENCE)
    w = np.where(_IS_HISTORY, 1, 1 + 20 / np.maximum(reference.z_count, 10))
    total = calibration * variance + w * COLUMNS.floor**2 + (COLUMNS.volume_effect * dv) ** 2
    scores = replace_absent(np.where(_IS_HISTORY, 1.2, 1) * size / np.sqrt(total + (0.5 * da) ** 2))
    size = replace_absent(size)

    scores[is_first & ~was_flagged & (COLUMNS.comparison == PEERS)] = 0
    phantoms, drops = _IS_DIFFERENCE & (COLUMNS.kind == PHANTOM), _IS_DIFFERENCE & _IS_DROP
    phantom_limit = np.where(flag_kind == DROP, 0, scores[:, drops].max(axis=1, keepdims=True))
    scores = np.where(was_flagged & phantoms, np.minimum(scores, phantom_limit), scores)
    scores = np.where(was_flagged & (flag_kind != DROP) & drops, np.minimum(scores, 0), scores)
    is_reversed = _IS_HISTORY & (COLUMNS.mark == "reversible") & (scores <= -3)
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
        deviations=residuals.values / np.sqrt(residuals.variances),
    )
