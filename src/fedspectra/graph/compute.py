"""Kernel compilation and the thread pool that runs kernels.

Kernels are serial Numba functions that release the GIL, and `run_in_parallel` spreads index ranges
over threads. Unlike Numba's `parallel=True`, this compiles quickly, is safe to call from several
Python threads at once, and costs nothing on small inputs.
"""

import itertools
import logging
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import cache, partial
from typing import Any, ParamSpec, TypeVar, cast

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import intrinsic
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from fedspectra.graph.source_digest import compute_source_digest

P = ParamSpec("P")
T = TypeVar("T")

PREFETCH_DISTANCE = 32
"""Iterations between a prefetch and its use: about one memory latency for a short loop body."""
PREFETCH_BURST = 256
MIX_INCREMENT = 0x9E3779B97F4A7C15
MIX_STEPS = tuple(
    (np.uint64(shift), np.uint64(multiplier))
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1))
)

_thread_count: int = numba.config.NUMBA_NUM_THREADS  # type: ignore[attr-defined]
# Each thread keeps a malloc arena, so a larger pool would only hold more memory.
_pool = ThreadPoolExecutor(_thread_count, thread_name_prefix="kernel")
_background_pool = ThreadPoolExecutor(_thread_count, thread_name_prefix="background")
_thread_state = threading.local()


def compile_kernel(function: Callable[P, T]) -> Callable[P, T]:
    """Compile `function` on its first call, cache it on disk and run it without the GIL.

    Numba names cache files after the function's qualified name. With the digest of its
    dependencies in that name, a change to a callee or constant in another file is a cache miss.
    """
    function.__qualname__ += f"_{compute_source_digest(function)}"
    compile_function = partial(numba.njit, function, nogil=True, error_model="numpy")
    try:
        return cast(Callable[P, T], compile_function(cache=True))
    except RuntimeError:
        _warn_without_cache()
        return cast(Callable[P, T], compile_function())


def compile_inline_kernel(function: Callable[P, T]) -> Callable[P, T]:
    """Compile a helper that allocates nothing into its callers. Only kernels can call it.

    It may take and return vectors. Numba does not count the references to its array arguments,
    which otherwise takes atomic operations on every call.
    """
    options: Any = {"no_cpython_wrapper": True, "no_cfunc_wrapper": True, "_nrt": False}
    return cast(
        Callable[P, T], numba.njit(error_model="numpy", forceinline=True, **options)(function)
    )


@cache
def _warn_without_cache() -> None:
    logging.getLogger(__name__).warning(
        "Neither the installation nor the home directory is writable, so each start compiles the "
        "kernels again. Set NUMBA_CACHE_DIR to a writable directory."
    )


def view_read_only(array: NDArray[Any]) -> NDArray[Any]:
    """Return a read-only view, so that a kernel is not compiled again for a writable `array`."""
    view = array.view()
    view.flags.writeable = False
    return view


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
    counter = itertools.count()

    def run_functions() -> None:
        while (index := next(counter)) < len(functions):
            results[index] = functions[index]()

    worker_count = 0 if is_parallel() else min(_thread_count, len(functions)) - 1
    pool = getattr(_thread_state, "pool", _pool)
    workers = [pool.submit(run_functions) for _ in range(worker_count)]
    try:
        run_functions()
    finally:
        # Waiting only for workers that have started rules out a deadlock of nested calls.
        started = [worker for worker in workers if not worker.cancel()]
        wait(started)
    for worker in started:
        worker.result()
    return [results[index] for index in range(len(functions))]


@cache
def _limit_blas_threads() -> None:
    """BLAS's own threads wait busily on the pool's cores, which made a round twice as long."""
    threadpool_limits(1, user_api="blas")


@contextmanager
def use_background_pool() -> Iterator[None]:
    """Give this thread's parallel calls their own workers, so that other threads keep theirs."""
    _thread_state.pool = _background_pool
    try:
        yield
    finally:
        del _thread_state.pool


def is_parallel() -> bool:
    """Return whether this thread is running a chunk of `run_in_parallel`."""
    return getattr(_thread_state, "is_parallel", False)


def _define_prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        view = context.make_array(array)(context, builder, arguments[0])
        position = context.cast(builder, arguments[1], index, types.intp)
        stride = builder.extract_value(view.strides, 0)
        base = builder.bitcast(view.data, cgutils.voidptr_t)
        address = builder.gep(base, [builder.mul(position, stride)])
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
        function = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
        # The constants select a read, the highest locality and the data cache.
        builder.call(function, [address, *map(cgutils.int32_t, (0, 3, 1))])
        return context.get_dummy_value()

    return types.void(array, index), generate_code


prefetch = cast(Callable[[Any, Any], None], intrinsic(_define_prefetch))
"""In a kernel, `prefetch(array, index)` starts loading `array[index]`. Any index is safe."""


def _define_pointer_cast(typing_context: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(signature.return_type))

    return types.CPointer(types.uint32)(address), generate_code  # type: ignore[no-untyped-call]


_cast_to_pointer = cast(Callable[[Any], Any], intrinsic(_define_pointer_cast))


@compile_kernel
def prefetch_burst(array: NDArray[Any], indices: NDArray[Any], start: int) -> None:
    """Start loading `array` at `PREFETCH_BURST` of `indices`, from `start`.

    A prefetch that misses the TLB holds up the instructions behind it. So for a long loop body, a
    burst keeps more loads in flight than one prefetch per iteration.
    """
    for position in range(start, min(start + PREFETCH_BURST, len(indices))):
        prefetch(array, indices[position])


@compile_kernel
def view_words(address_and_length: NDArray[np.int64]) -> NDArray[np.uint32]:
    """Return the uint32 array at an address. The caller keeps the memory alive."""
    pointer = _cast_to_pointer(address_and_length[0])
    return numba.carray(pointer, address_and_length[1])  # type: ignore[attr-defined]


@compile_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """Return the SplitMix64 output for state `value`: a bijection that mixes all 64 bits."""
    value += np.uint64(MIX_INCREMENT)
    for shift, multiplier in MIX_STEPS:
        value = (value ^ (value >> shift)) * multiplier
    return value
