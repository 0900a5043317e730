"""An HTTP worker: `python -m fedspectra.coordinator.http.worker RELEASE KIT CHANNEL INBOX`.

CHANNEL and INBOX are descriptors. The worker serves the connections that arrive on INBOX, passes
their requests to the replica over CHANNEL, and exits when the replica does.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
import logging.handlers
import os
import pickle
import signal
import socket
import sys
from pathlib import Path
from typing import Any

import fedspectra.coordinator.pipeline.validation  # noqa: F401  The first update would wait for it.
from fedspectra.coordinator.http.channel import Channel, Kind
from fedspectra.coordinator.http.listener import TlsListener, wait_until_readable
from fedspectra.coordinator.http.messages import (
    BodyParser,
    LocalConnection,
    ParsedBody,
    Response,
    parse_parts,
)
from fedspectra.coordinator.http.server import open_server
from fedspectra.coordinator.process_settings import configure_server_process
from fedspectra.pki.tls import create_server_context
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import MAX_BANK_COUNT
from fedspectra.protocol.wire import RELEASE
from fedspectra.system.event_loop import run_event_loop

_encode_identity = functools.lru_cache(MAX_BANK_COUNT)(pickle.dumps)


class _Forwarder(logging.handlers.QueueHandler):
    """Passes requests and log records to the replica, and carries out its replies."""

    def __init__(self, channel: Channel) -> None:
        super().__init__(None)  # type: ignore[arg-type]
        self._channel = channel
        self._loop = asyncio.get_running_loop()
        self._request_ids = itertools.count()
        self._requests: dict[int, tuple[LocalConnection, asyncio.Future[Response]]] = {}
        self._reads: dict[int, asyncio.Task[None]] = {}
        self._parts: dict[int, bytes] = {}
        self._streams: dict[int, LocalConnection] = {}

    def enqueue(self, record: logging.LogRecord) -> None:
        self._loop.call_soon_threadsafe(self._channel.send_message, Kind.LOG, -1, record)

    async def forward_request(self, connection: LocalConnection) -> Response:
        request_id, head = next(self._request_ids), connection.head
        response: asyncio.Future[Response] = self._loop.create_future()
        self._requests[request_id] = connection, response
        query = [*head.query.items()]
        headers = [(str(name), value) for name, value in head.headers.items()]
        identity = _encode_identity(head.identity)
        fields = identity, head.method, head.path, query, headers, head.content_length
        self._channel.send_message(
            Kind.REQUEST, request_id, (*fields, connection.take_small_body())
        )
        try:
            try:
                return await response
            finally:
                del self._requests[request_id]
                # aiohttp discards the rest of the body, which it cannot while another task reads.
                if (read := self._reads.pop(request_id, None)) and read.cancel():
                    await asyncio.wait([read])
        except asyncio.CancelledError:
            self._finish_request(request_id)
            raise

    def _finish_request(self, request_id: int) -> None:
        self._streams.pop(request_id, None)
        self._channel.send_message(Kind.DISCONNECT, request_id)

    def apply_message(self, kind: Kind, request_id: int, payload: Any) -> None:
        if kind is Kind.PING:
            self._channel.send_message(kind, request_id)
        elif kind is Kind.PART and payload is None:
            del self._parts[request_id]
        elif kind is Kind.PART:
            self._parts[request_id] = payload
        elif kind is Kind.ABORT and request_id in self._streams:
            self._streams[request_id].abort()
        elif request_id in self._requests:
            self._apply_reply(kind, request_id, payload)

    def _apply_reply(self, kind: Kind, request_id: int, payload: Any) -> None:
        connection, response = self._requests[request_id]
        if response.done():
            return
        if kind is Kind.RESPONSE:
            response.set_result(Response(*payload))
        elif kind is Kind.STREAM:
            keys, content_type, status, headers = payload
            parts, self._streams[request_id] = [self._parts[key] for key in keys], connection
            on_finish = functools.partial(self._finish_request, request_id)
            response.set_result(Response(parts, content_type, status, headers, on_finish))
        elif kind is Kind.ABORT:
            connection.abort()
        elif kind is Kind.SPOOL:
            spool = self._spool_body(request_id, connection, payload)
            self._reads[request_id] = asyncio.create_task(spool)
        elif kind is Kind.INTERIM:
            connection.send_interim_reply(payload)
        else:
            read = self._send_body(request_id, connection, payload)
            self._reads[request_id] = asyncio.create_task(read)

    async def _spool_body(
        self, request_id: int, connection: LocalConnection, directory: Path
    ) -> None:
        try:
            await connection.spool_body(directory)
        except Exception as error:
            self._channel.send_message(Kind.BODY, request_id, UnavailableError(str(error)))
        else:
            self._channel.send_message(Kind.BODY, request_id, [])

    async def _send_body(
        self, request_id: int, connection: LocalConnection, parse: BodyParser[Any] | None
    ) -> None:
        result: list[bytes] | ParsedBody | Exception
        try:
            result = parts = await connection.receive_body(parse)
        except Exception as error:
            result = UnavailableError(str(error))
        else:
            with contextlib.suppress(Exception):  # The replica repeats the call, and reports it.
                result = ParsedBody(await parse_parts(parts, parse)) if parse else parts
        self._channel.send_message(Kind.BODY, request_id, result)


async def _receive_connections(inbox: socket.socket, acceptor: TlsListener) -> None:
    inbox.setblocking(False)
    while True:
        await wait_until_readable(inbox)
        with contextlib.suppress(BlockingIOError):
            while True:
                content, descriptors, *_ = socket.recv_fds(inbox, 1, 1)
                if not content:
                    return
                for connection in (socket.socket(fileno=each) for each in descriptors):
                    try:
                        acceptor.admit_connection(connection, connection.getpeername()[0])
                    except OSError:  # The client has reset it.
                        connection.close()


async def serve_connections(kit_directory: Path, end: socket.socket, inbox: socket.socket) -> None:
    """Serve the connections from `inbox` until the replica at the other side of `end` exits."""
    configure_server_process()
    forwarder = _Forwarder(channel := Channel())
    context = create_server_context(kit_directory)
    async with open_server(context, forwarder.forward_request) as acceptor:
        await channel.connect(end, forwarder.apply_message)
        logging.getLogger().addHandler(forwarder)
        reception = asyncio.create_task(_receive_connections(inbox, acceptor))
        await channel.wait_closed()
        reception.cancel()
        os._exit(0)  # The kernel closes thousands of connections sooner than the event loop does.


if __name__ == "__main__":
    if sys.argv[1] != RELEASE:
        sys.exit(f"release {RELEASE} was installed over the running replica. Restart the replica.")
    # Ctrl-C reaches the whole process group, and the replica then ends this process.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    sockets = (socket.socket(fileno=int(each)) for each in sys.argv[3:])
    run_event_loop(serve_connections(Path(sys.argv[2]), *sockets))
