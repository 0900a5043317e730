"""Opening and accepting TLS connections, each of which gets a `TlsTransport`."""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

from fedspectra.protocol.tls_transport import WOULD_BLOCK, TlsTransport

logger = logging.getLogger(__name__)

_HANDSHAKE_EXECUTOR = ThreadPoolExecutor(4, "tls-handshake")
"""A handshake takes 2 ms of CPU time. In the event loop, a few hundred at once would make their
clients time out and reconnect elsewhere, which adds to the handshakes."""
_HANDSHAKE_TIMEOUT = 20.0
_ACCEPT_RETRY_DELAY = 0.5


async def open_connection(
    host: str, port: int, context: ssl.SSLContext, protocol: asyncio.Protocol
) -> None:
    """Connect `protocol` to the first address of `host` that accepts, or raise `OSError`."""
    loop = asyncio.get_running_loop()
    addresses = await loop.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    for index, (family, _, _, _, address) in enumerate(addresses, start=1):
        with socket.socket(family) as plain:
            plain.setblocking(False)
            try:
                await loop.sock_connect(plain, address)
            except OSError:
                if index < len(addresses):
                    continue
                raise
            await _start_transport(plain, context, protocol, server_hostname=host)
            return


async def serve_connections(
    listener: socket.socket,
    context: ssl.SSLContext,
    create_protocol: Callable[[], asyncio.Protocol],
) -> NoReturn:
    """Give each connection to `listener` that passes the handshake a protocol, until cancelled."""

    async def accept_connection(plain: socket.socket, address: Any) -> None:
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT):
                await _start_transport(plain, context, create_protocol(), server_side=True)
        except ssl.SSLCertVerificationError as error:
            logger.warning("refused the certificate of %s: %s", address[0], error.verify_message)
        except OSError as error:
            logger.debug("the handshake with %s failed: %r", address[0], error)

    listener.setblocking(False)
    async with asyncio.TaskGroup() as handshakes:
        while True:
            try:
                plain, address = listener.accept()
            except BlockingIOError:
                await _wait_for_socket(listener, is_reading=True)
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_DELAY)
            else:
                task = handshakes.create_task(accept_connection(plain, address))
                # Also for a task that is cancelled before it starts. A wrapped socket is detached.
                task.add_done_callback(lambda _, plain=plain: plain.close())  # type: ignore[misc]


async def _start_transport(
    plain: socket.socket, context: ssl.SSLContext, protocol: asyncio.Protocol, **options: Any
) -> None:
    plain.setblocking(False)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    plain.getpeername()  # If the peer has reset the connection, wrap_socket leaks the socket.
    connection = context.wrap_socket(plain, do_handshake_on_connect=False, **options)
    step = _HANDSHAKE_EXECUTOR.submit(connection.do_handshake)
    try:
        while True:
            try:
                await asyncio.wrap_future(step)
                break
            except WOULD_BLOCK as error:
                await _wait_for_socket(connection, isinstance(error, ssl.SSLWantReadError))
            step = _HANDSHAKE_EXECUTOR.submit(connection.do_handshake)
        TlsTransport(connection, protocol)
    except BaseException:
        step.add_done_callback(lambda _: connection.close())
        raise


async def _wait_for_socket(connection: socket.socket, is_reading: bool) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    (loop.add_reader if is_reading else loop.add_writer)(connection.fileno(), is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_reader if is_reading else loop.remove_writer)(connection.fileno())
