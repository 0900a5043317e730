"""A readable form of an update's request body."""

import msgspec
import numpy as np

from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.tensors import decode_tensors, get_encoded_length
from fedspectra.protocol.totals import DIRECTIONS, ControlTotals, decode_counts
from fedspectra.protocol.wire import decode_update_suffix


def describe_upload(body: bytes, with_values: bool) -> dict[str, object]:
    """Return every part of `body` for JSON. The tensors have their values only `with_values`."""
    length = get_encoded_length(body)
    metadata, totals = decode_update_suffix(body[length:])
    return {
        "bytes": len(body),
        "sha256": compute_digest(body),
        "tensors": {
            name: {"type": str(tensor.dtype), "shape": tensor.shape}
            | ({"values": tensor.tolist()} if with_values else {})
            for name, tensor in decode_tensors(body[:length]).items()
        },
        "metadata": metadata,
        "control_totals": totals and _describe_totals(totals),
    }


def _describe_totals(totals: ControlTotals) -> dict[str, object]:
    member_keys = np.frombuffer(totals.member_keys, "<u4").tolist()

    def decode_field(value: object) -> object:
        if isinstance(value, dict):
            return {name: decode_field(each) for name, each in value.items()}
        if isinstance(value, bytes):
            counts = decode_counts(np.frombuffer(value, "<f2"))
            return counts.reshape(-1, len(DIRECTIONS), len(member_keys)).tolist()
        return value

    fields = msgspec.to_builtins(totals, builtin_types=[bytes]) | {"member_keys": member_keys}
    return {name: decode_field(value) for name, value in fields.items()}
