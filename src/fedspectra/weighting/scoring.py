"""The score of each fault test: a fault's size over all that could explain it without a fault."""

from dataclasses import dataclass

import numpy as np

from fedspectra.protocol.signature import FAULT_KINDS
from fedspectra.weighting.allowances import combine_causes, list_causes
from fedspectra.weighting.fault_tests import IS_DIFFERENCE, IS_DROP, IS_HISTORY, select_tests
from fedspectra.weighting.hypotheses import Comparison
from fedspectra.weighting.reference import Reference
from fedspectra.weighting.state import DetectorState
from fedspectra.weighting.statistics import Floats, replace_absent

FIX_SCORE = -2.0
"""A reversible test at or below this score shows that wrong rows have been removed."""
FIX_MULTIPLE = 2.0
"""Such a fix explains a drop of up to this multiple of its roughly estimated size."""
_IS_PEER_TEST = select_tests(lambda test: test.comparison == "peers")
_IS_COUNT = select_tests(lambda test: test.hypothesis.fix_response == "count")
_SHOWS_FIX = IS_HISTORY & select_tests(lambda test: test.hypothesis.fix_response == "reversible")
_IS_ADDITION, _IS_REMOVAL = IS_DIFFERENCE & ~IS_DROP, IS_DIFFERENCE & IS_DROP


@dataclass(frozen=True)
class Evidence:
    """The results of all tests: one row per element of `TESTS`, one column per bank."""

    scores: Floats
    """Size over allowance; 0 where the test does not apply."""
    sizes: Floats
    causes: list[Floats]
    allowances: Floats
    deviations: dict[Comparison, Floats]
    """Per statistic: the residual over its standard deviation."""


def score_signatures(reference: Reference, signatures: Floats, banks: DetectorState) -> Evidence:
    """Run every test on `signatures`, whose histories are the records of `banks`."""
    residuals = reference.compute_residuals(signatures, banks)
    estimate = reference.estimate_faults(residuals)
    causes = list_causes(reference, residuals, estimate, banks)
    sizes, allowances = replace_absent(estimate.size), combine_causes(causes)
    scores = sizes / allowances
    # The peers' signatures are a snapshot older, and an event would set the bank apart from them.
    scores[_IS_PEER_TEST[:, None] & residuals.is_first & (banks.flag_count == 0)] = 0
    _discount_fixes(scores, sizes, banks)
    deviations = {
        comparison: values / np.sqrt(residuals.variances[comparison])
        for comparison, values in residuals.values.items()
    }
    return Evidence(scores, sizes, causes, allowances, deviations)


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
    scores[(_IS_COUNT | _IS_REMOVAL)[:, None] & (sizes < FIX_MULTIPLE * fixed_size)] = 0
