"""Requests and responses. Every body has a Content-Length."""

import asyncio
import contextlib
import functools
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

import msgspec
from aiohttp import web

from fedspectra.coordinator.http.spool import BodySpool
from fedspectra.pki.identity import Identity, get_peer_identity
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_CONTROL_BYTES
from fedspectra.protocol.wire import (
    PROTOCOL_HEADER,
    PROTOCOL_VERSION,
    RELEASE,
    RELEASE_HEADER,
    ErrorReply,
    RejectedError,
    RejectionCode,
)
from fedspectra.transport.bodies import read_chunks

Result = TypeVar("Result")
BodyParser = Callable[[bytes], Result]
"""A pure function that can be pickled, so that a worker process can call it."""

JSON_TYPE = "application/json"
LARGE_REPLY_BYTES = 256 << 10
"""A reply up to this size is copied into the buffers of its connection at once."""

_VERSION_HEADERS = {RELEASE_HEADER: RELEASE, PROTOCOL_HEADER: str(PROTOCOL_VERSION)}
_USER_AGENT_PATTERN = re.compile(r"fedspectra/([0-9][0-9A-Za-z.+!-]{0,63})")
_UPLOAD_GRACE_PERIOD = 10.0
_MIN_UPLOAD_BYTES_PER_SECOND = 32 << 10
_UPLOAD_INACTIVITY_TIMEOUT = 10.0
"""A connection that was dropped without a reset holds its share of the memory for this long."""
_SPOOL_CHUNK_BYTES = 256 << 10
_SMALL_BODY_BYTES = 16 << 10
_INLINE_PARSING_BYTES = 128 << 10
"""Below this size, handing the work to a thread costs more than doing it."""

_ERROR_STATUSES: dict[RejectionCode, int] = {
    "invalid": 400,
    "forbidden": 403,
    "not_found": 404,
    "conflict": 409,
    "pending": 409,
    "stale": 409,
    "unknown_version": 409,
    "too_large": 413,
    "rate_limited": 429,
    "unavailable": 503,
}


class RequestHead(NamedTuple):
    """All that precedes a request's body, and its sender. Header names are case-insensitive."""

    identity: Identity
    method: str
    path: str
    query: Mapping[str, str]
    headers: Mapping[str, str]
    content_length: int


class ParsedBody(NamedTuple):
    """The result of a `BodyParser`."""

    value: Any


class Connection(Protocol):
    """The connection of one request, in this process or in a worker."""

    async def receive_body(self, parse: BodyParser[Any] | None) -> list[bytes] | ParsedBody:
        """Return the pieces of the body, or the result of `parse` if a worker has computed it."""

    async def spool_body(self, directory: Path) -> None:
        """Receive the body into a temporary file in `directory`, for `receive_body`."""

    def send_interim_reply(self, status: HTTPStatus) -> None:
        """Send a 1xx reply."""

    def abort(self) -> None:
        """End the connection, with any reply in progress."""


class LocalConnection:
    """The `Connection` of a request that this process has received."""

    def __init__(self, request: web.BaseRequest) -> None:
        if request.transport is None or request.transport.is_closing():
            raise RejectedError("unavailable", "the connection is closed")
        if "Transfer-Encoding" in request.headers:
            raise RejectedError("invalid", "Transfer-Encoding is refused; send Content-Length")
        self.head = RequestHead(
            get_peer_identity(request.transport),
            request.method,
            request.path,
            request.query,
            request.headers,
            request.content_length or 0,
        )
        self._content = request.content
        self._transport = request.transport
        self._spool: BodySpool | None = None

    def take_small_body(self) -> bytes | None:
        """Return the body if it is small and has arrived, in place of `receive_body`."""
        is_ready = self.head.content_length <= _SMALL_BODY_BYTES and self._content.is_eof()
        return self._content.read_nowait() if is_ready else None

    async def receive_body(self, parse: BodyParser[Any] | None) -> list[bytes]:
        if self._spool:
            body = await self._spool.read_body()
            self.delete_spool()
            return [body]
        async with self._limit_upload_time():
            return await read_chunks(self._content, _UPLOAD_INACTIVITY_TIMEOUT)

    async def spool_body(self, directory: Path) -> None:
        self._spool = BodySpool(directory)
        async with self._limit_upload_time():
            while not self._content.at_eof():
                async with asyncio.timeout(_UPLOAD_INACTIVITY_TIMEOUT):
                    await self._spool.append_chunk(await self._content.read(_SPOOL_CHUNK_BYTES))

    def delete_spool(self) -> None:
        if self._spool:
            self._spool.delete_file()

    def send_interim_reply(self, status: HTTPStatus) -> None:
        if not self._transport.is_closing():  # aiohttp has no method for this.
            self._transport.write(f"HTTP/1.1 {status.value} {status.phrase}\r\n\r\n".encode())

    def abort(self) -> None:
        self._transport.abort()

    @contextlib.asynccontextmanager
    async def _limit_upload_time(self) -> AsyncIterator[None]:
        if self.head.headers.get("Expect", "").lower() == "100-continue":
            self.send_interim_reply(HTTPStatus.CONTINUE)
        length = self.head.content_length
        timeout = _UPLOAD_GRACE_PERIOD + length / _MIN_UPLOAD_BYTES_PER_SECOND
        try:
            async with asyncio.timeout(timeout):
                yield
        except (TimeoutError, ConnectionError):
            raise UnavailableError(
                f"{length} bytes did not arrive within {timeout:.0f} s, or paused "
                f"for {_UPLOAD_INACTIVITY_TIMEOUT:g} s"
            ) from None


class Request:
    """A request whose `head` has arrived on `connection`."""

    def __init__(self, head: RequestHead, connection: Connection) -> None:
        self.identity, self.method, self.path, self.query, self.headers, self.content_length = head
        self.path_parameters: Mapping[str, str] = {}
        self.unread_bytes = self.content_length
        self.release = _parse_release(self.headers.get("User-Agent", ""))
        """The release of fedspectra in the User-Agent, or None for another program."""
        self.check_access: Callable[[Request], None] | None = None
        """Called once the body has arrived, because the key may have been revoked meanwhile."""
        self.send_interim_reply = connection.send_interim_reply
        self.abort_connection = connection.abort
        self._connection = connection

    def check_length(self, max_bytes: int) -> None:
        """Refuse a body of more than `max_bytes` before reading any of it."""
        if self.content_length > max_bytes:
            raise RejectedError(
                "too_large",
                f"the request has {self.content_length} bytes; the limit is {max_bytes}",
            )

    async def spool_body(self, directory: Path) -> None:
        """Receive the body into a temporary file in `directory`. A later read returns it."""
        self.unread_bytes = 0
        await self._connection.spool_body(directory)

    async def read_body(self, max_bytes: int = MAX_CONTROL_BYTES) -> bytes:
        return b"".join(await self.read_parts(max_bytes))

    async def read_parts(self, max_bytes: int) -> list[bytes]:
        """Return the body in the pieces in which it arrived."""
        parts = await self._receive_body(max_bytes, None)
        assert isinstance(parts, list)
        return parts

    async def parse_body(self, max_bytes: int, parse: BodyParser[Result]) -> Result:
        """Return `parse(body)`. If that raises in a worker, it is called again in this process."""
        body = await self._receive_body(max_bytes, parse)
        return body.value if isinstance(body, ParsedBody) else await parse_parts(body, parse)

    async def _receive_body(
        self, max_bytes: int, parse: BodyParser[Any] | None
    ) -> list[bytes] | ParsedBody:
        self.check_length(max_bytes)
        body = await self._connection.receive_body(parse)
        self.unread_bytes = 0
        if self.check_access:
            self.check_access(self)
        return body


@functools.lru_cache(maxsize=16)
def _parse_release(user_agent: str) -> str | None:
    return match[1] if (match := _USER_AGENT_PATTERN.fullmatch(user_agent)) else None


async def parse_parts(parts: list[bytes], parse: BodyParser[Result]) -> Result:
    """Replace `parts` with their concatenation, and return `parse` of that."""

    def join_and_parse() -> Result:
        parts[:] = [b"".join(parts)]
        return parse(parts[0])

    is_small = sum(map(len, parts)) <= _INLINE_PARSING_BYTES
    return join_and_parse() if is_small else await asyncio.to_thread(join_and_parse)


@dataclass(slots=True)
class Response:
    """A complete reply. Its body is the concatenation of `parts`, which are not copied."""

    parts: Sequence[bytes] = ()
    content_type: str = "application/octet-stream"
    status: int = 200
    headers: dict[str, str] = field(default_factory=dict)
    on_finish: Callable[[], None] | None = None
    """If set, sending has a timeout, and this is called once when it has ended in any way."""

    def __post_init__(self) -> None:
        self.headers = self.headers | _VERSION_HEADERS

    @property
    def content_length(self) -> int:
        return sum(map(len, self.parts))


RequestHandler = Callable[[Request], Awaitable[Response]]


def create_json_response(message: object, status: int = 200) -> Response:
    return Response([msgspec.json.encode(message)], JSON_TYPE, status)


def create_failure_response() -> Response:
    """Return the reply to a request whose handler has raised an unexpected exception."""
    reply = ErrorReply(code="unavailable", message="an internal error; see the replica's log")
    return create_json_response(reply, HTTPStatus.INTERNAL_SERVER_ERROR)


def create_error_response(error: RejectedError) -> Response:
    reply = ErrorReply(code=error.code, message=str(error), round=error.round)
    response = create_json_response(reply, _ERROR_STATUSES[error.code])
    if error.code in ("rate_limited", "unavailable"):
        response.headers["Retry-After"] = "1"
    return response
