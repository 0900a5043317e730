"""Changes of the model between running clients and a real replica."""

import asyncio
import contextlib
import dataclasses

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client.bank import Client
from fedspectra.client.config import ClientConfig
from fedspectra.client.current_state import load_scorer
from fedspectra.client.examples import open_example_store
from fedspectra.client.scored_graphs import open_latest_snapshot
from fedspectra.learning import architectures, create_initial_parameters
from fedspectra.learning.assessment import Verdict
from fedspectra.learning.network import DefaultNetwork
from fedspectra.operator import OperatorClient
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.tables import BankSource
from tests.support.client.scoring.published import read_latest_scores
from tests.support.coordinator.cluster import Cluster
from tests.support.coordinator.restore.steps import back_up, restore_cluster, stop_cluster
from tests.support.learning.examples.streams import MODEL, TIMELINE, list_examples
from tests.support.polling import wait_until

BANKS = dict.fromkeys("abc", 600)
POLICY = Policy(
    model=MODEL,
    training=TrainingSpec(local_steps=1),
    rounds=RoundPolicy(round_interval=0.3, round_deadline=20, min_contributors=2),
)


class Consortium:
    def __init__(self, cluster, operator):
        self.cluster, self.operator, self.clients, self._tasks = cluster, operator, {}, {}

    def write_accounts(self, name, has_flag):
        accounts = TIMELINE.export_tables(56)[0]
        if has_flag:
            accounts = accounts.with_columns(flag=pl.int_range(pl.len()) % 2)
        path = self.cluster.directory / f"{name}-accounts.parquet"
        accounts.write_parquet(path.with_suffix(".tmp"))
        return path.with_suffix(".tmp").replace(path)

    def start_client(self, name):
        directory = self.cluster.directory
        source = BankSource(
            accounts=directory / f"{name}-accounts.parquet",
            transfers=directory / "transfers.parquet",
        )
        config = ClientConfig(
            kit_directory=self.cluster.get_kit_directory(name),
            state_directory=directory / f"{name}-state",
            scores_directory=directory / f"{name}-scores",
            source=source,
        )
        self.clients[name] = Client(config)
        self._tasks[name] = asyncio.create_task(self.clients[name].run())

    async def stop_clients(self, *names):
        for name in names:
            (task := self._tasks.pop(name)).cancel()
            await wait_until(task.done)
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def wait_for_manifest(self, predicate):
        version = (await self.cluster.get_status()).head.version
        async with asyncio.timeout(120):
            while not predicate(manifest := await self.cluster.wait_for_manifest(version)):
                assert not any(each.flagged for each in manifest.contributors)
                version += 1
        return manifest

    async def wait_for_scores(self, name, is_expected):
        directory = self.clients[name].config.scores_directory
        await wait_until(lambda: is_expected(read_latest_scores(directory)["model_version"]))

    def list_examples(self, name):
        store = open_example_store(self.clients[name].config.state_directory)
        return {*list_examples(store.load_examples()).tolist()}


@pytest.fixture
async def consortium(tmp_path, monkeypatch):
    monkeypatch.setattr(Client, "poll_interval", 0.2)
    monkeypatch.setattr("fedspectra.client.scoring.gate._FIRST_REFERENCE_VERSION", 2)
    monkeypatch.setattr("fedspectra.client.scoring.gate.judge_candidate", pass_candidate)
    monkeypatch.setattr("fedspectra.client.scoring.loops._IDLE_FACTOR", 0)
    cluster = Cluster(tmp_path, BANKS, 1, {}, create_initial_parameters(MODEL, 0), POLICY)
    await cluster.start_replicas(0)
    TIMELINE.export_tables(56)[1].write_parquet(tmp_path / "transfers.parquet")
    async with OperatorClient(cluster.get_kit_directory("operator")) as operator:
        consortium = Consortium(cluster, operator)
        try:
            for name in BANKS:
                consortium.write_accounts(name, has_flag=name == "a")
                consortium.start_client(name)
            await wait_until(
                lambda: all(
                    (each.health.scoring_version or 0) > 2 for each in consortium.clients.values()
                )
            )
            yield consortium
            await consortium.stop_clients(*BANKS)
            await verify_replica(cluster.addresses[0].url, operator.kit_directory)
        finally:
            await consortium.stop_clients(*consortium._tasks)
            await cluster.close()


def pass_candidate(candidate, lowest_loss, most_alerts, is_suspect):
    """A few steps on equal banks say nothing about the gate's thresholds."""
    assert all(len(each.losses) == len(candidate.losses) for each in (lowest_loss, most_alerts))
    return Verdict(None)


def count_trained(manifest):
    return sum(each.update_norm > 0 for each in manifest.contributors)


async def test_feature_is_added_beside_an_unready_bank_and_rolled_back(consortium):
    operator, model = (
        consortium.operator,
        replace(MODEL, feature_names=("flag", *MODEL.feature_names[1:])),
    )
    examples = {name: consortium.list_examples(name) for name in BANKS}

    proposed_version = await operator.set_policy(replace(POLICY, model=model))

    await wait_until(lambda: consortium.clients["b"].health.model_problem)
    assert 'column "flag" not found' in consortium.clients["b"].health.model_problem
    await consortium.wait_for_manifest(lambda each: each.version > proposed_version + 3)
    assert (await operator.get_policy()).model == MODEL
    consortium.write_accounts("b", has_flag=True)
    switch = await consortium.wait_for_manifest(lambda each: each.policy.model == model)
    await consortium.wait_for_scores("a", lambda versions: versions.min() > switch.version)
    await wait_until(
        lambda: consortium.clients["a"].graphs.current.graph.feature_names == model.feature_names
    )

    await consortium.stop_clients("c")
    scorer, health = await asyncio.to_thread(load_scorer, consortium.clients["c"].config, None, 1.0)
    assert scorer.epoch.model == MODEL and 'column "flag" not found' in health.model_problem
    consortium.start_client("c")
    manifest = await consortium.wait_for_manifest(lambda each: len(each.contributors) == 3)
    assert count_trained(manifest) == 2 and manifest.enrolled_account_count == 1800
    await consortium.wait_for_scores("c", lambda versions: versions.max() < switch.version)
    assert not consortium.clients["c"].health.list_problems()
    consortium.write_accounts("c", has_flag=True)
    await consortium.wait_for_manifest(lambda each: count_trained(each) == 3)
    await consortium.wait_for_scores("c", lambda versions: versions.min() > switch.version)
    assert consortium.clients["c"].health.model_problem is None

    await operator.roll_back(proposed_version)

    rollback = await consortium.wait_for_manifest(
        lambda each: each.policy.model == MODEL and count_trained(each) == 3
    )
    for name in BANKS:
        await consortium.wait_for_scores(name, lambda versions: versions.min() > rollback.version)
        assert examples[name] and examples[name] <= consortium.list_examples(name)


async def test_another_network_trains_while_the_previous_one_serves(consortium, monkeypatch):
    model = replace(MODEL, architecture="other", hidden_size=8)
    monkeypatch.setitem(architectures._factories, "other", DefaultNetwork)
    monkeypatch.setattr("fedspectra.client.scoring.gate._is_unconditional", lambda *_: False)
    monkeypatch.setattr("fedspectra.client.scoring.gate._FIRST_REFERENCE_VERSION", 10)

    await consortium.operator.set_policy(replace(POLICY, model=model))

    switch = await consortium.wait_for_manifest(lambda each: each.policy.model == model)
    client, versions = consortium.clients["a"], set()

    def has_switched():
        versions.add(client.health.scoring_version)
        assert client.health.hold is None
        return client.health.scoring_version >= switch.version

    await wait_until(has_switched)
    assert max(versions) > sorted(versions)[-2] + 10
    assert np.isfinite(read_latest_scores(client.config.scores_directory)["score"].to_numpy()).all()


async def test_bank_with_vanished_accounts_applies_new_features_once_they_return(consortium):
    model = replace(MODEL, feature_names=(*MODEL.feature_names, "flag"))
    client, path = consortium.clients["a"], consortium.write_accounts("a", has_flag=True)
    accounts = pl.read_parquet(path)
    accounts.head(len(accounts) // 10).write_parquet(path.with_suffix(".tmp"))
    path.with_suffix(".tmp").replace(path)
    await wait_until(lambda: client.health.input_problems)
    for name in "bc":
        consortium.write_accounts(name, has_flag=True)
    await consortium.operator.set_policy(replace(POLICY, model=model))
    await consortium.wait_for_manifest(lambda manifest: manifest.policy.model == model)
    await wait_until(lambda: "table shrank" in (client.health.model_problem or ""))
    assert open_latest_snapshot(client.config.state_directory).account_count == len(accounts)
    consortium.write_accounts("a", has_flag=True)
    await consortium.wait_for_manifest(lambda manifest: count_trained(manifest) == 3)


async def restore_removed_feature(consortium, bank_ids):
    """Return the model without a feature that the restored one has and `bank_ids` have dropped."""
    cluster, (removed_name, *names) = consortium.cluster, MODEL.feature_names
    model, clients = replace(MODEL, feature_names=tuple(names)), consortium.clients
    await back_up(cluster)
    await consortium.operator.set_policy(replace(POLICY, model=model))
    await consortium.wait_for_manifest(lambda each: each.policy.model == model)
    for name in bank_ids:
        await wait_until(lambda c=clients[name]: c.graphs.current.graph.feature_names == (*names,))
        path = cluster.directory / f"{name}-accounts.parquet"
        pl.read_parquet(path).drop(removed_name).write_parquet(path.with_suffix(".tmp"))
        path.with_suffix(".tmp").replace(path)
    await stop_cluster(cluster, 0)
    await restore_cluster(cluster, 10_000, "backup")
    await wait_until(lambda: all(clients[name].health.model_problem for name in bank_ids))
    return model


async def test_feature_is_removed_again_after_a_restore_although_no_bank_has_its_column(consortium):
    model = await restore_removed_feature(consortium, BANKS)

    await consortium.operator.set_policy(replace(POLICY, model=model))

    await consortium.wait_for_manifest(
        lambda each: each.policy.model == model and count_trained(each) == 3
    )


@pytest.mark.xfail(
    reason="journal/bugs/restore-before-removed-feature-halts.md",
    raises=pytest.fail.Exception,
    strict=True,
)
@pytest.mark.parametrize("case", ["no_proposal", "one_bank_trains", "clients_of_0.4"])
async def test_commits_resume_after_a_restore_from_before_a_removed_feature(
    consortium, monkeypatch, case
):
    produce_update = Client.produce_update

    async def produce_update_of_0_4(client, model_version):
        update = await produce_update(client, model_version)
        return dataclasses.replace(update, has_no_training_data=False)

    if case == "clients_of_0.4":
        monkeypatch.setattr(Client, "produce_update", produce_update_of_0_4)
    model = await restore_removed_feature(consortium, "ab" if case == "one_bank_trains" else BANKS)
    # Before the trained update of c is accepted, a and b could seal the round without it.
    async with asyncio.timeout(120):
        while case == "one_bank_trains":
            if "c" in (await consortium.cluster.get_status()).round.reported_clients:
                break
            await asyncio.sleep(0.1)
    policy = POLICY if case == "no_proposal" else replace(POLICY, model=model)
    await consortium.operator.set_policy(policy)
    version = (await consortium.cluster.get_status()).head.version

    await asyncio.sleep(10)

    # Without a halt, a round commits every `round_interval`, or as fast as the banks train.
    if (await consortium.cluster.get_status()).head.version < version + 4:
        pytest.fail(f"the commits have halted after version {version}")
