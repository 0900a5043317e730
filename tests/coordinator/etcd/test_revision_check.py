"""Flipped bits in the revision numbers of a running etcd, whose database file is memory-mapped."""

import asyncio
import random
import re
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from fedspectra.coordinator.etcd import revision_check, verification
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import EtcdChecksumError
from fedspectra.coordinator.etcd.operations import Delete, Put
from fedspectra.coordinator.etcd.revision_check import check_history
from fedspectra.coordinator.etcd.storage import MemberStorage
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.etcd.revision_check import (
    flip_bit,
)
from tests.support.coordinator.etcd.root_header import commit_database
from tests.support.polling import wait_until

RECORD_PATTERN = re.compile(rb"\x0a\x05key-\d\x10(.)\x18(.)\x20(.)\x2a", re.DOTALL)
"""A stored `KeyValue` whose `create_revision`, `mod_revision` and `version` are below 128."""


async def is_history_valid(cluster, base_revision, last_revision):
    async def run_check():
        try:
            await check_history(cluster.members[0].gateway, base_revision, last_revision)
        except EtcdChecksumError:
            return False
        return True

    return await cluster.retry_request(run_check)


async def write_random_history(cluster, generator, transaction_count, value=b"value"):
    """Return the revisions before and after random transactions that put and delete keys."""
    gateway = cluster.members[0].gateway
    # A start takes a varying number of revisions.
    while (base_revision := await cluster.retry_request(gateway.write_barrier)) < 32:
        pass
    for _ in range(transaction_count):
        keys = [f"key-{index}" for index in generator.sample(range(4), generator.randint(1, 3))]
        operations = [Delete(key) if generator.random() < 0.2 else Put(key, value) for key in keys]
        if generator.random() < 0.1:
            operations = [Delete("key-", prefix=True)]
        result = await cluster.retry_request(partial(gateway.transact, [], operations))
    return base_revision, result.revision


@pytest.fixture(autouse=True)
def disable_periodic_checks(monkeypatch):
    monkeypatch.setattr(verification, "CHECK_INTERVAL", 3600.0)


@pytest.mark.parametrize("seed", range(2))
async def test_flipped_bit_in_a_write_after_the_base_revision_is_detected(tmp_path, seed):
    generator = random.Random(seed)
    async with MemberCluster(tmp_path, 1) as cluster:
        revisions = await write_random_history(cluster, generator, 12)
        await commit_database(cluster.members[0].gateway)
        path = cluster.members[0]._storage.database_path
        records = list(RECORD_PATTERN.finditer(path.read_bytes()))
        items = (await cluster.members[0].gateway.read_range("key-", prefix=True)).items
        latest = {(item.key, item.mod_revision) for item in items}
        assert len(records) > 10 > len(latest) > 0
        for content in sorted({record[0] for record in records}):
            # No later number depends on the `mod_revision` of a superseded write.
            is_current = (content[2:7].decode(), RECORD_PATTERN.match(content)[2][0]) in latest
            for group in (1, 2, 3) if is_current else (1, 3):
                # Free pages can hold copies of a record.
                offsets = [record.start(group) for record in records if record[0] == content]
                bit_index = generator.randrange(7)
                for is_intact in (False, True):
                    for offset in offsets:
                        flip_bit(path, offset, bit_index)
                    assert await is_history_valid(cluster, *revisions) == is_intact


@pytest.mark.parametrize(("transaction_count", "value_bytes"), [(1500, 1), (40, 200_000)])
async def test_intact_history_is_valid_between_any_revisions(
    tmp_path, transaction_count, value_bytes
):
    generator = random.Random(0)
    async with MemberCluster(tmp_path, 1) as cluster:
        first, last = await write_random_history(
            cluster, generator, transaction_count, bytes(value_bytes)
        )
        assert await is_history_valid(cluster, first, last)
        await cluster.members[0].gateway.call("kv/compaction", {"revision": (first + last) // 4})
        for _ in range(10):
            revisions = sorted(generator.sample(range(first, last + 1), 2))
            assert await is_history_valid(cluster, *revisions)


async def test_rewritten_keys_are_read_concurrently(tmp_path, monkeypatch):
    async with MemberCluster(tmp_path, 1) as cluster:
        gateway, puts = cluster.members[0].gateway, [Put(f"key-{n}", b"") for n in range(20)]
        results = [await cluster.retry_request(partial(gateway.transact, [], puts)) for _ in "ab"]
        read_range, pending_keys, pending_counts = gateway.read_range, set(), []

        async def count_pending_reads(key, **options):
            pending_keys.add(key)
            pending_counts.append(len(pending_keys))
            result = await read_range(key, **options)
            pending_keys.discard(key)
            return result

        monkeypatch.setattr(gateway, "read_range", count_pending_reads)
        assert await is_history_valid(cluster, *(each.revision for each in results))
    assert max(pending_counts) >= len(puts)


async def test_request_starts_one_check_before_its_time(monkeypatch):
    monkeypatch.setattr(verification, "CHECK_INTERVAL", 3600)
    verifier = verification.MemberVerifier(Mock(), None, None, None, None)
    monkeypatch.setattr(verifier, "_find_peer_with_leader", AsyncMock())
    monkeypatch.setattr(verifier, "_is_state_confirmed", check := AsyncMock())
    task = asyncio.create_task(verifier.monitor_state(get_revision := Mock(return_value=1)))
    try:
        await wait_until(lambda: get_revision.called)
        verifier.is_check_requested = True
        await wait_until(lambda: check.called)
        call_count = get_revision.call_count
        await wait_until(lambda: get_revision.call_count > call_count + 3)
        assert check.call_count == 1
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_revisions_during_a_check_count_toward_the_next(monkeypatch):
    verifier, revisions = verification.MemberVerifier(Mock(), None, None, None, None), [1]
    get_revision = Mock(side_effect=lambda: revisions[-1])

    async def write_during_check(majority):
        revisions.append(revisions[-1] + verification.CHECK_REVISION_COUNT)

    monkeypatch.setattr(verifier, "_find_peer_with_leader", AsyncMock())
    monkeypatch.setattr(verifier, "_is_state_confirmed", write_during_check)
    task = asyncio.create_task(verifier.monitor_state(get_revision))
    try:
        await wait_until(lambda: get_revision.called)
        revisions.append(1 + verification.CHECK_REVISION_COUNT)
        await wait_until(lambda: len(revisions) > 4)
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_timeout_of_the_replay_without_a_digest_blocks_no_start(tmp_path, monkeypatch):
    monkeypatch.setattr(revision_check, "_REPLAY_TIMEOUT", 0.0)
    monkeypatch.setattr(verification, "check_confirmed_digest", AsyncMock(return_value=False))
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_key(0, "key-0", b"value")


@pytest.mark.parametrize(
    ("has_digest", "is_compared"), [(False, False), (True, False), (True, True)]
)
async def test_snapshot_of_a_running_damaged_leader_is_not_confirmed(
    tmp_path, monkeypatch, has_digest, is_compared
):
    if not has_digest:
        monkeypatch.setattr(MemberStorage, "write_confirmed_digest", Mock())
    verifiers = []

    async def record_verifier(verifier, *_):
        verifiers.append(verifier)
        await asyncio.Event().wait()

    async def compare_states():
        for verifier in verifiers:
            while verifier._config is not cluster.configs[2]:
                if await cluster.retry_request(partial(verifier._is_state_confirmed, 2)):
                    break

    monkeypatch.setattr(verification.MemberVerifier, "monitor_state", record_verifier)
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.stop_members(2)
        # etcd keeps 5,000 entries before its latest snapshot, so member 2 will need that snapshot.
        for _ in range(105):
            await asyncio.gather(*(cluster.write_key(0, f"padding-{n}", b"") for n in range(100)))
        await compare_states()
        for _ in range(3):
            await cluster.write_key(0, "key-0", b"value")
        if is_compared:
            await compare_states()
        # Either member may lead by the time of the snapshot, so both get the same damage.
        for member in cluster.members.values():
            await cluster.retry_request(member.gateway.write_barrier)
            await commit_database(member.gateway)
            path = member._storage.database_path
            for match in re.finditer(b"\x0a\x05key-0\x10", path.read_bytes()):
                flip_bit(path, match.end(), 6)
        errors = []

        async def record_failure(error):
            errors.append(error)
            await handle_failure(error)

        cluster.start_members(2)
        member = cluster.members[2]
        handle_failure = member._handle_failure
        monkeypatch.setattr(member, "_handle_failure", record_failure)
        await wait_until(
            lambda: member.is_ready or any(isinstance(each, InvalidDataError) for each in errors)
        )
        assert not member.is_ready
