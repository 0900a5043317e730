"""Compiles kernels, and caches them on disk."""

import logging
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from typing import Any, ParamSpec, TypeVar, cast

import numba
from numba.core.caching import FunctionCache
from numpy.typing import NDArray

from fedspectra.kernels.source_digest import compute_source_digest

P = ParamSpec("P")
T = TypeVar("T")


class _KernelCache(FunctionCache):
    """Takes a damaged or unwritable file for a cache miss. Numba writes without an fsync."""

    def load_overload(self, sig: Any, target_context: Any) -> Any:
        try:
            return super().load_overload(sig, target_context)  # type: ignore[no-untyped-call]
        except Exception as error:  # A damaged pickle raises many types.
            logging.getLogger(__name__).warning(
                "Compiling a kernel again, whose file in %s is damaged: %r", self.cache_path, error
            )
            with suppress(OSError):
                self.flush()  # type: ignore[no-untyped-call]
            return None

    def save_overload(self, sig: Any, data: Any) -> None:
        try:
            super().save_overload(sig, data)  # type: ignore[no-untyped-call]
        except Exception as error:  # It reads the index, which `flush` may have failed to replace.
            logging.getLogger(__name__).warning("Cannot cache in %s: %r", self.cache_path, error)


def compile_kernel(function: Callable[P, T]) -> Callable[P, T]:
    """Compile `function` on its first call, cache it on disk and run it without the GIL.

    Numba names cache files after the function's qualified name. With the digest of its
    dependencies in that name, a change to a callee or constant in another file is a cache miss.
    Numba's own key also omits `NUMBA_BOUNDSCHECK`, so that is in the name too.
    """
    function.__qualname__ += f"_{compute_source_digest(function)}"
    function.__qualname__ += "_checked" if numba.config.BOUNDSCHECK else ""  # type: ignore[attr-defined]
    kernel: Any = numba.njit(function, nogil=True, error_model="numpy")
    try:
        # As `cache=True` does with `FunctionCache`.
        kernel._cache = _KernelCache(function)  # type: ignore[no-untyped-call]
    except RuntimeError:
        _warn_without_cache()
    return cast(Callable[P, T], kernel)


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
