import math

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.detection.encoding import decode_state
from fedspectra.protocol.signature import MAX_SCORE, SIGNATURE_NAMES
from fedspectra.weighting import RoundWeigher, create_initial_state, weigh_round
from fedspectra.weighting.weights import ScoredContribution
from tests.support.weighting.rounds import (
    PHANTOMS,
    REPLAY,
    Consortium,
    create_contribution,
    create_policy,
)

SCORES = st.dictionaries(
    st.sampled_from(SIGNATURE_NAMES),
    st.floats(-MAX_SCORE, MAX_SCORE) | st.floats(-1, 1),
    max_size=40,
).map(lambda scores: {"degree_laplacian": 1.0} | scores)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(st.lists(st.lists(SCORES, min_size=1, max_size=7), min_size=1, max_size=3))
def test_any_valid_scores_give_positive_weights_that_sum_to_one(rounds):
    detector_state = create_initial_state()
    for version, signatures in enumerate(rounds):
        contributions = [
            create_contribution(f"bank-{index}", scores, snapshot_id=str(version))
            for index, scores in enumerate(signatures)
        ]
        result = weigh_round(contributions, detector_state, create_policy(), version)
        detector_state = result.state
        assert all(each.weight > 0 for each in result.contributors)
        assert all(0 <= each.suspicion < math.inf for each in result.contributors)
        assert math.fsum(each.weight for each in result.contributors) == pytest.approx(1)


@settings(derandomize=True, deadline=None, max_examples=25)
@given(st.lists(st.integers(0, 29), min_size=1, unique=True), st.integers(1, 3))
def test_decision_is_bit_identical_for_any_subset_of_contributors(indices, history_length):
    consortium = Consortium()
    consortium.run_snapshots(history_length)
    consortium.ingest_snapshot({0: PHANTOMS, 1: REPLAY})
    contributions = consortium.list_contributions()
    arguments = consortium.state, consortium.policy, consortium.version
    everyone = weigh_round(contributions, *arguments).contributors
    subset = weigh_round([contributions[index] for index in indices], *arguments).contributors
    for index, each in zip(indices, subset, strict=True):
        expected = everyone[index]
        assert (each.suspicion, each.trust) == (expected.suspicion, expected.trust)
        assert each.diagnosis == expected.diagnosis


@settings(derandomize=True, deadline=None, max_examples=25)
@given(
    st.lists(st.lists(st.integers(0, 29), unique=True), max_size=4),
    st.sets(st.integers(0, 3)),
    st.integers(0, 3),
)
def test_result_does_not_depend_on_the_batches_scored_in_advance(batches, accepted, history_length):
    consortium = Consortium()
    consortium.run_snapshots(history_length)
    superseded = consortium.list_contributions()[:5]
    consortium.ingest_snapshot({0: PHANTOMS, 1: REPLAY})
    contributions = consortium.list_contributions()
    accepted_ids = [consortium.client_ids[index] for index in accepted]
    arguments = consortium.state, consortium.policy, consortium.version
    weigher = RoundWeigher(*arguments)
    weigher.add_scores(weigher.score_contributions(superseded))
    for batch in batches:
        content = msgspec.json.encode(
            weigher.score_contributions([contributions[i] for i in batch])
        )
        weigher.add_scores(msgspec.json.decode(content, type=list[ScoredContribution]))
    expected = weigh_round(contributions[:25], *arguments, accepted_ids)
    result = weigher.weigh_contributions(contributions[:25], accepted_ids)
    assert (result.contributors, result.state) == (expected.contributors, expected.state)


def test_state_does_not_depend_on_the_order_of_contributions():
    forward, backward = Consortium(), Consortium()
    for _ in range(3):
        forward.ingest_snapshot()
        backward.ingest_snapshot()
        forward.run_round()
        backward.run_round(backward.list_contributions()[::-1])
    assert forward.state == backward.state


def test_weight_is_proportional_to_root_of_accounts_and_staleness_discount():
    contributions = [
        create_contribution("fresh", account_count=100, base_version=3),
        create_contribution("late", account_count=3600, base_version=0),
    ]
    fresh, late = weigh_round(
        contributions, create_initial_state(), create_policy(), 3, absent_account_counts=[3600] * 5
    ).contributors
    assert (fresh.weight, late.weight, late.staleness_discount) == (0.25, 0.75, 0.5)


def test_flagged_bank_with_most_of_the_data_keeps_under_a_tenth_of_its_share():
    contributions = [
        create_contribution(
            "large",
            {"degree_laplacian": 1, "accounts": 9, "repeated_ids": 0.2, "sampled_rows": 1e4},
            account_count=8000,
        ),
        create_contribution("small", account_count=2000),
    ]
    policy = create_policy(max_size_share=1.0)
    large, _ = weigh_round(contributions, create_initial_state(), policy, 0).contributors
    assert large.flagged
    assert large.weight < 0.1 * 0.8


def test_clip_bound_comes_from_the_parent_and_ignores_zero_norms():
    def weigh_norms(norms, parent_state, version):
        contributions = [
            create_contribution(f"bank-{index}", update_norm=norm)
            for index, norm in enumerate(norms)
        ]
        return weigh_round(contributions, parent_state, create_policy(), version)

    first = weigh_norms([0, 0, 0, 1, 2, 12], create_initial_state(), 0)
    assert [each.clip_factor for each in first.contributors] == [1, 1, 1, 1, 1, 0.5]
    second = weigh_norms([24] * 6, first.state, 1)
    assert {each.clip_factor for each in second.contributors} == {0.25}


def test_fedavg_weighs_by_accounts_alone():
    contributions = [
        create_contribution(
            "a", {"degree_laplacian": 1, "accounts": 9, "repeated_ids": 1}, account_count=300
        ),
        create_contribution("b", account_count=100),
    ]
    result = weigh_round(
        contributions, create_initial_state(), create_policy(aggregation="fedavg"), 0
    )
    assert [each.weight for each in result.contributors] == [0.75, 0.25]


def test_fedsdr_is_the_softmax_of_the_scaled_distance_from_the_weighted_mean():
    contributions = [
        create_contribution("a", {"degree_laplacian": 10.0}, account_count=300),
        create_contribution("b", {"degree_laplacian": 50.0}, account_count=100),
    ]
    result = weigh_round(
        contributions, create_initial_state(), create_policy(aggregation="fedsdr"), 0
    )
    masses = [math.exp(-1 / 3), math.exp(-1)]
    expected = [mass / sum(masses) for mass in masses]
    assert [each.weight for each in result.contributors] == pytest.approx(expected)


def test_revoked_bank_leaves_the_state():
    consortium = Consortium()
    consortium.run_snapshots(1)
    consortium.run_round(consortium.list_contributions()[1:], revoked_clients=["bank-00"])
    assert list(decode_state(consortium.state).banks) == consortium.client_ids[1:]
