import asyncio
import contextlib
import random
import socket

import pytest

from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.pki.tls import create_client_context, create_server_context
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tls_sockets import open_connection, serve_connections
from tests.coordinator.cluster import INITIAL_PARAMETERS

CONTENT = random.Random(0).randbytes(24 << 20)
"""Larger than the kernel's socket buffers, so that the write blocks."""


class Sender(asyncio.Protocol):
    def connection_made(self, transport):
        transport.writelines([CONTENT[:5], b"", memoryview(CONTENT)[5:]])
        transport.close()


class Receiver(asyncio.Protocol):
    def __init__(self):
        self.content = bytearray()
        self.closed = asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport
        transport.pause_reading()

    def data_received(self, data):
        self.content += data

    def connection_lost(self, exception):
        self.closed.set()


@contextlib.asynccontextmanager
async def serve_content(directory, kit="replicas/replica-1"):
    [address] = allocate_local_addresses(1)
    policy = Policy(model=ModelSpec(feature_names=("x",)))
    create_consortium(directory, policy, INITIAL_PARAMETERS, [address])
    context = create_server_context(directory / kit)
    with socket.create_server((address.host, address.port)) as listener:
        server = asyncio.create_task(serve_connections(listener, context, Sender))
        try:
            yield address
        finally:
            server.cancel()
            await asyncio.wait([server])


async def test_blocked_write_arrives_whole_before_the_close(tmp_path):
    async with serve_content(tmp_path) as address:
        context, receiver = create_client_context(tmp_path / "operator"), Receiver()
        await open_connection(address.host, address.port, context, receiver)
        await asyncio.sleep(0.2)
        assert not receiver.content
        receiver.transport.resume_reading()
        await receiver.closed.wait()
    assert receiver.content == CONTENT


async def test_server_without_a_replica_certificate_is_refused(tmp_path):
    async with serve_content(tmp_path, kit="operator") as address:
        context = create_client_context(tmp_path / "operator")
        with pytest.raises(OSError, match="certificate verify failed"):
            await open_connection(address.host, address.port, context, Receiver())
