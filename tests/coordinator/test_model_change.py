import asyncio
import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from fedspectra.cli.operator import describe_model_change
from fedspectra.coordinator.api import operator as operator_api
from fedspectra.coordinator.pipeline.amender import Amender
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import InputError, UnavailableError
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.model_changes import (
    LARGER,
    MODEL,
    SMALLER,
    WIDER,
    run_consortium,
)
from tests.support.coordinator.restore.steps import back_up, restore_cluster, stop_cluster
from tests.support.polling import wait_until


async def test_model_changes_once_the_ready_banks_are_a_quorum(tmp_path):
    async with run_consortium(tmp_path, replica_count=3) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        assert await consortium.propose_model(WIDER) == await consortium.propose_model(WIDER) == 1
        assert (await consortium.run_round(1, a=1, b=7)).policy.model == MODEL
        assert "hold 40 of 100 accounts" in (await cluster.get_status()).describe_proposal()

        await consortium.run_round(2, b=1, c=1)

        switch = await cluster.wait_for_manifest(4)
        assert (switch.origin, switch.policy.model) == ("model_change", WIDER)
        assert not switch.policy.proposal and switch.enrolled_account_count == 100
        old, new = [decode_tensors(await operator.get_model(each)) for each in (3, 4)]
        assert np.array_equal(new["network.update.weight"], old["network.update.weight"])
        is_added = ~new["network.encoder.weight"].any(axis=0)
        assert is_added.sum() == 6
        assert np.array_equal(
            new["network.encoder.weight"][:, ~is_added], old["network.encoder.weight"]
        )
        assert len((await consortium.run_round(4, WIDER)).contributors) == 3


@pytest.mark.parametrize("model", [WIDER, SMALLER])
async def test_update_of_the_replaced_model_gets_its_receipt_or_is_stale(tmp_path, model):
    async with run_consortium(tmp_path) as consortium:
        await consortium.switch_model(model)
        await consortium.cluster.stop_replicas(0)
        await consortium.cluster.start_replicas(0)

        assert (await consortium.submit("c", 1)).round == 1
        for base_version, code in ((2, "stale"), (3, "invalid"), (9, "invalid")):
            with pytest.raises(RejectedError) as error:
                await consortium.submit("c", base_version)
            assert error.value.code == code


async def test_no_update_is_accepted_before_the_switch_which_survives_a_restart(
    tmp_path, monkeypatch
):
    async def wait_forever(*_):
        await asyncio.Future()

    async with run_consortium(tmp_path, replica_count=3) as consortium:
        cluster = consortium.cluster
        with monkeypatch.context() as patch:
            patch.setattr(Amender, "switch_model", wait_forever)
            await consortium.propose_model(WIDER)
            await consortium.run_round(1, a=1, b=1)
            early = asyncio.create_task(consortium.submit("a", 2))
            await wait_until(
                lambda: any(each.acceptor._queue for each in cluster.replicas.values())
            )
            assert (await cluster.get_status()).round.reported_clients == ()
            await cluster.stop_replicas(0, 1, 2)

        await cluster.start_replicas(0, 1, 2)

        with pytest.raises(RejectedError, match="too old"):
            await early
        assert (await cluster.wait_for_manifest(3)).policy.model == WIDER


@pytest.mark.parametrize("has_accepted_update", [False, True])
async def test_rollback_returns_to_the_earlier_model_after_the_accepted_updates(
    tmp_path, has_accepted_update
):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        await consortium.switch_model(SMALLER)
        if has_accepted_update:
            await consortium.submit("a", 3, SMALLER)

        assert await operator.roll_back(2) == 4

        if has_accepted_update:
            assert "rollback to version 2 waits" in (await cluster.get_status()).describe_proposal()
            with pytest.raises(RejectedError, match="rollback to version 2 is pending"):
                await operator.roll_back(3)
            await asyncio.gather(*(consortium.submit(key, 4, SMALLER) for key in "bc"))
            assert len((await cluster.wait_for_manifest(5)).contributors) == 3
        manifest = await cluster.wait_for_manifest(version := 5 + has_accepted_update)
        assert (manifest.origin, manifest.policy.model) == ("rollback", MODEL)
        assert await operator.get_model(version) == await operator.get_model(2)
        with pytest.raises(RejectedError, match="too old"):
            await consortium.submit("a", version - 1, SMALLER)
        await consortium.run_round(version)


async def test_present_model_withdraws_the_proposal(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        policy = (await consortium.cluster.wait_for_manifest(0)).policy
        await consortium.propose_model(WIDER)

        assert await consortium.operator.set_policy(policy) == 2

        await consortium.run_round(2, a=1, b=1, c=1)
        assert (await consortium.run_round(3)).policy == policy
        assert (await consortium.operator.get_audit_log())[
            -1
        ].detail == "withdrew the proposed model"


async def test_bank_of_release_0_3_blocks_the_change_and_never_gets_the_new_model(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator

        async def download_version():
            headers = {"User-Agent": "fedspectra/0.3.0"}
            await cluster.request(
                "c", "GET", "/v1/versions/latest/bundle", headers=headers, timeout=1
            )

        await download_version()
        with pytest.raises(RejectedError, match=r"1 of the banks run release 0\.3.*: c\."):
            await consortium.propose_model(WIDER)
        await operator.set_suspension("c", is_suspended=True)
        await consortium.propose_model(WIDER)
        await asyncio.gather(*(consortium.submit(key, 1, ready_proposal=1) for key in "ab"))
        await cluster.wait_for_manifest(3)

        with pytest.raises(UnavailableError, match="model has changed"):
            await download_version()


async def test_restore_drops_a_later_proposal_and_keeps_an_earlier_one(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster = consortium.cluster
        await back_up(cluster, "before")
        await consortium.switch_model(SMALLER)
        await stop_cluster(cluster)

        result = await restore_cluster(cluster, 100, "before", discard_later_data=True)

        assert "the change of [model] is lost" in result.detail
        policy = await consortium.operator.get_policy()
        assert (policy.model, policy.proposal) == (MODEL, UNSET)
        version = await consortium.propose_model(WIDER)
        await back_up(cluster, "pending")
        await stop_cluster(cluster, 0)
        await restore_cluster(cluster, 200, "pending")
        await consortium.run_round(201, a=version, b=version)
        assert (await cluster.wait_for_manifest(203)).policy.model == WIDER


async def test_restore_keeps_a_later_rollback_to_another_model(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        await consortium.switch_model(SMALLER)
        await back_up(cluster)
        await operator.roll_back(2)
        await cluster.wait_for_manifest(5)
        await stop_cluster(cluster)

        await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        assert await operator.get_model(102) == await operator.get_model(2)
        assert (await consortium.run_round(102)).policy.model == MODEL


@pytest.mark.parametrize("evidence", ["manifests", "audit_log"])
async def test_restore_does_not_apply_a_withdrawn_rollback(tmp_path, monkeypatch, evidence):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        policy = (await consortium.switch_model(SMALLER)).policy
        await back_up(cluster)
        await consortium.submit("a", 3, SMALLER)
        await operator.roll_back(2)
        if evidence == "manifests":  # Release 0.4 does not name the withdrawal.
            monkeypatch.setattr(operator_api, "WITHDRAWN_ROLLBACK_DETAIL", "")
            await operator.roll_back(0)
        await operator.set_policy(policy)
        header = await cluster.replicas[0].read_header(4)
        await stop_cluster(cluster)
        if evidence == "audit_log":
            (cluster.get_data_directory(0) / "blobs" / header.manifest_digest).unlink()

        result = await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        assert "rollback" not in result.detail
        assert cluster.replicas[0].chain.latest.policy == policy


async def test_restore_does_not_report_a_withdrawal_as_a_lost_change(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        policy = (await consortium.switch_model(SMALLER)).policy
        await consortium.submit("a", 3, SMALLER)
        await operator.roll_back(2)
        await back_up(cluster)
        await operator.set_policy(policy)
        await stop_cluster(cluster)

        result = await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        assert cluster.replicas[0].chain.latest.policy == policy
        assert "is lost" not in result.detail


async def test_restore_applies_a_pending_rollback_without_another_round(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster, operator = consortium.cluster, consortium.operator
        await consortium.switch_model(SMALLER)
        await consortium.submit("a", 3, SMALLER)
        await operator.roll_back(2)
        await stop_cluster(cluster)

        await restore_cluster(cluster, 100)

        replica = cluster.replicas[0]
        assert replica.state.head.is_switch_due or replica.state.version == 102
        assert (await cluster.wait_for_manifest(102)).policy.model == MODEL
        assert await operator.get_model(102) == await operator.get_model(2)
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


@pytest.mark.parametrize("model", [SMALLER, LARGER])
async def test_update_of_a_model_that_a_restore_has_dropped_is_stale(tmp_path, model):
    async with run_consortium(tmp_path) as consortium:
        await back_up(consortium.cluster)
        await consortium.switch_model(model)
        await stop_cluster(consortium.cluster, 0)
        await restore_cluster(consortium.cluster, 100, "backup")

        with pytest.raises(RejectedError) as error:
            await consortium.submit("a", 3, model)

        assert error.value.code == "stale"


async def test_restore_does_not_propose_a_model_that_a_rollback_has_withdrawn(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        cluster = consortium.cluster
        await consortium.propose_model(SMALLER)
        await back_up(cluster)
        await consortium.run_round(1, a=1, b=1)
        await cluster.wait_for_manifest(3)
        await consortium.operator.roll_back(2)
        await cluster.wait_for_manifest(5)
        await stop_cluster(cluster)

        await restore_cluster(cluster, 100, "backup", discard_later_data=True)

        policy = cluster.replicas[0].chain.latest.policy
        assert (policy.model, policy.proposal) == (MODEL, UNSET)


async def test_withdrawn_rollback_is_audited_and_not_reported_as_applied(tmp_path):
    async with run_consortium(tmp_path) as consortium:
        operator, policy = consortium.operator, (await consortium.switch_model(SMALLER)).policy
        await consortium.submit("a", 3, SMALLER)
        proposal = (await operator.get_policy(await operator.roll_back(2))).proposal

        await operator.set_policy(replace(policy, rounds=replace(policy.rounds, round_deadline=9)))

        detail = (await operator.get_audit_log())[-1].detail
        assert detail.startswith("withdrew the pending rollback, rounds.round_deadline")
        with pytest.raises(InputError, match="has withdrawn"):
            await describe_model_change(operator, proposal, 1)


async def test_lagging_replica_catches_up_before_it_refuses_an_update_as_too_large(
    tmp_path, monkeypatch
):
    async with run_consortium(tmp_path) as consortium:
        await consortium.switch_model(LARGER)
        replica = consortium.cluster.replicas[0]
        latest, synchronize = replica.chain.latest, replica.synchronize

        async def catch_up():
            replica.chain.latest = latest
            await synchronize()

        replica.chain.latest = dataclasses.replace(latest, model=await replica.chain.read_model(0))
        monkeypatch.setattr(replica, "synchronize", catch_up)

        assert (await consortium.submit("a", 3, LARGER)).round == 2
