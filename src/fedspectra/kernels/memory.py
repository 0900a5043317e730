"""Prefetches and raw addresses, for use inside kernels."""

from collections.abc import Callable
from typing import Any, cast

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_kernel

PREFETCH_DISTANCE = 32
"""Iterations between a prefetch and its use: about one memory latency for a short loop body."""
FAR_PREFETCH_DISTANCE = 96
PREFETCH_BURST = 256


def _define_prefetch(array: Any, index: Any, locality: int) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        view = context.make_array(array)(context, builder, arguments[0])
        position = context.cast(builder, arguments[1], index, types.intp)
        stride = builder.extract_value(view.strides, 0)
        base = builder.bitcast(view.data, cgutils.voidptr_t)
        address = builder.gep(base, [builder.mul(position, stride)])
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, *[cgutils.int32_t] * 3])
        function = builder.module.declare_intrinsic("llvm.prefetch.p0", fnty=function_type)
        # The constants select a read, the cache level and the data cache.
        builder.call(function, [address, *map(cgutils.int32_t, (0, locality, 1))])
        return context.get_dummy_value()

    return types.void(array, index), generate_code


@intrinsic
def _prefetch_to_l1(typing_context: Any, array: Any, index: Any) -> Any:
    return _define_prefetch(array, index, 3)


@intrinsic
def _prefetch_to_l2(typing_context: Any, array: Any, index: Any) -> Any:
    return _define_prefetch(array, index, 2)


prefetch = cast(Callable[[Any, Any], None], _prefetch_to_l1)
"""In a kernel, `prefetch(array, index)` starts loading `array[index]`. Any index is safe."""
prefetch_far = cast(Callable[[Any, Any], None], _prefetch_to_l2)
"""It loads into the L2 cache only, which allows more loads in flight."""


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
