"""The detector's memory of each bank, and its stored format."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, fields
from typing import Any, Self

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from fedspectra.protocol.base import ClientId, Message
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.signature import SIGNATURE_NAMES
from fedspectra.weighting.fault_tests import IS_HISTORY
from fedspectra.weighting.statistics import STATISTIC_COUNT, Floats

STATE_FORMAT_VERSION = 2


class _Header(Message, frozen=True):
    format_version: int
    names: tuple[str, ...]
    client_ids: list[ClientId]
    snapshot_ids: list[str]


@dataclass
class DetectorState:
    """One record per bank. The last axis of every array is the bank."""

    client_ids: NDArray[np.object_]
    snapshot_ids: NDArray[np.object_]
    latest: Floats
    """The signature of the latest snapshot."""
    baseline: Floats
    """Mean of the trusted snapshots before the latest, net of the consortium's shift."""
    previous: Floats
    """The last trusted snapshot before the latest, net of the consortium's shift."""
    volatility: Floats
    """Per history test: the mean square of its size in the trusted snapshots."""
    baseline_count: Floats
    """Number of snapshots that have entered the baseline."""
    flag_count: Floats
    """Number of consecutive flagged snapshots just before the latest."""
    flag_kind: Floats
    """If there are any, the index in `FAULT_KINDS` of the last one's diagnosis."""
    first_snapshot: Floats
    """Sequence number of the first of those, or of the latest snapshot if there are none."""
    arrival: Floats
    """Model version that first counted the latest snapshot."""
    previous_arrival: Floats
    """The same for the snapshot before it; 0 if there is none."""
    accepted: Floats
    """1 if an operator has accepted the bank's difference from its peers, else 0."""
    update_norm: Floats

    @classmethod
    def create(cls, client_ids: Sequence[ClientId]) -> Self:
        """Return the records of banks that have never reported."""
        count = len(client_ids)
        return cls(
            np.array(client_ids, object),
            np.full(count, None, object),
            np.full((len(SIGNATURE_NAMES), count), np.nan),
            np.full((STATISTIC_COUNT, count), np.nan),
            np.full((STATISTIC_COUNT, count), np.nan),
            np.zeros((np.count_nonzero(IS_HISTORY), count)),
            *np.zeros((8, count)),
        )

    def get_arrays(self) -> dict[str, NDArray[Any]]:
        """Return the arrays by field name."""
        return {field.name: getattr(self, field.name) for field in fields(self)}

    def find_banks(self, client_ids: Iterable[ClientId]) -> NDArray[np.int64]:
        """Return the index of each of `client_ids`, or -1 for an unknown bank."""
        indices = {client_id: index for index, client_id in enumerate(self.client_ids)}
        return np.array([indices.get(client_id, -1) for client_id in client_ids], np.int64)

    def select_banks(self, client_ids: Sequence[ClientId]) -> "DetectorState":
        """Return a copy of the records of `client_ids`, with empty records for unknown banks."""
        selected = self.create(client_ids)
        selected.assign_banks(self)
        return selected

    def assign_banks(self, source: "DetectorState") -> None:
        """Overwrite the record of each bank that `source` has too."""
        indices = source.find_banks(self.client_ids)
        known = np.flatnonzero(indices >= 0)
        for name, array in self.get_arrays().items():
            array[..., known] = getattr(source, name)[..., indices[known]]


def encode_state(state: DetectorState) -> bytes:
    """Return `state` as a safetensors file: float64 vectors, float32 matrices, a JSON header."""
    arrays = state.get_arrays()
    header = _Header(
        STATE_FORMAT_VERSION,
        SIGNATURE_NAMES,
        arrays.pop("client_ids").tolist(),
        arrays.pop("snapshot_ids").tolist(),
    )
    # The sign of a computed NaN depends on the CPU, so each is replaced by the constant.
    tensors = {
        name: np.where(np.isnan(array), np.nan, array).astype(
            np.float32 if array.ndim == 2 else np.float64, order="C"
        )
        for name, array in arrays.items()
    }
    header_bytes = np.frombuffer(msgspec.json.encode(header), np.uint8)
    return safetensors.numpy.save({"header": header_bytes, **tensors})


def decode_state(content: bytes) -> DetectorState:
    """Return the state that `encode_state` stored in `content`."""
    try:
        tensors = safetensors.numpy.load(content)
        header = msgspec.json.decode(tensors.pop("header").tobytes(), type=_Header)
    except (safetensors.SafetensorError, msgspec.DecodeError, KeyError) as error:
        raise StorageError(f"the detector state is damaged: {error}") from error
    if (header.format_version, header.names) != (STATE_FORMAT_VERSION, SIGNATURE_NAMES):
        raise StorageError(
            f"the detector state has format version {header.format_version} with "
            f"{len(header.names)} statistics; expected version {STATE_FORMAT_VERSION} with "
            f"{len(SIGNATURE_NAMES)}. Use the fedspectra version that wrote it."
        )
    return DetectorState(
        client_ids=np.array(header.client_ids, object),
        snapshot_ids=np.array(header.snapshot_ids, object),
        **{name: tensor.astype(np.float64) for name, tensor in tensors.items()},
    )


def create_initial_state() -> bytes:
    """Return the detector state of version 0, which knows no bank."""
    return encode_state(DetectorState.create([]))
