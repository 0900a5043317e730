"""Overload only queues: rounds commit, and banks do not upload again and again."""

import asyncio
import logging
import time

import numpy as np
import pytest

from fedspectra.coordinator.etcd import process
from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.load.links import PeerLink
from fedspectra.coordinator.load.slowness import SlownessTracker
from fedspectra.coordinator.load.window import MIN_TRANSFER_COUNT, TransferWindow
from fedspectra.coordinator.storage import disk
from fedspectra.transport.inactivity import InactivityTimer
from tests.support.coordinator.cluster import run_cluster
from tests.support.coordinator.links import run_linked_cluster
from tests.support.coordinator.load.overload import (
    run_first_round,
)
from tests.support.polling import wait_until

WINDOW_BYTES = 210_000
UPDATE_BYTES = 100_000
SLOW_LINK_RATE = 1e6


@pytest.fixture
def no_failure_detection(monkeypatch):
    """Keep a busy test machine from looking like a lost or slow replica."""
    for name in (
        "health._MISSED_HEARTBEAT_LIMIT",
        "load.links._SILENCE_PERIOD",
        "storage.peers._HEDGE_DELAY",
        "pipeline.driver._TAKEOVER_DELAY",
    ):
        monkeypatch.setattr(f"fedspectra.coordinator.{name}", 3600)
    monkeypatch.setattr(SlownessTracker, "_find_cause", lambda *_: None)
    monkeypatch.setattr(InactivityTimer, "_check_activity", lambda *_: None)


@pytest.mark.xfail(
    reason="K41: at 1 MB/s, the first windows delay raft for longer than the election timeout",
    raises=AssertionError,
    strict=True,
)
async def test_first_windows_of_a_burst_queue_less_than_an_election_timeout():
    """The aggregator's link carries its banks' updates and both peers' segments."""
    windows = [TransferWindow(is_bank_traffic=True), TransferWindow(), TransferWindow()]
    transfers = [
        asyncio.create_task(window.start_transfer(f"bank-{index}", UPDATE_BYTES))
        for window in windows
        for index in range(17)
    ]
    await asyncio.sleep(0)  # Each task has now asked for its admission.
    queued_bytes = sum(window.active_bytes for window in windows)
    for transfer in transfers:
        transfer.cancel()
    assert queued_bytes / SLOW_LINK_RATE < process.ELECTION_TIMEOUT_MS / 1000


@pytest.mark.usefixtures("no_failure_detection")
async def test_burst_on_slow_links_commits_without_many_repeats(tmp_path, caplog, monkeypatch):
    """K41's elections would depend on the machine's load, so the election timeout is longer."""
    caplog.set_level(logging.INFO, "fedspectra.transport")
    monkeypatch.setattr(process, "ELECTION_TIMEOUT_MS", 5000)
    banks = {f"bank-{index}": 1 for index in range(50)}
    async with run_linked_cluster(tmp_path, banks, {"x": np.zeros(25_000, np.float32)}) as cluster:
        for link in cluster.links:
            link.rate = SLOW_LINK_RATE
        async with run_first_round(cluster, banks):
            assert len((await cluster.wait_for_manifest(1)).contributors) == len(banks)
    assert len(banks) <= caplog.text.count("uploading") <= 1.5 * len(banks)


@pytest.mark.usefixtures("no_failure_detection")
async def test_burst_on_slow_links_queues_one_window_per_replica_and_no_body_twice(
    tmp_path, caplog, monkeypatch
):
    caplog.set_level(logging.INFO, "fedspectra.transport")
    for name in ("INITIAL_LIMIT", "MAX_LIMIT"):
        monkeypatch.setattr(f"fedspectra.coordinator.load.window.{name}", WINDOW_BYTES)
    monkeypatch.setattr(PeerLink, "is_local", lambda _: False)
    banks = {f"bank-{index}": 1 for index in range(40)}
    async with run_linked_cluster(tmp_path, banks, {"x": np.zeros(25_000, np.float32)}) as cluster:
        for link in cluster.links:
            link.rate = 2e6
        async with run_first_round(cluster, banks):
            assert len((await cluster.wait_for_manifest(1)).contributors) == len(banks)
    assert caplog.text.count("uploading") == len(banks)
    # The aggregator receives its banks' updates and both peers' segments, of 4 MB in all. The
    # fourth window is for the handshakes and raft.
    assert max(link.longest_queue_delay * link.rate for link in cluster.links) < 4 * WINDOW_BYTES


async def test_no_body_is_sent_while_the_window_is_full(tmp_path, caplog):
    caplog.set_level(logging.INFO, "fedspectra.transport")
    banks = dict.fromkeys("abcdef", 1)
    async with run_linked_cluster(tmp_path, banks) as cluster:
        windows = [replica.load.uploads for replica in cluster.replicas.values()]
        transfers = [(window, f"x{i}") for window in windows for i in range(MIN_TRANSFER_COUNT)]
        for window, client_id in transfers:
            await window.start_transfer(client_id, 1 << 40, timeout=3600)
        async with run_first_round(cluster, banks):
            await wait_until(lambda: sum(len(each.waiters) for each in windows) >= len(banks))
            assert "uploading" not in caplog.text
            for window, client_id in transfers:
                window.finish_transfer(client_id)
            assert len((await cluster.wait_for_manifest(1)).contributors) == len(banks)


async def test_slow_disks_on_every_replica_commit_without_repeated_uploads(
    tmp_path, caplog, monkeypatch
):
    caplog.set_level(logging.INFO, "fedspectra.transport")
    banks, transact = {f"bank-{index}": 1 for index in range(10)}, EtcdGateway.transact

    async def transact_slowly(*arguments, **options):
        await asyncio.sleep(1.5)
        return await transact(*arguments, **options)

    async with run_cluster(tmp_path, banks, 3) as cluster:
        monkeypatch.setattr(EtcdGateway, "transact", transact_slowly)
        monkeypatch.setattr(disk, "sync_directory", lambda _: time.sleep(0.2))
        async with run_first_round(cluster, banks):
            assert len((await cluster.wait_for_manifest(1)).contributors) == len(banks)
    assert caplog.text.count("uploading") == len(banks)


async def test_replica_stops_serving_when_the_others_commit_without_it(tmp_path, monkeypatch):
    monkeypatch.setattr("fedspectra.coordinator.health._OVERLOAD_HEARTBEAT_LIMIT", 10**6)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        replica = cluster.replicas[2]
        replica.member.gateway.transact = lambda *_, **__: asyncio.Event().wait()
        await wait_until(lambda: not replica.is_ready)
