"""The score of each fault test: a fault's size over all that could explain it without a fault."""

from dataclasses import dataclass

import numpy as np

from fedspectra.protocol.signature import FAULT_KINDS
from fedspectra.weighting.hypotheses import TESTS, Comparison, FaultTest
from fedspectra.weighting.reference import Reference, Residuals
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import NAME_INDEX, Floats, replace_absent

NOISE_SHARES: dict[Comparison, float] = {"consortium": 0.6, "peers": 0.6, "history": 0.3}
"""The part of a hypothesis's `relative_shift` that remains once the peers have reported."""
GAINS: dict[Comparison, float] = {"consortium": 1.0, "peers": 1.0, "history": 1.2}
"""Differences between banks have heavier tails than a bank's changes, so they count less."""
ACCOUNT_SENSITIVITY = 0.5
"""Standard deviation of a size that a unit change of `accounts` (a merger) causes."""
FLOOR_BANKS = 20
"""Few banks cannot show what is usual, so floors against them widen by this over their count."""
FIX_SCORE = -3.0
"""A reversible test at or below this score shows that wrong rows have been removed."""
FIX_MULTIPLE = 2.0
"""Such a fix explains a drop of up to this multiple of its roughly estimated size."""
_SHOWS_FIX = [
    test.hypothesis.fix_response == "reversible" and test.comparison == "history" for test in TESTS
]
_IS_ADDITION, _IS_REMOVAL = (
    [
        test.hypothesis.fix_response == "difference" and test.hypothesis.kind == kind
        for test in TESTS
    ]
    for kind in ("phantom", "drop")
)
_FOLLOWS_FIX = np.array(
    [
        [test.hypothesis.kind == "drop" and test.hypothesis.fix_response in ("count", "difference")]
        for test in TESTS
    ]
)


@dataclass(frozen=True)
class Evidence:
    """The results of all tests: one row per element of `TESTS`, one column per bank."""

    scores: Floats
    """Size over its standard deviation; 0 where the test does not apply."""
    sizes: Floats
    deviations: dict[Comparison, Floats]
    """Per statistic: the residual over its standard deviation."""


def score_signatures(reference: Reference, signatures: Floats, banks: DetectorState) -> Evidence:
    """Run every test on `signatures`, whose histories are the records of `banks`."""
    residuals = reference.compute_residuals(signatures, banks)
    calibrations = reference.compute_calibrations(residuals)
    # Most peers have reported nothing since this bank's previous snapshot, so the reference
    # cannot yet show an event that is common to all.
    is_first = banks.previous_arrival >= reference.median_arrival
    scores, sizes = np.zeros((2, len(TESTS), len(banks.client_ids)))
    for index, test in enumerate(TESTS):
        hypothesis = test.hypothesis
        expected = signatures[test.indices] - residuals.values[test.comparison][test.indices]
        if np.isnan(expected).all():
            continue
        is_continued = (banks.flag_count > 0) & (
            banks.flag_kind == FAULT_KINDS.index(hypothesis.kind)
        )
        is_early = is_first & ~is_continued
        relative = np.square(hypothesis.relative_shift * replace_absent(expected))
        unseen = (
            np.square(reference.shift[test.indices])
            + np.square(hypothesis.unreported_shift)
            + relative
        )
        extra = is_early * unseen + np.square(NOISE_SHARES[test.comparison]) * relative
        estimate = reference.estimate_fault(test, residuals, extra / calibrations[index])
        variance = calibrations[index] * estimate.variance + _compute_allowance(
            test, residuals, reference.bank_counts[index, 0]
        )
        is_valid = ~is_first | (banks.flag_count > 0) | (test.comparison != "peers")
        sizes[index] = replace_absent(estimate.size)
        scores[index] = replace_absent(
            is_valid * GAINS[test.comparison] * estimate.size / np.sqrt(variance)
        )

    _discount_fixes(scores, sizes, banks)
    deviations = {
        comparison: values / np.sqrt(residuals.variances[comparison])
        for comparison, values in residuals.values.items()
    }
    return Evidence(scores, sizes, deviations)


def _discount_fixes(scores: Floats, sizes: Floats, banks: DetectorState) -> None:
    """Lower the `scores` that the fix of a fault explains."""
    # Against a flagged snapshot, the fix of a drop adds rows, and any other fix removes rows.
    # A fault that affects other rows in each snapshot does both.
    was_drop = (banks.flag_count > 0) & (banks.flag_kind == FAULT_KINDS.index("drop"))
    was_other = (banks.flag_count > 0) & ~was_drop
    limit = np.select([was_drop, was_other], [0, scores[_IS_REMOVAL].max(axis=0)], np.inf)
    scores[_IS_ADDITION] = np.minimum(scores[_IS_ADDITION], limit)
    scores[_IS_REMOVAL] = np.minimum(scores[_IS_REMOVAL], np.where(was_other, 0, np.inf))

    # Removing duplicates or phantoms that were never detected also removes rows.
    fixed_size = np.where(scores[_SHOWS_FIX] <= FIX_SCORE, -sizes[_SHOWS_FIX], 0).max(axis=0)
    scores[_FOLLOWS_FIX & (sizes < FIX_MULTIPLE * fixed_size)] = 0


def _compute_allowance(test: FaultTest, residuals: Residuals, bank_count: int) -> Floats:
    """Return the variance of the floor, and of what a change of the bank's size explains."""
    volume, accounts = replace_absent(
        residuals.values["history"][[NAME_INDEX[test.prefix + "volume"], NAME_INDEX["accounts"]]]
    )
    widening = 1 if test.comparison == "history" else 1 + FLOOR_BANKS / bank_count
    allowance = widening * np.square(test.floor) + np.square(test.hypothesis.volume_effect * volume)
    if test.comparison == "history" or test.hypothesis.fix_response == "difference" or test.prefix:
        allowance += np.square(ACCOUNT_SENSITIVITY * accounts)
    return np.asarray(allowance)
