from collections.abc import Iterator
from random import Random

import pytest

from benchmarks.detection.generators.economy import Settings
from fedspectra import weighting
from fedspectra.protocol.evidence import HourRange
from tests.faults.checker.detector.specification import MULTIPLES
from tests.faults.cohorts import create_rounds
from tests.support.faults.documented_weights import (
    create_stream_manifests,
    encode_manifest,
    find_mismatches,
)
from tests.support.weighting.rounds import RANDOM_DROP, Consortium, create_policy


def create_manifests(mode, bank_count, snapshot_count) -> Iterator[dict]:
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
    policy = create_policy()
    random, state = Random(0), weighting.create_initial_state()
    for parent_version, contributions in enumerate(create_rounds(settings)):
        present = [each for each in contributions if random.random() < 0.9]
        absent = [each.client_id for each in contributions if each not in present]
        accepted = [random.choice(present).client_id] if parent_version % 9 == 8 else []
        revoked = absent[:1] if parent_version % 7 == 6 else []
        weights = weighting.weigh_round(present, state, policy, parent_version, accepted, revoked)
        yield encode_manifest(parent_version + 1, policy, accepted, revoked, weights.contributors)
        state = weights.state


@pytest.mark.parametrize(
    ("mode", "bank_count", "snapshot_count"),
    [
        ("sliding", 20, 12),
        ("disjoint", 20, 12),
        ("append", 20, 12),
        pytest.param("append", 4, 6, id="no-center"),
        pytest.param("sliding", 4, 6, id="history-in-place-of-a-center"),
        pytest.param("append", 5, 6, id="minimum-bank-count"),
        pytest.param("sliding", 7, 16, id="few-banks-and-full-history"),
        pytest.param("append", 130, 2, id="many-banks"),
    ],
)
def test_documentation_gives_the_weights_of_real_signatures(mode, bank_count, snapshot_count):
    manifests = list(create_manifests(mode, bank_count, snapshot_count))
    assert list(find_mismatches(manifests)) == []
    flags = {entry["flagged"] for manifest in manifests for entry in manifest["contributors"]}
    assert flags == {False, True}


def test_documentation_gives_the_kind_of_lost_pairs():
    consortium, manifests = Consortium(), []
    lost_pairs = {"pair_retention": -0.3}
    replaced_pairs = lost_pairs | {"pair_persistence": -0.3}
    for changes in ({}, {}, {0: replaced_pairs, 1: lost_pairs | RANDOM_DROP}):
        consortium.ingest_snapshot(changes, {"pair_retention": -0.1, "pair_persistence": -0.1})
        contributors = consortium.run_round()
        manifests += [encode_manifest(consortium.version, consortium.policy, [], [], contributors)]
    assert [each.diagnosis.kind for each in contributors[:2]] == ["phantom", "drop"]
    assert list(find_mismatches(manifests)) == []


def create_feature_change_manifests(seed) -> Iterator[dict]:
    """Banks change their features one by one and back, beside faults of the feature counts."""
    random, consortium = Random(seed), Consortium(12, seed)
    for step in range(16):
        changes = {}
        for index in range(12):
            is_changed = 3 + index // 3 <= step < 13 - index % 2
            changes[index] = {
                "feature_schema": 7 + is_changed,
                "feature_affinity": -0.6 * is_changed,
                "label_separation": 0.8 - 0.7 * is_changed,
                "label_odds": -3,
                "sampled_labels": 400,
                "binary_features": 1 + 2 * is_changed + (random.random() < 0.1),
                "constant_features": 1 - is_changed + (random.random() < 0.1),
                "empty_features": random.random() < 0.3,
            }
        consortium.ingest_snapshot(changes)
        yield encode_manifest(step + 1, consortium.policy, [], [], consortium.run_round())


@pytest.mark.parametrize("seed", range(3))
def test_documentation_gives_the_weights_across_a_change_of_the_features(seed):
    manifests = list(create_feature_change_manifests(seed))
    assert list(find_mismatches(manifests)) == []
    for manifest in manifests:
        for entry in manifest["contributors"]:
            del entry["scores"]["feature_schema"]
    assert any("flagged" in each for each in find_mismatches(manifests))


@pytest.mark.parametrize("seed", range(3))
def test_documentation_gives_the_weights_of_streams(seed):
    manifests = list(create_stream_manifests(seed))
    assert list(find_mismatches(manifests)) == []
    entries = [entry for manifest in manifests for entry in manifest["contributors"]]
    assert len({entry["diagnosis"]["kind"] for entry in entries if entry["flagged"]}) >= 5
    assert any(0.01 < entry["trust"] < 1 and not entry["flagged"] for entry in entries)


@pytest.mark.parametrize("seed", range(3))
def test_suspicions_are_recomputed_from_the_first_state_after_earlier_rules(seed):
    states = {}
    manifests = list(create_stream_manifests(seed, states))
    for manifest in manifests[seed::8]:
        manifest["weighting_rules"] = 2
    assert list(find_mismatches(manifests, states)) == []
    manifests[-1]["contributors"][0]["suspicion"] += 1
    assert any("suspicion" in each for each in find_mismatches(manifests, states))


@pytest.mark.parametrize("ranges", [[(0, 3), (12, 16), (15, 17), (160, 168)], [(0, 168)]])
def test_documentation_gives_the_weights_of_banks_with_closed_hours(ranges):
    closed_hours = tuple(HourRange(*each) for each in ranges)
    manifests = list(create_stream_manifests(0, closed_hours=closed_hours))
    assert list(find_mismatches(manifests)) == []
    for manifest in manifests:
        for entry in manifest["contributors"]:
            del entry["feed"]["closed_hours"]
    assert any("trust" in each for each in find_mismatches(manifests))


def test_omitting_any_term_of_the_threshold_is_a_mismatch(monkeypatch):
    manifests = list(create_manifests("sliding", 10, 6))
    assert list(find_mismatches(manifests)) == []
    for name in MULTIPLES:
        with monkeypatch.context() as patch:
            patch.setitem(MULTIPLES, name, 0)
            assert any(find_mismatches(manifests)), f"term {name} never affects a suspicion"
