"""The faults that the detector tests for, each as a direction in the space of statistics.

Statistics are scaled so that a fault's effect on them is known in advance. A loading is the change
of a statistic per unit of size: `ln(1 + rate)`, or `-ln(1 - rate)` for a drop.
"""

from dataclasses import dataclass
from typing import Literal, NamedTuple, get_args

from fedspectra.protocol.signature import (
    FaultKind,
)

Comparison = Literal["history", "consortium", "peers"]
"""A statistic is compared with the bank's past, with all banks, or with the most similar banks."""
COMPARISONS: tuple[Comparison, ...] = get_args(Comparison)
FixResponse = Literal["plain", "reversible", "count", "difference"]
"""How a test responds to the fix of a fault.

A `reversible` one turns negative. A `count` of rows falls when wrong rows are removed. A
`difference` between two snapshots cannot tell which of them is the wrong one.
"""


class Margin(NamedTuple):
    """What a test allows for without a fault. `benchmarks.detection.tuning` fits it."""

    scale: float
    """Multiple of the standard deviation that the other banks show; heavy tails need more."""
    floor: float
    """The least standard deviation of the size."""


@dataclass(frozen=True)
class Hypothesis:
    """One fault, and the comparisons that test for it."""

    kind: FaultKind
    loadings: dict[str, float]
    history: Margin | None = None
    consortium: Margin | None = None
    peers: Margin | None = None
    unreported_shift: float = 0.0
    """Standard deviation of a consortium-wide shift that the others have not reported yet."""
    fix_response: FixResponse = "plain"


_WRONG_PARTNERS: dict[str, float] = {
    "pair_recurrence": -1,
    "pair_collision": -2,
    "reciprocity": -1,
    "feature_affinity": -1,
    "partner_affinity": -1.3,
    "reciprocity.contrast": -1,
    "feature_affinity.contrast": -1,
}
_UNIFORM_PARTNERS = _WRONG_PARTNERS | {
    "partner_affinity": -0.6,
    "account_affinity": -0.7,
    "sender_activity": -2,
    "receiver_activity": -2,
    "sender_activity.contrast": -1,
    "receiver_activity.contrast": -1,
}

HYPOTHESES = (
    Hypothesis(
        "duplicate",
        {"repeated_ids": 1},
        history=Margin(3.2, 0.014),
        consortium=Margin(2.1, 0.005),
        fix_response="reversible",
    ),
    Hypothesis(
        "duplicate",
        {"identical_rows": 1},
        history=Margin(2.5, 0.011),
        consortium=Margin(0.7, 0.008),
        unreported_shift=0.006,
    ),
    Hypothesis("duplicate", {"near_copies": 1}, consortium=Margin(10.2, 0.01)),
    Hypothesis(
        "duplicate",
        {"near_copies": 1, "far_copies": 1, "equal_amounts": 1},
        history=Margin(1.1, 0.004),
        unreported_shift=0.009,
        fix_response="reversible",
    ),
    Hypothesis(
        "duplicate",
        {"double_pairs": 0.7},
        history=Margin(1.0, 0.008),
        consortium=Margin(1.3, 0.011),
        unreported_shift=0.03,
        fix_response="reversible",
    ),
    Hypothesis(
        "duplicate",
        {"equal_amounts": 1, "near_copies": 1, "far_copies": 1, "double_pairs": 0.7},
        peers=Margin(0.9, 0.008),
    ),
    Hypothesis(
        "phantom",
        _WRONG_PARTNERS,
        history=Margin(0.9, 0.005),
        peers=Margin(1.4, 0.007),
        unreported_shift=0.01,
        fix_response="reversible",
    ),
    Hypothesis(
        "phantom",
        _UNIFORM_PARTNERS,
        history=Margin(0.8, 0.006),
        peers=Margin(1.0, 0.006),
        unreported_shift=0.01,
        fix_response="reversible",
    ),
    Hypothesis(
        "phantom",
        {"account_affinity": -1},
        history=Margin(1.4, 0.01),
        peers=Margin(2.4, 0.012),
        fix_response="reversible",
    ),
    Hypothesis(
        "phantom", {"foreign_rows": 0.2}, history=Margin(1.8, 0.01), consortium=Margin(0.7, 0.003)
    ),
    Hypothesis(
        "phantom",
        {"late_rows": 1},
        history=Margin(2.9, 0.015),
        consortium=Margin(2.0, 0.007),
        fix_response="difference",
    ),
    Hypothesis(
        "phantom",
        {"pair_persistence": -1},
        peers=Margin(2.3, 0.01),
        unreported_shift=0.01,
        fix_response="difference",
    ),
    Hypothesis(
        "drop",
        {"lost_rows": 1},
        history=Margin(2.6, 0.01),
        consortium=Margin(1.5, 0.004),
        fix_response="difference",
    ),
    Hypothesis(
        "drop",
        {"pair_retention": -1},
        consortium=Margin(2.0, 0.006),
        peers=Margin(3.6, 0.016),
        unreported_shift=0.007,
        fix_response="difference",
    ),
    Hypothesis(
        "drop", {"silenced_senders": 1}, history=Margin(4.2, 0.015), fix_response="difference"
    ),
    Hypothesis(
        "drop", {"volume": -1}, history=Margin(0.7, 0.009), unreported_shift=1, fix_response="count"
    ),
    Hypothesis(
        "drop",
        {"new.growth": -1},
        history=Margin(0.8, 0.011),
        unreported_shift=1,
        fix_response="count",
    ),
    Hypothesis(
        "drop",
        {"silent_senders": 1.2},
        history=Margin(0.9, 0.006),
        unreported_shift=0.022,
        fix_response="count",
    ),
    Hypothesis("drop", {"silent_sender_excess": 1.2}, peers=Margin(1.2, 0.007)),
    Hypothesis("drop", {"silent_receiver_excess": 1.2}, peers=Margin(2.2, 0.015)),
    Hypothesis("drop", {"silent_ids": 1}, history=Margin(3.2, 0.017), consortium=Margin(3.2, 0.01)),
    Hypothesis("drop", {"isolated_accounts": 1}, consortium=Margin(9.0, 0.009)),
    Hypothesis(
        "drop",
        {"degree_cap": 0.6},
        history=Margin(3.2, 0.018),
        consortium=Margin(1.9, 0.009),
        unreported_shift=0.006,
    ),
    Hypothesis("drop", {"flat_hubs": 4}, history=Margin(3.1, 0.031), consortium=Margin(2.7, 0.012)),
    Hypothesis("drop", {"time_gaps": 1}, history=Margin(2.8, 0.012), consortium=Margin(1.8, 0.005)),
    Hypothesis("drop", {"time_coverage": -1}, history=Margin(1.5, 0.007)),
    Hypothesis("drop", {"time_span": -1}, consortium=Margin(1.6, 0.044)),
    Hypothesis("drop", {"id_gaps": 1}, history=Margin(1.1, 0.007), consortium=Margin(1.4, 0.004)),
)
