import asyncio
import signal
from random import Random

import pytest

from tests.faults.cluster import create_account_counts, create_policy, run_cluster
from tests.faults.history import compute_digest
from tests.faults.injection.targets import OUTAGE_DURATION, find_aggregator
from tests.faults.manual_rounds import (
    change_account_count,
    create_banks,
    create_settings,
    read_contributors,
    read_waiting_round,
    run_round,
)
from tests.faults.recorder import UPDATES_PATH


@pytest.mark.parametrize("action", ["crash", "pause"])
async def test_aggregator_lost_after_250_of_400_updates_publishes_nothing_partial(tmp_path, action):
    policy = create_policy(round_deadline=3600.0, wait_for_all_clients=True)
    settings = create_settings(create_account_counts(400), policy=policy)
    async with run_cluster(tmp_path, settings) as cluster:
        banks = create_banks(cluster)
        version = 0

        async def has_lost_aggregator():
            """Run one round. A standby may aggregate it, if the machine is overloaded."""
            nonlocal version
            version += 1
            assert len(await run_round(cluster, banks, version, survivor.name)) == 400
            return aggregator.failpoint_reached.is_set()

        aggregator = await cluster.wait_until("all are healthy", lambda: find_aggregator(cluster))
        survivor = next(replica for replica in cluster.replicas if replica is not aggregator)
        failpoint = {"step": "merge_update", "moment": "after", "call_count": 250}
        aggregator.send_command("arm_failpoint", action=action, **failpoint)
        await cluster.wait_until("the aggregator has merged 250 updates", has_lost_aggregator)
        aggregator.send_signal(signal.SIGCONT)
        await cluster.recover_replicas()
        assert len(await run_round(cluster, banks, version + 1, aggregator.name)) == 400
        assert await cluster.check_promises() == []


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_accepted_updates_survive_the_loss_of_every_disk_in_turn(tmp_path, replica_count):
    """The banks never send these updates again, so only the replicas can preserve them."""
    counts = {f"bank-{index}": 1 for index in range(replica_count)} | {"large": 100}
    settings = create_settings(counts, replica_count=replica_count)
    async with run_cluster(tmp_path, settings) as cluster:
        *banks, large = create_banks(cluster)
        await run_round(cluster, [large], 1)
        for bank, replica in zip(banks, cluster.replicas, strict=True):
            await bank.send_update(1, replica.name)
        *wiped, destroyed = cluster.replicas
        for replica in wiped:
            await replica.destroy()
            await replica.start()
            await cluster.wait_until_ready(replica)
        await destroyed.destroy()
        assert (await run_round(cluster, [large], 2)).keys() == counts.keys()
        assert await cluster.check_promises() == []


async def test_running_replica_replaces_lost_and_damaged_files_without_a_request(tmp_path):
    async with run_cluster(tmp_path, create_settings({"bank": 1})) as cluster:
        banks, replica = create_banks(cluster), cluster.replicas[2]
        digests = set()
        for version in range(1, 6):
            await run_round(cluster, banks, version)
            header = await cluster.observer.read_json("replica-1", f"/v1/versions/{version}/header")
            # The observer requests neither of these two files.
            digests |= {header["detector_state_digest"], header["optimizer_state_digest"]}
        paths = [replica.data_directory / "blobs" / digest for digest in sorted(digests)]

        def are_files_intact():
            return all(p.exists() and compute_digest(p.read_bytes()) == p.name for p in paths)

        await cluster.wait_until("the replica has every file", are_files_intact)
        for path in paths[::2]:
            path.unlink()
        for path in paths[1::2]:
            replica.flip_bits(f"blobs/{path.name}", 1, Random(0))
        await cluster.wait_until("the files are repaired", are_files_intact)
        assert await cluster.check_promises() == []


async def test_changes_after_the_aggregator_has_scored_an_update_are_not_missed(tmp_path):
    settings = create_settings({"resized": 1, "revoked": 1, "large": 100})
    async with run_cluster(tmp_path, settings) as cluster:
        resized, revoked, large = create_banks(cluster)
        aggregator = await cluster.wait_until("all are healthy", lambda: find_aggregator(cluster))
        await run_round(cluster, [large], 1)
        await resized.send_update(1, "replica-2")
        await revoked.send_update(1, "replica-3")
        await read_waiting_round(cluster)
        aggregator.flip_bits("segments/*", 100, Random(0))
        await change_account_count(cluster, "resized", 5)
        await change_account_count(cluster, "revoked", 0)
        entries = await run_round(cluster, [large], 2)
        counts = {client: entry["account_count"] for client, entry in entries.items()}
        assert counts == {"resized": 5, "revoked": 1, "large": 100}
        await run_round(cluster, [large], 3)
        assert await cluster.check_promises() == []


async def test_update_that_races_the_seal_counts_in_the_round_on_its_receipt(tmp_path):
    async with run_cluster(tmp_path, create_settings({"large": 99, "small": 1})) as cluster:
        large, small = create_banks(cluster)

        async def send_late(version, delay):
            await asyncio.sleep(delay)
            body = small.create_body(version - 1)
            return await asyncio.gather(*(small.send_body(body, r.name) for r in cluster.replicas))

        version = 1
        for index in range(20):
            _, receipts = await asyncio.gather(
                large.send_update(version - 1), send_late(version, 0.001 * index)
            )
            assert receipts[0]["round"] in (version, version + 1)
            await read_contributors(cluster, version)
            await run_round(cluster, [large], version + 1)
            version += 2
        assert await cluster.check_promises() == []


async def test_cluster_halts_instead_of_forking_after_losing_a_majority_of_its_disks(tmp_path):
    async with run_cluster(tmp_path, create_settings({"bank": 1})) as cluster:
        (bank,) = create_banks(cluster)
        await run_round(cluster, [bank], 1)
        for replica in cluster.replicas[1:]:
            await replica.destroy()
        await cluster.start_processes()
        for replica in cluster.replicas:
            await cluster.observer.request(replica.name, "/healthz")
        await asyncio.sleep(OUTAGE_DURATION)
        for replica in cluster.replicas:
            for path, body in (
                (UPDATES_PATH, bank.create_body(1)),
                ("/v1/versions/latest/model", b""),
            ):
                assert await bank.try_request(replica.name, path, body) is None
