"""Tensor encoding. Models and updates are float32 safetensors files."""

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from fedspectra.protocol.errors import ProtocolError

Tensors = dict[str, NDArray[np.float32]]


def encode_tensors(tensors: Tensors) -> bytes:
    """Return `tensors` as a safetensors file. Equal tensors give equal bytes."""
    return safetensors.numpy.save(
        {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    )


def decode_tensors(content: bytes) -> Tensors:
    """Return the tensors of a safetensors file."""
    try:
        return safetensors.numpy.load(content)
    except safetensors.SafetensorError as error:
        raise ProtocolError(f"the payload is not a safetensors file: {error}") from error
