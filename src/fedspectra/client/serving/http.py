"""HTTP/1.1 for small JSON bodies, on llhttp's parser.

aiohttp's server takes four times as long per request (journal/serving.md).
"""

import asyncio
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import unquote

import httptools
import msgspec

from fedspectra.client.serving.schema import MAX_BODY_BYTES, ErrorReply

_BACKLOG = 1024
_READ_BYTES = _MAX_HEAD_BYTES = 1 << 16
_STATUS_LINES = {each: f"HTTP/1.1 {each.value} {each.phrase}\r\n".encode() for each in HTTPStatus}
_JSON_HEADER = b"Content-Type: application/json\r\n"
_ERROR_HEADERS = {
    HTTPStatus.UNAUTHORIZED: b"WWW-Authenticate: Bearer\r\n",
    HTTPStatus.SERVICE_UNAVAILABLE: b"Retry-After: 1\r\n",
}


@dataclass(slots=True)
class Request:
    """A complete request. The names of `headers` are in lower case."""

    method: bytes = b""
    path: str = ""
    """Decoded, and without the query."""
    headers: dict[bytes, bytes] = field(default_factory=dict)
    body: bytearray = field(default_factory=bytearray)
    """A body of over `MAX_BODY_BYTES` is truncated, to a size that is still over that limit."""
    keeps_alive: bool = False


class Response(NamedTuple):
    """Each line of `headers` ends with CRLF."""

    body: bytes
    status: HTTPStatus = HTTPStatus.OK
    headers: bytes = _JSON_HEADER


def create_error_response(status: HTTPStatus, message: str, headers: bytes = b"") -> Response:
    """Return the `ErrorReply` with `message`, and with the further `headers`."""
    headers += _JSON_HEADER + _ERROR_HEADERS.get(status, b"")
    return Response(msgspec.json.encode(ErrorReply(message)), status, headers)


@asynccontextmanager
async def serve_http(
    handle_request: Callable[[Request], Awaitable[Response]],
    address: tuple[str, int],
    context: ssl.SSLContext | None,
) -> AsyncIterator[None]:
    """Answer on `address` within this context. `handle_request` must not raise."""
    tasks: set[asyncio.Task[None]] = set()

    def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tasks.add(task := asyncio.create_task(_serve_connection(handle_request, reader, writer)))
        task.add_done_callback(tasks.remove)

    server = await asyncio.start_server(
        accept_connection, *address, ssl=context, backlog=_BACKLOG, reuse_port=True
    )
    try:
        yield
    finally:
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def _serve_connection(
    handle_request: Callable[[Request], Awaitable[Response]],
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    """Answer the requests of one connection in their order."""
    parser = _RequestParser()
    with closing(writer), suppress(OSError):
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        while data := await reader.read(_READ_BYTES):
            for request in parser.parse_requests(data):
                response = await handle_request(request)
                if writer.is_closing():
                    return
                writer.write(_encode_response(response, request))
                await writer.drain()
                if not request.keeps_alive:
                    return
            if writer.is_closing():
                return
            if parser.problem:
                response = create_error_response(HTTPStatus.BAD_REQUEST, parser.problem)
                writer.write(_encode_response(response, Request()))
                return
            if parser.pop_expectation():
                writer.write(_STATUS_LINES[HTTPStatus.CONTINUE] + b"\r\n")


def _encode_response(response: Response, request: Request) -> bytes:
    return b"%b%bConnection: %b\r\nContent-Length: %d\r\n\r\n%b" % (
        _STATUS_LINES[response.status],
        response.headers,
        b"keep-alive" if request.keeps_alive else b"close",
        len(response.body),
        b"" if request.method == b"HEAD" else response.body,
    )


class _RequestParser:
    """Assembles the requests of one connection. httptools calls the `on_` methods."""

    def __init__(self) -> None:
        self.problem = ""
        """Why the rest of the stream is unusable, if it is."""
        self._parser = httptools.HttpRequestParser(self)
        self._request, self._target = Request(), b""
        self._completed: list[Request] = []
        self._head_byte_count = 0

    def parse_requests(self, data: bytes) -> list[Request]:
        """Return the requests that the next `data` of the stream completes."""
        try:
            self._feed_parser(data)
        except httptools.HttpParserError as error:
            self.problem = f"invalid HTTP/1.1: {error.__context__ or error}"
        if self._head_byte_count > _MAX_HEAD_BYTES:
            self.problem = f"the request's headers exceed {_MAX_HEAD_BYTES} bytes."
        completed, self._completed = self._completed, []
        return completed

    def pop_expectation(self) -> bool:
        """Return, once per request, whether its sender waits for "100 Continue"."""
        return bool(self._request.method and self._request.headers.pop(b"expect", None))

    def _feed_parser(self, data: bytes) -> None:
        self._head_byte_count += len(data)
        while True:
            try:
                self._parser.feed_data(data)
                return
            except httptools.HttpParserUpgrade as upgrade:
                # Java's client offers HTTP/2 by default, and llhttp then leaves the body unread.
                request, self._parser = self._completed[-1], httptools.HttpRequestParser(self)
                data = data[upgrade.args[0] :]
                if request.headers.pop(b"upgrade", None) is not None:
                    start = b"%b %b HTTP/1.1" % (self._completed.pop().method, self._last_target)
                    lines = (start, *map(b": ".join, request.headers.items()), b"", data)
                    data = b"\r\n".join(lines)

    def on_url(self, part: bytes) -> None:
        self._target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        if not self._request.method:  # Otherwise it is a trailer.
            self._request.headers[name.lower()] = value

    def on_headers_complete(self) -> None:
        request, path = self._request, httptools.parse_url(self._target).path or b"/"
        request.method, request.path = self._parser.get_method(), unquote(path.decode())
        request.keeps_alive = self._parser.should_keep_alive()
        self._last_target, self._target, self._head_byte_count = self._target, b"", 0

    def on_body(self, part: bytes) -> None:
        self._head_byte_count = 0
        if len(self._request.body) <= MAX_BODY_BYTES:
            self._request.body += part

    def on_message_complete(self) -> None:
        self._completed.append(self._request)
        self._request = Request()
