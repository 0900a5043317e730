"""The stored form of the detector state, and the migration of earlier formats."""

import msgspec
import safetensors.numpy

from fedspectra.detection.feeds import Shifted
from fedspectra.detection.released_state import convert_released_bank
from fedspectra.detection.state import STATE_FORMAT_VERSION, BankState, DetectorState
from fedspectra.detection.statistics import STATISTICS
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import StorageError

_RELEASED_FORMAT_VERSION = 2
_EARLIER_JSON_FORMAT_VERSIONS = (3, 4)
_JSON_PREFIX = b'{"format_version":'


class _Header(msgspec.Struct):
    format_version: int
    client_ids: list[ClientId] = []
    names: list[str] = []
    snapshot_ids: list[str] = []


def create_initial_state() -> bytes:
    """Return the detector state of version 0, which knows no bank."""
    return encode_state(DetectorState())


def encode_state(state: DetectorState | BankState) -> bytes:
    """Return `state` as JSON."""
    return msgspec.json.encode(state, order="deterministic")


def decode_state(content: bytes) -> DetectorState:
    """Return the state that `encode_state`, or an earlier release, stored in `content`."""
    try:
        if not content.startswith(_JSON_PREFIX):
            return _convert_released_state(content)
        header = msgspec.json.decode(content, type=_Header)
        if header.format_version in _EARLIER_JSON_FORMAT_VERSIONS:
            content = _migrate_json_state(content)
        else:
            _check_format(header, STATE_FORMAT_VERSION)
        state = msgspec.json.decode(content, type=DetectorState)
    except (safetensors.SafetensorError, msgspec.DecodeError, KeyError) as error:
        raise StorageError(f"the detector state is damaged: {error}") from error
    for bank in (*state.banks.values(), *state.revoked_banks.values()):
        for retired_name in bank.accumulators.keys() - STATISTICS.keys():
            del bank.accumulators[retired_name]
    return state


def _migrate_json_state(content: bytes) -> bytes:
    """Return a state of format 3 or 4 without the times that it inferred from the median feed."""
    state = msgspec.json.decode(content)
    del state["time"]
    for bank in (*state["banks"].values(), *state.get("revoked_banks", {}).values()):
        bank.pop("onset_slot", None)
        bank.get("window", {}).pop("released_volume", None)
        accumulators = bank.get("accumulators", {})
        if (shards := accumulators.pop("silent_shards", {})).get("is_alarmed"):
            accumulators["silent_accounts"] = shards  # Its scores decide when the alarm ends.
        for name in accumulators.keys() & {"feed_age", "clock_offset"}:
            if not accumulators[name].get("is_alarmed"):
                del accumulators[name]
        is_shifted = bank.pop("clock", {}).get("is_shifted") and "clock_offset" in accumulators
        bank["clock"] = Shifted(None) if is_shifted else None
    return msgspec.json.encode(state | {"format_version": STATE_FORMAT_VERSION})


def _convert_released_state(content: bytes) -> DetectorState:
    """Convert a safetensors file whose arrays have one column per bank of its JSON `header`."""
    tensors = safetensors.numpy.load(content)
    header = msgspec.json.decode(tensors["header"].tobytes(), type=_Header)
    _check_format(header, _RELEASED_FORMAT_VERSION)
    del tensors["header"]
    banks = {}
    for index, client_id in enumerate(header.client_ids):
        arrays = {key: tensor[..., index] for key, tensor in tensors.items()}
        banks[client_id] = convert_released_bank(arrays, header.names, header.snapshot_ids[index])
    return DetectorState(banks=banks)


def _check_format(header: _Header, expected: int) -> None:
    if header.format_version != expected:
        raise StorageError(
            f"the detector state has format version {header.format_version}; expected version "
            f"{expected}. Use the fedspectra version that wrote it."
        )
