"""A readable form of an update's request body."""

from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.tensors import decode_tensors, get_encoded_length
from fedspectra.protocol.wire import decode_update_suffix


def describe_upload(body: bytes, with_values: bool) -> dict[str, object]:
    """Return every part of `body` for JSON. The tensors have their values only `with_values`."""
    length = get_encoded_length(body)
    return {
        "bytes": len(body),
        "sha256": compute_digest(body),
        "tensors": {
            name: {"type": str(tensor.dtype), "shape": tensor.shape}
            | ({"values": tensor.tolist()} if with_values else {})
            for name, tensor in decode_tensors(body[:length]).items()
        },
        "metadata": decode_update_suffix(body[length:]),
    }
