"""Loads and stores that order a kernel's memory accesses between threads."""

from collections.abc import Callable
from typing import Any, cast

from numba.core import cgutils, types
from numba.extending import intrinsic


def _get_pointer(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    array_type = signature.args[0]
    view = context.make_array(array_type)(context, builder, arguments[0])
    indices = cgutils.unpack_tuple(builder, arguments[1])  # type: ignore[no-untyped-call]
    return cgutils.get_item_pointer(  # type: ignore[no-untyped-call]
        context, builder, array_type, view, indices, boundscheck=context.enable_boundscheck
    )


def _define_load(typing_context: Any, array: Any, indices: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments)
        return builder.load_atomic(pointer, "acquire", array.dtype.bitwidth // 8)

    return array.dtype(array, indices), generate_code


def _define_store(typing_context: Any, array: Any, indices: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments)
        builder.store_atomic(arguments[2], pointer, "release", array.dtype.bitwidth // 8)
        return context.get_dummy_value()

    return types.void(array, indices, array.dtype), generate_code


def _define_addition(typing_context: Any, array: Any, indices: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_pointer(context, builder, signature, arguments)
        return builder.atomic_rmw("add", pointer, arguments[2], "monotonic")

    return array.dtype(array, indices, array.dtype), generate_code


load_acquire = cast(Callable[[Any, Any], Any], intrinsic(_define_load))
"""`load_acquire(array, indices)` also sees every store that preceded that of the value."""
store_release = cast(Callable[[Any, Any, Any], None], intrinsic(_define_store))
"""`store_release(array, indices, value)` follows the thread's earlier stores."""
fetch_and_add = cast(Callable[[Any, Any, Any], Any], intrinsic(_define_addition))
"""`fetch_and_add(array, indices, value)` adds atomically, and returns the previous value."""
