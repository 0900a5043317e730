"""Accepting TLS connections.

`loop.create_server` cannot end a connection during its TLS handshake or its TLS shutdown.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections import OrderedDict
from collections.abc import Callable
from typing import NoReturn
from weakref import WeakSet

from fedspectra.coordinator.http.connection_limits import (
    MAX_HANDSHAKE_COUNT,
    ConnectionLimiter,
    HandshakeLimiter,
    shut_down_connection,
)
from fedspectra.coordinator.http.handshake_queue import HandshakeQueue
from fedspectra.coordinator.http.worker_pool import WorkerPool
from fedspectra.pki.identity import get_peer_identity
from fedspectra.pki.tls import get_handshake_cost

logger = logging.getLogger(__name__)

PEER_PROTOCOL = "fedspectra-peer"
"""A replica offers this in its ClientHello (ALPN), so that its connection is not given to a worker.
It is not authenticated, and grants nothing else."""

_CLIENT_HELLO_BYTES = 4096
_HANDSHAKE_TIMEOUT = 20.0
_CONNECTION_BACKLOG = 4096
_RETRY_DELAY = 0.1
_CLOSE_POLL_INTERVAL = 0.01
_MAX_CLOSE_POLL_COUNT = 100


class TlsListener:
    """Gives each connection to a new protocol after its handshake, or else to `workers`."""

    def __init__(
        self,
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        workers: WorkerPool | None = None,
    ) -> None:
        self._workers = workers
        self._context = context
        self._create_protocol = create_protocol
        self._connections: WeakSet[socket.socket] = WeakSet()
        self._handshakes: set[asyncio.Task[None]] = set()
        self._unauthenticated: OrderedDict[socket.socket, None] = OrderedDict()
        self._handshake_limiter = HandshakeLimiter()
        self._handshake_queue = HandshakeQueue(lambda: get_handshake_cost(context))
        self._connection_limiter = ConnectionLimiter()

    async def accept_connections(self, listener: socket.socket) -> NoReturn:
        """Accept until cancelled, and then close `listener`."""
        with listener:
            listener.setblocking(False)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)  # It is inherited.
            listener.listen(_CONNECTION_BACKLOG)
            while True:
                await wait_until_readable(listener)
                try:
                    for _ in range(_CONNECTION_BACKLOG):
                        connection, (address, *_) = listener.accept()
                        self.admit_connection(connection, address)
                except (BlockingIOError, ConnectionAbortedError):
                    pass
                except OSError as error:
                    logger.warning("accepting a connection will be repeated: %s", error)
                    await asyncio.sleep(_RETRY_DELAY)

    async def close(self) -> None:
        """End every connection. No protocol gets one afterwards."""
        for connection in self._connections:
            shut_down_connection(connection)
        if self._handshakes:
            await asyncio.wait(self._handshakes)

    async def wait_closed(self) -> None:
        """Return once the event loop has closed the socket of every connection."""
        for _ in range(_MAX_CLOSE_POLL_COUNT):
            if all(connection.fileno() < 0 for connection in self._connections):
                return
            await asyncio.sleep(_CLOSE_POLL_INTERVAL)

    def admit_connection(self, connection: socket.socket, address: str) -> None:
        """Take ownership of `connection`, which was accepted from `address`."""
        if not self._handshake_limiter.start_handshake(address):
            connection.close()
            return
        self._connections.add(connection)
        self._unauthenticated[connection] = None
        if len(self._unauthenticated) > MAX_HANDSHAKE_COUNT:
            shut_down_connection(self._unauthenticated.popitem(last=False)[0])
        self._handshakes.add(task := asyncio.create_task(self._start_tls(connection, address)))
        task.add_done_callback(self._handshakes.discard)

    async def _start_tls(self, connection: socket.socket, address: str) -> None:
        if await self._offload_connection(connection):
            self._handshake_limiter.complete_handshake(address)  # The worker has a limiter too.
            self._unauthenticated.pop(connection, None)
            return
        if not await self._handshake_queue.wait_for_admission(connection, address):
            self._unauthenticated.pop(connection, None)
            connection.close()
            return
        # A certificate without an identity raises ValueError here and in each request.
        with contextlib.suppress(OSError, ValueError):
            transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
                self._create_protocol,
                connection,
                ssl=self._context,
                ssl_handshake_timeout=_HANDSHAKE_TIMEOUT,
            )
            self._handshake_limiter.complete_handshake(address)
            self._connection_limiter.add_connection(connection, get_peer_identity(transport))
        self._unauthenticated.pop(connection, None)

    async def _offload_connection(self, connection: socket.socket) -> bool:
        """Return whether a worker has taken `connection`, which is then closed in this process."""
        if not (self._workers and self._workers.is_needed(len(self._unauthenticated))):
            return False
        with contextlib.suppress(OSError):
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT):
                await wait_until_readable(connection)
            hello = connection.recv(_CLIENT_HELLO_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
            if hello and PEER_PROTOCOL.encode() not in hello:
                return await self._workers.send_connection(connection)
        return False


async def wait_until_readable(source: socket.socket) -> None:
    """Read nothing. A cancelled `loop.sock_accept` can drop a connection without closing it."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(descriptor := source.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(descriptor)
