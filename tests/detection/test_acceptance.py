"""An acceptance covers the accepted change, and no other fault in an offline bank's backlog."""

import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.weighting.rounds import create_contribution, create_policy

MAY_BE_SIDE_EFFECT = pytest.mark.xfail(
    reason="a later drop is accepted too, since it can be a side effect of the change", strict=True
)


@pytest.mark.parametrize(
    ("later_name", "expected"),
    [
        ("new_pairs", []),
        ("scaled_amounts", ["amount_scale"]),
        pytest.param("id_gaps", ["drop"], marks=MAY_BE_SIDE_EFFECT),
    ],
)
def test_backlog_opens_only_an_incident_of_an_unrelated_kind(later_name, expected):
    state = create_initial_state()
    for version, name in enumerate(["new_pairs", later_name]):
        scores = {name: Score(6.0, rate=0.5)}
        interval = Interval(token=str(version), snapshot=1, weight=12, scores=scores)
        evidence = {"stream": Evidence(intervals=(interval,))}
        updates = [create_contribution("a", base_version=version, evidence=evidence)]
        weights = weigh_round(updates, state, create_policy(), version, ["a"] * version)
        state = weights.state
    accepted, *later = weights.contributors[0].incidents
    assert accepted.is_accepted and [each.kind for each in later] == expected
