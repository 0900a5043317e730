"""A large consortium's connections are served by worker processes, with the same behaviour."""

import asyncio
import contextlib
import random
import socket

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.http import worker_pool
from fedspectra.coordinator.http.listener import PEER_PROTOCOL
from fedspectra.coordinator.http.messages import Response
from fedspectra.coordinator.http.server import serve_requests
from fedspectra.pki.tls import create_client_context, create_server_context
from fedspectra.protocol import wire
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import decode_tensors
from fedspectra.protocol.wire import RejectedError
from tests.support.coordinator.cluster import INITIAL_PARAMETERS, create_update, run_cluster
from tests.support.coordinator.http.server import echo_request
from tests.support.polling import TIMEOUT, assert_never, wait_until

LAST_REQUEST = b"GET /last?a=%26 HTTP/1.1\r\nHost: replica\r\nConnection: close\r\n\r\n"


def list_workers():
    children = psutil.Process().children()
    with contextlib.suppress(psutil.Error):
        return [each for each in children if "fedspectra.coordinator.http.worker" in each.cmdline()]
    return []


def count_worker_connections():
    return sum(len(each.net_connections("tcp")) for each in list_workers())


@contextlib.asynccontextmanager
async def serve_with_worker(directory, handle_request=echo_request):
    """Yield a function that opens a bank's connection to a server with one worker."""
    [address], writers = allocate_local_addresses(1), []
    policy = Policy(model=ModelSpec(feature_names=("x",)))
    create_consortium(directory, policy, INITIAL_PARAMETERS, [address], {"bank": 1})
    kit = directory / "replicas" / address.name
    workers = worker_pool.WorkerPool(kit, handle_request, lambda: worker_pool.BANKS_PER_WORKER)

    async def connect(*protocols):
        context = create_client_context(directory / "banks" / "bank")
        context.set_alpn_protocols(protocols)
        reader, writer = await asyncio.open_connection(address.host, address.port, ssl=context)
        writers.append(writer)
        return reader, writer

    with socket.create_server((address.host, address.port)) as listener:
        server = serve_requests(listener, create_server_context(kit), handle_request, workers)
        tasks = [*map(asyncio.create_task, (server, workers.run()))]
        try:
            async with asyncio.timeout(TIMEOUT):
                yield connect
        finally:
            for writer in writers:
                writer.transport.abort()
            for task in tasks:
                task.cancel()
            await asyncio.wait(tasks)
    assert not list_workers()


async def test_bodies_pass_through_a_worker_intact_or_unread(tmp_path):
    body = random.Random(0).randbytes(12 << 20)
    head = b" HTTP/1.1\r\nHost: replica\r\ncontent-LENGTH: %d\r\n\r\n" % len(body)
    async with serve_with_worker(tmp_path) as connect:
        reader, writer = await connect()
        assert count_worker_connections() == 1
        writer.write(b"PUT /ignore" + head + body + b"PUT /" + head + body + LAST_REQUEST)
        replies = (await reader.read()).split(b"HTTP/1.1 200 OK")[1:]
    bodies = [reply.partition(b"\r\n\r\n")[2] for reply in replies]
    assert bodies == [b"</ignore {}>", b"</ {}>" + body, b"</last {'a': '&'}>"]


async def test_connection_of_a_peer_stays_in_the_replica(tmp_path):
    async with serve_with_worker(tmp_path) as connect:
        await connect()
        reader, writer = await connect(PEER_PROTOCOL, "http/1.1")
        assert count_worker_connections() == 1
        writer.write(LAST_REQUEST)
        assert b"200 OK" in await reader.read()


@pytest.mark.parametrize("lost_party", ["client", "worker"])
async def test_handler_is_cancelled_when_its_connection_is_lost(tmp_path, monkeypatch, lost_party):
    monkeypatch.setattr(worker_pool, "_RESTART_DELAY", 0.01)
    started, ended = asyncio.Event(), asyncio.Event()

    async def read_partial_body(request):
        if request.method == "GET":
            return Response([request.identity.name.encode()])
        started.set()
        try:
            await request.read_body()
        finally:
            ended.set()

    async with serve_with_worker(tmp_path, read_partial_body) as connect:
        _, writer = await connect()
        writer.write(b"PUT / HTTP/1.1\r\nHost: replica\r\nContent-Length: 9\r\n\r\npart")
        await started.wait()
        writer.transport.abort() if lost_party == "client" else list_workers()[0].kill()
        await ended.wait()
        reader, writer = await connect()
        await wait_until(lambda: count_worker_connections() == 1)
        writer.write(LAST_REQUEST)
        assert (await reader.read()).endswith(b"\r\n\r\nbank")


async def test_replica_serves_connections_itself_while_no_worker_starts(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "_SEND_TIMEOUT", 0.1)
    monkeypatch.setattr(worker_pool.sys, "executable", str(tmp_path / "missing"))
    async with serve_with_worker(tmp_path) as connect:
        reader, writer = await connect()
        writer.write(LAST_REQUEST)
        assert b"200 OK" in await reader.read()


@pytest.mark.parametrize("padding", [0, 20_000])
async def test_round_through_workers_refuses_bad_updates_and_sums_the_others(
    tmp_path, monkeypatch, padding
):
    monkeypatch.setattr(worker_pool, "BANKS_PER_WORKER", 3)
    # A worker passes a body on without validating it if that is small.
    encode_update = wire.encode_update
    monkeypatch.setattr(wire, "encode_update", lambda *each: encode_update(*each) + padding * b" ")
    async with run_cluster(tmp_path, dict.fromkeys("abc", 1)) as cluster:
        await wait_until(list_workers)
        with pytest.raises(RejectedError, match="non-finite values"):
            await cluster.submit("a", 0, create_update(np.nan))
        update = create_update()
        report = replace(update.report, snapshot=0)
        with pytest.raises(RejectedError, match=r"report\.snapshot is 0"):
            await cluster.submit("a", 0, type(update)(**vars(update) | {"report": report}))
        assert len((await cluster.run_round(0, *"abc")).contributors) == 3
        assert count_worker_connections() >= 3
        model = (await cluster.request("a", "GET", "/v1/versions/1/model")).body
        assert all(np.allclose(each, 1) for each in decode_tensors(model).values())
        await cluster.revoke("a")
        with pytest.raises(RejectedError, match="revoked"):
            await cluster.submit("a", 1)


async def test_idle_worker_is_kept_and_a_paused_one_is_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(worker_pool, "_RESTART_DELAY", 0.01)
    async with serve_with_worker(tmp_path) as connect:
        await connect()
        [worker] = list_workers()
        monkeypatch.setattr(worker_pool, "_MAX_MISSED_PING_COUNT", 4)
        await assert_never(lambda: not worker.is_running(), 6 * worker_pool._PING_INTERVAL)
        assert list_workers() == [worker]
        worker.suspend()
        await wait_until(lambda: not worker.is_running())
        monkeypatch.setattr(worker_pool, "_MAX_MISSED_PING_COUNT", 3600)
        reader, writer = await connect()
        writer.write(LAST_REQUEST)
        assert b"200 OK" in await reader.read()
        assert len(list_workers()) == 1
