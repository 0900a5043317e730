"""What a replica and one of its HTTP workers send each other over a socket pair."""

import asyncio
import pickle
import socket
import struct
from collections.abc import AsyncIterator
from enum import IntEnum
from typing import Any

_LENGTH_PREFIX = struct.Struct("<Q")
_READ_BUFFER_BYTES = 1 << 20
_MAX_FRAME_LENGTH = 128
"""A commit ends thousands of polls in one iteration, and a worker can begin with the first."""


class Kind(IntEnum):
    """The kind of a message. Each member's docstring names the sender and the payload."""

    REQUEST = 0
    """Worker: the fields of a `RequestHead`, with lists of pairs for its mappings, and the result
    of `LocalConnection.take_small_body`."""
    BODY = 1
    """Worker: the result of `Connection.receive_body`, or its `UnavailableError`."""
    DISCONNECT = 2
    """Worker: None. The request's connection has ended."""
    LOG = 3
    """Worker: a `logging.LogRecord`, which belongs to no request."""
    READ = 4
    """Replica: a `BodyParser` or None. The worker must answer with `BODY`."""
    INTERIM = 5
    """Replica: an `HTTPStatus`."""
    RESPONSE = 6
    """Replica: a `Response`."""
    PING = 7
    """Replica: None, for no request. The worker returns it."""


ChannelMessage = tuple[Kind, int, Any]
"""The kind, the worker's number for the request, and the payload."""


class Channel:
    """Pickles the messages of each iteration of the event loop as one frame.

    An object that several of them contain, such as a model, is therefore copied once.
    """

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer
        self._unsent: list[ChannelMessage] = []
        self.received_frame_count = 0

    @classmethod
    async def connect(cls, end: socket.socket) -> "Channel":
        """Return the channel on the socket `end`, which it then owns."""
        return cls(*await asyncio.open_unix_connection(sock=end, limit=_READ_BUFFER_BYTES))

    def send_message(self, kind: Kind, request_id: int, payload: object = None) -> None:
        """Queue a message. It is dropped if the other process has ended."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._write_frame)
        self._unsent.append((kind, request_id, payload))
        if len(self._unsent) == _MAX_FRAME_LENGTH:
            self._write_frame()

    async def receive_messages(self) -> AsyncIterator[ChannelMessage]:
        """Yield the messages in order, until the other process has ended."""
        while True:
            try:
                prefix = await self._reader.readexactly(_LENGTH_PREFIX.size)
                frame = await self._reader.readexactly(*_LENGTH_PREFIX.unpack(prefix))
            except (EOFError, OSError):
                return
            self.received_frame_count += 1
            messages = pickle.loads(frame)[::-1]
            del frame  # An idle channel must not keep a large body in memory.
            while messages:
                yield messages.pop()

    def close(self) -> None:
        self._writer.transport.abort()

    def _write_frame(self) -> None:
        messages, self._unsent = self._unsent, []
        try:
            frame = pickle.dumps(messages, pickle.HIGHEST_PROTOCOL)
        except Exception:
            self.close()  # The worker then exits, so that no request waits for a lost message.
            raise
        if messages and not self._writer.is_closing():
            self._writer.writelines([_LENGTH_PREFIX.pack(len(frame)), frame])
