"""The clip bound follows the latest norms, under whichever aggregation they were sent."""

from fedspectra.weighting import create_initial_state, weigh_round
from tests.support.weighting.rounds import create_contribution, create_policy


def test_norms_of_a_baseline_round_set_the_next_clip_bound():
    state = create_initial_state()
    for version, (aggregation, norm) in enumerate(
        [("fidelity", 1), ("fedavg", 10), ("fidelity", 10)]
    ):
        updates = [create_contribution(i, base_version=version, update_norm=norm) for i in "abc"]
        weights = weigh_round(updates, state, create_policy(aggregation=aggregation), version)
        state = weights.state
    assert [each.clip_factor for each in weights.contributors] == [1, 1, 1]
