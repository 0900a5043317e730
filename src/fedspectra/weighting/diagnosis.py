"""From a flagged bank's test results to a statement that an operator can act on."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.protocol.signature import STATISTIC_NAMES, Diagnosis
from fedspectra.weighting.fault_tests import IS_DROP, TESTS
from fedspectra.weighting.scoring import Evidence

SIGNIFICANT_SCORE = 4.0
SIDE_EFFECT_SHARE = 0.75
"""Wrong rows also remove true ones, so a drop is named only if it is the larger effect."""


def choose_tests(evidence: Evidence) -> NDArray[np.intp]:
    """Return the index of the test that names each bank's fault."""
    best = evidence.scores.argmax(axis=0)
    best_size = np.take_along_axis(evidence.sizes, best[None], axis=0)
    is_cause = (
        ~IS_DROP[:, None]
        & (evidence.scores >= SIGNIFICANT_SCORE)
        & (evidence.sizes >= SIDE_EFFECT_SHARE * best_size)
    )
    cause = (evidence.scores * is_cause).argmax(axis=0)
    return np.asarray(np.where(is_cause.any(axis=0), cause, best))


def diagnose_bank(
    evidence: Evidence, test_index: int, bank_index: int, first_snapshot: int
) -> Diagnosis:
    """Return the fault that the test `test_index` describes."""
    test = TESTS[test_index]
    kind = test.hypothesis.kind
    size = float(evidence.sizes[test_index, bank_index])
    deviations = evidence.deviations[test.comparison][:, bank_index]
    return Diagnosis(
        kind=kind,
        rate=round(-math.expm1(-size) if kind == "drop" else math.expm1(min(size, math.log(2))), 3),
        first_snapshot=first_snapshot,
        evidence={
            STATISTIC_NAMES[index]: round(float(deviations[index]), 1)
            for index, loading in zip(test.indices, test.loadings, strict=True)
            if loading and not np.isnan(deviations[index])
        },
    )
