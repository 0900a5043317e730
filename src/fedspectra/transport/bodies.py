"""Passing a message body to and from aiohttp without a copy of all of it per connection."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Sequence

from aiohttp import StreamReader

from fedspectra.protocol.base import Buffer

_CHUNK_BYTES = 256 << 10
_READ_BYTES = 1 << 20
"""A connection delivers at most twice this much per iteration of the event loop."""


def create_payload(parts: Sequence[Buffer]) -> bytes | AsyncIterator[Buffer]:
    """Return the concatenation of `parts` as aiohttp's `data` or `body`. Set Content-Length too.

    A large body is written in chunks, because the event loop encrypts each write at once, into a
    buffer that the connection keeps.
    """
    return b"".join(parts) if sum(map(len, parts)) <= _CHUNK_BYTES else iterate_chunks(parts)


async def read_chunks(
    stream: StreamReader,
    inactivity_timeout: float | None = None,
    observe_progress: Callable[[int], None] | None = None,
) -> list[bytes]:
    """Return a body in the pieces in which it arrived. aiohttp's `read` would copy it twice.

    Raise `TimeoutError` if no piece arrives for `inactivity_timeout` seconds. `observe_progress`
    gets the number of bytes so far after each piece.
    """
    stream.set_read_chunk_size(_READ_BYTES)
    chunks, byte_count = [], 0
    while not stream.at_eof():  # `iter_chunks` never ends on an empty body.
        async with asyncio.timeout(inactivity_timeout):
            chunks.append((await stream.readchunk())[0])
        if observe_progress:
            observe_progress(byte_count := byte_count + len(chunks[-1]))
    return chunks


async def iterate_chunks(parts: Sequence[Buffer]) -> AsyncGenerator[Buffer, None]:
    """Yield the concatenation of `parts` in pieces that suit one write each."""
    for part in parts:
        for start in range(0, len(part), _CHUNK_BYTES):
            yield memoryview(part)[start : start + _CHUNK_BYTES]
