"""The operator's recoveries in docs/guarantees.md from a round that waits for training."""

import msgspec
import pytest

from fedspectra.coordinator.pipeline import acceptor
from tests.coordinator.restore.steps import open_operator
from tests.coordinator.test_untrained_updates import run_banks, set_training
from tests.polling import wait_until


@pytest.fixture(autouse=True)
def shorten_deferral(monkeypatch):
    monkeypatch.setattr(acceptor, "DEFERRAL_TIMEOUT", 0.2)


async def wait_for_deferrals(cluster, count):
    await wait_until(lambda: len(cluster.replicas[0].state.deferrals) >= count)


async def wait_for_training(cluster, version):
    """Return once a training version after `version` has committed."""
    await wait_until(lambda: cluster.replicas[0].state.version > version)
    assert (await cluster.wait_for_manifest(version + 1)).origin == "training"


async def test_one_contributor_ends_the_wait_for_a_second_bank_with_labels(tmp_path):
    results = ["trained", "unlabelled", "unlabelled"]
    async with run_banks(tmp_path, results) as (cluster, _), open_operator(cluster) as operator:
        await wait_until(lambda: cluster.replicas[0].state.deferrals)
        policy = cluster.replicas[0].chain.latest.policy
        rounds = msgspec.structs.replace(policy.rounds, min_contributors=1)
        assert await operator.set_policy(msgspec.structs.replace(policy, rounds=rounds)) == 1
        await wait_for_training(cluster, 1)


async def test_rollback_ends_the_wait_after_a_diverged_model(tmp_path):
    results = ["trained"] * 3
    async with run_banks(tmp_path, results) as (cluster, banks), open_operator(cluster) as operator:
        await cluster.wait_for_manifest(1)
        for bank in banks:
            set_training(bank, "failed")
        await wait_for_deferrals(cluster, 2)
        version = await operator.roll_back(0)
        await wait_until(lambda: any(bank.versions[-1].version == version for bank in banks))
        for bank in banks:
            set_training(bank, "trained")
        await wait_for_training(cluster, version)
