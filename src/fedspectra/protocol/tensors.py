"""Tensor encoding. Models are float32 safetensors files, and updates float32 or float16."""

import json
import pickle
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.limits import MAX_MODEL_BYTES

Tensors = dict[str, NDArray[np.float32]]

_LENGTH_BYTES = 8
"""A safetensors file starts with the length of its JSON header."""
_MAX_ROUNDING_ERROR = 1e-3
NETWORK_PREFIX = "network."
_HALF_VALUES = np.arange(1 << 16, dtype=np.uint16).view(np.float16).astype(np.float32)
"""By bit pattern. A lookup is three times as fast as NumPy's cast."""


def encode_tensors(tensors: Tensors) -> bytes:
    """Return `tensors` as a safetensors file. Equal tensors give equal bytes."""
    return safetensors.numpy.save(
        {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    )


def round_delta(delta: Tensors) -> Tensors:
    """Return `delta` rounded to float16's precision, which halves its encoding.

    A delta outside float16's range, which would lose over 0.1% of its norm, is returned as it is.
    """
    if not all(np.isfinite(tensor).all() for tensor in delta.values()):
        return delta
    rounded = {name: half.astype(np.float32) for name, half in _convert_to_half(delta).items()}
    error = sum(np.square(rounded[name] - delta[name], dtype=float).sum() for name in delta)
    total = sum(np.square(tensor, dtype=float).sum() for tensor in delta.values())
    return rounded if error <= _MAX_ROUNDING_ERROR**2 * total else delta


def encode_delta(delta: Tensors) -> bytes:
    """Return `delta` as a safetensors file, in float16 if that changes no value."""
    halves: dict[str, NDArray[np.float16]] = {}
    for name, tensor in delta.items():
        if tensor.dtype != np.float32 or _has_excess_precision(tensor):
            return encode_tensors(delta)
        halves |= _convert_to_half({name: tensor})
        if not np.array_equal(halves[name], tensor):
            return encode_tensors(delta)
    return safetensors.numpy.save(halves)


def decode_tensors(content: bytes) -> Tensors:
    """Return the tensors of a safetensors file."""
    try:
        return safetensors.numpy.load(content)
    except (safetensors.SafetensorError, KeyError, TypeError) as error:
        raise ProtocolError(f"the payload is not a safetensors file: {error}") from error


def get_encoded_length(content: bytes) -> int:
    """Return the length of the safetensors file at the start of `content`."""
    data_start = _get_data_start(content)
    try:
        entries = json.loads(content[_LENGTH_BYTES:data_start])
        entries.pop("__metadata__", None)
        return data_start + max(int(entry["data_offsets"][1]) for entry in entries.values())
    except (ValueError, LookupError, TypeError, AttributeError, ArithmeticError, RecursionError):
        raise ProtocolError("the payload does not start with a safetensors header") from None


@dataclass(frozen=True)
class TensorLayout:
    """The header that a model, its updates and its optimizer state share.

    With equal headers, the values of each are one flat array in the same order.
    """

    header: bytes
    shapes: dict[str, tuple[int, ...]]
    value_count: int
    value_type: type[np.floating] = np.float32

    @classmethod
    def from_model(cls, model: bytes) -> "TensorLayout":
        """Return the layout of `model`, or raise `ProtocolError` if it is not a valid model."""
        if len(model) > MAX_MODEL_BYTES:
            raise ProtocolError(f"the model has {len(model)} bytes; the limit is {MAX_MODEL_BYTES}")
        tensors = decode_tensors(model)
        for name, tensor in tensors.items():
            if tensor.dtype != np.float32:
                raise ProtocolError(f"the model's tensor {name!r} is {tensor.dtype}; use float32")
        return cls(
            header=model[: _get_data_start(model)],
            shapes={name: tensor.shape for name, tensor in tensors.items()},
            value_count=sum(tensor.size for tensor in tensors.values()),
        )

    def __reduce__(self) -> tuple[object, ...]:
        """An HTTP worker gets the layout with each update, and so keeps its cached properties."""
        return _load_layout, (self._pickled_fields,)

    @cached_property
    def _pickled_fields(self) -> bytes:
        return pickle.dumps((self.header, self.shapes, self.value_count, self.value_type))

    @property
    def byte_count(self) -> int:
        """Length of a file with this layout."""
        return len(self.header) + np.dtype(self.value_type).itemsize * self.value_count

    @cached_property
    def digest(self) -> Digest:
        """Identifies `header`."""
        return compute_digest(self.header)

    @cached_property
    def network_ranges(self) -> list[slice]:
        """Where `get_values` has the tensors of the network, which only labels train."""
        size = np.dtype(self.value_type).itemsize
        return [
            slice(*(offset // size for offset in entry["data_offsets"]))
            for name, entry in json.loads(self.header[_LENGTH_BYTES:]).items()
            if name.startswith(NETWORK_PREFIX)
        ]

    def select_precision(self, update: bytes) -> "TensorLayout":
        """Return this layout in float16 if `update` starts with that header, or else itself."""
        return self._half if update.startswith(self._half.header) else self

    def get_values(self, content: bytes | memoryview) -> NDArray[np.float32]:
        """Return the values of the file at the start of `content`."""
        if self.value_type is np.float32:
            return np.frombuffer(content, np.float32, self.value_count, len(self.header))
        bits = np.frombuffer(content, np.uint16, self.value_count, len(self.header))
        return _HALF_VALUES.take(bits, mode="wrap")

    def encode_values(self, values: NDArray[np.float64]) -> bytes:
        """Return the file that holds `values`, rounded to float32."""
        return self.header + values.astype(np.float32).tobytes()

    @cached_property
    def _half(self) -> "TensorLayout":
        zeros = {name: np.zeros(shape, np.float16) for name, shape in self.shapes.items()}
        content = safetensors.numpy.save(zeros)
        return replace(self, header=content[: _get_data_start(content)], value_type=np.float16)


@lru_cache(maxsize=4)
def _load_layout(pickled_fields: bytes) -> TensorLayout:
    return TensorLayout(*pickle.loads(pickled_fields))


def _convert_to_half(tensors: Tensors) -> dict[str, NDArray[np.float16]]:
    with np.errstate(over="ignore"):
        return {name: np.asarray(each, np.float16, order="C") for name, each in tensors.items()}


def _has_excess_precision(tensor: NDArray[np.float32]) -> bool:
    """Return whether a value uses the 13 mantissa bits that float16 lacks. A cast is slower."""
    return bool(np.bitwise_or.reduce(tensor.view(np.uint32), axis=None) & 0x1FFF)


def _get_data_start(content: bytes) -> int:
    return _LENGTH_BYTES + int.from_bytes(content[:_LENGTH_BYTES], "little")
