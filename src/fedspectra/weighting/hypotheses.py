"""The faults that the detector tests for, each as a direction in the space of statistics.

Statistics are scaled so that a fault's effect on them is known in advance. A loading is the change
of a statistic per unit of `ln(observed rows / true rows)`, or of its inverse for a drop.
"""

from dataclasses import dataclass, replace

from fedspectra.protocol.signature import NEW_PREFIX, ROW_NAMES, FaultKind


@dataclass(frozen=True)
class Hypothesis:
    """One fault. A statistic with loading 0 is a control, which the fault leaves unchanged."""

    kind: FaultKind
    loadings: dict[str, float]
    peer_floor: float = 0.01
    """Least standard deviation of the estimate against peers: smaller faults are ignored."""
    history_floor: float = 0.007
    volume_sensitivity: float = 0.0
    """Standard deviation of the estimate that a unit change of `volume` causes by itself."""
    is_zero_when_healthy: bool = False
    """Whether the statistics can be compared with 0 while no peer has reported them."""
    needs_peer_confirmation: bool = False
    """Whether a consortium-wide event looks the same, so that peers must report first."""


_GRAPH_HYPOTHESES = (
    Hypothesis("duplicate", {"repeated_ids": 1}, 0.004, 0.004, is_zero_when_healthy=True),
    Hypothesis("duplicate", {"identical_rows": 1}, volume_sensitivity=0.05),
    Hypothesis("duplicate", {"near_copies": 1}, volume_sensitivity=0.05),
    Hypothesis("duplicate", {"far_copies": 1}, volume_sensitivity=0.1),
    Hypothesis("duplicate", {"equal_amounts": 1}, volume_sensitivity=0.15),
    Hypothesis(
        "phantom",
        {
            "pair_recurrence": -1,
            "pair_collision": -2,
            "reciprocity": -1,
            "feature_affinity": -1,
            "amount_affinity": -1,
        },
        volume_sensitivity=0.15,
    ),
    Hypothesis("drop", {"volume": -1}, 0.05, 0.01, needs_peer_confirmation=True),
    Hypothesis("drop", {"silent_senders": 1}, needs_peer_confirmation=True),
    Hypothesis("drop", {"degree_cap": 1}),
    Hypothesis("drop", {"time_gaps": 1}, needs_peer_confirmation=True),
    Hypothesis("drop", {"time_coverage": -1}, 0.02, needs_peer_confirmation=True),
    Hypothesis("drop", {"id_gaps": 1}),
)

HYPOTHESES = _GRAPH_HYPOTHESES + tuple(
    replace(
        hypothesis,
        loadings={NEW_PREFIX + name: loading for name, loading in hypothesis.loadings.items()},
    )
    for hypothesis in _GRAPH_HYPOTHESES
    if set(hypothesis.loadings) <= set(ROW_NAMES)
)
