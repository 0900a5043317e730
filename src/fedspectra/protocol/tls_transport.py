"""An asyncio transport on a non-blocking `ssl.SSLSocket`.

The event loops' own TLS transports pass every byte through two memory BIOs, which keep their
peak size, and encrypt a whole write before sending any of it. Here OpenSSL uses the socket
directly, so a connection buffers one TLS record and a thousand downloads share one copy of the
model. journal/tls-transport.md has the measurements.
"""

import asyncio
import logging
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

logger = logging.getLogger(__name__)

_RECORD_BYTES = 16 << 10
_RECORDS_PER_READ = 16
"""After this many records, the other connections get their turn."""
_HANDSHAKE_TIMEOUT = 20.0
_ACCEPT_RETRY_DELAY = 0.5
_WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class TlsTransport(asyncio.Transport):
    """Drives `protocol` on a socket whose handshake is complete. Written data is not copied."""

    def __init__(self, connection: ssl.SSLSocket, protocol: asyncio.Protocol) -> None:
        extra = {
            "socket": connection,
            "ssl_object": connection,
            "sslcontext": connection.context,
            "peername": connection.getpeername(),
            "sockname": connection.getsockname(),
        }
        super().__init__(extra)
        self._loop = asyncio.get_running_loop()
        self._connection = connection
        self._descriptor = connection.fileno()
        self._protocol = protocol
        self._backlog: deque[bytes | bytearray | memoryview] = deque()
        self._is_closing = False
        self._is_closed = False
        self.resume_reading()
        protocol.connection_made(self)

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_closing:
            self._loop.add_reader(self._descriptor, self._receive_records)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[bytes | bytearray | memoryview]) -> None:
        if self._is_closing:
            return
        was_blocked = bool(self._backlog)
        self._backlog.extend(data for data in list_of_data if data)
        if not was_blocked and not self._send_backlog():
            self._loop.add_writer(self._descriptor, self._resume_sending)
            self._protocol.pause_writing()

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._backlog))

    def close(self) -> None:
        """Close the socket once the written data is sent."""
        self.pause_reading()
        self._is_closing = True
        if not self._backlog:
            self.abort()

    def abort(self, error: Exception | None = None) -> None:
        """Close the socket now."""
        if self._is_closed:
            return
        self._is_closing = self._is_closed = True
        self._backlog.clear()
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._connection.close()
        self._loop.call_soon(self._protocol.connection_lost, error)

    def _receive_records(self) -> None:
        # Each read takes a whole record and OpenSSL reads no further, so data that is left over
        # is still in the kernel, and the event loop reports it again.
        records: list[bytes] = []
        is_ended, failure = False, None
        try:
            while not is_ended and len(records) < _RECORDS_PER_READ:
                records.append(self._connection.read(_RECORD_BYTES))
                is_ended = not records[-1]
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            is_ended, failure = True, error
        if data := b"".join(records):
            self._protocol.data_received(data)
        if is_ended:
            self.abort(failure)

    def _send_backlog(self) -> bool:
        """Return whether nothing is left. OpenSSL resumes a blocked write given the same data."""
        try:
            while self._backlog:
                sent_bytes = self._connection.send(self._backlog[0])
                if remainder := memoryview(self._backlog.popleft())[sent_bytes:]:
                    self._backlog.appendleft(remainder)
        except _WOULD_BLOCK:
            return False
        except OSError as error:
            self.abort(error)
        return True

    def _resume_sending(self) -> None:
        if not self._send_backlog():
            return
        if self._is_closing:
            self.abort()
        else:
            self._loop.remove_writer(self._descriptor)
            self._protocol.resume_writing()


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
    try:
        while True:
            try:
                connection.do_handshake()
                break
            except _WOULD_BLOCK as error:
                await _wait_for_socket(connection, isinstance(error, ssl.SSLWantReadError))
        TlsTransport(connection, protocol)
    except BaseException:
        connection.close()
        raise


async def _wait_for_socket(connection: socket.socket, is_reading: bool) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    (loop.add_reader if is_reading else loop.add_writer)(connection.fileno(), is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_reader if is_reading else loop.remove_writer)(connection.fileno())
