import asyncio
import contextlib

import pytest
from aiohttp import TCPConnector

from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.pki.tls import create_client_context, create_server_context
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.transport import ConnectionPool, Transport
from fedspectra.transport.inactivity import InactivityTimer
from tests.support.coordinator.cluster import INITIAL_PARAMETERS, run_cluster
from tests.support.polling import wait_until

INTERIM_REPLY = b"HTTP/1.1 102 Processing\r\n\r\n"
REPLY = b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nX-Name: a: b\r\n\r\nhello"


@contextlib.asynccontextmanager
async def serve_pieces(directory, pieces, delay=0.0):
    """Yield a pool whose server sends `pieces`, and then neither reads nor closes."""
    [address] = allocate_local_addresses(1)
    policy = Policy(model=ModelSpec(feature_names=("x",)))
    create_consortium(directory, policy, INITIAL_PARAMETERS, [address])
    writers = []

    async def send_pieces(reader, writer):
        writers.append(writer)
        await reader.readuntil(b"\r\n\r\n")
        for piece in pieces:
            writer.write(piece)
            await asyncio.sleep(delay)

    context = create_server_context(directory / "replicas" / address.name)
    server = await asyncio.start_server(send_pieces, address.host, address.port, ssl=context)
    pool = ConnectionPool(address.host, address.port, create_client_context(directory / "operator"))
    try:
        yield pool
    finally:
        await pool.close()
        server.close()
        for writer in writers:
            writer.transport.abort()
        await asyncio.sleep(0.05)


async def test_reply_split_at_every_byte_is_reassembled(tmp_path):
    pieces = [bytes([byte]) for byte in INTERIM_REPLY + REPLY]
    async with serve_pieces(tmp_path, pieces, delay=0.001) as pool:
        response = await pool.send_request("GET", "/", inactivity_timeout=30)
    assert (response.status, response.headers["x-name"], response.body) == (200, "a: b", b"hello")


async def test_interim_replies_keep_a_slow_request_alive(tmp_path):
    async with serve_pieces(tmp_path, [INTERIM_REPLY] * 40 + [REPLY], delay=0.05) as pool:
        assert (await pool.send_request("GET", "/", inactivity_timeout=1)).body == b"hello"


@pytest.mark.parametrize("pieces", [[], [INTERIM_REPLY], [REPLY[:-1]]])
async def test_silent_server_times_out_even_during_an_upload(tmp_path, pieces):
    async with serve_pieces(tmp_path, pieces) as pool:
        with pytest.raises(TimeoutError):
            await pool.send_request("POST", "/", [bytes(32 << 20)], inactivity_timeout=0.3)


async def test_malformed_reply_is_a_connection_error(tmp_path):
    async with serve_pieces(tmp_path, [b"not http\r\n\r\n"]) as pool:
        with pytest.raises(ConnectionError, match="malformed HTTP reply"):
            await pool.send_request("GET", "/", inactivity_timeout=30)


async def test_bank_keeps_one_connection_after_a_burst_and_a_failover(tmp_path, monkeypatch):
    sockets, create_connection = [], TCPConnector._create_connection

    async def record_connection(connector, request, *arguments):
        protocol = await create_connection(connector, request, *arguments)
        if request.url.path == "/healthz":
            sockets.append(protocol.transport)
        return protocol

    monkeypatch.setattr(TCPConnector, "_create_connection", record_connection)
    monkeypatch.setattr(InactivityTimer, "_check_activity", lambda *_: None)
    async with (
        run_cluster(tmp_path, {"a": 1}, 3) as cluster,
        Transport(cluster.get_kit_directory("a")) as transport,
    ):
        for transport._pool_index in (1, 2, 0):
            await asyncio.gather(*(transport.request("GET", "/healthz") for _ in range(4)))
        assert len(sockets) == 12
        await wait_until(lambda: sum(not each.is_closing() for each in sockets) == 1)


@pytest.mark.parametrize("awaits_body", [False, True])
async def test_steady_reply_outlasts_the_timeout_only_on_request(tmp_path, awaits_body):
    pieces = [b"HTTP/1.1 200 OK\r\nContent-Length: 40\r\n\r\n", *[b"a"] * 40]
    async with serve_pieces(tmp_path, pieces, 0.1), Transport(tmp_path / "operator") as transport:
        request = transport.request("GET", "/", timeout=3, awaits_body=awaits_body)
        with contextlib.nullcontext() if awaits_body else pytest.raises(UnavailableError):
            assert (await request).body == b"a" * 40
