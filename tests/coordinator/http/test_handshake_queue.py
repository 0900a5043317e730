"""A burst of connections does not occupy one iteration of the event loop, or delay other hosts."""

import asyncio
import collections
import contextlib
import itertools
import select
import socket
import ssl
from types import SimpleNamespace

import pytest
import uvloop

from fedspectra.coordinator.http.handshake_queue import MAX_HANDSHAKES_PER_ITERATION
from fedspectra.coordinator.http.listener import TlsListener
from tests.support.polling import TIMEOUT

BURST_SIZE = 5 * MAX_HANDSHAKES_PER_ITERATION


async def record_handshakes(sources, closed_source):
    """Return the source address and loop iteration of each handshake that the listener begins.

    All connections are accepted in one iteration. None sends a ClientHello, so no handshake ends.
    The clients at `closed_source` have closed theirs by then, with data that is still unread.
    """
    loop, handshakes, iteration = asyncio.get_running_loop(), [], 0
    connect = loop.connect_accepted_socket

    def record_handshake(create_protocol, connection, **options):
        handshakes.append((connection.getpeername()[0], iteration))
        return connect(create_protocol, connection, **options)

    loop.connect_accepted_socket = record_handshake
    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as stack:
        listener = TlsListener(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), asyncio.Protocol)
        accepted = []
        for source in sources:
            client = socket.create_connection(server.getsockname(), source_address=(source, 0))
            stack.enter_context(client)
            wait_for_event(server, select.POLLIN)
            accepted.append((connection := server.accept()[0], source))
            if source == closed_source:
                client.sendall(b"unread")
                client.close()
                wait_for_event(connection, select.POLLRDHUP)
        for connection, source in accepted:
            listener.admit_connection(connection, source)
        async with asyncio.timeout(TIMEOUT):
            while len(handshakes) < len(sources) - sources.count(closed_source):
                await asyncio.sleep(0)
                iteration += 1
        await listener.close()
        await listener.wait_closed()
        assert all(connection.fileno() < 0 for connection, _ in accepted)
    return handshakes


def wait_for_event(connection, event):
    poller = select.poll()
    poller.register(connection, event)
    assert poller.poll(1000 * TIMEOUT)


@pytest.fixture(params=[asyncio.new_event_loop, uvloop.new_event_loop])
def run_burst(request, monkeypatch):
    monkeypatch.setattr("fedspectra.coordinator.http.listener._HANDSHAKE_TIMEOUT", 3600.0)
    with asyncio.Runner(loop_factory=request.param) as runner:
        yield lambda sources, closed=None: runner.run(record_handshakes(sources, closed))


@pytest.mark.parametrize(
    ("iteration_seconds", "batch_size"), [(0.0, 1), (0.05, 4), (1.0, MAX_HANDSHAKES_PER_ITERATION)]
)
def test_handshakes_begin_in_limited_batches_although_none_ends(
    run_burst, monkeypatch, iteration_seconds, batch_size
):
    clock = SimpleNamespace(monotonic=itertools.count(0.0, iteration_seconds).__next__)
    monkeypatch.setattr("fedspectra.coordinator.http.handshake_queue.time", clock)
    counts = collections.Counter(each for _, each in run_burst(BURST_SIZE * ["127.0.0.1"]))
    assert list(counts.values()) == BURST_SIZE // batch_size * [batch_size]


def test_burst_from_one_address_does_not_delay_another(run_burst):
    handshakes = run_burst([*BURST_SIZE * ["127.0.0.1"], "127.0.0.2"])
    assert handshakes[1][0] == "127.0.0.2"


def test_connection_that_its_client_has_closed_gets_no_handshake(run_burst):
    handshakes = run_burst([*BURST_SIZE * ["127.0.0.2"], "127.0.0.1"], "127.0.0.2")
    assert [source for source, _ in handshakes] == ["127.0.0.1"]
