"""Runs the chunks of several files on all cores, and returns their results in order."""

import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import islice
from typing import Generic, Self, TypeVar

from fedspectra.kernels.threads import get_thread_count

T = TypeVar("T")

_SPARE_RESULT_COUNT = 4


@dataclass
class _Stream(Generic[T]):
    tasks: Iterator[Callable[[], T]]
    results: deque[Future[T]] = field(default_factory=deque)
    is_busy: bool = False
    """Whether a thread is taking the next task."""
    is_exhausted: bool = False


class ReadAhead(Generic[T]):
    """Runs the tasks of `streams` ahead of a consumer, with a bounded number of results.

    Taking a task from a stream is serial and can be slow, as in a compressed file. A thread
    therefore takes one from the earliest stream that no other thread is in. A task starts before
    the later tasks of its stream, so those may wait for it. Other work can share `pool`, as each
    task is submitted by itself.
    """

    def __init__(self, streams: Iterable[Iterator[Callable[[], T]]], pool: Executor) -> None:
        self._streams = deque(map(_Stream, streams))
        self._thread_count = get_thread_count()
        self._condition = threading.Condition()
        self._pool = pool
        self._worker_count = 0

    def __enter__(self) -> Self:
        with self._condition:
            self._add_worker()
        return self

    def __exit__(self, *exception: object) -> None:
        with self._condition:
            self._streams.clear()
            self._condition.wait_for(lambda: self._worker_count == 0)

    def iter_next_stream(self) -> Generator[T, None, None]:
        """Yield the results of the next stream, or raise its error. Closing it skips the rest."""
        stream = self._streams[0]
        try:
            while True:
                with self._condition:
                    self._condition.wait_for(lambda: stream.results or stream.is_exhausted)
                    if not stream.results:
                        return
                    result = stream.results.popleft()
                    self._add_worker()
                yield result.result()
        finally:
            with self._condition, suppress(RuntimeError):  # The interpreter is exiting.
                if self._streams:
                    self._streams.popleft()
                    self._add_worker()

    def _add_worker(self) -> None:
        # Workers are added one at a time, so that a small file does not start them all.
        if self._worker_count < self._thread_count and self._select_stream():
            self._pool.submit(self._run_worker)
            self._worker_count += 1

    def _select_stream(self) -> _Stream[T] | None:
        limit = self._thread_count + _SPARE_RESULT_COUNT
        streams = list(islice(self._streams, limit))
        has_room = sum(len(stream.results) + stream.is_busy for stream in streams) < limit
        for stream in streams:
            # The results of later streams must not starve the one that the consumer waits for.
            is_awaited = stream is streams[0] and len(stream.results) < self._thread_count
            if not stream.is_busy and not stream.is_exhausted and (has_room or is_awaited):
                return stream
        return None

    def _run_worker(self) -> None:
        # A worker that waited for an abandoned consumer would block the process's exit.
        with self._condition:
            if stream := self._select_stream():
                stream.is_busy = True
        if stream:
            self._run_next_task(stream)
        with self._condition:
            self._worker_count -= 1
            with suppress(RuntimeError):  # The interpreter is exiting.
                self._add_worker()
            if self._worker_count == 0:
                self._condition.notify_all()

    def _run_next_task(self, stream: _Stream[T]) -> None:
        result: Future[T] = Future()
        task = None
        try:
            task = next(stream.tasks, None)
        except BaseException as error:
            result.set_exception(error)
        with self._condition:
            stream.is_busy, stream.is_exhausted = False, task is None
            if task or result.done():
                stream.results.append(result)
            with suppress(RuntimeError):  # The interpreter is exiting, but the task must run.
                self._add_worker()
            self._condition.notify_all()
        if task:
            try:
                result.set_result(task())
            except BaseException as error:
                result.set_exception(error)
