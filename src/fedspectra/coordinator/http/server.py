"""Answering each connection's requests, one at a time."""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable

from fedspectra.coordinator.http.messages import Request, Response, create_error_response
from fedspectra.coordinator.http.polling import BoundedPoller
from fedspectra.coordinator.http.stream import Stream
from fedspectra.pki.identity import Identity, get_peer_identity
from fedspectra.protocol.tls_sockets import serve_connections
from fedspectra.protocol.wire import RejectedError

logger = logging.getLogger(__name__)

RequestHandler = Callable[[Request], Awaitable[Response]]

_MAX_HEAD_BYTES = 16 << 10
_DISCARD_TIMEOUT = 10.0
_IDLE_TIMEOUT = 3600.0
"""A connection is closed after one to two times this without a new request."""


async def serve_requests(
    listener: socket.socket, context: ssl.SSLContext, handle_request: RequestHandler
) -> None:
    """Serve until cancelled. A handler is cancelled when its connection ends."""
    with contextlib.closing(BoundedPoller()) as bank_poller:
        async with asyncio.TaskGroup() as connections:

            def start_task(stream: Stream) -> asyncio.Task[None]:
                identity = get_peer_identity(stream.transport)
                if identity.role == "bank":
                    stream.transport.set_poller(bank_poller)
                return connections.create_task(_Connection(stream, identity, handle_request).run())

            await serve_connections(listener, context, lambda: Stream(start_task))


class _Connection:
    _timer: asyncio.TimerHandle

    def __init__(self, stream: Stream, identity: Identity, handle_request: RequestHandler) -> None:
        self._stream = stream
        self._identity = identity
        self._handle_request = handle_request
        self._is_active = True

    async def run(self) -> None:
        self._close_if_idle()
        try:
            await self._serve_requests()
        except TimeoutError:
            logger.debug("%s did not send the rest of a refused request", self._identity.name)
        except Exception:
            # The client then repeats the request at another replica.
            logger.exception("a request failed")
        finally:
            self._timer.cancel()

    async def _serve_requests(self) -> None:
        stream = self._stream
        try:
            while True:
                if (head := await stream.read_until(b"\r\n\r\n", _MAX_HEAD_BYTES)) is None:
                    raise RejectedError("too_large", f"the headers exceed {_MAX_HEAD_BYTES} bytes")
                request = Request(head.decode("latin-1"), self._identity, stream)
                self._is_active = True
                await self._send_response(await self._handle_request(request), request)
                if request.unread_bytes:
                    # Closing with unread data would reset the connection, and lose the reply.
                    async with asyncio.timeout(_DISCARD_TIMEOUT):
                        await stream.skip_bytes(request.unread_bytes)
                if request.is_last:
                    return
        except RejectedError as error:
            await self._send_response(create_error_response(error), None)

    async def _send_response(self, response: Response, request: Request | None) -> None:
        if request is None or request.is_last:
            response.headers["Connection"] = "close"
        parts = () if request and request.method == "HEAD" else response.parts
        self._stream.transport.writelines([response.encode_head(), *parts])
        await self._stream.can_write.wait()

    def _close_if_idle(self) -> None:
        if not self._is_active:
            self._stream.transport.abort()
        self._is_active = False
        self._timer = asyncio.get_running_loop().call_later(_IDLE_TIMEOUT, self._close_if_idle)
