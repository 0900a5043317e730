"""What could explain a test's size without a fault.

A test's allowance is the root sum of squares of its causes, each times a coefficient.
"""

import numpy as np

from fedspectra.weighting.fault_tests import (
    IS_DIFFERENCE,
    IS_HISTORY,
    KIND_INDICES,
    TESTS,
)
from fedspectra.weighting.hypotheses import Comparison
from fedspectra.weighting.reference import Reference, Residuals
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import NAME_INDEX, Floats, replace_absent
from fedspectra.weighting.variation import Estimate

LEAST_BANK_COUNT = 8
SHARED_COEFFICIENTS: dict[Comparison, tuple[float, float, float, float, float]] = {
    "history": (1.5, 0.008, 0.35, 0.36, 0.58),
    "consortium": (3.3, 0.013, 0.35, 0.87, 0),
    "peers": (7.4, 0.026, 0.35, 1.09, 0),
}
"""The coefficients of the last five causes, which do not depend on the hypothesis."""
COEFFICIENTS = np.array(
    [
        (*test.margin, test.hypothesis.unreported_shift, *SHARED_COEFFICIENTS[test.comparison])
        for test in TESTS
    ]
)
_IS_CHANGE = IS_HISTORY | IS_DIFFERENCE


def list_causes(
    reference: Reference, residuals: Residuals, estimate: Estimate, banks: DetectorState
) -> list[Floats]:
    """Return the causes in the order of `COEFFICIENTS`, each by test and bank."""
    deviation = replace_absent(reference.tail_spreads * np.sqrt(estimate.variance))
    is_continued = (banks.flag_count > 0) & (banks.flag_kind == KIND_INDICES[:, None])
    is_early = residuals.is_first & ~is_continued
    # Few banks cannot show what is usual.
    scarcity = 1 / np.sqrt(np.maximum(reference.bank_counts, LEAST_BANK_COUNT))
    account_change = np.abs(replace_absent(residuals.values["history"][NAME_INDEX["accounts"]]))
    volatility = np.zeros_like(deviation)
    volatility[IS_HISTORY] = np.sqrt(banks.volatility)
    return [
        deviation,
        np.ones((len(TESTS), 1)),
        is_early.astype(np.float64),
        deviation * scarcity,
        scarcity,
        account_change * _IS_CHANGE[:, None],
        reference.compute_peer_sizes(residuals.peers),
        volatility,
    ]


def combine_causes(causes: list[Floats]) -> Floats:
    """Return the allowance of each test and bank."""
    terms = zip(causes, COEFFICIENTS.T[:, :, None], strict=True)
    return np.asarray(np.sqrt(sum(np.square(cause * coefficient) for cause, coefficient in terms)))
