"""Compiles kernels, and caches them on disk."""

import logging
from collections.abc import Callable
from functools import cache, partial
from typing import Any, ParamSpec, TypeVar, cast

import numba
from numpy.typing import NDArray

from fedspectra.kernels.source_digest import compute_source_digest

P = ParamSpec("P")
T = TypeVar("T")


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
