"""A connection's bytes, with flow control in both directions."""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import cast

from fedspectra.protocol.tls_transport import TlsTransport

_READ_AHEAD_BYTES = 128 << 10
"""Reading pauses when this much has arrived that nobody has asked for."""


class Stream(asyncio.Protocol):
    """Unlike `asyncio.StreamReader`, it returns the received pieces without copying them."""

    transport: TlsTransport

    def __init__(self, start_task: Callable[["Stream"], asyncio.Task[None]]) -> None:
        """The task that `start_task` returns and the connection end together."""
        self.buffered_bytes = 0
        self.can_write = asyncio.Event()
        self._start_task = start_task
        self._parts: deque[bytes] = deque()
        self._required_bytes = 0
        self._arrival: asyncio.Future[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(TlsTransport, transport)
        self.can_write.set()
        self._task = self._start_task(self)
        self._task.add_done_callback(lambda _: self.transport.abort())

    def connection_lost(self, exception: Exception | None) -> None:
        self._task.cancel()
        self._parts.clear()

    def pause_writing(self) -> None:
        self.can_write.clear()

    def resume_writing(self) -> None:
        self.can_write.set()

    def data_received(self, data: bytes) -> None:
        self._parts.append(data)
        self.buffered_bytes += len(data)
        if self.buffered_bytes >= self._required_bytes:
            if self._arrival and not self._arrival.done():
                self._arrival.set_result(None)
            if self.buffered_bytes >= self._required_bytes + _READ_AHEAD_BYTES:
                self.transport.pause_reading()

    async def read_until(self, separator: bytes, max_bytes: int) -> bytes | None:
        """Return the bytes before `separator`, or None if there are more than `max_bytes`."""
        content = b""
        while (end := content.find(separator, 0, max_bytes + len(separator))) < 0:
            if len(content) >= max_bytes + len(separator):
                return None
            await self._wait_for_bytes(1)
            content += self._take_part(self.buffered_bytes)
        if rest := content[end + len(separator) :]:
            self._parts.appendleft(rest)
            self.buffered_bytes += len(rest)
        return content[:end]

    async def read_parts(self, byte_count: int) -> list[bytes]:
        """Return the next `byte_count` bytes, in the pieces in which they arrived."""
        await self._wait_for_bytes(byte_count)
        parts = []
        while byte_count:
            parts.append(part := self._take_part(byte_count))
            byte_count -= len(part)
        return parts

    async def skip_bytes(self, byte_count: int) -> None:
        while byte_count:
            await self._wait_for_bytes(1)
            byte_count -= len(self._take_part(byte_count))

    async def _wait_for_bytes(self, byte_count: int) -> None:
        if self.buffered_bytes < byte_count:
            self._required_bytes = byte_count
            self._arrival = asyncio.get_running_loop().create_future()
            self.transport.resume_reading()
            try:
                await self._arrival
            finally:
                self._required_bytes = 0

    def _take_part(self, max_bytes: int) -> bytes:
        if len(part := self._parts.popleft()) > max_bytes:
            self._parts.appendleft(part[max_bytes:])
            part = part[:max_bytes]
        self.buffered_bytes -= len(part)
        return part
