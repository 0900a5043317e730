"""The thread pool that runs kernels.

Kernels are serial Numba functions that release the GIL, and `run_in_parallel` spreads index ranges
over threads. Unlike Numba's `parallel=True`, this compiles quickly, is safe to call from several
Python threads at once, and costs nothing on small inputs.
"""

import itertools
import os
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import cache, partial
from typing import Any, TypeVar

import numba
from threadpoolctl import threadpool_limits

T = TypeVar("T")

_thread_count: int = numba.config.NUMBA_NUM_THREADS  # type: ignore[attr-defined]
# Each thread keeps a malloc arena, so a larger pool would only hold more memory.
_pool = ThreadPoolExecutor(_thread_count, thread_name_prefix="kernel")
# Only on Linux is the niceness a property of the thread.
_background_pool = ThreadPoolExecutor(
    _thread_count, "background", os.nice, (10 if sys.platform == "linux" else 0,)
)
_reserved_pool = ThreadPoolExecutor(_thread_count, "reserved")
_thread_state = threading.local()


def get_thread_count() -> int:
    """Return the threads per parallel call: `NUMBA_NUM_THREADS` or the usable cores by default."""
    return _thread_count


def set_thread_count(thread_count: int) -> None:
    """Lower the threads per parallel call for this process."""
    global _thread_count
    _thread_count = thread_count


def run_in_parallel(
    function: Callable[..., T], item_count: int, *arguments: Any, chunk_size: int = 1 << 16
) -> list[T]:
    """Return `function(start, stop, *arguments)` for each chunk of `range(item_count)`, in order.

    The chunks do not depend on the thread count, so neither does a reduction over the results. The
    calling thread takes chunks too, so it makes progress while another caller occupies the pool.
    A nested call runs on the calling thread alone.
    """
    if 0 < item_count <= chunk_size:
        return [function(0, item_count, *arguments)]

    def run_chunk(start: int) -> T:
        was_parallel = is_parallel()
        _thread_state.is_parallel = True
        try:
            return function(start, min(start + chunk_size, item_count), *arguments)
        finally:
            _thread_state.is_parallel = was_parallel

    return run_concurrently(
        *(partial(run_chunk, start) for start in range(0, item_count, chunk_size))
    )


def run_concurrently(*functions: Callable[[], T]) -> list[T]:
    """Return the result of each of `functions`, which may themselves use more threads."""
    _limit_blas_threads()
    results: dict[int, T] = {}
    counter, tasks = itertools.count(), [*functions]

    def run_functions() -> None:
        while (index := next(counter)) < len(tasks):
            results[index] = tasks[index]()

    thread_count = getattr(_thread_state, "thread_count", _thread_count)
    worker_count = 0 if is_parallel() else min(thread_count, len(functions)) - 1
    pool = getattr(_thread_state, "pool", _pool)
    workers = [pool.submit(run_functions) for _ in range(worker_count)]
    try:
        run_functions()
    finally:
        # Waiting only for workers that have started rules out a deadlock of nested calls.
        started = [worker for worker in workers if not worker.cancel()]
        wait(started)
        # The pool keeps its work items for a while, which must not keep a graph in use.
        tasks.clear()
    for worker in started:
        worker.result()
    return [results.pop(index) for index in range(len(functions))]


@cache
def _limit_blas_threads() -> None:
    """BLAS's own threads wait busily on the pool's cores, which made a round twice as long."""
    threadpool_limits(1, user_api="blas")


@contextmanager
def _use_pool(pool: ThreadPoolExecutor) -> Iterator[None]:
    _thread_state.pool = pool
    try:
        yield
    finally:
        del _thread_state.pool


use_background_pool = partial(_use_pool, _background_pool)
"""Gives this thread's parallel calls their own workers, which yield the cores to others."""
use_reserved_pool = partial(_use_pool, _reserved_pool)
"""Gives them workers that no other thread occupies, for the one task with a latency target."""


@contextmanager
def limit_threads(thread_count: int) -> Iterator[None]:
    """Run this thread's parallel calls on at most `thread_count` threads."""
    _thread_state.thread_count = thread_count
    try:
        yield
    finally:
        del _thread_state.thread_count


def is_parallel() -> bool:
    """Return whether this thread is running a chunk of `run_in_parallel`."""
    return getattr(_thread_state, "is_parallel", False)
