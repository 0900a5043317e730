"""A worker's side of the `Channels`: it writes tasks, and matches the results to them."""

import asyncio
import itertools
import math
import os
import secrets
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from fedspectra.client.serving.channels import MAX_TASKS_PER_WRITE, RESULT, TASK, Channels
from fedspectra.protocol.errors import FedspectraError, UnavailableError

_MAX_QUEUED_TASK_COUNT = 512
"""Their results fit a pipe, so a paused worker blocks no thread."""
_READ_BYTES = RESULT.size << 8

Task = tuple[int, int, int, int, int, float, float]
"""The fields of `TASK` after the worker."""


@dataclass(slots=True)
class _PendingQuery:
    future: asyncio.Future[None]
    scores: list[float]
    remaining_count: int
    state_number: int
    is_outdated: bool = False


class TaskSender:
    """Gets scores from the threads, for the worker `worker_index`."""

    def __init__(self, channels: Channels, worker_index: int) -> None:
        self._channels, self._worker_index = channels, worker_index
        self._reader = channels.result_readers[worker_index].fileno()
        self._pending: dict[int, _PendingQuery] = {}
        self._queued_count = 0
        # The pipe may still get results for the process that this one has replaced.
        self._query_ids = itertools.count(secrets.randbits(32))

    @contextmanager
    def receive_results(self) -> Iterator[None]:
        """Let the running event loop read the results within this context."""
        (loop := asyncio.get_running_loop()).add_reader(self._reader, self._read_results)
        try:
            yield
        finally:
            loop.remove_reader(self._reader)

    async def score_tasks(self, tasks: Sequence[Task], state_number: int) -> list[float] | None:
        """Return two scores for each of `tasks`, or None if another state has scored any.

        Under overload it raises `UnavailableError` at once.
        """
        scores: list[float] = []
        for start in range(0, len(tasks), MAX_TASKS_PER_WRITE):
            pending = self._send_tasks(tasks[start : start + MAX_TASKS_PER_WRITE], state_number)
            await pending.future
            if pending.is_outdated:
                return None
            scores += pending.scores
        if math.isnan(sum(scores)):
            raise FedspectraError(
                "the network has raised an error or given a non-finite score. The log of "
                "`fedspectra serve`, or `fedspectra predict --account`, names the cause."
            )
        return scores

    def _send_tasks(self, tasks: Sequence[Task], state_number: int) -> _PendingQuery:
        query_id, count, worker = next(self._query_ids) & 0xFFFFFFFF, len(tasks), self._worker_index
        content = [TASK.pack(query_id, index, worker, *each) for index, each in enumerate(tasks)]
        is_full = self._queued_count >= _MAX_QUEUED_TASK_COUNT
        if is_full or not self._channels.write_tasks(b"".join(content)):
            raise UnavailableError("overloaded: too many requests are waiting. Try again.")
        self._queued_count += count
        future = asyncio.get_running_loop().create_future()
        pending = _PendingQuery(future, [math.nan] * (2 * count), count, state_number)
        self._pending[query_id] = pending
        return pending

    def _read_results(self) -> None:
        content = b""
        with suppress(BlockingIOError):
            content = os.read(self._reader, _READ_BYTES)
        for query_id, index, state_number, *scores in RESULT.iter_unpack(content):
            if pending := self._pending.get(query_id):
                pending.scores[2 * index : 2 * index + 2] = scores
                pending.is_outdated |= state_number != pending.state_number
                pending.remaining_count -= 1
                self._queued_count -= 1
                if pending.remaining_count == 0 and not self._pending.pop(query_id).future.done():
                    pending.future.set_result(None)
