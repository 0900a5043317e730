"""Tensor encoding. Models and updates are float32 safetensors files."""

import json
from dataclasses import dataclass

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.limits import MAX_MODEL_BYTES

Tensors = dict[str, NDArray[np.float32]]

_LENGTH_BYTES = 8
"""A safetensors file starts with the length of its JSON header."""


def encode_tensors(tensors: Tensors) -> bytes:
    """Return `tensors` as a safetensors file. Equal tensors give equal bytes."""
    return safetensors.numpy.save(
        {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    )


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

    @property
    def byte_count(self) -> int:
        """Length of a file with this layout."""
        return len(self.header) + 4 * self.value_count

    def get_values(self, content: bytes | memoryview) -> NDArray[np.float32]:
        """Return a view of the values of the file at the start of `content`."""
        return np.frombuffer(content, np.float32, self.value_count, len(self.header))

    def encode_values(self, values: NDArray[np.float64]) -> bytes:
        """Return the file that holds `values`, rounded to float32."""
        return self.header + values.astype(np.float32).tobytes()


def _get_data_start(content: bytes) -> int:
    return _LENGTH_BYTES + int.from_bytes(content[:_LENGTH_BYTES], "little")
