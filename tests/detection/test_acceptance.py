"""An acceptance covers the accepted change, and no other fault in an offline bank's backlog."""

import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.faults.documented_weights import encode_manifest, find_mismatches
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


def run_backlog(accepted_name, later_name, pause_score, pause_hours):
    """Return the kinds that a backlog opens, whose change pauses from its third hour on."""

    def create_interval(hour):
        scores = {name: Score(0.0) for name in (accepted_name, later_name)}
        if 2 <= hour < 2 + pause_hours:
            scores = {accepted_name: pause_score} if pause_score else {}
        else:
            scores[accepted_name if hour < 2 else later_name] = Score(6.0, rate=0.5)
        times = {"start_time": 10**6 + 3600 * hour, "end_time": 10**6 + 3600 * (hour + 1)}
        return Interval(token=str(hour), snapshot=1, weight=12, scores=scores, **times)

    state, policy, manifests = create_initial_state(), create_policy(), []
    for version, hours in enumerate([range(1), range(12)]):
        evidence = {"stream": Evidence(intervals=tuple(map(create_interval, hours)))}
        updates = [create_contribution("a", base_version=version, evidence=evidence)]
        weights = weigh_round(updates, state, policy, version, accepted_ids := ["a"] * version)
        manifests.append(
            encode_manifest(version + 1, policy, accepted_ids, [], weights.contributors)
        )
        state = weights.state
    assert list(find_mismatches(manifests)) == []
    accepted, *later = weights.contributors[0].incidents
    assert accepted.is_accepted and accepted_name in accepted.evidence
    return [each.kind for each in later]


@pytest.mark.parametrize("pause_hours", [3, 6])
@pytest.mark.parametrize(
    ("accepted_name", "later_name", "expected"),
    [
        ("thinning", "id_gaps", "drop"),
        ("scaled_amounts", "scaled_amounts", "amount_scale"),
        ("reversed_pairs", "silent_accounts", "drop"),
    ],
)
def test_backlog_opens_any_incident_after_three_healthy_hours(
    accepted_name, later_name, expected, pause_hours
):
    assert run_backlog(accepted_name, later_name, Score(0.0), pause_hours) == [expected]


@pytest.mark.parametrize(
    ("pause_score", "pause_hours"),
    [
        pytest.param(Score(0.0), 2, id="short"),
        pytest.param(None, 6, id="unscored"),
        pytest.param(Score(0.0, 0.5), 6, id="few-rows"),
        pytest.param(Score(1.0, 0.125), 6, id="weaker"),
    ],
)
def test_accepted_change_opens_no_incident_after_a_pause(pause_score, pause_hours):
    assert run_backlog("new_pairs", "new_pairs", pause_score, pause_hours) == []


def test_accepted_change_that_continues_in_another_statistic_opens_no_incident():
    assert run_backlog("thinning", "id_gaps", None, 0) == []


@pytest.mark.xfail(
    reason="an intermittent change can pause for as long",
    raises=AssertionError,
    strict=True,
)
def test_backlog_opens_an_incident_of_the_accepted_kind_after_one_healthy_hour():
    assert run_backlog("thinning", "id_gaps", Score(0.0), 1) == ["drop"]
