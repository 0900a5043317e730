import asyncio

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.operator import OperatorClient
from tests.support.coordinator.cluster import run_cluster

BANKS = {"a": 70, "b": 30}


async def run_set_policy(cluster, text, features='["x"]'):
    path = cluster.directory / "policy.toml"
    path.write_text(f"[model]\nfeature_names = {features}\n{text}")
    arguments = ["set-policy", str(cluster.get_kit_directory("operator")), str(path)]
    return await asyncio.to_thread(CliRunner().invoke, app, arguments)


async def test_new_policy_ends_a_stall_and_is_audited_once(tmp_path):
    async with (
        run_cluster(tmp_path, BANKS, replica_count=3, min_contributors=3) as cluster,
        OperatorClient(cluster.get_kit_directory("operator")) as operator,
    ):
        await cluster.run_round(0, "a", "b")
        await cluster.submit("a", 1)
        assert "1 of the 2 contributors" in (await cluster.get_status()).round.reason

        text = "[rounds]\nmin_contributors = 1\nround_deadline = 0"
        assert "Version 2 has" in (await run_set_policy(cluster, text)).output
        (contributor,) = (await cluster.wait_for_manifest(3)).contributors
        assert "Version 3 has" in (await run_set_policy(cluster, text)).output

        assert (contributor.client_id, contributor.base_version) == ("a", 1)
        (record,) = await operator.get_audit_log()
        assert (record.action, record.subject) == ("set-policy", "version 2")
        assert "rounds.min_contributors from 3 to 1" in record.detail


@pytest.mark.parametrize(
    ("text", "features", "message"),
    [
        ("[rounds]\nquorum_percent = 59", '["x"]', "quorum_percent is 59; use 60 to 100"),
        ("[training]\nlocal_steps = 0", '["x"]', "local_steps"),
        ("hidden_size = 8", '["x"]', "does not match the architecture 'default'"),
        ("", '["y", "y"]', "feature_names has 'y' more than once"),
        ("[proposal]\nversion = 1\nmodel.feature_names = []", '["x"]', "[proposal] is no setting"),
    ],
)
async def test_refused_policy_changes_nothing(tmp_path, text, features, message):
    async with run_cluster(tmp_path, BANKS) as cluster:
        assert message in str((await run_set_policy(cluster, text, features)).exception)
        assert (await cluster.get_status()).head.version == 0


async def test_higher_staleness_limit_does_not_count_an_old_update_again(tmp_path):
    async with (
        run_cluster(tmp_path, BANKS, staleness_limit=1, round_deadline=0.0) as cluster,
        OperatorClient(cluster.get_kit_directory("operator")) as operator,
    ):
        receipt = await cluster.submit("b", 0)
        for version in range(5):
            policy = (await cluster.run_round(version, "a")).policy
        await cluster.stop_replicas(0)
        await cluster.start_replicas(0)

        await operator.set_policy(
            replace(policy, rounds=replace(policy.rounds, staleness_limit=16))
        )

        assert await cluster.submit("b", 0) == receipt
        assert (await cluster.get_status()).round.reported_clients == ()


async def test_retry_gets_its_receipt_after_the_staleness_limit_is_lowered_again(tmp_path):
    async with (
        run_cluster(tmp_path, BANKS, staleness_limit=1, round_deadline=0.0) as cluster,
        OperatorClient(cluster.get_kit_directory("operator")) as operator,
    ):
        policy = (await cluster.run_round(0, "a")).policy
        await operator.set_policy(replace(policy, rounds=replace(policy.rounds, staleness_limit=9)))
        for version in (2, 3, 4):
            await cluster.run_round(version, "a")
        receipt = await cluster.submit("b", 0)
        await cluster.run_round(5, "a")
        await operator.set_policy(policy)
        await cluster.submit("b", 7)
        await cluster.run_round(7, "a")

        assert await cluster.submit("b", 0) == receipt
