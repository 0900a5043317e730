"""Replies to a bank at a lagging replica, beyond its rate limit, or with a revoked key."""

import asyncio
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.api import limits, monitoring
from fedspectra.operator import OperatorClient
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.limits import REQUEST_BURST
from fedspectra.protocol.policy import encode_bank_policy
from fedspectra.protocol.wire import INSTANCE_HEADER, RejectedError
from tests.support.coordinator.cluster import run_cluster


async def test_lagging_replica_serves_the_policy_of_a_version_that_it_has_not_loaded(tmp_path):
    async with (
        run_cluster(tmp_path, {"a": 1}, 3) as cluster,
        OperatorClient(tmp_path / "operator", replica_url=cluster.addresses[0].url) as operator,
    ):
        replica, is_awaited = cluster.replicas[2], asyncio.Event()
        advance, synchronize = replica.chain.advance, replica.synchronize

        async def advance_when_awaited(head):
            await is_awaited.wait()
            await advance(head)

        async def release_and_synchronize():
            is_awaited.set()
            await synchronize()

        policy = await operator.get_policy()
        policy = replace(policy, training=replace(policy.training, local_steps=7))
        replica.chain.advance = advance_when_awaited
        await operator.set_policy(policy)
        replica.synchronize, content = release_and_synchronize, encode_bank_policy(policy)
        assert replica.chain.versions[-1] == 0

        reply = await cluster.request_replica(2, "a", "GET", f"/v1/blobs/{compute_digest(content)}")

        assert (reply.status, reply.body) == (200, content)


@pytest.mark.parametrize(("bank_count", "expected_status"), [(1, 200), (4, 429)])
async def test_status_costs_tokens_for_each_listed_bank(
    tmp_path, monkeypatch, bank_count, expected_status
):
    monkeypatch.setattr(limits, "REQUEST_RATE", 0.0)
    monkeypatch.setattr(monitoring, "ENTRIES_PER_TOKEN", 4 / REQUEST_BURST)
    async with run_cluster(tmp_path, dict.fromkeys("abcd"[:bank_count], 1)) as cluster:
        replies = [await cluster.request_replica(0, "a", "GET", "/v1/status") for _ in range(2)]
    assert [each.status for each in replies] == [200, expected_status]


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_revoked_key_counts_as_no_duplicate_client(tmp_path, is_revoked):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        if is_revoked:
            await cluster.revoke("a")
        await cluster.replicas[0].synchronize()
        for instance_id in "xyxyxy":
            with pytest.raises(RejectedError, match="revoked") if is_revoked else nullcontext():
                headers = {INSTANCE_HEADER: instance_id}
                await cluster.request("a", "GET", "/v1/versions/latest/header", headers=headers)
        assert cluster.replicas[0].find_duplicate_clients() == (set() if is_revoked else {"a"})
