"""A proof of a loss stops the commits, and a start that cannot rule one out skips to the floor."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import msgspec
import pytest

from fedspectra.client.participant import Participant
from fedspectra.coordinator.lost_versions import LossHandler
from fedspectra.coordinator.restore import floor, restore_replica
from fedspectra.coordinator.storage.proofs import read_proofs
from fedspectra.operator.keys import replace_signing_key
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.errors import ConfigurationError, UnavailableError
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.restore.replicated_state import set_quorum
from tests.support.coordinator.restore.steps import (
    get_audit_actions,
    launch_replicas,
    open_operator,
    restore_cluster,
    stop_cluster,
)
from tests.support.polling import wait_until

BANKS = {"a": 1, "b": 1}
for_each_size = pytest.mark.parametrize("replica_count", [3, 5])


async def start_cluster(cluster):
    await cluster.start_replicas(*range(len(cluster.addresses)))


async def copy_disks(cluster):
    await stop_cluster(cluster)
    ignored = shutil.ignore_patterns("*.sock*", "*.tmp")
    shutil.copytree(cluster.directory / "data", cluster.directory / "copy", ignore=ignored)


def roll_back_disks(cluster, indices):
    for index in indices:
        shutil.rmtree(directory := cluster.get_data_directory(index))
        shutil.copytree(cluster.directory / "copy" / directory.name, directory)


async def read_proof(cluster, version):
    async with open_operator(cluster) as operator:
        return msgspec.json.encode(await operator.get_signed_header(version))


async def assert_halt(cluster, version):
    replicas, expected = cluster.replicas.values(), f"signed header of version {version}"
    await wait_until(
        lambda: all(r.is_caught_up and expected in r.describe_unreadiness() for r in replicas)
    )
    for replica in replicas:
        assert not replica.is_ready
        assert replica.get_status().has_lost_version
        with pytest.raises(UnavailableError):
            await replica.metadata.commit_version(replica.metadata.view, replica.state.head)


@for_each_size
async def test_proof_stops_every_replica_until_a_restore(tmp_path, replica_count):
    indices = range(replica_count)
    async with run_cluster(tmp_path, BANKS, replica_count) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        await cluster.run_round(0, *BANKS)
        proof = await read_proof(cluster, 1)
        await stop_cluster(cluster)
        roll_back_disks(cluster, indices)
        await start_cluster(cluster)

        assert (await cluster.request_replica(1, "a", "POST", "/v1/proofs", proof)).status == 503
        await assert_halt(cluster, 1)
        await wait_until(lambda: all(read_proofs(cluster.get_data_directory(i)) for i in indices))

        await stop_cluster(cluster)
        (cluster.get_data_directory(0) / "proofs").rename(tmp_path / "copy" / "0" / "proofs")
        roll_back_disks(cluster, indices)
        await launch_replicas(cluster, *indices)
        await assert_halt(cluster, 1)

        await stop_cluster(cluster)
        with pytest.raises(ConfigurationError, match="the data has version 1"):
            await restore_replica(cluster.load_config(0), 0, None)
        await restore_cluster(cluster, 1)
        assert (await cluster.run_round(2, *BANKS)).version == 3


@pytest.mark.xfail(
    reason="a halted replica refuses /v1/proofs", raises=pytest.fail.Exception, strict=True
)
async def test_restore_refuses_a_floor_below_a_second_proof(tmp_path):
    async with run_cluster(tmp_path, BANKS) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        await cluster.run_round(0, *BANKS)
        await cluster.run_round(1, *BANKS)
        proofs = {"a": await read_proof(cluster, 1), "b": await read_proof(cluster, 2)}
        await stop_cluster(cluster)
        roll_back_disks(cluster, [0])
        await start_cluster(cluster)

        await cluster.request_replica(0, "a", "POST", "/v1/proofs", proofs["a"])
        await assert_halt(cluster, 1)
        await cluster.request_replica(0, "b", "POST", "/v1/proofs", proofs["b"])

        await stop_cluster(cluster)
        with pytest.raises(ConfigurationError, match="the data has version 2"):
            await restore_replica(cluster.load_config(0), 1, None)


async def test_bank_proves_a_version_that_it_only_downloaded_before_its_restart(tmp_path):
    async def run_bank_until(condition):
        participant = Participant(cluster.get_kit_directory("a"), tmp_path / "state")
        task = asyncio.create_task(participant.run(lambda _: asyncio.Event().wait(), seen.append))
        try:
            await condition
        finally:
            task.cancel()
            await asyncio.wait([task])

    seen = []
    async with run_cluster(tmp_path, BANKS) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        await cluster.run_round(0, *BANKS)
        await run_bank_until(wait_until(lambda: seen))
        await stop_cluster(cluster)
        roll_back_disks(cluster, [0])
        await start_cluster(cluster)
        await run_bank_until(assert_halt(cluster, 1))
    assert [each.version for each in seen] == [1]


@for_each_size
async def test_empty_replacements_beside_a_rolled_back_disk_reuse_no_number(
    tmp_path, replica_count
):
    rolled_back, *lost = majority = range(replica_count // 2 + 1)
    async with run_cluster(tmp_path, BANKS, replica_count) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        assert await get_audit_actions(cluster) == []
        await cluster.stop_replicas(*range(len(majority), replica_count))
        await cluster.run_round(0, *BANKS)
        await stop_cluster(cluster, *lost)
        roll_back_disks(cluster, [rolled_back])
        started_at = time.time()

        await start_cluster(cluster)

        head = (await cluster.get_status()).head
        assert head.version == head.round > 1000 * started_at
        async with open_operator(cluster) as operator:
            assert "skipped from version 0" in (await operator.get_audit_log())[0].detail
        await cluster.run_round(head.version, *BANKS)
        with pytest.raises(RejectedError, match="version 1 does not exist"):
            await cluster.request("a", "GET", "/v1/versions/1/header")


async def test_bank_with_a_skipped_header_continues_after_a_new_signing_key(tmp_path):
    async with run_cluster(tmp_path, BANKS, 3) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        await cluster.stop_replicas(2)
        await cluster.run_round(0, *BANKS)
        participant = Participant(cluster.get_kit_directory("a"), tmp_path / "state")
        async with participant:
            assert (await participant.fetch_version()).version == 1
            await stop_cluster(cluster, 1)
            roll_back_disks(cluster, [0])
            await start_cluster(cluster)
            head = (await cluster.get_status()).head
            async with open_operator(cluster) as operator:
                await replace_signing_key(operator)

            assert (await participant.fetch_version()).version == head.version
        assert (await cluster.wait_for_manifest(head.version)).lineage.skipped_ranges == (
            (1, head.version),
        )


@for_each_size
async def test_receipt_from_before_a_skip_counts_in_its_round(tmp_path, replica_count):
    lost = range(replica_count // 2 + 1, replica_count)
    async with run_cluster(tmp_path, BANKS, replica_count) as cluster:
        await cluster.stop_replicas(*lost)
        receipt = await cluster.submit("a", 0)
        await cluster.stop_replicas(1)
        await launch_replicas(cluster, 1)
        await wait_until(lambda: "Next step: start" in cluster.replicas[1].describe_unreadiness())
        for index in lost:
            shutil.rmtree(cluster.get_data_directory(index))
        await cluster.start_replicas(*lost)

        assert await cluster.submit("a", 0) == receipt
        await cluster.submit("b", 0)
        chain = cluster.replicas[0].chain
        await wait_until(lambda: chain.latest.header.round > receipt.round)

        _, skipped, counted, latest = chain.versions
        manifest = await cluster.wait_for_manifest(counted)
        assert 10**12 < skipped == counted - 1
        assert manifest.round == receipt.round
        assert [each.weight for each in manifest.contributors] == pytest.approx([0.5, 0.5])
        assert await cluster.submit("a", 0) == receipt
        assert (await cluster.run_round(latest, *BANKS)).round == latest + 1
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


async def test_set_policy_ends_a_stall_whose_skip_is_pending(tmp_path):
    options = {"quorum_percent": 100, "round_deadline": 0}
    async with run_cluster(tmp_path, {"a": 9, "b": 1}, **options) as cluster:
        replica, receipt = cluster.replicas[0], await cluster.submit("a", 0)
        replica.member.loss_queue.add_unproven_start(1)
        await replica.metadata.write_barrier()

        await set_quorum(cluster, 60)

        await wait_until(lambda: len(replica.chain.versions) == 5)
        headers = [await replica.read_header(version) for version in replica.chain.versions]
        assert [each.origin for each in headers[1:]] == [
            "restore",
            "rollback",
            "training",
            "restore",
        ]
        assert (headers[3].round, headers[3].contributor_count) == (receipt.round, 1)
        assert await cluster.submit("a", 0) == receipt
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


async def test_update_from_before_a_skip_keeps_its_weight_beside_later_ones(tmp_path):
    async with run_cluster(tmp_path, BANKS, quorum_percent=100) as cluster:
        replica = cluster.replicas[0]
        await cluster.submit("a", 0)
        replica.member.loss_queue.add_unproven_start(1)
        await replica.metadata.write_barrier()
        await set_quorum(cluster, 99)
        await replica.synchronize()

        manifest = await cluster.run_round(replica.state.version, "b")

        assert [each.staleness_discount for each in manifest.contributors] == pytest.approx(
            [17**-0.5, 1]
        )
        await verify_replica(cluster.addresses[0].url, cluster.get_kit_directory("operator"))


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_skip_exceeds_a_lost_skip_whose_clock_was_ahead(tmp_path, monkeypatch, replica_count):
    """Of 3 replicas, the one that has missed the first skip makes the second."""

    async def skip_to_floor(index):
        async def skip_if_selected(handler, basis):
            is_selected = handler is cluster.replicas[index].losses
            await (skip(handler, basis) if is_selected else asyncio.sleep(0.05))

        monkeypatch.setattr(LossHandler, "skip_to_floor", skip_if_selected)
        (replica := cluster.replicas[index]).member.loss_queue.add_unproven_start(1)
        await replica.metadata.write_barrier()
        await wait_until(lambda: replica.state.version)
        await replica.checkpoints.wait_for_majority(replica.state.version)
        return replica.state.version

    skip = LossHandler.skip_to_floor
    async with run_cluster(tmp_path, BANKS, replica_count) as cluster:
        await copy_disks(cluster)
        await start_cluster(cluster)
        if replica_count > 1:
            await cluster.stop_replicas(2)
        with monkeypatch.context() as patch:
            patch.setattr(floor, "time", SimpleNamespace(time=lambda: time.time() + 3600))
            lost_version = await skip_to_floor(0)
        await stop_cluster(cluster)
        roll_back_disks(cluster, range(replica_count))
        await start_cluster(cluster)
        version = await skip_to_floor(replica_count - 1)
    assert version > lost_version
