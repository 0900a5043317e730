"""The stored form of reconciliation: a linked list of rounds, some with a checkpoint."""

import io
from typing import Any, Literal

import msgspec
import numpy as np
import xxhash
import zstandard

from fedspectra.detection.reconciliation.reconciler import RoundInput
from fedspectra.detection.reconciliation.state import ARRAY_FIELDS, RING_NAMES, PairState, Ring
from fedspectra.protocol.base import Buffer, Message

CHECKPOINT_INTERVAL = 12
RETAINED_VERSION_COUNT = 300
NAME_PATTERN = "[0-9]{1,19}-[0-9a-f]{32}"


class TotalsRecord(Message, frozen=True, kw_only=True):
    """The private part of one version."""

    format_version: Literal[1, 2] = 2
    previous_name: str | None
    checkpoint: bytes | None
    """`encode_state` of the pair state before the round."""
    round_input: RoundInput


def compute_file_name(version: int, content: Buffer) -> str:
    """Return the name of a private file of `version`. It has the checksum of `content`."""
    return f"{version}-{xxhash.xxh3_128_hexdigest(content)}"


def get_file_version(name: str) -> int:
    return int(name.partition("-")[0])


def is_intact_file(name: str, content: Buffer) -> bool:
    return name == compute_file_name(get_file_version(name), content)


def encode_record(record: TotalsRecord) -> bytes:
    return zstandard.compress(msgspec.msgpack.encode(record), level=1)


def decode_record(content: bytes) -> TotalsRecord:
    """Return the record in an intact file. Another format raises `msgspec.DecodeError`."""
    return msgspec.msgpack.decode(zstandard.decompress(content), type=TotalsRecord)


def encode_state(state: PairState) -> bytes:
    """Return `state` as an .npz file."""
    arrays: dict[str, Any] = {each.name: getattr(state, each.name) for each in ARRAY_FIELDS}
    for name in RING_NAMES:
        arrays |= {f"{name}.{key}": value for key, value in vars(getattr(state, name)).items()}
    np.savez(buffer := io.BytesIO(), client_ids=np.array(state.client_ids, np.str_), **arrays)
    return buffer.getvalue()


def decode_state(content: bytes) -> PairState:
    arrays = dict(np.load(io.BytesIO(content)))
    if "explained_days" not in arrays:  # Release 0.2 did not record the signs of a fault.
        days = np.maximum(arrays["flagged_days"], arrays["accepted_days"] + 1)
        arrays["explained_days"] = np.column_stack([days, days])
        arrays["fault_signs"] = np.column_stack([arrays["is_flagged"]] * 2)
        arrays["accepted_signs"] = np.ones_like(arrays["fault_signs"])
        arrays["has_early_day"] = np.zeros_like(arrays["is_flagged"])
    for name in RING_NAMES:
        keys = [key for key in arrays if key.startswith(f"{name}.")]
        fields = {key.partition(".")[2]: arrays.pop(key) for key in keys}
        arrays[name] = Ring(**fields)
    return PairState(tuple(arrays.pop("client_ids").tolist()), **arrays)
