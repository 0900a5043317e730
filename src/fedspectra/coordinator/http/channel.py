"""What a replica and one of its HTTP workers send each other over a socket pair."""

import asyncio
import pickle
import socket
import struct
from collections.abc import Callable
from enum import IntEnum
from typing import Any, cast

_LENGTH_PREFIX = struct.Struct("<Q")
_BUFFER_BYTES = 4 << 20
"""Frames up to this size reuse one buffer, which saves a page fault per 4 KiB."""
_MAX_FRAME_LENGTH = 64
"""A commit ends thousands of polls in one iteration, and a worker can begin with the first."""


class Kind(IntEnum):
    """The kind of a message. Each member's docstring names the sender and the payload."""

    REQUEST = 0
    """Worker: the fields of a `RequestHead`, with the identity as a pickle and lists of pairs for
    the mappings, and the result of `LocalConnection.take_small_body`."""
    BODY = 1
    """Worker: the result of `Connection.receive_body`, or its `UnavailableError`."""
    DISCONNECT = 2
    """Worker: None. The request's connection has ended, or its `STREAM` has been sent."""
    LOG = 3
    """Worker: a `logging.LogRecord`, which belongs to no request."""
    READ = 4
    """Replica: a `BodyParser` or None. The worker must answer with `BODY`."""
    INTERIM = 5
    """Replica: an `HTTPStatus`."""
    RESPONSE = 6
    """Replica: the fields of a `Response`."""
    PING = 7
    """Replica: None, for no request. The worker returns it."""
    SPOOL = 8
    """Replica: the argument of `Connection.spool_body`. The worker must answer with `BODY`."""
    STREAM = 9
    """Replica: the fields of a `Response` that has `on_finish`, with the keys of its parts."""
    PART = 10
    """Replica: the content of a part of `STREAM` replies, or None once none has it. The message has
    the part's key in place of a request's number."""
    ABORT = 11
    """Replica: None. The worker must end the request's connection."""


MessageHandler = Callable[[Kind, int, Any], None]
"""Takes the kind, the worker's number for the request, and the payload."""


class Channel(asyncio.BufferedProtocol):
    """Pickles the messages of each iteration of the event loop as one frame.

    An object that several of them contain, such as a model, is therefore copied once.
    """

    _transport: asyncio.Transport
    _handle_message: MessageHandler

    def __init__(self) -> None:
        self._unsent: list[tuple[Kind, int, Any]] = []
        self._buffer = self._reused_buffer = memoryview(bytearray(_BUFFER_BYTES))
        self._received_bytes = 0
        self._closed: asyncio.Future[Exception | None] = asyncio.Future()
        self.received_frame_count = 0

    async def connect(self, end: socket.socket, handle_message: MessageHandler) -> None:
        """Own the socket `end`, and pass each message that arrives on it to `handle_message`."""
        self._handle_message = handle_message
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        await asyncio.get_running_loop().create_unix_connection(lambda: self, sock=end)

    async def wait_closed(self) -> None:
        """Return once the other process has ended. Raise the error of `handle_message`, if any."""
        if (error := await self._closed) and not isinstance(error, OSError):
            raise error

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, error: Exception | None) -> None:
        if not self._closed.done():
            self._closed.set_result(error)

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._buffer[self._received_bytes :]

    def buffer_updated(self, byte_count: int) -> None:
        rest, frame_bytes = self._buffer[: self._received_bytes + byte_count], 0
        while len(rest) >= _LENGTH_PREFIX.size:
            frame_bytes = _LENGTH_PREFIX.size + _LENGTH_PREFIX.unpack_from(rest)[0]
            if len(rest) < frame_bytes:
                break
            self.received_frame_count += 1
            for message in pickle.loads(rest[_LENGTH_PREFIX.size : frame_bytes]):
                self._handle_message(*message)
            rest, frame_bytes = rest[frame_bytes:], 0
        if len(rest) < self._received_bytes + byte_count or frame_bytes > len(self._buffer):
            is_large = frame_bytes > _BUFFER_BYTES
            self._buffer = memoryview(bytearray(frame_bytes)) if is_large else self._reused_buffer
            self._buffer[: len(rest)] = rest
        self._received_bytes = len(rest)

    def send_message(self, kind: Kind, request_id: int, payload: object = None) -> None:
        """Queue a message. It is dropped if the other process has ended."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._write_frame)
        self._unsent.append((kind, request_id, payload))
        if len(self._unsent) == _MAX_FRAME_LENGTH:
            self._write_frame()

    def close(self) -> None:
        self._transport.abort()

    def _write_frame(self) -> None:
        messages, self._unsent = self._unsent, []
        try:
            frame = pickle.dumps(messages, pickle.HIGHEST_PROTOCOL)
        except Exception:
            self.close()  # The worker then exits, so that no request waits for a lost message.
            raise
        if messages and not self._transport.is_closing():
            self._transport.writelines([_LENGTH_PREFIX.pack(len(frame)), frame])
