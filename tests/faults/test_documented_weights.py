from collections.abc import Iterator
from random import Random

import msgspec
import pytest

from benchmarks.detection.generators.economy import Settings
from fedspectra import weighting
from fedspectra.protocol.policy import WeightingPolicy
from tests.faults.checker.audit import compare_fields
from tests.faults.checker.detector import scores
from tests.faults.checker.weights import WeightModel
from tests.faults.cluster import create_policy
from tests.faults.cohorts import create_rounds


def create_manifests(mode, bank_count, snapshot_count, **weighting_settings) -> Iterator[dict]:
    """Banks are absent, join late, are revoked, and have their baselines accepted."""
    settings = Settings(
        bank_count=bank_count,
        snapshot_count=snapshot_count,
        account_count_range=(500, 1500),
        mode=mode,
        append_fraction=0.1,
        corrupted_fraction=0.3,
        fault_rates=(0.2, 0.5),
    )
    policy = msgspec.structs.replace(
        create_policy(), weighting=WeightingPolicy(**weighting_settings)
    )
    random, state = Random(0), weighting.create_initial_state()
    for parent_version, contributions in enumerate(create_rounds(settings)):
        present = [each for each in contributions if random.random() < 0.9]
        absent = [each.client_id for each in contributions if each not in present]
        accepted = [random.choice(present).client_id] if parent_version % 9 == 8 else []
        revoked = absent[:1] if parent_version % 7 == 6 else []
        weights = weighting.weigh_round(present, state, policy, parent_version, accepted, revoked)
        yield msgspec.to_builtins(
            {
                "version": parent_version + 1,
                "policy": policy,
                "accepted_baselines": accepted,
                "revoked_clients": revoked,
                "contributors": weights.contributors,
            }
        )
        state = weights.state


def find_mismatches(manifests) -> Iterator[str]:
    model = WeightModel()
    for manifest in manifests:
        expectations = model.compute_weights(manifest)
        for entry, expected in zip(manifest["contributors"], expectations, strict=True):
            yield from compare_fields(entry, expected)


@pytest.mark.parametrize(
    ("mode", "bank_count", "snapshot_count"),
    [
        ("sliding", 20, 12),
        ("disjoint", 20, 12),
        ("append", 20, 12),
        pytest.param("append", 4, 6, id="no-center-and-too-few-peers"),
        pytest.param("append", 5, 6, id="minimum-peer-count"),
        pytest.param("sliding", 7, 16, id="few-banks-and-minimum-volatility-gain"),
        pytest.param("append", 130, 2, id="maximum-peer-count"),
    ],
)
def test_documentation_gives_the_weights_of_real_signatures(mode, bank_count, snapshot_count):
    manifests = list(create_manifests(mode, bank_count, snapshot_count))
    assert list(find_mismatches(manifests)) == []
    flags = {entry["flagged"] for manifest in manifests for entry in manifest["contributors"]}
    assert flags == {False, True}


def test_documentation_gives_the_weights_after_a_lasting_change():
    manifests = create_manifests("sliding", 20, 8, rebaseline_snapshots=2)
    assert list(find_mismatches(manifests)) == []


def test_omitting_any_cause_of_the_allowance_is_a_mismatch(monkeypatch):
    manifests = list(create_manifests("append", 10, 6))
    assert list(find_mismatches(manifests)) == []
    documented = scores.COEFFICIENTS
    for cause_index in range(len(documented)):
        coefficients = documented.copy()
        coefficients[cause_index] = 0
        monkeypatch.setattr(scores, "COEFFICIENTS", coefficients)
        assert any(find_mismatches(manifests)), f"cause {cause_index} never affects a suspicion"
