"""The faults that a window is tested for, each as a direction in the space of statistics.

Statistics are scaled so that a fault's effect on them is known in advance. A loading is the change
of a statistic per unit of size: `ln(1 + rate)`, or `-ln(1 - rate)` for a drop. A statistic with
loading 0 is a control variate: the fault does not move it, and it varies with the others.
"""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from fedspectra.protocol.signature import FaultKind

Comparison = Literal["consortium", "history"]
_BOTH: tuple[Comparison, ...] = ("consortium", "history")


@dataclass(frozen=True)
class Hypothesis:
    """One fault. It is named after the first statistic of `loadings`."""

    kind: FaultKind
    meaning: str
    loadings: dict[str, float]
    comparisons: tuple[Comparison, ...] = ("consortium",)
    is_seasonal: bool = False
    """Whether an event at all banks, such as a payday, moves its statistics."""
    is_difference: bool = False
    """Whether it compares two windows, and so cannot tell a fault from the fix of another."""
    is_skewed: bool = False
    """Whether healthy banks have a long upper tail of sizes, which a few banks cannot show."""
    routine_size: float = 0.0
    """A size that a few healthy banks always have, which their history can show but the other banks
    cannot. If it is positive, a stream is left to its time slots."""

    @property
    def name(self) -> str:
        return next(iter(self.loadings))


class WindowTest(NamedTuple):
    """One hypothesis under one comparison."""

    hypothesis: Hypothesis
    comparison: Comparison


_DILUTED_AFFINITIES: dict[str, float] = {
    "feature_affinity": -1,
    "feature_affinity.contrast": -1,
    "reciprocity": -1,
    "reciprocity.contrast": -1,
    "pair_recurrence": -1,
    "pair_collision": -2,
}

HYPOTHESES = (
    Hypothesis("duplicate", "Rows repeat an earlier row, with its id.", {"repeated_ids": 1}),
    Hypothesis(
        "duplicate",
        "Rows repeat the accounts, the amount and the timestamp of an earlier row.",
        {"identical_rows": 1},
        is_seasonal=True,
        routine_size=0.03,
    ),
    Hypothesis(
        "duplicate",
        "Rows repeat the accounts and the amount of a row shortly before them.",
        {"near_copies": 1, "identical_rows": 0},
        routine_size=0.03,
    ),
    Hypothesis(
        "duplicate",
        "Too many rows have the accounts and the amount of another row.",
        {"equal_amounts": 1, "near_copies": 1, "far_copies": 1},
        _BOTH,
        is_seasonal=True,
        routine_size=0.03,
    ),
    Hypothesis(
        "duplicate",
        "Too many rows occur exactly twice.",
        {"double_pairs": 0.7},
        is_seasonal=True,
        routine_size=0.03,
    ),
    Hypothesis(
        "phantom",
        "Rows pair a sender with the receiver of an unrelated row.",
        {"partner_affinity": -1.3, **_DILUTED_AFFINITIES},
        _BOTH,
        is_seasonal=True,
        is_skewed=True,
    ),
    Hypothesis(
        "phantom",
        "Rows join accounts that were picked at random.",
        {
            "account_affinity": -0.7,
            "partner_affinity": -0.6,
            "sender_activity": -2,
            "sender_activity.contrast": -1,
            "receiver_activity": -2,
            "receiver_activity.contrast": -1,
            **_DILUTED_AFFINITIES,
        },
        _BOTH,
        is_seasonal=True,
    ),
    Hypothesis(
        "phantom",
        "Rows join accounts that were picked at random.",
        {"account_affinity": -1},
        is_skewed=True,
    ),
    Hypothesis("phantom", "Rows involve none of the bank's accounts.", {"foreign_rows": 0.2}),
    Hypothesis(
        "phantom",
        "New pairs have appeared in a time range that the previous window covered.",
        {"late_rows": 1},
        is_difference=True,
    ),
    Hypothesis(
        "phantom",
        "Too few rows have a pair of the previous window.",
        {"pair_persistence": -1},
        is_seasonal=True,
        is_difference=True,
    ),
    Hypothesis(
        "drop",
        "Rows of the previous window have vanished from a time range that this one covers.",
        {"lost_rows": 1},
        is_difference=True,
    ),
    Hypothesis(
        "drop",
        "Too few of the previous window's pairs recur.",
        {"pair_retention": -1},
        is_seasonal=True,
        is_difference=True,
    ),
    Hypothesis(
        "drop",
        "The rows per account have fallen, unlike at the other banks.",
        {"relative_volume": -1},
        ("history",),
    ),
    Hypothesis(
        "drop",
        "Accounts that should be among the busiest send nothing.",
        {"silent_sender_excess": 1.2},
        is_skewed=True,
    ),
    Hypothesis(
        "drop",
        "A range or a shard of account ids has no rows.",
        {"silent_ids": 1},
        routine_size=0.15,
    ),
    Hypothesis(
        "drop",
        "The busiest accounts differ by less than chance.",
        {"flat_hubs": 4},
        routine_size=0.03,
    ),
    Hypothesis(
        "drop",
        "A time range that should be busy has no rows.",
        {"time_gaps": 1},
        _BOTH,
        routine_size=0.03,
    ),
    Hypothesis(
        "drop",
        "Numbers are missing from the sequence of ids.",
        {"id_gaps": 1},
        _BOTH,
        routine_size=0.03,
    ),
)
TESTS = tuple(
    WindowTest(each, comparison) for each in HYPOTHESES for comparison in each.comparisons
)
