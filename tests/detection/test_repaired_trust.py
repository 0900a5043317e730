"""Comparisons that count copies as extra rows leave the trust that a repair has earned."""

import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.weighting.rounds import create_contribution, create_policy


@pytest.mark.parametrize(("name", "expected"), [("source_surplus", 0.5), ("source_deficit", 0.01)])
def test_only_a_second_fault_cancels_a_complete_repair(name, expected):
    def create_evidence(statistic):
        scores = {statistic: Score(6.0, rate=0.2)}
        return Evidence(intervals=(Interval(token="1", snapshot=1, weight=3, scores=scores),))

    contribution = create_contribution(
        "a",
        evidence={
            "stream": create_evidence("repeated_ids"),
            "source_totals": create_evidence(name),
        },
        repaired_scores={"unrepaired_share": 0.0},
    )
    (entry,) = weigh_round([contribution], create_initial_state(), create_policy(), 0).contributors
    assert (entry.diagnosis.kind, entry.trust) == ("duplicate", expected)
