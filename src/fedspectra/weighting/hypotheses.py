"""The faults that the detector tests for, each as a direction in the space of statistics.

Statistics are scaled so that a fault's effect on them is known in advance. A loading is the change
of a statistic per unit of size: `ln(1 + rate)`, or `-ln(1 - rate)` for a drop.
"""

from dataclasses import dataclass
from typing import Literal

import numpy as np

from fedspectra.protocol.signature import (
    APPENDED_NAMES,
    FAULT_KINDS,
    NEW_PREFIX,
    PROFILE_NAMES,
    FaultKind,
)
from fedspectra.weighting.statistics import NAME_INDEX, Floats

Comparison = Literal["consortium", "peers", "history"]
"""A statistic is compared with all banks, with the most similar banks, or with the bank's past."""


@dataclass(frozen=True)
class Hypothesis:
    """One fault, tested against the bank's history and against other banks."""

    kind: FaultKind
    loadings: dict[str, float]
    others: Comparison | None = "peers"
    others_floor: float = 0.008
    """Least standard deviation of the size against other banks: smaller faults are ignored."""
    history_floor: float = 0.005
    volume_sensitivity: float = 0.0
    """Standard deviation of the size that a unit change of `volume` causes without a fault."""
    unseen_shift: float = 0.0
    """Standard deviation of a consortium-wide shift that the peers have not reported yet."""
    relative_noise: float = 0.0
    """Standard deviation of such a shift as a share of the statistic's expected value."""
    invalid_after: tuple[FaultKind, ...] = ()
    """The fix of these faults looks like this one, because it compares two snapshots."""
    is_specific: bool = False
    """Whether nothing but the fix of this fault makes the size negative."""
    follows_fix: bool = False
    """Whether removing duplicates or phantoms from the graph looks like this fault."""


@dataclass(frozen=True)
class FaultTest:
    """One comparison of a hypothesis. A statistic with loading 0 is a control."""

    hypothesis: Hypothesis
    comparison: Comparison
    floor: float
    prefix: str
    indices: list[int]
    """The statistics' rows in the matrix of signatures."""
    loadings: Floats


_WRONG_PARTNERS = {
    "pair_recurrence": -1,
    "pair_collision": -2,
    "reciprocity": -1,
    "feature_affinity": -1,
    "two_hop_affinity": -2,
    "triangles": -2.5,
    "amount_affinity": -2,
    "reciprocity.contrast": -1,
    "feature_affinity.contrast": -1,
    "two_hop_affinity.contrast": -0.7,
}
_UNIFORM_PARTNERS = _WRONG_PARTNERS | {
    "two_hop_affinity": -1.3,
    "triangles": -1.5,
    "amount_affinity": -1.3,
    "two_hop_affinity.contrast": -1,
    "sender_activity": -2,
    "receiver_activity": -2,
    "sender_activity.contrast": -1,
    "receiver_activity.contrast": -1,
}

HYPOTHESES = (
    Hypothesis("duplicate", {"repeated_ids": 1}, "consortium", 0.004, 0.004, is_specific=True),
    Hypothesis("duplicate", {"identical_rows": 1}, "consortium", volume_sensitivity=0.05),
    Hypothesis(
        "duplicate", {"near_copies": 1}, "consortium", volume_sensitivity=0.05, is_specific=True
    ),
    Hypothesis("duplicate", {"far_copies": 1}, "consortium", volume_sensitivity=0.1),
    Hypothesis("duplicate", {"equal_amounts": 1}, volume_sensitivity=0.1, relative_noise=0.15),
    Hypothesis("duplicate", {"double_pairs": 0.7}, volume_sensitivity=0.1, unseen_shift=0.01),
    Hypothesis("phantom", _WRONG_PARTNERS, volume_sensitivity=0.12, is_specific=True),
    Hypothesis("phantom", _UNIFORM_PARTNERS, volume_sensitivity=0.12, is_specific=True),
    Hypothesis("phantom", {"foreign_rows": 0.1}, "consortium", relative_noise=0.2),
    Hypothesis(
        "phantom", {"late_rows": 1}, "consortium", relative_noise=0.3, invalid_after=FAULT_KINDS
    ),
    Hypothesis(
        "phantom",
        {"pair_persistence": -1},
        "consortium",
        volume_sensitivity=0.1,
        relative_noise=0.3,
        invalid_after=FAULT_KINDS,
    ),
    Hypothesis(
        "drop",
        {"lost_rows": 1},
        "consortium",
        relative_noise=0.3,
        invalid_after=("duplicate", "phantom"),
        follows_fix=True,
    ),
    Hypothesis(
        "drop",
        {"pair_retention": -1},
        "consortium",
        relative_noise=0.3,
        invalid_after=("duplicate", "phantom"),
        follows_fix=True,
    ),
    Hypothesis("drop", {"volume": -1}, "consortium", 0.05, 0.01, unseen_shift=1, follows_fix=True),
    Hypothesis("drop", {"new.growth": -1}, "consortium", 0.01, 1, unseen_shift=1, follows_fix=True),
    Hypothesis(
        "drop", {"isolated_accounts": 0.3}, "consortium", relative_noise=20, follows_fix=True
    ),
    Hypothesis(
        "drop",
        {"silent_senders": 1.2, "silent_excess": 1.2},
        volume_sensitivity=0.05,
        relative_noise=0.15,
        follows_fix=True,
    ),
    Hypothesis(
        "drop",
        {"silenced_senders": 1},
        volume_sensitivity=0.05,
        invalid_after=("phantom",),
        follows_fix=True,
    ),
    Hypothesis("drop", {"degree_cap": 0.6}, "consortium"),
    Hypothesis("drop", {"sending_hubs": -1}, None, relative_noise=0.15, follows_fix=True),
    Hypothesis("drop", {"receiving_hubs": -1}, None, relative_noise=0.15, follows_fix=True),
    Hypothesis("drop", {"time_gaps": 1}, "consortium", unseen_shift=0.012),
    Hypothesis("drop", {"time_coverage": -1}, None, unseen_shift=0.02),
    Hypothesis("drop", {"time_span": -1}, "consortium", 0.015, unseen_shift=0.018),
    Hypothesis("drop", {"id_gaps": 1}, "consortium"),
)


def _list_tests(hypothesis: Hypothesis) -> list[FaultTest]:
    """Return the tests of `hypothesis` on the whole graph and on the appended rows."""
    # A score that involves several rows has only one of them among the appended rows.
    appended = {
        NEW_PREFIX + name: max(loading, -1)
        for name, loading in hypothesis.loadings.items()
        if name in APPENDED_NAMES
    }
    tests = []
    for prefix, loadings in (("", hypothesis.loadings), (NEW_PREFIX, appended)):
        for comparison, floor in (
            ("history", hypothesis.history_floor),
            (hypothesis.others, hypothesis.others_floor),
        ):
            if not loadings or comparison is None:
                continue
            has_controls = comparison == "peers" and len(loadings) > 1
            terms = loadings | dict.fromkeys(PROFILE_NAMES[:-1] if has_controls else (), 0.0)
            indices = [NAME_INDEX[name] for name in terms]
            vector = np.array(list(terms.values()), np.float64)
            tests.append(FaultTest(hypothesis, comparison, floor, prefix, indices, vector))
    return tests


TESTS = tuple(test for hypothesis in HYPOTHESES for test in _list_tests(hypothesis))
