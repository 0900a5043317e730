"""Explicit SIMD for kernels: vectors of float32, int32 or boolean lanes.

LLVM does not vectorize loops as short as one node's transfers, and does not keep the accumulators
of a matrix product in registers. It splits these vectors into the registers that the CPU has.

Vectors support `+ - * / & | << >> == < <= > >=` and `vector[lane]`. Scalar operands are broadcast,
and mixed operands are promoted from boolean to int32 to float32. `>>` is a logical shift. The
functions exist only inside kernels, and if lane-wise, accept scalars too. Like Numba's indexing,
they check bounds only with `NUMBA_BOUNDSCHECK=1`.
"""

# mypy: allow-untyped-calls

import operator
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeAlias

from llvmlite import ir
from numba.core import cgutils, config, types
from numba.core.codegen import get_host_cpu_features
from numba.core.typing.templates import AbstractTemplate, infer_global, signature
from numba.extending import lower_builtin, models, register_model

Vector: TypeAlias = Any

LANE_COUNT = 32
"""The default width, which affects only speed. `define_vectors` gives any other."""

_CPU_FEATURES = config.CPU_FEATURES or get_host_cpu_features()  # type: ignore[attr-defined]
HAS_WIDE_REGISTERS = "+avx512f" in _CPU_FEATURES
"""Whether the registers hold 512 lanes in total. With AVX2 or NEON they hold 128."""

_INT, _FLOAT, _BOOL = types.int32, types.float32, types.boolean
_LLVM_ELEMENTS = {_BOOL: ir.IntType(1), _INT: ir.IntType(32), _FLOAT: ir.FloatType()}


class _VectorType(types.Type):
    def __init__(self, dtype: Any, lane_count: int) -> None:
        self.dtype, self.lane_count = dtype, lane_count
        super().__init__(f"Vector({dtype}, {lane_count})")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector_type: _VectorType) -> None:
        llvm_type = ir.VectorType(_LLVM_ELEMENTS[vector_type.dtype], vector_type.lane_count)
        super().__init__(manager, vector_type, llvm_type)


def _promote(*operands: Any, dtype: Any = None) -> Any:
    """Return the common type of `operands`, or their common shape with elements of `dtype`."""
    elements = [getattr(operand, "dtype", operand) for operand in operands]
    if dtype is None and any(isinstance(element, types.Float) for element in elements):
        dtype = _FLOAT
    elif dtype is None:
        dtype = _INT if any(isinstance(element, types.Integer) for element in elements) else _BOOL
    vectors = [operand for operand in operands if isinstance(operand, _VectorType)]
    return _VectorType(dtype, vectors[0].lane_count) if vectors else dtype


def _create_constant(values: Sequence[int]) -> Any:
    return ir.Constant(ir.VectorType(ir.IntType(32), len(values)), list(values))


class _Call:
    """The code generation of one call."""

    def __init__(self, context: Any, builder: Any, call_signature: Any, values: Any) -> None:
        self.context, self.builder, self.values = context, builder, values
        self.types, self.result_type = call_signature.args, call_signature.return_type
        self.lane_count = getattr(_promote(self.result_type, *self.types), "lane_count", LANE_COUNT)
        self.is_float = any(
            getattr(each, "dtype", each) in types.real_domain for each in self.types
        )

    def convert_argument(self, index: int, target: Any = None) -> Any:
        """Return an argument as type `target`, by default as the type of the result."""
        value, source, target = self.values[index], self.types[index], target or self.result_type
        llvm_type = self.context.get_value_type(target)
        if not isinstance(source, _VectorType):
            value = self.context.cast(self.builder, value, source, getattr(target, "dtype", target))
            if not isinstance(target, _VectorType):
                return value
            first = self.builder.insert_element(llvm_type(None), value, cgutils.int32_t(0))
            return self.builder.shuffle_vector(
                first, first, _create_constant([0] * self.lane_count)
            )
        if source == target:
            return value
        instruction = {
            (_BOOL, _INT): self.builder.zext,
            (_BOOL, _FLOAT): self.builder.uitofp,
            (_INT, _FLOAT): self.builder.sitofp,
            (_FLOAT, _INT): self.builder.fptosi,
        }[source.dtype, target.dtype]
        return instruction(value, llvm_type)

    def convert_arguments(self) -> list[Any]:
        """Return all arguments as their common type."""
        target = _promote(*self.types)
        return [self.convert_argument(index, target) for index in range(len(self.values))]

    def call_intrinsic(self, name: str, result: Any, overload: Any, *arguments: Any) -> Any:
        """Call `llvm.NAME` in its variant for the LLVM type `overload`."""
        is_vector = isinstance(overload, ir.VectorType)
        suffix = f"v{self.lane_count}{overload.element.intrinsic_name}" if is_vector else None
        name = f"llvm.{name}.{suffix or overload.intrinsic_name}" + ".p0" * ("masked" in name)
        function_type = ir.FunctionType(result, [argument.type for argument in arguments])
        function = cgutils.get_or_insert_function(self.builder.module, function_type, name)
        flags = ("reassoc", "nnan", "nsz") if "reduce.f" in name else ()
        return self.builder.call(function, arguments, fastmath=flags)

    def get_pointer(self) -> tuple[Any, Any]:
        """Return the address of `argument 0 [argument 1]`, and the type of a vector in memory."""
        array_type, index_type = self.types[:2]
        array = self.context.make_array(array_type)(self.context, self.builder, self.values[0])
        pairs = [(self.values[1], index_type)]
        if isinstance(self.types[1], types.BaseTuple):
            pairs = [
                *zip(cgutils.unpack_tuple(self.builder, self.values[1]), index_type, strict=True)
            ]
        indices = [self.context.cast(self.builder, *pair, types.intp) for pair in pairs]
        pointer = cgutils.get_item_pointer(self.context, self.builder, array_type, array, indices)
        stored_type = ir.VectorType(self.context.get_data_type(array_type.dtype), self.lane_count)
        return self.builder.bitcast(pointer, stored_type.as_pointer()), stored_type

    def _check_bounds(self, pointer: Any, count: Any) -> None:
        """Raise `IndexError` unless the first `count` lanes at `pointer` are within argument 0."""
        builder, intp = self.builder, cgutils.intp_t
        array = self.context.make_array(self.types[0])(self.context, builder, self.values[0])
        extent = array.itemsize
        shape, strides = (cgutils.unpack_tuple(builder, x) for x in (array.shape, array.strides))
        for length, stride in zip(shape, strides, strict=True):
            extent = builder.add(extent, builder.mul(builder.sub(length, intp(1)), stride))
        count, limit = builder.sext(count, intp), intp(self.lane_count)
        count = builder.select(builder.icmp_signed("<", count, limit), count, limit)
        start = builder.sub(builder.ptrtoint(pointer, intp), builder.ptrtoint(array.data, intp))
        last = builder.add(start, builder.mul(builder.sub(count, intp(1)), array.itemsize))
        with builder.if_then(builder.icmp_signed(">", count, intp(0))):
            for offset in (start, last):
                cgutils.do_boundscheck(self.context, builder, offset, extent)

    @contextmanager
    def branch_on_count(self, pointer: Any, index: int) -> Iterator[tuple[Any, Any, Any]]:
        """Yield the branches for all lanes at `pointer` and for fewer, and argument `index`'s mask.

        A masked access is fast only with AVX-512.
        """
        counts = _create_constant([self.lane_count] * self.lane_count)
        if index < len(self.values):
            counts = self.convert_argument(index, _VectorType(_INT, self.lane_count))
        count = self.builder.extract_element(counts, cgutils.int32_t(0))
        if self.context.enable_boundscheck:
            self._check_bounds(pointer, count)
        is_whole = self.builder.icmp_signed(">=", count, count.type(self.lane_count))
        mask = self.builder.icmp_signed("<", _create_constant(range(self.lane_count)), counts)
        with self.builder.if_else(is_whole) as branches:
            yield (*branches, mask)


def _register(
    function: Any, infer_type: Any, generate_code: Any, *patterns: tuple[Any, ...]
) -> None:
    class Template(AbstractTemplate):
        key = function

        def generic(self, arguments: Any, _: Any) -> Any:
            result_type = infer_type(*arguments)
            return None if result_type is None else signature(result_type, *arguments)

    infer_global(function, types.Function(Template))
    for pattern in patterns:
        lower_builtin(function, *pattern)(lambda *arguments: generate_code(_Call(*arguments)))


def _define_function(infer_type: Any, generate_code: Callable[[_Call], Any]) -> Callable[..., Any]:
    def call_outside_kernel(*_: Any) -> Any:
        raise NotImplementedError("SIMD functions can be called only inside a kernel")

    _register(call_outside_kernel, infer_type, generate_code, (types.VarArg(types.Any),))
    return call_outside_kernel


def _define_operator(name: str, generate_code: Any, dtype: Any = None) -> None:
    def infer_type(*operands: Any) -> Any:
        result_type = _promote(*operands, dtype=dtype)
        return result_type if isinstance(result_type, _VectorType) else None

    patterns = ((_VectorType, types.Any), (types.Number, _VectorType))
    _register(getattr(operator, name), infer_type, generate_code, *patterns)


def _generate_arithmetic(integer_name: str, float_name: str, call: _Call) -> Any:
    name = float_name if call.result_type.dtype == _FLOAT else integer_name
    return getattr(call.builder, name)(call.convert_argument(0), call.convert_argument(1))


def _generate_comparison(symbol: str, call: _Call) -> Any:
    compare = call.builder.fcmp_ordered if call.is_float else call.builder.icmp_signed
    return compare(symbol, *call.convert_arguments())


def _generate_extremum(symbol: str, call: _Call) -> Any:
    return call.builder.select(_generate_comparison(symbol, call), *call.convert_arguments())


def _generate_lane_wise(name: str, call: _Call) -> Any:
    arguments = call.convert_arguments()
    return call.call_intrinsic(name, arguments[0].type, arguments[0].type, *arguments)


def _generate_reduction(integer_name: str, float_name: str, call: _Call) -> Any:
    (vector,) = call.values
    name = f"vector.reduce.{float_name if call.is_float else integer_name}"
    initial = [ir.FloatType()(-0.0)] if name.endswith("fadd") else []
    return call.call_intrinsic(name, vector.type.element, vector.type, *initial, vector)


def _generate_bitcast(call: _Call) -> Any:
    return call.builder.bitcast(call.values[0], call.context.get_value_type(call.result_type))


def _generate_load(call: _Call) -> Any:
    pointer, stored_type = call.get_pointer()
    result = cgutils.alloca_once(call.builder, stored_type)
    with call.branch_on_count(pointer, 2) as (whole, partial_vector, mask):
        with whole:
            call.builder.store(call.builder.load(pointer, align=1), result)
        with partial_vector:
            arguments = (pointer, cgutils.int32_t(1), mask, stored_type(None))
            vector = call.call_intrinsic("masked.load", stored_type, stored_type, *arguments)
            call.builder.store(vector, result)
    return call.builder.sext(
        call.builder.load(result), call.context.get_value_type(call.result_type)
    )


def _generate_store(call: _Call) -> Any:
    pointer, stored_type = call.get_pointer()
    vector = call.convert_argument(2, _VectorType(_promote(call.types[0]), call.lane_count))
    vector = call.builder.trunc(vector, stored_type)
    with call.branch_on_count(pointer, 3) as (whole, partial_vector, mask):
        with whole:
            call.builder.store(vector, pointer, align=1)
        with partial_vector:
            arguments = (vector, pointer, cgutils.int32_t(1), mask)
            call.call_intrinsic("masked.store", ir.VoidType(), stored_type, *arguments)
    return call.context.get_dummy_value()


def _count_mask_bits(instruction: str, call: _Call) -> Any:
    bits = call.builder.bitcast(call.values[0], ir.IntType(call.lane_count))
    count = (
        call.builder.ctpop(bits)
        if instruction == "ctpop"
        else call.builder.cttz(bits, cgutils.false_bit)
    )
    resize = call.builder.zext if call.lane_count <= 32 else call.builder.trunc
    return resize(count, _LLVM_ELEMENTS[_INT])


def define_vectors(lane_count: int) -> tuple[Callable[..., Vector], ...]:
    """Return the functions that create vectors of `lane_count` lanes. All others take any width.

    They are `load(array, index[, count])`, `broadcast(value)` and `get_lane_indices()`. `load`
    reads from `array[index]` on, and lanes from `count` up are 0. The array has float32, 32-bit
    integer or int8 elements, and its last axis is contiguous.
    """

    def infer_type(source: Any = _INT, *_: Any) -> Any:
        return _VectorType(_promote(source), lane_count)

    return (
        _define_function(infer_type, _generate_load),
        _define_function(infer_type, lambda call: call.convert_argument(0)),
        _define_function(infer_type, lambda _: _create_constant(range(lane_count))),
    )


for _name, _instructions in {
    "add": ("add", "fadd"),
    "iadd": ("add", "fadd"),
    "sub": ("sub", "fsub"),
    "mul": ("mul", "fmul"),
    "and_": ("and_", ""),
    "or_": ("or_", ""),
    "lshift": ("shl", ""),
    "rshift": ("lshr", ""),
}.items():
    _define_operator(_name, partial(_generate_arithmetic, *_instructions))
_define_operator("truediv", partial(_generate_arithmetic, "", "fdiv"), _FLOAT)
for _name, _symbol in {"eq": "==", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}.items():
    _define_operator(_name, partial(_generate_comparison, _symbol), _BOOL)
_register(
    operator.getitem,
    lambda vector, _: vector.dtype if isinstance(vector, _VectorType) else None,
    lambda call: call.builder.extract_element(*call.values),
    (_VectorType, types.Integer),
)

load, broadcast, get_lane_indices = define_vectors(LANE_COUNT)
load_like = _define_function(
    lambda array, _, __, vector: _VectorType(_promote(array), vector.lane_count), _generate_load
)
"""`load_like(array, index, count, vector)` is `load` with the width of `vector`."""
broadcast_like = _define_function(
    lambda value, vector: _VectorType(_promote(value), vector.lane_count),
    lambda call: call.convert_argument(0),
)
"""`broadcast_like(value, vector)` is `broadcast` with the width of `vector`."""
store = _define_function(lambda *_: types.none, _generate_store)
"""`store(array, index, vector[, count])` writes all lanes, or the first `count`."""
to_float = _define_function(partial(_promote, dtype=_FLOAT), lambda call: call.convert_argument(0))
to_integer = _define_function(partial(_promote, dtype=_INT), lambda call: call.convert_argument(0))
view_as_integer = _define_function(partial(_promote, dtype=_INT), _generate_bitcast)
where = _define_function(
    lambda mask, *options: _promote(mask, *options),
    lambda call: call.builder.select(call.values[0], *map(call.convert_argument, (1, 2))),
)
minimum = _define_function(_promote, partial(_generate_extremum, "<"))
maximum = _define_function(_promote, partial(_generate_extremum, ">"))
"""Like `minimum`, it returns its second argument where either is NaN."""
absolute = _define_function(_promote, partial(_generate_lane_wise, "fabs"))
floor = _define_function(_promote, partial(_generate_lane_wise, "floor"))
multiply_add = _define_function(_promote, partial(_generate_lane_wise, "fmuladd"))
count_bits = _define_function(_promote, partial(_generate_lane_wise, "ctpop"))
count_true_lanes = _define_function(lambda _: _INT, partial(_count_mask_bits, "ctpop"))
find_true_lane = _define_function(lambda _: _INT, partial(_count_mask_bits, "cttz"))
"""Returns the first true lane, or the number of lanes."""
reduce_sum = _define_function(lambda v: v.dtype, partial(_generate_reduction, "add", "fadd"))
reduce_min = _define_function(lambda v: v.dtype, partial(_generate_reduction, "smin", "fmin"))
reduce_max = _define_function(lambda v: v.dtype, partial(_generate_reduction, "smax", "fmax"))
shift_lanes = _define_function(
    _promote,
    lambda call: call.builder.shuffle_vector(
        *call.convert_arguments(), _create_constant([call.lane_count, *range(call.lane_count - 1)])
    ),
)
"""`shift_lanes(vector, first)` moves each lane up by one, and puts `first` in lane 0."""
