"""An acceptance covers the accepted change, and no other fault in an offline bank's backlog."""

import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.weighting.rounds import create_contribution, create_policy


@pytest.mark.parametrize(
    ("later_name", "expected"),
    [
        ("new_pairs", []),
        ("scaled_amounts", ["amount_scale"]),
        ("id_gaps", ["drop"]),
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


@pytest.mark.parametrize(
    ("accepted_name", "drop_name", "first_hour", "expected"),
    [
        ("new_pairs", "thinning", 1, []),
        ("new_pairs", "thinning", 2, ["drop"]),
        ("new_pairs", "thinning", 5, ["drop"]),
        ("identical_rows", "silent_accounts", 1, []),
        ("identical_rows", "silent_accounts", 2, ["drop"]),
        ("new_pairs", "silent_accounts", 3, []),
        ("reversed_pairs", "silent_accounts", 3, []),
        ("reversed_pairs", "silent_banks", 3, []),
    ],
)
def test_drop_in_a_backlog_is_accepted_only_if_it_can_be_a_side_effect(
    accepted_name, drop_name, first_hour, expected
):
    def create_interval(hour):
        scores = {accepted_name: Score(6.0, rate=0.5)}
        scores |= {drop_name: Score(6.0, rate=0.5)} if hour >= first_hour else {}
        times = {"start_time": 10**6 + 3600 * hour, "end_time": 10**6 + 3600 * (hour + 1)}
        return Interval(token=str(hour), snapshot=1, weight=12, scores=scores, **times)

    state = create_initial_state()
    for version, hours in enumerate([range(1), range(8)]):
        evidence = {"stream": Evidence(intervals=tuple(map(create_interval, hours)))}
        updates = [create_contribution("a", base_version=version, evidence=evidence)]
        weights = weigh_round(updates, state, create_policy(), version, ["a"] * version)
        state = weights.state
    accepted, *later = weights.contributors[0].incidents
    assert accepted.is_accepted and [each.kind for each in later] == expected


def test_accepted_change_that_runs_five_hours_a_day_opens_no_incident_in_a_backlog():
    """An incident that closes within the backlog cannot be accepted, and deletes examples."""

    def create_interval(hour):
        scores = {"scaled_amounts": Score(6.0, rate=0.5) if hour % 24 < 5 else Score(0.0)}
        times = {"start_time": 10**6 + 3600 * hour, "end_time": 10**6 + 3600 * (hour + 1)}
        return Interval(token=str(hour), snapshot=1, weight=12, scores=scores, **times)

    state = create_initial_state()
    for version, hours in enumerate([[0], [*range(9), *range(23, 32)]]):
        evidence = {"stream": Evidence(intervals=tuple(map(create_interval, hours)))}
        updates = [create_contribution("a", base_version=version, evidence=evidence)]
        weights = weigh_round(updates, state, create_policy(), version, ["a"] * version)
        state = weights.state
    assert [each.is_accepted for each in weights.contributors[0].incidents] == [True]


@pytest.mark.xfail(
    reason="the whole backlog loses the scores of the accepted kind",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize(
    ("accepted_name", "later_name", "expected"),
    [("thinning", "id_gaps", "drop"), ("scaled_amounts", "scaled_amounts", "amount_scale")],
)
def test_backlog_opens_an_incident_of_the_accepted_kind_after_healthy_hours(
    accepted_name, later_name, expected
):
    def create_interval(hour):
        scores = {name: Score(0.0) for name in (accepted_name, later_name)}
        if not 2 <= hour < 8:
            scores[accepted_name if hour < 2 else later_name] = Score(6.0, rate=0.5)
        times = {"start_time": 10**6 + 3600 * hour, "end_time": 10**6 + 3600 * (hour + 1)}
        return Interval(token=str(hour), snapshot=1, weight=12, scores=scores, **times)

    state = create_initial_state()
    for version, hours in enumerate([range(1), range(12)]):
        evidence = {"stream": Evidence(intervals=tuple(map(create_interval, hours)))}
        updates = [create_contribution("a", base_version=version, evidence=evidence)]
        weights = weigh_round(updates, state, create_policy(), version, ["a"] * version)
        state = weights.state
    accepted, *later = weights.contributors[0].incidents
    if not (accepted.is_accepted and accepted.kind == expected):
        pytest.fail(f"the first incident is {accepted}, expected an accepted {expected}")
    assert [each.kind for each in later] == [expected]
