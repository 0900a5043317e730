"""The validation AUPRC against the AUPRC on later labels, in the late-label benchmark."""

import numpy as np
import pytest

from benchmarks.quality.late_labels.__main__ import FIRST_SEED
from benchmarks.quality.late_labels.later_labels import measure_method


@pytest.mark.xfail(
    reason="K18: a first snapshot's held-out controls include fraud that awaits its label",
    raises=AssertionError,
    strict=False,  # Training is seeded, but its rounding errors can depend on the CPU.
)
def test_validation_auprc_of_a_first_snapshot_is_unbiased():
    seeds = range(FIRST_SEED, FIRST_SEED + 3)
    results = [measure_method("first_snapshot", 0.02, seed) for seed in seeds]
    errors = [each["validation"] - each["auprc"] for each in results]
    assert abs(np.mean(errors)) <= 0.05, errors
