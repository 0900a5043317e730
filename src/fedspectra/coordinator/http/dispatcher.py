"""Running the requests of one HTTP worker in the replica, a few per iteration of its event loop.

Storing a batch of updates takes about 20 iterations. If each began all waiting requests, nearly
all of a burst would be recorded at its end, and the weighting could not overlap with it.
"""

import asyncio
import functools
import logging
import pickle
import time
from collections import Counter, deque
from http import HTTPStatus
from pathlib import Path
from typing import Any

from multidict import CIMultiDict, MultiDict

from fedspectra.coordinator.http.channel import Channel, Kind
from fedspectra.coordinator.http.messages import (
    BodyParser,
    ParsedBody,
    Request,
    RequestHandler,
    RequestHead,
    Response,
    create_failure_response,
)
from fedspectra.protocol.limits import MAX_BANK_COUNT
from fedspectra.protocol.wire import read_inactivity_timeout

logger = logging.getLogger(__name__)

_REQUESTS_PER_ITERATION = 12
_LONG_POLL_PREFIX = "/v1/versions/next/"
_MAX_POLL_DELAY_SHARE = 0.3
"""A long poll waits for the uploads anyway, so other requests pass it, for up to this share of
its client's timeout."""

_decode_identity = functools.lru_cache(MAX_BANK_COUNT)(pickle.loads)


class _WorkerConnection:
    """The `Connection` of the request `request_id` at the other end of `channel`."""

    __slots__ = ("_channel", "_small_body", "body", "head", "request_id", "task")
    body: asyncio.Future[list[bytes] | ParsedBody | Exception]

    def __init__(self, channel: Channel, request_id: int, fields: Any) -> None:
        self._channel, self.request_id = channel, request_id
        pickled, method, path, query, headers, length, self._small_body = fields
        self.head = RequestHead(
            _decode_identity(pickled), method, path, MultiDict(query), CIMultiDict(headers), length
        )
        self.task: asyncio.Task[None] | None = None

    async def receive_body(self, parse: BodyParser[Any] | None) -> list[bytes] | ParsedBody:
        if self._small_body is not None:
            return [self._small_body]
        return await self._request_body(Kind.READ, parse)

    async def spool_body(self, directory: Path) -> None:
        if self._small_body is None:
            await self._request_body(Kind.SPOOL, directory)

    def send_interim_reply(self, status: HTTPStatus) -> None:
        self._channel.send_message(Kind.INTERIM, self.request_id, status)

    def abort(self) -> None:
        self._channel.send_message(Kind.ABORT, self.request_id)

    async def _request_body(self, kind: Kind, payload: object) -> list[bytes] | ParsedBody:
        self.body = asyncio.Future()
        self._channel.send_message(kind, self.request_id, payload)
        if isinstance(result := await self.body, Exception):
            raise result
        return result


class Dispatcher:
    """Runs `handle_request` in one task for each request of the worker behind `channel`."""

    def __init__(self, channel: Channel, handle_request: RequestHandler) -> None:
        self._channel, self._handle_request = channel, handle_request
        self._connections: dict[int, _WorkerConnection] = {}
        self._queue: deque[_WorkerConnection] = deque()
        self._polls: deque[tuple[float, _WorkerConnection]] = deque()
        """Each with the time from which no other request passes it."""
        self._streams: dict[int, Response] = {}
        self._stream_counts: Counter[int] = Counter()
        """By the `id` of each part that the worker holds: the number of `_streams` with it."""
        self._loop = asyncio.get_running_loop()

    def apply_message(self, kind: Kind, request_id: int, payload: Any) -> None:
        if kind is Kind.REQUEST:
            self._queue_request(_WorkerConnection(self._channel, request_id, payload))
        elif kind is Kind.LOG:
            logging.getLogger(payload.name).handle(payload)
        elif kind is Kind.DISCONNECT and request_id in self._streams:
            self._finish_stream(request_id)
        elif request_id not in self._connections:
            pass  # The response has crossed this message.
        elif kind is Kind.DISCONNECT:
            self._cancel_request(request_id)
        elif not (body := self._connections[request_id].body).done():
            body.set_result(payload)

    def cancel_requests(self) -> None:
        for request_id in [*self._connections]:
            self._cancel_request(request_id)
        for request_id in [*self._streams]:
            self._finish_stream(request_id)

    def _cancel_request(self, request_id: int) -> None:
        if task := self._connections.pop(request_id).task:
            task.cancel()

    def _queue_request(self, connection: _WorkerConnection) -> None:
        if not (self._queue or self._polls):
            self._loop.call_soon(self._start_requests)
        self._connections[connection.request_id] = connection
        if connection.head.path.startswith(_LONG_POLL_PREFIX):
            delay = _MAX_POLL_DELAY_SHARE * read_inactivity_timeout(connection.head.headers)
            self._polls.append((time.monotonic() + delay, connection))
        else:
            self._queue.append(connection)

    def _start_requests(self) -> None:
        now, queue, polls = time.monotonic(), self._queue, self._polls
        for _ in range(min(_REQUESTS_PER_ITERATION, len(queue) + len(polls))):
            is_poll = not queue or (polls and polls[0][0] < now)
            connection = polls.popleft()[1] if is_poll else queue.popleft()
            if (request_id := connection.request_id) in self._connections:
                answer = self._answer_request(request_id, Request(connection.head, connection))
                connection.task = self._loop.create_task(answer)
        if queue or polls:
            self._loop.call_soon(self._start_requests)

    async def _answer_request(self, request_id: int, request: Request) -> None:
        try:
            response = await self._handle_request(request)
        except Exception:
            logger.exception("%s %s failed", request.method, request.path)
            response = create_failure_response()
        is_connected = self._connections.pop(request_id, None) is not None
        fields = response.content_type, response.status, response.headers
        if response.on_finish is None:
            self._channel.send_message(Kind.RESPONSE, request_id, (response.parts, *fields))
        elif is_connected:
            self._streams[request_id] = response
            for part in response.parts:
                if not self._stream_counts[id(part)]:
                    self._channel.send_message(Kind.PART, id(part), part)
                self._stream_counts[id(part)] += 1
            keys = [*map(id, response.parts)]
            self._channel.send_message(Kind.STREAM, request_id, (keys, *fields))
        else:
            response.on_finish()

    def _finish_stream(self, request_id: int) -> None:
        response = self._streams.pop(request_id)
        for key in map(id, response.parts):
            self._stream_counts[key] -= 1
            if not self._stream_counts[key]:
                del self._stream_counts[key]
                self._channel.send_message(Kind.PART, key)
        assert response.on_finish
        response.on_finish()
