"""Flipped bits in the items that a running etcd member evaluates comparisons and filters on."""

import asyncio
import contextlib
import itertools
import re
from dataclasses import replace
from functools import partial
from unittest.mock import AsyncMock

import msgspec
import pytest

from fedspectra.coordinator import audit
from fedspectra.coordinator.etcd import membership, verification
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import EtcdChecksumError, EtcdUnavailableError
from fedspectra.coordinator.etcd.operations import (
    MISMATCH_KEY,
    Put,
)
from fedspectra.coordinator.rounds.records import Batch, StaleRejection
from fedspectra.coordinator.storage.loss_records import LossQueue
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.protocol.operator import AuditRecord
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.etcd.revision_check import flip_bit
from tests.support.polling import TIMEOUT, wait_until

FIELDS = ("create_revision", "mod_revision", "version")
GUARD_PREFIX = "/fedspectra/guards/"
STATE_PREFIX = "/fedspectra/state/"
AUDIT_RECORD = AuditRecord(
    recorded_at=1.0, operator="operator", action="revoke-observer", subject="observer", detail=""
)


@pytest.fixture(autouse=True)
def disable_periodic_checks(monkeypatch):
    monkeypatch.setattr(verification, "CHECK_INTERVAL", 3600.0)
    monkeypatch.setattr(verification, "CHECK_REVISION_COUNT", 10**6)


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def find_field_offsets(member, item):
    """Return the offsets of each field of `item` in the database file, which can have copies."""
    key = item.key.encode()
    create, modified, version = (re.escape(encode_varint(getattr(item, name))) for name in FIELDS)
    pattern = re.escape(bytes([10, len(key)]) + key)
    pattern += rb"\x10(%b)\x18(%b)\x20(%b)\x2a.(.)" % (create, modified, version)
    matches = list(re.finditer(pattern, member._storage.database_path.read_bytes(), re.DOTALL))
    return {
        name: [each.start(1 + index) for each in matches]
        for index, name in enumerate([*FIELDS, "value"])
    }


def flip_field_bit(member, offsets, bit_index):
    for offset in offsets:
        flip_bit(member._storage.database_path, offset + bit_index // 7, bit_index % 7)


async def damage_key(member, key, direction, field="mod_revision"):
    """Set the lowest clear bit of `field` ("up"), or clear its highest set bit ("down")."""
    [item] = (await member.gateway.read_range(key, prefix=True)).items
    value = getattr(item, field)
    bit_index = (value if direction == "down" else ~value & (value + 1)).bit_length() - 1
    if bit_index >= 7 * len(encode_varint(value)):
        bit_index = 0
    await flip_current_item(member, key, field, bit_index)


async def flip_current_item(member, key, field, bit_index):
    """Flip a bit of the only item under the prefix `key`, and wait until etcd returns it."""
    [item] = (await member.gateway.read_range(key, prefix=True)).items
    # etcd reads a new item from memory until a commit and a later write. A commit can copy it.
    with contextlib.suppress(EtcdUnavailableError):
        async with asyncio.timeout(TIMEOUT):
            while (await member.gateway.read_range(key, prefix=True)).items == [item]:
                flip_field_bit(member, find_field_offsets(member, item)[field], bit_index)
                await asyncio.sleep(0.05)
                await member.gateway.write_barrier()


async def wait_for_damage_exit(cluster, index):
    del cluster.replicas[index]
    with pytest.raises(InvalidDataError, match="Start the replica again"):
        await asyncio.wait_for(cluster.tasks.pop(index), 20.0)


def find_follower(cluster):
    return next(key for key, each in cluster.replicas.items() if not each.member.is_leader)


@pytest.mark.parametrize("key", ["head/0", "enrollment/1", "incarnation/0", "untrained/1"])
async def test_replica_with_a_damaged_token_exits_and_rejoins(tmp_path, key):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        await cluster.run_round(0, "a")
        replica = cluster.replicas[index := find_follower(cluster)]
        await replica.synchronize()
        await flip_current_item(replica.member, GUARD_PREFIX + key, "value", 0)
        await wait_for_damage_exit(cluster, index)
        manifest = await cluster.run_round(1, "a")
        assert replica.state.version == 1
        await cluster.start_replicas(index)
        await cluster.replicas[index].synchronize()
        assert cluster.replicas[index].state.head.header.model_digest == manifest.model_digest


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_flipped_revision_numbers_change_no_outcome(tmp_path, replica_count):
    async with run_cluster(tmp_path, {"a": 1}, replica_count) as cluster:
        replica = cluster.replicas[0]
        await replica.metadata.start_incarnation()
        keys = STATE_PREFIX + "head", GUARD_PREFIX + "head/0", GUARD_PREFIX + "incarnation/1"
        for version, (key, field) in enumerate(itertools.product(keys, FIELDS)):
            await cluster.run_round(version, "a")
            await replica.synchronize()
            [item] = (await replica.member.gateway.read_range(key)).items
            # A read detects a revision of 0, and one that equals the other revision.
            detected = 0, item.create_revision, item.mod_revision
            bit_index = next(i for i in (6, 5, 4) if getattr(item, field) ^ 1 << i not in detected)
            await flip_current_item(replica.member, key, field, bit_index)
        await cluster.run_round(version + 1, "a")
        for each in cluster.replicas.values():
            await each.synchronize()
            assert each.is_ready
            assert (each.state.version, each.state) == (version + 2, replica.state)


async def create_idle_store(replica):
    """Return a second store on the member of `replica`, which reads only when it is called."""
    replica.metadata._damage_detected = asyncio.Event()  # The replica must not stop the member.
    store = MetadataStore(replica.member.gateway, lambda _: None, AsyncMock(), LossQueue())
    await store._write_barrier()
    return store


async def test_record_that_the_revision_filter_omits_stops_the_view(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        store = await create_idle_store(replica)
        await replica.metadata.append_record(replica.metadata.view, StaleRejection("a", 0))
        await damage_key(replica.member, STATE_PREFIX + "batches/", "down")
        barrier = asyncio.create_task(store._write_barrier())
        await asyncio.wait_for(store._damage_detected.wait(), TIMEOUT)
        assert not barrier.done()
        barrier.cancel()


async def test_enrollment_that_the_revision_filter_omits_reaches_the_view(tmp_path):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        replica = cluster.replicas[0]
        store = await create_idle_store(replica)
        await replica.metadata.change_enrollment(
            "a", lambda enrollment: msgspec.structs.replace(enrollment, account_count=2)
        )
        await store._write_barrier()
        await cluster.revoke("a")
        await damage_key(replica.member, "/fedspectra/clients/a", "down")
        barrier = asyncio.create_task(store._write_barrier())
        damage = asyncio.create_task(store._damage_detected.wait())
        await asyncio.wait([barrier, damage], return_when=asyncio.FIRST_COMPLETED)
        # The flip can also make `mod_revision` 0 or equal to `create_revision`, which is detected.
        assert store.view.state.enrollments["a"].revoked == barrier.done()
        barrier.cancel()
        damage.cancel()


async def test_recorded_mismatch_needs_a_majority_before_the_view_advances(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        store = await create_idle_store(replica)
        await cluster.run_round(0, "a")
        await replica.member.gateway.transact(success=[Put(MISMATCH_KEY, b"")])
        versions = []

        def confirm_third_call(_revision):
            versions.append(store.view.state.version)
            if len(versions) < 3:
                raise EtcdUnavailableError("no majority")

        store._confirm_revision.side_effect = confirm_third_call
        await store._write_barrier()
        assert (versions, store.view.state.version) == ([0, 0, 0], 1)


async def test_majority_confirms_only_the_revision_of_an_intact_member(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        await cluster.write_key(0, "key", b"first")
        await cluster.write_key(0, "key", b"second")
        await damage_key(cluster.members[0], "key", "up", "version")
        revision = await cluster.retry_request(cluster.members[0].gateway.write_barrier)
        await cluster.retry_request(partial(cluster.members[1].confirm_revision, revision))
        with pytest.raises(EtcdUnavailableError, match="fewer than 2 replicas"):
            await cluster.members[0].confirm_revision(revision)


async def test_damaged_version_does_not_repeat_a_write_once_transaction(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        member = cluster.members[0]
        await audit.record_operation(member.gateway, "operation", AUDIT_RECORD)
        for key in "/fedspectra/audit/operation", "history-id":
            await damage_key(member, key, "down", "version")
        revision = await member.gateway.write_barrier()
        await audit.record_operation(member.gateway, "operation")
        await audit.record_unchanged_version(member.gateway, "operation", 1)
        with pytest.raises(EtcdChecksumError):
            await membership.ensure_history_id(member.gateway)
        assert await member.gateway.write_barrier() == revision + 1


async def test_audit_entry_that_the_revision_filter_omits_fails_the_refresh(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        member = cluster.members[0]
        await (log := audit.AuditLog(member.gateway)).refresh()
        await audit.record_operation(member.gateway, "operation", AUDIT_RECORD)
        await damage_key(member, "/fedspectra/audit/operation", "down")
        with pytest.raises(EtcdChecksumError):
            await log.refresh()


async def test_operation_is_found_only_on_a_verified_member(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        gateway = cluster.members[0].gateway
        await audit.record_operation(gateway, "operation", AUDIT_RECORD)
        verify_member = AsyncMock(side_effect=EtcdUnavailableError("damaged"))
        with pytest.raises(EtcdUnavailableError, match="damaged"):
            await audit.find_operation(gateway, "operation", verify_member)


async def test_removal_is_not_recorded_over_a_concurrent_one_with_a_damaged_revision(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        member = cluster.members[0]
        await cluster.write_key(0, "member-removal", b"")
        basis = await member.gateway.read_range("member-removal")
        await cluster.write_key(0, "member-removal", b"1")
        await damage_key(member, "member-removal", "down")
        assert not await membership._record_removal(member.gateway, basis, b"2")


async def create_initialized_stores(tmp_path, cluster):
    """Return a store for each member of `cluster`, which reads only when it is called."""
    async with run_cluster(tmp_path / "source", {"a": 1}) as source:
        state = source.replicas[0].state
    stores = [
        MetadataStore(
            member.gateway, lambda _: None, AsyncMock(wraps=member.confirm_revision), LossQueue()
        )
        for member in cluster.members.values()
    ]
    for store in stores:
        await store.start_incarnation()
    await store.initialize(store.create_initialization_guard(), state.head, state.enrollments)
    for store in stores:
        await store._write_barrier()
    return stores


async def assert_view_is_unconfirmed(store):
    """Assert that the next transaction of `store` waits for a majority that does not confirm it."""
    barrier = asyncio.create_task(store._write_barrier())
    await wait_until(lambda: barrier.done() or store._confirm_revision.await_count > 3)
    assert barrier.cancel()


@contextlib.asynccontextmanager
async def flip_temporarily(cluster, key, field, bit_index=6):
    """Flip a bit of `key` in member 1, until that has applied the transactions of the block."""
    member = cluster.members[1]
    [item] = (await member.gateway.read_range(key)).items
    await flip_current_item(member, key, field, bit_index)
    yield
    await cluster.retry_request(member.gateway.write_barrier)
    if field != "value":
        await flip_current_item(member, key, field, bit_index)
        return
    path, damaged = member._storage.database_path, item.value[0] ^ 1 << bit_index
    async with asyncio.timeout(TIMEOUT):
        while True:  # A commit can copy the item meanwhile.
            offsets, content = find_field_offsets(member, item)[field], path.read_bytes()
            flip_field_bit(member, [i for i in offsets if content[i] == damaged], bit_index)
            with contextlib.suppress(EtcdChecksumError):
                if (await member.gateway.read_range(key)).items == [item]:
                    return


@pytest.mark.parametrize("copy_index", [0, 1])
async def test_divergence_is_detected_after_the_flipped_bit_is_restored(tmp_path, copy_index):
    async with MemberCluster(tmp_path, 3) as cluster:
        intact, damaged, other = await create_initialized_stores(tmp_path, cluster)
        async with flip_temporarily(cluster, f"{GUARD_PREFIX}incarnation/{copy_index}", "value"):
            await intact.append_record(intact.view, StaleRejection("a", 0))
        await assert_view_is_unconfirmed(damaged)
        await other._write_barrier()
        assert other.view.state == intact.view.state != damaged.view.state


@pytest.mark.parametrize("field", ["mod_revision", "value"])
async def test_restored_bit_is_detected_in_the_removal_of_a_member(tmp_path, monkeypatch, field):
    # Each member would complete the recorded removal, and so overwrite the key that is tested.
    monkeypatch.setattr(membership, "remove_selected_member", AsyncMock())
    async with MemberCluster(tmp_path, 3) as cluster:
        for _ in range(2):
            await cluster.write_key(0, "member-removal", b"1")
        _, damaged, _ = await create_initialized_stores(tmp_path, cluster)
        basis = await cluster.members[0].gateway.read_range("member-removal")
        assert basis.items[0].mod_revision ^ 64 > basis.revision
        async with flip_temporarily(cluster, "member-removal", field):
            assert await membership._record_removal(cluster.members[0].gateway, basis, b"2")
        await assert_view_is_unconfirmed(damaged)


async def test_outdated_write_fails_although_a_flipped_bit_matches_its_token(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        intact, damaged, _ = await create_initialized_stores(tmp_path, cluster)
        token = intact.view.tokens["incarnation"]
        tokens = {**intact.view.tokens, "incarnation": bytes([token[0] ^ 64]) + token[1:]}
        async with flip_temporarily(cluster, GUARD_PREFIX + "incarnation/0", "value"):
            await intact.append_record(replace(intact.view, tokens=tokens), StaleRejection("a", 0))
        gateway = cluster.members[1].gateway
        assert not (await gateway.read_range(STATE_PREFIX + "batches/", True)).items
        await damaged._write_barrier()
        assert damaged.view.state == intact.view.state


async def test_failed_transaction_records_no_mismatch_on_intact_members(tmp_path):
    async with MemberCluster(tmp_path, 3) as cluster:
        stores = await create_initialized_stores(tmp_path, cluster)
        store, outdated = stores[0], stores[0].view
        await store.append_record(outdated, Batch("segment", (), {"0" * 64: "failed"}))
        has_all_batches = outdated.compare_untrained_batches()
        assert not (await store._transact([has_all_batches], [Put("barrier", b"")])).succeeded
        await store.start_incarnation()
        await store.append_record(outdated, StaleRejection("a", 1))
        assert await cluster.read_key(0, MISMATCH_KEY) is None
        for each in stores:
            await asyncio.wait_for(each._write_barrier(), TIMEOUT)
            assert (each.view.state, each.view.state.rejections) == (store.view.state, ())


async def test_record_that_one_read_omits_reaches_the_view(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        store, gateway = await create_idle_store(replica), replica.member.gateway
        await replica.metadata.append_record(replica.metadata.view, StaleRejection("a", 0))
        result = await gateway.transact(success=store._create_reads())
        result.ranges[-1].pop()
        await store._apply_changes(result)
        assert store.view.state == replica.state
