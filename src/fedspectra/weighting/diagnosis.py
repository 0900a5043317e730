"""From a flagged bank's test results to a statement that an operator can act on."""

import math

import numpy as np

from fedspectra.protocol.signature import Diagnosis
from fedspectra.weighting.reference import TESTS, Evidence
from fedspectra.weighting.statistics import NAME_INDEX

MAXIMUM_SIZE = 3.0


def diagnose_bank(evidence: Evidence, bank_index: int, first_snapshot: int) -> Diagnosis:
    """Return the fault of the test with the highest score."""
    test_index = int(evidence.scores[:, bank_index].argmax())
    hypothesis, comparison = TESTS[test_index]
    size = min(float(evidence.sizes[test_index, bank_index]), MAXIMUM_SIZE)
    deviations = evidence.deviations[comparison][:, bank_index]
    return Diagnosis(
        kind=hypothesis.kind,
        rate=round(-math.expm1(-size) if hypothesis.kind == "drop" else math.expm1(size), 3),
        first_snapshot=first_snapshot,
        evidence={
            name: round(float(deviations[NAME_INDEX[name]]), 1)
            for name, loading in hypothesis.loadings.items()
            if loading and not np.isnan(deviations[NAME_INDEX[name]])
        },
    )
