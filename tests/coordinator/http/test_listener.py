"""A server that has stopped holds no socket, whatever state its connections were in."""

import asyncio
import contextlib
import socket
import ssl

import psutil
import pytest
import uvloop

from fedspectra.coordinator.http.server import serve_requests


async def stop_during_handshakes(iteration_count):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    with socket.create_server(("127.0.0.1", 0)) as listener, contextlib.ExitStack() as clients:
        address = listener.getsockname()
        task = asyncio.create_task(serve_requests(listener, context, None))
        for _ in range(iteration_count):
            clients.enter_context(socket.create_connection(address))
            await asyncio.sleep(0)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        return [each for each in psutil.Process().net_connections() if each.laddr == address]


@pytest.mark.parametrize("create_loop", [asyncio.new_event_loop, uvloop.new_event_loop])
def test_stop_closes_connections_that_have_not_finished_their_handshake(create_loop):
    with asyncio.Runner(loop_factory=create_loop) as runner:
        for iteration_count in range(1, 12):
            assert runner.run(stop_during_handshakes(iteration_count)) == []
