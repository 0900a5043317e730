"""The faults that the detector tests for, each as a direction in the space of statistics.

Statistics are scaled so that a fault's effect on them is known in advance. A loading is the change
of a statistic per unit of size: `ln(1 + rate)`, or `-ln(1 - rate)` for a drop.
"""

from dataclasses import dataclass
from itertools import product
from typing import Literal, get_args

import numpy as np

from fedspectra.protocol.signature import (
    APPENDED_NAMES,
    NEW_PREFIX,
    PROFILE_NAMES,
    FaultKind,
)
from fedspectra.weighting.statistics import NAME_INDEX, Floats

Comparison = Literal["history", "consortium", "peers"]
"""A statistic is compared with the bank's past, with all banks, or with the most similar banks."""
COMPARISONS: tuple[Comparison, ...] = get_args(Comparison)
FixResponse = Literal["plain", "reversible", "count", "difference"]
"""How a test responds to the fix of a fault.

A `reversible` one turns negative. A `count` of rows falls when wrong rows are removed. A
`difference` between two snapshots cannot tell which of them is the wrong one.
"""


@dataclass(frozen=True)
class Hypothesis:
    """One fault. Each number is a standard deviation of its size that needs no fault."""

    kind: FaultKind
    loadings: dict[str, float]
    history: float | None
    """The floor of the test against the bank's history; None for no such test."""
    consortium: float | None = None
    peers: float | None = None
    volume_effect: float = 0.0
    """What a unit change of `volume` causes."""
    unreported_shift: float = 0.0
    """A consortium-wide shift that the other banks have not reported yet."""
    relative_shift: float = 0.0
    """The same, as a share of the statistic's expected value."""
    fix_response: FixResponse = "plain"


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


_WRONG_PARTNERS: dict[str, float] = {
    "pair_recurrence": -1,
    "pair_collision": -2,
    "reciprocity": -1,
    "feature_affinity": -1,
    "two_hop_affinity": -2,
    "reciprocity.contrast": -1,
    "feature_affinity.contrast": -1,
}
_UNIFORM_PARTNERS = _WRONG_PARTNERS | {
    "two_hop_affinity": -1.3,
    "sender_activity": -2,
    "receiver_activity": -2,
    "sender_activity.contrast": -1,
    "receiver_activity.contrast": -1,
}

HYPOTHESES = (
    Hypothesis("duplicate", {"repeated_ids": 1}, 0.004, 0.004),
    Hypothesis("duplicate", {"identical_rows": 1}, 0.005, 0.012, volume_effect=0.05),
    Hypothesis(
        "duplicate", {"near_copies": 1}, 0.005, 0.012, volume_effect=0.05, fix_response="reversible"
    ),
    Hypothesis("duplicate", {"far_copies": 1}, 0.007, 0.015, volume_effect=0.1),
    Hypothesis(
        "duplicate",
        {"equal_amounts": 1},
        0.005,
        peers=0.015,
        volume_effect=0.1,
        unreported_shift=0.015,
        relative_shift=0.15,
    ),
    Hypothesis(
        "duplicate",
        {"double_pairs": 0.7},
        0.006,
        peers=0.014,
        volume_effect=0.1,
        unreported_shift=0.08,
        relative_shift=0.2,
        fix_response="reversible",
    ),
    Hypothesis("duplicate", {"repeat_depth": 4}, 0.01, relative_shift=1.5),
    Hypothesis(
        "phantom",
        _WRONG_PARTNERS,
        0.007,
        peers=0.013,
        volume_effect=0.12,
        fix_response="reversible",
    ),
    Hypothesis(
        "phantom",
        _UNIFORM_PARTNERS,
        0.007,
        peers=0.013,
        volume_effect=0.18,
        fix_response="reversible",
    ),
    Hypothesis("phantom", {"foreign_rows": 0.2}, 0.006, 0.012, relative_shift=1.5),
    Hypothesis(
        "phantom", {"late_rows": 1}, 0.009, 0.01, relative_shift=0.3, fix_response="difference"
    ),
    Hypothesis(
        "phantom",
        {"pair_persistence": -1},
        0.006,
        0.01,
        volume_effect=0.1,
        relative_shift=0.5,
        fix_response="difference",
    ),
    Hypothesis(
        "drop", {"lost_rows": 1}, 0.008, 0.009, relative_shift=0.3, fix_response="difference"
    ),
    Hypothesis(
        "drop", {"pair_retention": -1}, 0.006, 0.01, relative_shift=0.5, fix_response="difference"
    ),
    Hypothesis(
        "drop",
        {"silenced_senders": 1},
        0.008,
        peers=0.02,
        volume_effect=0.05,
        relative_shift=0.5,
        fix_response="difference",
    ),
    Hypothesis("drop", {"volume": -1}, 0.01, unreported_shift=1, fix_response="count"),
    Hypothesis("drop", {"new.growth": -1}, None, 0.02, unreported_shift=1, fix_response="count"),
    Hypothesis(
        "drop",
        {"silent_senders": 1.2, "silent_excess": 1.2},
        0.008,
        volume_effect=0.05,
        relative_shift=0.15,
        fix_response="count",
    ),
    Hypothesis("drop", {"silent_excess": 1.2}, None, peers=0.025, relative_shift=0.3),
    Hypothesis("drop", {"isolated_accounts": 1}, None, 0.02, relative_shift=5),
    Hypothesis("drop", {"sending_hubs": -1}, 0.012, relative_shift=0.15, fix_response="count"),
    Hypothesis("drop", {"receiving_hubs": -1}, 0.012, relative_shift=0.15, fix_response="count"),
    Hypothesis("drop", {"degree_cap": 0.6}, 0.012, 0.014),
    Hypothesis("drop", {"time_gaps": 1}, 0.008, 0.014, unreported_shift=0.012),
    Hypothesis("drop", {"time_coverage": -1}, 0.012, unreported_shift=0.02),
    Hypothesis("drop", {"time_span": -1}, None, 0.022, unreported_shift=0.018),
    Hypothesis("drop", {"id_gaps": 1}, 0.005, 0.012),
)


def _list_tests(hypothesis: Hypothesis) -> list[FaultTest]:
    """Return the tests of `hypothesis` on the whole graph and on the appended rows."""
    # A score that involves several rows has only one of them among the appended rows.
    appended = {
        NEW_PREFIX + name: max(loading, -1)
        for name, loading in hypothesis.loadings.items()
        if name in APPENDED_NAMES
    }
    floors = zip(
        COMPARISONS, (hypothesis.history, hypothesis.consortium, hypothesis.peers), strict=True
    )
    tests = []
    for (comparison, floor), (prefix, loadings) in product(
        floors, (("", hypothesis.loadings), (NEW_PREFIX, appended))
    ):
        if floor is None or not loadings:
            continue
        has_controls = comparison == "peers" and len(loadings) > 1
        terms = loadings | dict.fromkeys(PROFILE_NAMES[:-1] if has_controls else (), 0.0)
        indices = [NAME_INDEX[name] for name in terms]
        vector = np.array(list(terms.values()), np.float64)
        tests.append(FaultTest(hypothesis, comparison, floor, prefix, indices, vector))
    return tests


TESTS = tuple(test for hypothesis in HYPOTHESES for test in _list_tests(hypothesis))
