"""Requests and responses. Every body has a Content-Length."""

import asyncio
import re
from collections.abc import Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from urllib.parse import parse_qsl, unquote

import msgspec

from fedspectra.coordinator.http.stream import Stream
from fedspectra.pki.identity import Identity
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_CONTROL_BYTES
from fedspectra.protocol.wire import ErrorReply, RejectedError, RejectionCode

JSON_TYPE = "application/json"

_REQUEST_LINE = re.compile(r"([A-Z]+) (/[^ ?]*)(?:\?([^ ]*))? HTTP/1\.([01])")
_LENGTH_PATTERN = re.compile("[0-9]{1,18}")
_UPLOAD_GRACE_PERIOD = 10.0
_MIN_UPLOAD_BYTES_PER_SECOND = 32 << 10

_STATUS_LINES = {status.value: f"HTTP/1.1 {status.value} {status.phrase}" for status in HTTPStatus}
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


class Request:
    """A request whose head has arrived. Header names are in lower case."""

    def __init__(self, head: str, identity: Identity, stream: Stream) -> None:
        """Parse `head`, or raise `RejectedError`."""
        request_line, *lines = head.split("\r\n")
        if not (match := _REQUEST_LINE.fullmatch(request_line)):
            raise RejectedError("invalid", f"{request_line[:100]!r} is not an HTTP/1.1 request")
        self.identity = identity
        self.method: str = match[1]
        self.path = unquote(match[2])
        self.query = dict(parse_qsl(match[3], keep_blank_values=True)) if match[3] else {}
        self.path_parameters: dict[str, str] = {}
        self.headers = headers = _parse_headers(lines)
        self.is_last = match[4] == "0" or "close" in headers.get("connection", "").lower()
        self.content_length = self.unread_bytes = _get_content_length(headers)
        self._stream = stream

    def check_length(self, max_bytes: int) -> None:
        """Refuse a body of more than `max_bytes` before reading any of it."""
        if self.content_length > max_bytes:
            raise RejectedError(
                "too_large",
                f"the request has {self.content_length} bytes; the limit is {max_bytes}",
            )

    async def read_body(self, max_bytes: int = MAX_CONTROL_BYTES) -> bytes:
        return b"".join(await self.read_parts(max_bytes))

    async def read_parts(self, max_bytes: int) -> list[bytes]:
        """Return the body in the pieces in which it arrived."""
        self.check_length(max_bytes)
        if self._stream.buffered_bytes >= (length := self.unread_bytes):
            parts = await self._stream.read_parts(length)
        else:
            if self.headers.get("expect", "").lower() == "100-continue":
                self.send_interim_reply(HTTPStatus.CONTINUE)
            timeout = _UPLOAD_GRACE_PERIOD + length / _MIN_UPLOAD_BYTES_PER_SECOND
            try:
                async with asyncio.timeout(timeout):
                    parts = await self._stream.read_parts(length)
            except TimeoutError:
                message = f"{length} bytes did not arrive within {timeout:.0f} s"
                raise UnavailableError(message) from None
        self.unread_bytes = 0
        return parts

    def send_interim_reply(self, status: int) -> None:
        self._stream.transport.write(f"{_STATUS_LINES[status]}\r\n\r\n".encode())


@dataclass(slots=True)
class Response:
    """A complete reply. Its body is the concatenation of `parts`, which are not copied."""

    parts: Sequence[bytes] = ()
    content_type: str = "application/octet-stream"
    status: int = 200
    headers: dict[str, str] = field(default_factory=dict)

    @property
    def content_length(self) -> int:
        return sum(map(len, self.parts))

    def encode_head(self) -> bytes:
        head = f"{_STATUS_LINES[self.status]}\r\n"
        if self.status != 204:
            head += f"Content-Type: {self.content_type}\r\n"
            head += f"Content-Length: {self.content_length}\r\n"
        for name, value in self.headers.items():
            head += f"{name}: {value}\r\n"
        return f"{head}\r\n".encode()


def create_json_response(message: object, status: int = 200) -> Response:
    return Response([msgspec.json.encode(message)], JSON_TYPE, status)


def create_error_response(error: RejectedError) -> Response:
    reply = ErrorReply(code=error.code, message=str(error), round=error.round)
    response = create_json_response(reply, _ERROR_STATUSES[error.code])
    if error.code in ("rate_limited", "unavailable"):
        response.headers["Retry-After"] = "1"
    return response


def _parse_headers(lines: Sequence[str]) -> dict[str, str]:
    headers: dict[str, str] = {}
    for line in lines:
        name, separator, value = line.partition(":")
        if not (name and separator) or name != name.strip() or "\n" in line:
            raise RejectedError("invalid", f"{line[:100]!r} is not an HTTP header")
        name, value = name.lower(), value.strip()
        headers[name] = f"{headers[name]}, {value}" if name in headers else value
    return headers


def _get_content_length(headers: dict[str, str]) -> int:
    if "transfer-encoding" in headers:
        raise RejectedError("invalid", "Transfer-Encoding is not supported; send Content-Length")
    if not _LENGTH_PATTERN.fullmatch(value := headers.get("content-length", "0")):
        raise RejectedError("invalid", f"Content-Length is {value[:100]!r}; use one byte count")
    return int(value)
