"""The operator's recoveries in docs/guarantees.md from a round that waits for training."""

import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from fedspectra.coordinator.pipeline import acceptor
from fedspectra.coordinator.rounds.state import create_sealed_head
from tests.support.client.participant import Bank, count_updates
from tests.support.coordinator.cluster import Cluster, encode_update
from tests.support.coordinator.restore.steps import open_operator
from tests.support.coordinator.unlabelled_race import submit_update
from tests.support.coordinator.untrained_updates import PARAMETERS, run_banks, set_training
from tests.support.polling import wait_until


@pytest.fixture(autouse=True)
def shorten_deferral(monkeypatch):
    monkeypatch.setattr(acceptor, "DEFERRAL_TIMEOUT", 0.2)


async def wait_for_deferrals(cluster, count):
    await wait_until(lambda: len(cluster.replicas[0].state.deferrals) >= count)


async def wait_for_training(cluster, version):
    """Return once a training version after `version` has committed."""
    await wait_until(lambda: cluster.replicas[0].state.version > version)
    assert (await cluster.wait_for_manifest(version + 1)).origin == "training"


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_one_contributor_ends_the_wait_for_a_second_bank_with_labels(tmp_path, replica_count):
    results = ["trained", "unlabelled", "unlabelled"]
    async with (
        run_banks(tmp_path, results, replica_count) as (cluster, _),
        open_operator(cluster) as operator,
    ):
        await wait_until(lambda: cluster.replicas[0].state.deferrals)
        policy = cluster.replicas[0].chain.latest.policy
        rounds = msgspec.structs.replace(policy.rounds, min_contributors=1)
        assert await operator.set_policy(msgspec.structs.replace(policy, rounds=rounds)) == 1
        await wait_for_training(cluster, 1)


@pytest.mark.parametrize(("replica_count", "failed_count"), [(3, 1), (3, 2), (3, 3), (5, 3)])
async def test_rollback_ends_the_wait_after_a_diverged_model(
    tmp_path, monkeypatch, replica_count, failed_count
):
    """Training fails from version 1 on at `failed_count` banks. Round 2 accepts the others."""
    failed_banks = {f"bank-{index}" for index in range(failed_count)}
    produce_update = Bank.produce_update

    async def produce_diverging_update(bank, base):
        has_failed = base.version >= 1 and bank.state_directory.name in failed_banks
        set_training(bank, "failed" if has_failed else "trained")
        return await produce_update(bank, base)

    monkeypatch.setattr(Bank, "produce_update", produce_diverging_update)
    results = ["trained"] * 3
    async with (
        run_banks(tmp_path, results, replica_count) as (cluster, banks),
        open_operator(cluster) as operator,
    ):
        await cluster.wait_for_manifest(1)
        await wait_for_deferrals(cluster, failed_count)
        await wait_until(lambda: count_updates(cluster) == 3 - failed_count)
        state = cluster.replicas[0].state
        assert (state.version, state.deferrals) == (1, dict.fromkeys(failed_banks, "failed"))
        version = await operator.roll_back(0)
        await wait_until(lambda: any(bank.versions[-1].version == version for bank in banks))
        failed_banks.clear()
        await wait_for_training(cluster, version)


@pytest.mark.parametrize(
    ("result", "has_missed_round", "expected_statuses"),
    [
        ("failed", False, [409, 409]),
        ("failed", True, [503, 409]),
        ("unlabelled", False, [409, 409]),
        ("unlabelled", True, [503, 503]),
    ],
)
async def test_new_policy_makes_a_bank_with_a_held_update_train_again(
    tmp_path, result, has_missed_round, expected_statuses
):
    async def send_held_update():
        set_training(bank := SimpleNamespace(), result)
        body = encode_update("d", int(not has_missed_round), bank.update)
        return (await cluster.request_replica(0, "d", "POST", "/v1/updates", body)).status

    options = {"min_contributors": 3, "round_deadline": 3600.0}
    cluster = Cluster(tmp_path, dict.fromkeys("abcd", 1), 1, options, PARAMETERS)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(cluster.close)
        await cluster.start_replicas(0)
        for client_id in "abc":
            await submit_update(cluster, client_id, "trained")
        operator = await stack.enter_async_context(open_operator(cluster))
        await cluster.replicas[0].metadata.seal_round(
            view := cluster.replicas[0].metadata.view, create_sealed_head(view.state)
        )
        policy = (await cluster.wait_for_manifest(1)).policy
        statuses = [await send_held_update()]
        training = msgspec.structs.replace(policy.training, batch_size=8)
        await operator.set_policy(msgspec.structs.replace(policy, training=training))
        assert [*statuses, await send_held_update()] == expected_statuses
