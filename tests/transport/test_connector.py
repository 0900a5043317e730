import asyncio
import contextlib
import socket

import pytest

from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.http.messages import Response
from fedspectra.coordinator.http.server import open_server
from fedspectra.pki.tls import create_client_context, create_server_context
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.transport import ConnectionPool, connector
from tests.support.coordinator.cluster import INITIAL_PARAMETERS


class StalledServer:
    """The kernel accepts its connections, and nothing answers until `serve_connections`."""

    def __init__(self, directory):
        [address] = allocate_local_addresses(1)
        policy = Policy(model=ModelSpec(feature_names=("x",)))
        create_consortium(directory, policy, INITIAL_PARAMETERS, [address])
        self._context = create_server_context(directory / "replicas" / address.name)
        self.listener = socket.create_server((address.host, address.port))
        self.listener.setblocking(False)
        context = create_client_context(directory / "operator")
        self.pool = ConnectionPool(
            address.host, address.port, context, connector_type=connector.ResumingConnector
        )

    async def time_out_request(self):
        with pytest.raises(TimeoutError):
            await self.pool.send_request("GET", "/", inactivity_timeout=0.1)

    def accept_connections(self):
        connections = []
        with contextlib.suppress(BlockingIOError):
            while True:
                connections.append(self.listener.accept()[0])
        return connections

    @contextlib.asynccontextmanager
    async def serve_connections(self, connections):
        async def create_response(_):
            return Response([b"hello"])

        async with open_server(self._context, create_response) as acceptor:
            for connection in connections:
                acceptor.admit_connection(connection, "client")
            yield


@pytest.fixture
async def server(tmp_path):
    server = StalledServer(tmp_path)
    with server.listener:
        async with server.pool:
            yield server


async def read_until_closed(connection):
    with connection, contextlib.suppress(ConnectionResetError):
        connection.setblocking(False)
        async with asyncio.timeout(30):
            while await asyncio.get_running_loop().sock_recv(connection, 4096):
                pass


async def test_request_continues_the_handshake_of_those_that_timed_out(server, monkeypatch):
    monkeypatch.setattr(connector, "MAX_INACTIVITY_TIMEOUT", 3600)
    for _ in range(3):
        await server.time_out_request()
    async with server.serve_connections(connections := server.accept_connections()):
        response = await server.pool.send_request("GET", "/", inactivity_timeout=30)
    assert (len(connections), response.body) == (1, b"hello")


async def test_old_attempt_is_closed_and_replaced(server, monkeypatch):
    monkeypatch.setattr(connector, "MAX_INACTIVITY_TIMEOUT", 0.1)
    for _ in range(2):
        await server.time_out_request()
    old, new = server.accept_connections()
    with new:
        await read_until_closed(old)


async def test_attempt_that_has_failed_meanwhile_is_replaced(server):
    await server.time_out_request()
    [connection] = server.accept_connections()
    connection.shutdown(socket.SHUT_WR)
    await read_until_closed(connection)
    await server.time_out_request()
    [connection] = server.accept_connections()
    connection.close()


async def test_closing_the_pool_ends_the_attempt(server):
    await server.time_out_request()
    await server.pool.close()
    [connection] = server.accept_connections()
    await read_until_closed(connection)
