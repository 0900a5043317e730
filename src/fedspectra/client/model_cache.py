"""The bank's copy of the latest verified model version, for when no coordinator answers."""

import logging
from dataclasses import replace
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.protocol.base import Digest, Message, compute_digest
from fedspectra.protocol.tensors import decode_tensors, encode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_FILE_NAME = "model.bin"


class _Record(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    metadata: bytes
    """The `ModelVersion` without its parameters."""
    parameters: bytes
    averaged: bytes
    checksum: Digest


def save_model_version(
    state_directory: Path, model_version: ModelVersion, name: str = _FILE_NAME
) -> None:
    """Replace the file `name` durably with `model_version`, which the caller has verified."""
    metadata = msgspec.msgpack.encode(replace(model_version, parameters={}, averaged_parameters={}))
    parameters = encode_tensors(model_version.parameters)
    averaged = encode_tensors(model_version.averaged_parameters)
    checksum = compute_digest(metadata + parameters + averaged)
    record = _Record(metadata=metadata, parameters=parameters, averaged=averaged, checksum=checksum)
    write_atomically(state_directory / name, msgspec.msgpack.encode(record))


def load_model_version(state_directory: Path, name: str = _FILE_NAME) -> ModelVersion | None:
    """Return the version in the file `name`, or None if there is none or it is unreadable."""
    path = state_directory / name
    try:
        record = msgspec.msgpack.decode(path.read_bytes(), type=_Record)
        if record.checksum != compute_digest(record.metadata + record.parameters + record.averaged):
            raise msgspec.DecodeError("checksum mismatch")
        model_version = msgspec.msgpack.decode(record.metadata, type=ModelVersion)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, OSError) as error:
        logger.warning("%s is damaged (%s); continuing without the saved model", path, error)
        return None
    return replace(
        model_version,
        parameters=decode_tensors(record.parameters),
        averaged_parameters=decode_tensors(record.averaged),
    )
