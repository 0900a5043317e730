"""Comparisons of a cache line at a time, for kernels. LLVM lowers them for any processor."""

from collections.abc import Callable
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba.core import types
from numba.extending import intrinsic
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_inline_kernel

LINE_BYTES = 64


def _define_comparison(element_type: Any) -> Any:
    bit_count = element_type.bitwidth
    lane_count = LINE_BYTES * 8 // bit_count
    vector_type = ir.VectorType(ir.IntType(bit_count), lane_count)

    def define(typing_context: Any, array: Any, index: Any, value: Any) -> Any:
        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            pointer = _get_row_pointer(context, builder, signature, arguments, vector_type)
            scalar = context.cast(builder, arguments[2], value, element_type)
            first_lane = builder.insert_element(vector_type(None), scalar, ir.IntType(32)(0))
            zeros = ir.VectorType(ir.IntType(32), lane_count)(None)
            repeated = builder.shuffle_vector(first_lane, first_lane, zeros)
            is_equal = builder.icmp_unsigned("==", builder.load(pointer, align=1), repeated)
            return builder.zext(builder.bitcast(is_equal, ir.IntType(lane_count)), ir.IntType(64))

        return types.uint64(array, index, value), generate_code

    return intrinsic(define)


def _get_row_pointer(
    context: Any, builder: Any, signature: Any, arguments: Any, pointee: Any
) -> Any:
    view = context.make_array(signature.args[0])(context, builder, arguments[0])
    index = context.cast(builder, arguments[1], signature.args[1], types.intp)
    offset = builder.mul(index, builder.extract_value(view.strides, 0))
    address = builder.gep(builder.bitcast(view.data, ir.IntType(8).as_pointer()), [offset])
    return builder.bitcast(address, pointee.as_pointer())


def _define_word_load(typing_context: Any, array: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = _get_row_pointer(context, builder, signature, arguments, ir.IntType(64))
        return builder.load(pointer, align=1)

    return types.uint64(array, index), generate_code


def _define_bit_search(typing_context: Any, word: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return types.uint64(types.uint64), generate_code


_compare_bytes = cast(Callable[[Any, Any, Any], Any], _define_comparison(types.uint8))
compare_words = cast(Callable[[Any, Any, Any], Any], _define_comparison(types.uint64))
"""`compare_words(array, index, value)` sets bit i if word i of 8 at `array[index]` is `value`."""
load_word = cast(Callable[[Any, Any], Any], intrinsic(_define_word_load))
"""`load_word(array, index)` returns the 8 bytes from `array[index]`, the first as the lowest."""
find_lowest_bit = cast(Callable[[Any], Any], intrinsic(_define_bit_search))
"""`find_lowest_bit(word)` returns the index of the lowest set bit, or 64 if there is none."""


@compile_inline_kernel
def mark_character(text: NDArray[np.uint8], first: int, character: int) -> np.uint64:
    """Return a word whose bit i is set if `text[first + i]` exists and is `character`."""
    if first + LINE_BYTES <= len(text):
        return np.uint64(_compare_bytes(text, first, character))
    mask = np.uint64(0)
    for offset in range(len(text) - first):
        mask |= np.uint64(text[first + offset] == character) << np.uint64(offset)
    return mask
