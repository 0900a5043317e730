"""A slow or faulty bank neither delays the others nor exhausts a replica's memory."""

import asyncio
import contextlib
import dataclasses
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedspectra.coordinator import server as replica_server
from fedspectra.coordinator.api import context, limits, replies, updates
from fedspectra.coordinator.api.application import Application
from fedspectra.coordinator.concurrency import MemoryBudget
from fedspectra.coordinator.http import server, worker_pool
from fedspectra.coordinator.http.messages import LARGE_REPLY_BYTES, Response
from fedspectra.coordinator.storage import chain
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_CONCURRENT_REQUESTS
from fedspectra.protocol.mailbox import MAILBOX_PATH, MAX_ITEM_COUNT
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import Cluster, create_update, encode_update, run_cluster
from tests.support.polling import wait_until

PARAMETERS = {"weight": np.zeros(4 << 20, np.float32)}
UPDATE = dataclasses.replace(create_update(), delta={"weight": PARAMETERS["weight"] + 1})


@pytest.fixture(params=["replica", "worker"])
async def cluster(request, tmp_path, monkeypatch):
    """A replica with a model of 16 MiB, whose connections it or its HTTP workers serve."""
    monkeypatch.setattr(worker_pool, "MAX_WORKER_COUNT", int(request.param == "worker"))
    monkeypatch.setattr(worker_pool, "BANKS_PER_WORKER", 1)
    monkeypatch.setattr(context, "UPLOAD_BUDGET_BYTES", updates._MAX_RESERVED_BYTES)
    monkeypatch.setattr(limits, "REQUEST_RATE", 1e6)
    cluster = Cluster(tmp_path, dict.fromkeys("abc", 1), 1, {}, PARAMETERS)
    cluster.writers, cluster.has_worker = [], request.param == "worker"

    def create_application(replica):
        cluster.application = Application(replica)
        return cluster.application

    monkeypatch.setattr(replica_server, "Application", create_application)
    try:
        await cluster.start_replicas(0)
        yield cluster
    finally:
        for writer in cluster.writers:
            writer.transport.abort()
        await cluster.close()


async def send_head(cluster, bank, head):
    address, tls = cluster.addresses[0], create_client_context(cluster.get_kit_directory(bank))
    reader, writer = await asyncio.open_connection(address.host, address.port, ssl=tls)
    cluster.writers.append(writer)
    writer.write(f"{head}\r\nHost: replica\r\n\r\n".encode())
    return reader, writer


async def start_download(cluster, bank):
    """Return the status and the reader of a download of which only the head is read."""
    digest = cluster.replicas[0].chain.latest.header.model_digest
    reader, _ = await send_head(cluster, bank, f"GET /v1/blobs/{digest} HTTP/1.1")
    return int((await reader.readuntil(b"\r\n\r\n")).split()[1]), reader


async def test_unread_downloads_share_one_copy_count_as_requests_and_end_at_a_revocation(cluster):
    tracker, model = cluster.application.replies, cluster.replicas[0].chain.latest.model
    downloads = [await start_download(cluster, "a") for _ in range(MAX_CONCURRENT_REQUESTS + 1)]
    assert [status for status, _ in downloads] == [200] * MAX_CONCURRENT_REQUESTS + [429]
    _, other_reader = await start_download(cluster, "b")
    assert tracker.byte_count == len(model)

    await cluster.revoke("a")

    assert await other_reader.readexactly(len(model)) == model
    await wait_until(lambda: tracker.byte_count == 0)
    with pytest.raises((asyncio.IncompleteReadError, ConnectionError)):
        await downloads[0][1].readexactly(len(model))


@pytest.mark.parametrize("cluster", ["replica"], indirect=True)
async def test_unread_download_times_out(cluster, monkeypatch):
    monkeypatch.setattr(server, "_SEND_INACTIVITY_TIMEOUT", 0.2)
    status, _ = await start_download(cluster, "a")
    assert status == 200
    await wait_until(lambda: cluster.application.replies.byte_count == 0)


async def test_slow_uploads_do_not_occupy_the_upload_budget(cluster):
    slow_uploads = []
    for bank in "aaaabbbb":
        body = encode_update(bank, 0, UPDATE)
        head = f"POST /v1/updates HTTP/1.1\r\nContent-Length: {len(body)}\r\nExpect: 100-continue"
        reader, writer = await send_head(cluster, bank, head)
        async with asyncio.timeout(9):  # Below the timeout of an earlier upload's pause.
            await reader.readuntil(b"100 Continue\r\n\r\n")
        slow_uploads.append((reader, writer))

    async def send_slowly():
        for index in range(len(body)):
            slow_uploads[-1][1].write(body[index : index + 1])
            sender.sent_count = index + 1
            await asyncio.sleep(1)

    sender = SimpleNamespace()
    task = asyncio.create_task(send_slowly())
    assert (await cluster.submit("c", 0, UPDATE)).round == 1
    task.cancel()
    slow_uploads[-1][1].write(body[sender.sent_count :])
    assert b" 200 " in await slow_uploads[-1][0].readline()


def create_reply(tracker, key_digest, content, latest_model=b""):
    class Request:
        identity = SimpleNamespace(key_digest=key_digest, name=key_digest)
        is_aborted = False

        def abort_connection(self):
            self.is_aborted = True

    tracker.start_reply(request := Request(), response := Response([content]), latest_model)
    return request, response


def test_distinct_replies_have_a_budget_that_the_latest_model_bypasses(monkeypatch):
    contents = [bytes([number]) * 2 * LARGE_REPLY_BYTES for number in range(5)]
    monkeypatch.setattr(replies, "REPLY_BUDGET_BYTES", 2 * len(contents[0]))
    monkeypatch.setattr(replies, "_PARTY_BUDGET_BYTES", len(contents[0]))
    tracker = replies.ReplyTracker(lambda _: None)
    started = [create_reply(tracker, "a", contents[0])]
    with pytest.raises(RejectedError, match="a has large replies left"):
        create_reply(tracker, "a", contents[1])
    started.append(create_reply(tracker, "b", contents[1]))
    monkeypatch.setattr(replies, "_OVERFLOW_BYTES", 0)
    with pytest.raises(UnavailableError):
        create_reply(tracker, "c", contents[2])
    started += [create_reply(tracker, "a", content, content) for content in contents[2:]]

    tracker.abort_replies()

    assert [request.is_aborted for request, _ in started] == [True, False, False, False, False]
    for _, response in started:
        response.on_finish()
    assert tracker.byte_count == 0


@pytest.mark.parametrize("slow_count", [4, 6, 20])
def test_slow_readers_do_not_block_the_large_reply_of_another_bank(monkeypatch, slow_count):
    byte_count, clock = 2 * LARGE_REPLY_BYTES, SimpleNamespace(now=0)
    for name in ("REPLY_BUDGET_BYTES", "_OVERFLOW_BYTES", "_PARTY_BUDGET_BYTES"):
        monkeypatch.setattr(replies, name, getattr(replies, name) // 128)
    monkeypatch.setattr(replies, "time", SimpleNamespace(monotonic=lambda: clock.now))
    tracker, slow_requests, served_times = replies.ReplyTracker(lambda _: None), {}, []
    for clock.now in range(300):
        for index in range(slow_count):  # They never finish, and ask again after an abort.
            if index not in slow_requests or slow_requests[index].is_aborted:
                with contextlib.suppress(UnavailableError):
                    content = bytes([index]) * byte_count
                    slow_requests[index], _ = create_reply(tracker, f"slow-{index}", content)
        assert tracker.byte_count <= 2 * replies.REPLY_BUDGET_BYTES
        with contextlib.suppress(UnavailableError):
            create_reply(tracker, "fast", b"f" * byte_count)[1].on_finish()
            served_times.append(clock.now)
    first_time = {4: 0, 6: 10, 20: 80}[slow_count]
    assert served_times == [*range(first_time, 300)]
    assert not any(slow_requests[index].is_aborted for index in range(4))


async def test_temporary_files_have_a_bound_per_bank_and_in_total(cluster):
    bodies = {bank: encode_update(bank, 0, UPDATE) for bank in "abc"}
    api, length = cluster.application._context, len(bodies["a"])
    api.spool_budget = MemoryBudget(2 * length)
    api.bank_spool_budgets = {bank: MemoryBudget(length) for bank in bodies}
    head = f"POST /v1/updates HTTP/1.1\r\nContent-Length: {length}\r\nExpect: 100-continue"
    admitted_banks, writers, tasks = [], {}, []

    async def start_upload(bank):
        reader, writer = await send_head(cluster, bank, head)
        await reader.readuntil(b"100 Continue\r\n\r\n")
        admitted_banks.append(bank)
        writers[bank] = writer

    for bank in "aabc":
        tasks.append(asyncio.create_task(start_upload(bank)))
        budgets = api.spool_budget, api.bank_spool_budgets["a"]
        await wait_until(
            lambda: len(admitted_banks) + sum(len(i._waiters) for i in budgets) == len(tasks)  # noqa: B023
        )
    assert admitted_banks == ["a", "b"]

    writers["b"].write(bodies["b"])
    await tasks[3]
    writers["a"].transport.abort()
    await tasks[1]
    assert admitted_banks == ["a", "b", "c", "a"]


async def test_mailbox_items_and_searched_manifests_cost_tokens(tmp_path, monkeypatch):
    monkeypatch.setattr(limits, "REQUEST_RATE", 0.0)
    monkeypatch.setattr(chain, "DECODED_BYTES_PER_TOKEN", 1)
    async with run_cluster(
        tmp_path, {"a": 98, "b": 1, "c": 1}, staleness_limit=0, round_deadline=0
    ) as cluster:

        async def post(bank, path, body):
            return (await cluster.request_replica(0, bank, "POST", path, body)).status

        counts = (MAX_ITEM_COUNT + 1, MAX_ITEM_COUNT, 1)
        bodies = [msgspec.msgpack.encode({"items": [["a", b""]] * count}) for count in counts]
        assert [await post("b", MAILBOX_PATH, body) for body in bodies] == [400, 200, 429]

        for base_version in range(2):
            await cluster.run_round(base_version, "a")
        await cluster.submit("c", 2)
        await cluster.run_round(2, "a")
        body = encode_update("c", 0)
        assert [await post("c", "/v1/updates", body) for _ in range(2)] == [409, 429]


async def test_abandoned_upload_leaves_the_queue_of_a_sealed_round(tmp_path, monkeypatch):
    async def wait_forever(*_):
        await asyncio.Future()

    async with run_cluster(tmp_path, {"a": 9, "b": 1}, round_deadline=0) as cluster:
        replica = cluster.replicas[0]
        monkeypatch.setattr(replica.metadata, "commit_version", wait_forever)
        await cluster.submit("a", 0)
        await wait_until(lambda: replica.state.head.seal)
        upload = asyncio.create_task(cluster.submit("b", 0))
        await wait_until(lambda: replica.acceptor._queue)
        upload.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await upload
        await wait_until(lambda: not replica.acceptor._queue)


def count_downloads(durations, round_count, start_interval=0):
    """Return how many latest models each bank completes, if one takes its `durations` in rounds.

    An aborted download restarts at once, and a completed one in a later round. The banks' first
    downloads are `start_interval` rounds apart.
    """
    tracker, counts = replies.ReplyTracker(lambda _: None), [0] * len(durations)
    downloads, generator = {}, np.random.default_rng(0)
    for round_number in range(round_count):
        model = b"%9d" % round_number
        for bank, (end, request, response) in [*downloads.items()]:
            if end <= round_number and not request.is_aborted:
                response.on_finish()
                counts[bank] += 1
                del downloads[bank]
        for check_index in range(3):
            for bank, duration in enumerate(durations):
                is_idle = bank not in downloads and round_number >= bank * start_interval
                is_due = is_idle and not check_index and generator.random() < 0.5
                if is_due or (bank in downloads and downloads[bank][1].is_aborted):
                    reply = create_reply(tracker, str(bank), model, model)
                    downloads[bank] = round_number + duration, *reply
            tracker.abort_replies()
            assert tracker.byte_count <= 2 * replies.REPLY_BUDGET_BYTES
    return counts


def test_slowest_bank_completes_its_downloads_although_others_exceed_the_budget(monkeypatch):
    monkeypatch.setattr(replies, "LARGE_REPLY_BYTES", 1)
    monkeypatch.setattr(replies, "REPLY_BUDGET_BYTES", 4 * 9)  # As for a model of 64 MiB.
    slowest_count, *counts = count_downloads([40, *range(1, 13), *range(1, 13)], 1000)
    assert slowest_count >= 10
    assert min(counts) >= 40


@pytest.mark.xfail(
    reason="banks with equal numbers of aborts displace each other in turn",
    raises=AssertionError,
    strict=True,
)
def test_slow_banks_complete_downloads_although_twenty_of_them_exceed_the_budget(monkeypatch):
    monkeypatch.setattr(replies, "LARGE_REPLY_BYTES", 1)
    monkeypatch.setattr(replies, "REPLY_BUDGET_BYTES", 4 * 9)
    assert min(count_downloads([1, 2, 4, 12, *[100] * 20], 1000, start_interval=3)) > 0
