"""A kept-alive HTTP/1.1 client connection that notices a silent peer.

A machine that loses power sends no TCP reset, and a fixed request timeout cannot tell it from a
long poll or a large upload. Replicas therefore send `102 Processing` while they work, and this
connection fails after a period without any received byte. aiohttp's read timeout cannot do
this: it starts only after the request body is sent, and an interim reply cancels it.
"""

import asyncio
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import cast

from fedspectra.protocol.tls_sockets import open_connection

Buffer = bytes | memoryview

_MAX_HEAD_BYTES = 64 << 10
_MAX_IDLE_CONNECTIONS = 8
_RECHECK_DELAY = 0.05


@dataclass(frozen=True, slots=True)
class Response:
    """A complete reply. Header names are in lower case."""

    status: int
    headers: dict[str, str]
    body: bytes


class _Connection(asyncio.Protocol):
    """Sends one request at a time to a server whose replies have a Content-Length."""

    _transport: asyncio.Transport
    _reply: asyncio.Future[Response]
    _timer: asyncio.TimerHandle

    def __init__(self) -> None:
        self.is_open = True
        self._is_waiting = False
        self._has_received_data = False
        self._error: OSError | None = None
        self._active_at = 0.0
        self._head = b""
        self._status = 0
        self._headers: dict[str, str] = {}
        self._chunks: list[bytes] = []
        self._remaining_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exception: Exception | None) -> None:
        message = f"the connection was closed: {exception or 'end of file'}"
        if not self._has_received_data:
            # In TLS 1.3 a server checks the client's certificate after the client has connected.
            message += " (a replica does this if it does not accept the kit's certificate)"
        self._fail(ConnectionError(message))

    def data_received(self, data: bytes) -> None:
        self._active_at, self._has_received_data = time.monotonic(), True
        try:
            body = data if self._status else self._parse_head(self._head + data)
        except (ValueError, IndexError) as error:
            self._fail(ConnectionError(f"malformed HTTP reply: {error}"))
            return
        if not self._status:
            return
        self._chunks.append(body)
        self._remaining_bytes -= len(body)
        if self._remaining_bytes > 0:
            return
        response = Response(self._status, self._headers, b"".join(self._chunks))
        self._status, self._chunks = 0, []
        if self._is_waiting and not self._reply.done():
            self._reply.set_result(response)
        if response.headers.get("connection") == "close":
            self.close()

    async def exchange(self, parts: Sequence[Buffer], timeout: float) -> Response:
        """Send `parts` and return the reply. Any failure, or a cancellation, closes the socket."""
        if self._error:
            raise self._error
        loop = asyncio.get_running_loop()
        self._reply = loop.create_future()
        self._is_waiting = True
        self._timer = loop.call_later(timeout, self._check_activity, timeout, False)
        try:
            self._transport.writelines(parts)
            self._active_at = time.monotonic()
            return await self._reply
        except BaseException:
            self.close()
            raise
        finally:
            self._is_waiting = False
            self._timer.cancel()
            del self._reply

    def close(self) -> None:
        self.is_open = False
        self._transport.abort()

    def _parse_head(self, data: bytes) -> bytes:
        """Skip interim replies, store the final status and headers, and return what follows."""
        while not self._status and (end := data.find(b"\r\n\r\n")) >= 0:
            status_line, *lines = data[:end].decode("latin-1").split("\r\n")
            data = data[end + 4 :]
            if (status := int(status_line.split()[1])) >= 200:
                pairs = (line.split(":", 1) for line in lines)
                self._headers = {name.lower(): value.strip() for name, value in pairs}
                if "transfer-encoding" in self._headers:
                    raise ValueError("expected Content-Length, found Transfer-Encoding")
                self._remaining_bytes = int(self._headers.get("content-length", 0))
                self._status = status
        self._head = b"" if self._status else data
        if len(self._head) > _MAX_HEAD_BYTES:
            raise ValueError(f"the headers exceed {_MAX_HEAD_BYTES} bytes")
        return data

    def _check_activity(self, timeout: float, is_recheck: bool) -> None:
        remaining = self._active_at + timeout - time.monotonic()
        if remaining <= 0 and is_recheck:
            self._fail(TimeoutError(f"nothing received for {timeout:g} s"))
            return
        # If this process was the one that stalled, unread bytes are waiting in the socket. The
        # recheck lets the event loop read them first.
        self._timer = asyncio.get_running_loop().call_later(
            max(remaining, _RECHECK_DELAY), self._check_activity, timeout, remaining <= 0
        )

    def _fail(self, error: OSError) -> None:
        self._error = error
        self.close()
        if self._is_waiting and not self._reply.done():
            self._reply.set_exception(error)


class ConnectionPool:
    """The connections to one replica."""

    def __init__(self, host: str, port: int, context: ssl.SSLContext) -> None:
        self.host = host
        self.port = port
        self._context = context
        self._idle: list[_Connection] = []
        self._is_closed = False

    async def send_request(
        self,
        method: str,
        path: str,
        body: Sequence[Buffer] = (),
        headers: Mapping[str, str] | None = None,
        *,
        inactivity_timeout: float,
    ) -> Response:
        """Send one request, with the concatenation of `body`. Raise `OSError` without a reply."""
        lines = "".join(f"{name}: {value}\r\n" for name, value in (headers or {}).items())
        head = (
            f"{method} {path} HTTP/1.1\r\nHost: {self.host}\r\nPrefer: processing\r\n"
            f"Content-Length: {sum(map(len, body))}\r\n{lines}\r\n"
        )
        connection = await self._acquire_connection(inactivity_timeout)
        response = await connection.exchange([head.encode(), *body], inactivity_timeout)
        if self._is_closed or len(self._idle) >= _MAX_IDLE_CONNECTIONS:
            connection.close()
        else:
            self._idle.append(connection)
        return response

    def close(self) -> None:
        """Close the idle connections now, and the busy ones when their requests end."""
        self._is_closed = True
        while self._idle:
            self._idle.pop().close()

    async def _acquire_connection(self, timeout: float) -> _Connection:
        while self._idle:
            if (connection := self._idle.pop()).is_open:
                return connection
        async with asyncio.timeout(timeout):
            await open_connection(self.host, self.port, self._context, connection := _Connection())
        return connection
