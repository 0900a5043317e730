from random import Random

import msgspec
import pytest

from benchmarks.detection.generators.economy import Settings
from fedspectra import weighting
from tests.faults.checker.audit import compare_fields
from tests.faults.checker.weights import WeightModel
from tests.faults.cluster import create_policy
from tests.faults.cohorts import create_rounds


@pytest.mark.parametrize("mode", ["sliding", "disjoint", "append"])
def test_documentation_gives_the_weights_of_real_signatures(mode):
    """Banks are absent, join late, are revoked, and have their baselines accepted."""
    settings = Settings(
        bank_count=20,
        snapshot_count=12,
        account_count_range=(500, 1500),
        mode=mode,
        append_fraction=0.1,
        corrupted_fraction=0.3,
        fault_rates=(0.2, 0.5),
    )
    policy, random, model = create_policy(), Random(0), WeightModel()
    state, flags = weighting.create_initial_state(), set()
    for parent_version, contributions in enumerate(create_rounds(settings)):
        present = [each for each in contributions if random.random() < 0.9]
        absent = [each.client_id for each in contributions if each not in present]
        accepted = [random.choice(present).client_id] if parent_version % 9 == 8 else []
        revoked = absent[:1] if parent_version % 7 == 6 else []
        weights = weighting.weigh_round(present, state, policy, parent_version, accepted, revoked)
        manifest = msgspec.to_builtins(
            {
                "version": parent_version + 1,
                "policy": policy,
                "accepted_baselines": accepted,
                "revoked_clients": revoked,
                "contributors": weights.contributors,
            }
        )
        expectations = model.compute_weights(manifest)
        for entry, expected in zip(manifest["contributors"], expectations, strict=True):
            assert list(compare_fields(entry, expected)) == []
            flags.add(entry["flagged"])
        state = weights.state
    assert flags == {False, True}
