"""read(2) and write(2) for kernels, so that a thread can wait for work without the GIL."""

# mypy: allow-untyped-calls

from collections.abc import Callable
from typing import Any, cast

from llvmlite import ir
from numba.core import cgutils, types
from numba.extending import intrinsic
from numpy.typing import NDArray


def _define_system_call(name: str, descriptor: Any, array: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        view, size_type = context.make_array(array)(context, builder, arguments[1]), cgutils.intp_t
        function_type = ir.FunctionType(size_type, [cgutils.int32_t, cgutils.voidptr_t, size_type])
        size = builder.mul(view.nitems, view.itemsize)
        result = builder.call(
            cgutils.get_or_insert_function(builder.module, function_type, name),
            [arguments[0], builder.bitcast(view.data, cgutils.voidptr_t), size],
        )
        return builder.icmp_signed("==", result, size)

    return types.boolean(types.int32, array), generate_code


@intrinsic
def _read_array(typing_context: Any, descriptor: Any, array: Any) -> Any:
    return _define_system_call("read", descriptor, array)


@intrinsic
def _write_array(typing_context: Any, descriptor: Any, array: Any) -> Any:
    return _define_system_call("write", descriptor, array)


read_array = cast(Callable[[int, NDArray[Any]], bool], _read_array)
"""`read_array(descriptor, array)` returns whether one read has filled the contiguous `array`."""
write_array = cast(Callable[[int, NDArray[Any]], bool], _write_array)
"""`write_array(descriptor, array)` returns whether one write has sent the contiguous `array`."""
