"""An asyncio transport on a non-blocking `ssl.SSLSocket`.

The event loops' own TLS transports pass every byte through two memory BIOs, which keep their
peak size, and encrypt a whole write before sending any of it. Here OpenSSL uses the socket
directly, so a connection buffers one TLS record and a thousand downloads share one copy of the
model. journal/tls-transport.md has the measurements.
"""

import asyncio
import contextlib
import functools
import socket
import ssl
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Protocol

_RECORD_BYTES = 16 << 10
_RECORDS_PER_READ = 128
"""After this many records, the other connections get their turn."""
_LARGE_WRITE_BYTES = 256 << 10
"""A smaller write is joined, because each part costs a record and a system call. A part of this
size is encrypted in a thread, without the GIL."""
_WRITE_EXECUTOR = ThreadPoolExecutor(3, "tls-write")
WOULD_BLOCK = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


class Poller(Protocol):
    """The part of an event loop that reports readable sockets."""

    def add_reader(self, descriptor: int, callback: Callable[[], object], /) -> object: ...

    def remove_reader(self, descriptor: int, /) -> object: ...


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
        self._thread_write: Future[None] | None = None
        """While set, a thread uses the connection, and nothing else may."""
        self._is_reading = False
        self._is_write_pending = False
        self._poller: Poller = self._loop
        self._is_closing = False
        self._is_closed = False
        self.resume_reading()
        protocol.connection_made(self)

    def set_poller(self, poller: Poller) -> None:
        """Read whenever `poller` reports data, instead of the event loop."""
        self.pause_reading()
        self._poller = poller
        self.resume_reading()

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if self._is_reading:
            self._is_reading = False
            self._poller.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not (self._is_reading or self._is_closing):
            self._is_reading = True
            if not self._thread_write:
                self._poller.add_reader(self._descriptor, self._receive_records)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[bytes | bytearray | memoryview]) -> None:
        if self._is_closing:
            return
        parts = [data for data in list_of_data if data]
        if len(parts) > 1 and sum(map(len, parts)) < _LARGE_WRITE_BYTES:
            parts = [b"".join(parts)]
        self._backlog.extend(parts)
        if not self._is_write_pending:
            self._send_backlog()

    def get_write_buffer_size(self) -> int:
        return sum(map(len, list(self._backlog)))

    def close(self) -> None:
        """Close the socket once the written data is sent."""
        self.pause_reading()
        self._is_closing = True
        if not self._is_write_pending:
            self.abort()

    def abort(self, error: Exception | None = None) -> None:
        """Close the socket now."""
        if self._is_closed:
            return
        self._is_closing = self._is_closed = True
        self._backlog = deque()
        self.pause_reading()
        self._loop.remove_writer(self._descriptor)
        if self._thread_write:
            self._thread_write.add_done_callback(lambda _: self._connection.close())
        else:
            self._connection.close()
        self._loop.call_soon(self._protocol.connection_lost, error)

    def _receive_records(self) -> None:
        # Each read takes a whole record and OpenSSL reads no further, so data that is left over
        # is still in the kernel, and the event loop reports it again.
        for _ in range(_RECORDS_PER_READ):
            if self._thread_write or not self._is_reading:
                break
            try:
                record = self._connection.read(_RECORD_BYTES)
            except WOULD_BLOCK:
                break
            except OSError as error:
                self.abort(error)
                break
            if record:
                self._protocol.data_received(record)
            else:
                self.abort()

    def _send_backlog(self) -> None:
        send = functools.partial(_send_parts, self._connection, self._backlog)
        if self._is_write_pending:
            self._loop.remove_writer(self._descriptor)
        if all(len(part) < _LARGE_WRITE_BYTES for part in self._backlog):
            self._finish_write(send)
            return
        self._poller.remove_reader(self._descriptor)
        self._thread_write = _WRITE_EXECUTOR.submit(send)
        asyncio.wrap_future(self._thread_write).add_done_callback(self._finish_thread_write)
        self._set_write_pending(True)

    def _finish_thread_write(self, write: asyncio.Future[None]) -> None:
        self._thread_write = None
        if self._is_reading:
            self._poller.add_reader(self._descriptor, self._receive_records)
        self._finish_write(write.result)

    def _finish_write(self, get_result: Callable[[], object]) -> None:
        try:
            get_result()
        except OSError as error:
            self.abort(error)
        if self._is_closed:
            return
        if self._backlog:
            self._loop.add_writer(self._descriptor, self._send_backlog)
        self._set_write_pending(bool(self._backlog))
        if self._is_closing and not self._backlog:
            self.abort()

    def _set_write_pending(self, is_pending: bool) -> None:
        if is_pending != self._is_write_pending:
            self._is_write_pending = is_pending
            (self._protocol.pause_writing if is_pending else self._protocol.resume_writing)()


def _send_parts(connection: ssl.SSLSocket, parts: deque[bytes | bytearray | memoryview]) -> None:
    """Send and remove `parts` until one would block. OpenSSL resumes it, given the same data."""
    with contextlib.suppress(*WOULD_BLOCK):
        while parts:
            # Otherwise each record is a packet of its own, and wakes the receiver.
            if is_corked := _RECORD_BYTES < len(parts[0]) < _LARGE_WRITE_BYTES:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
            try:
                sent_bytes = connection.send(parts[0])
            finally:
                if is_corked:
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
            if remainder := memoryview(parts.popleft())[sent_bytes:]:
                parts.appendleft(remainder)
