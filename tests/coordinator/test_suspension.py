"""A suspended bank is outside the enrolled data, and keeps its key and its detector state."""

import asyncio
import sys

import pytest

from fedspectra.coordinator.api import updates
from fedspectra.coordinator.rounds.sealing import can_seal
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.wire import RejectedError
from tests.support.client.participant import Bank
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.steps import (
    back_up,
    get_audit_actions,
    open_operator,
    restore_cluster,
    stop_cluster,
)
from tests.support.coordinator.untrained_updates import run_banks
from tests.support.polling import wait_until


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_suspension_ends_the_wait_for_a_silent_bank(tmp_path, monkeypatch, replica_count):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 9}, replica_count) as cluster,
        open_operator(cluster) as operator,
    ):
        await cluster.submit("a", 0)
        assert (await cluster.get_status()).head.version == 0
        for _ in range(2):
            await operator.set_suspension("b", is_suspended=True)
        manifest = await cluster.wait_for_manifest(1)
        assert (manifest.enrolled_account_count, manifest.suspended_clients) == (1, ("b",))
        assert manifest.revoked_clients == ()
        monkeypatch.setattr(updates, "LONG_POLL_TIMEOUT", 0.1)
        with pytest.raises(RejectedError, match="is suspended") as error:
            await cluster.submit("b", 1)
        assert (error.value.code, error.value.round) == ("pending", 1)
        await operator.set_suspension("b", is_suspended=False)
        await cluster.get_status()  # Every replica has applied the change.
        manifest = await cluster.run_round(1, "b")
        assert manifest.enrolled_account_count == 10
        assert not manifest.suspended_clients
        assert await get_audit_actions(cluster) == ["suspend", "suspend", "resume"]
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


async def test_accepted_update_counts_and_keeps_its_receipt(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster,
        open_operator(cluster) as operator,
    ):
        receipt = await cluster.submit("b", 0)
        await operator.set_suspension("b", is_suspended=True)
        assert await cluster.submit("b", 0) == receipt
        manifest = await cluster.run_round(0, "a")
        assert (len(manifest.contributors), manifest.enrolled_account_count) == (2, 2)
        assert await cluster.submit("b", 0) == receipt
        assert (await cluster.run_round(1, "a")).suspended_clients == ("b",)


async def test_suspension_outlasts_an_enrollment_and_a_restore_but_no_revocation(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster, open_operator(cluster) as operator:
        await operator.enroll("b", 9, "0" * 64, is_suspended=True)
        await operator.enroll("b", 99, "0" * 64)
        await back_up(cluster)
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, 100, "backup")
        assert (await cluster.run_round(101, "a")).suspended_clients == ("b",)
        assert (
            b"suspended" in (await cluster.request("operator", "GET", "/dashboard/bank?id=b")).body
        )
        await operator.revoke("b")
        with pytest.raises(InputError, match="is revoked"):
            await operator.set_suspension("b", is_suspended=False)
        assert (await cluster.run_round(102, "a")).revoked_clients == ("b",)
        await operator.enroll("b", 9, "1" * 64)
        assert (await operator.get_enrollments())["b"].is_active


async def test_no_round_commits_while_every_bank_is_suspended(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster, open_operator(cluster) as operator:
        await operator.set_suspension("a", is_suspended=True)
        replica = cluster.replicas[0]
        assert not can_seal(replica.state, replica.chain.latest.policy.rounds)
        assert (await cluster.get_status()).head.version == 0


async def test_running_client_follows_the_versions_and_contributes_again(tmp_path):
    async with (
        run_banks(tmp_path, ["trained"] * 4) as (cluster, banks),
        open_operator(cluster) as operator,
    ):
        chain = cluster.replicas[0].chain
        await cluster.wait_for_manifest(2)
        await operator.set_suspension("bank-0", is_suspended=True)
        last_version = chain.versions[-1] + 2
        later_version = last_version + chain.latest.policy.rounds.staleness_limit - 2
        await wait_until(lambda: banks[0].versions[-1].version > later_version)
        assert chain.entries["bank-0"].version <= last_version
        await operator.set_suspension("bank-0", is_suspended=False)
        await wait_until(lambda: chain.entries["bank-0"].version > later_version)


async def test_suspended_client_gets_each_version(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster,
        open_operator(cluster) as operator,
    ):
        await operator.set_suspension("b", is_suspended=True)
        async with (bank := Bank(cluster, "b")).run():
            await wait_until(lambda: bank.versions)
            for version in range(1, 4):
                await cluster.run_round(version - 1, "a")
                await wait_until(lambda v=version: bank.observed_versions[-1].version == v)


async def test_resumed_client_joins_the_round_that_refused_it(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(updates, "LONG_POLL_TIMEOUT", 0.5)
    async with run_banks(tmp_path, ["trained"]) as (cluster, _), open_operator(cluster) as operator:
        await operator.set_suspension("bank-0", is_suspended=True)
        await wait_until(lambda: "is suspended until" in caplog.text)
        version = cluster.replicas[0].state.version
        await operator.set_suspension("bank-0", is_suspended=False)
        await cluster.wait_for_manifest(version + 2)


async def test_commands_suspend_and_resume_a_bank(tmp_path):
    async def run_command(name, *arguments):
        command = ["-m", "fedspectra", name, cluster.get_kit_directory("operator"), *arguments]
        process = await asyncio.create_subprocess_exec(
            sys.executable, *command, stdout=asyncio.subprocess.PIPE
        )
        output = (await process.communicate())[0].decode()
        assert process.returncode == 0
        return output

    async with run_cluster(tmp_path, {"a": 1, "b": 9}) as cluster:
        await run_command("suspend", "b")
        status = await run_command("status")
        assert "suspended: b" in status
        assert "0 of 1 banks, 0 of 1 accounts" in status
        await run_command("resume", "b")
        assert "suspended" not in await run_command("status")
