"""Serving a request handler over mutual TLS."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial

from aiohttp import web

from fedspectra.coordinator.http.listener import TlsListener
from fedspectra.coordinator.http.messages import (
    LocalConnection,
    Request,
    RequestHandler,
    Response,
    create_error_response,
    create_failure_response,
)
from fedspectra.coordinator.http.worker_pool import WorkerPool
from fedspectra.protocol.wire import USER_AGENT, RejectedError
from fedspectra.transport.bodies import create_payload, iterate_chunks

_IDLE_TIMEOUT = 3600.0
_SHUTDOWN_TIMEOUT = 1.0
_SEND_INACTIVITY_TIMEOUT = 120.0
"""A socket takes more data only once its reader has freed a third of a buffer of up to 4 MiB."""
_READ_BUFFER_BYTES = 64 << 10
"""Until a handler reads a body, TCP flow control holds back what exceeds twice this size."""


class _RequestHandler(web.RequestHandler):
    """Answers a malformed request, and a failed handler, in the format of the protocol."""

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if status >= 500:
            super().handle_error(request, status, exc, message)  # This logs the exception.
            response = create_failure_response()
        else:
            cause = f"the request is not valid HTTP, or exceeds a limit: {(message or '')[:200]}"
            response = create_error_response(RejectedError("invalid", cause))
        reply = web.Response(
            body=b"".join(response.parts), status=status, headers=_list_headers(response)
        )
        reply.force_close()
        return reply


async def serve_requests(
    listener: socket.socket,
    context: ssl.SSLContext,
    handle_request: RequestHandler,
    workers: WorkerPool | None = None,
) -> None:
    """Serve until cancelled. A handler is cancelled when its connection ends."""
    async with open_server(
        context, lambda connection: handle_request(Request(connection.head, connection)), workers
    ) as acceptor:
        await acceptor.accept_connections(listener)


@contextlib.asynccontextmanager
async def open_server(
    context: ssl.SSLContext,
    create_response: Callable[[LocalConnection], Awaitable[Response]],
    workers: WorkerPool | None = None,
) -> AsyncIterator[TlsListener]:
    """Serve the connections that the result is given, and end them after the block."""

    async def answer_request(request: web.BaseRequest) -> web.StreamResponse:
        try:
            connection = LocalConnection(request)
            try:
                response = await create_response(connection)
            finally:
                connection.delete_spool()
        except RejectedError as error:
            response = create_error_response(error)
        headers = _list_headers(response)
        if response.on_finish is None:
            body = create_payload(response.parts)
            return web.Response(body=body, status=response.status, headers=headers)
        stream = web.StreamResponse(status=response.status, headers=headers)
        try:
            await _send_parts(request, stream, () if request.method == "HEAD" else response.parts)
        except (TimeoutError, ConnectionError):
            connection.abort()
        finally:
            response.on_finish()
        return stream

    server = web.Server(answer_request, handler_cancellation=True)
    create_protocol = partial(
        _RequestHandler,
        server,
        loop=asyncio.get_running_loop(),
        access_log=None,  # type: ignore[arg-type]
        auto_decompress=False,
        read_bufsize=_READ_BUFFER_BYTES,
        keepalive_timeout=_IDLE_TIMEOUT,
    )
    acceptor = TlsListener(context, create_protocol, workers)
    try:
        yield acceptor
    finally:
        await acceptor.close()
        # Long polls would outlast a graceful shutdown. Their clients move to another replica.
        for connection in server.connections:
            if connection.transport:
                connection.transport.abort()
        await server.shutdown(_SHUTDOWN_TIMEOUT)
        await acceptor.wait_closed()


def _list_headers(response: Response) -> dict[str, str]:
    return {
        "Server": USER_AGENT,
        "Content-Type": response.content_type,
        "Content-Length": str(response.content_length),
    } | response.headers


async def _send_parts(
    request: web.BaseRequest, stream: web.StreamResponse, parts: Sequence[bytes]
) -> None:
    await stream.prepare(request)
    async with contextlib.aclosing(iterate_chunks(parts)) as chunks:
        async for chunk in chunks:
            async with asyncio.timeout(_SEND_INACTIVITY_TIMEOUT):
                await stream.write(chunk)
