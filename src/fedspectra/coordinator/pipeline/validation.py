"""The checks on an update's bytes, which need no replicated state."""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.coordinator.rounds.admission import UpdateKey
from fedspectra.coordinator.rounds.records import UntrainedReason
from fedspectra.coordinator.storage.disk import compute_checksum
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import ProtocolError
from fedspectra.protocol.limits import MAX_METADATA_BYTES, MAX_UPDATE_NORM
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import validate_signature
from fedspectra.protocol.tensors import TensorLayout, decode_tensors, get_encoded_length
from fedspectra.protocol.wire import RejectedError, UpdateMetadata, decode_update_suffix

_VALUE_TYPES = (np.float32, np.float16)
_MAX_ID_LENGTH = 128
_MAX_SNAPSHOT = 1 << 31


class ValidatedUpdate(msgspec.Struct, frozen=True, gc=False):
    """A request body that passed every check."""

    key: UpdateKey
    body: bytes
    norm: float
    checksum: str
    key_digest: Digest
    """Of the sender's certificate."""
    untrained_reason: UntrainedReason | None
    layout_digest: Digest
    """Of the model that it was validated against."""


class LayoutMismatchError(ProtocolError):
    """The tensors in `body` are not those of the model."""

    def __init__(self, message: str, body: bytes) -> None:
        super().__init__(message)
        self.body = body


def validate_update(
    body: bytes, layout: TensorLayout, client_id: ClientId, key_digest: Digest
) -> ValidatedUpdate:
    """Return the update that `client_id` sent as `body`, or raise `ProtocolError`."""
    layout_digest, layout = layout.digest, layout.select_precision(body)
    if not body.startswith(layout.header) or len(body) < layout.byte_count:
        raise LayoutMismatchError(_describe_layout_mismatch(body, layout), body)
    metadata = decode_update_suffix(body[layout.byte_count :])
    if metadata.client_id != client_id:
        raise RejectedError(
            "forbidden",
            f"client_id is {metadata.client_id!r}, but the certificate is for {client_id!r}",
        )
    check_graph_version(metadata)
    _check_report(metadata)
    _check_published_size(metadata)
    norm = compute_norm(values := layout.get_values(body))
    if not norm <= MAX_UPDATE_NORM:
        raise ProtocolError(_describe_bad_values(body, layout, norm))
    key = UpdateKey(client_id, metadata.base_version, compute_digest(body))
    reason = _find_untrained_reason(values, layout, norm, metadata)
    return ValidatedUpdate(
        key, body, norm, compute_checksum(body), key_digest, reason, layout_digest
    )


def _find_untrained_reason(
    values: NDArray[np.float32], layout: TensorLayout, norm: float, metadata: UpdateMetadata
) -> UntrainedReason | None:
    if norm == 0:
        if metadata.validation != ValidationMetrics():
            return None  # The network has run on labels. Failed training has no metrics.
        return "unlabelled" if metadata.has_no_training_data else "failed"
    # Without labels, a bank still trains the link head.
    ranges = layout.network_ranges
    return "unlabelled" if ranges and not any(values[each].any() for each in ranges) else None


def check_graph_version(metadata: UpdateMetadata) -> None:
    """Refuse scores that describe another graph than the one that was trained on."""
    if metadata.report.graph_version != metadata.graph_version:
        raise ProtocolError(
            f"report.graph_version is {metadata.report.graph_version!r}, but the update was "
            f"trained on graph_version {metadata.graph_version!r}. Compute both from one graph."
        )


def compute_norm(values: NDArray[np.float32]) -> float:
    """Return the L2 norm, which is NaN or infinite if any value is."""
    with np.errstate(invalid="ignore"):
        return math.sqrt(np.einsum("i,i", values, values, dtype=np.float64))


def _check_report(metadata: UpdateMetadata) -> None:
    report = metadata.report
    if not 1 <= report.snapshot < _MAX_SNAPSHOT:
        raise ProtocolError(f"report.snapshot is {report.snapshot}; use 1 to {_MAX_SNAPSHOT - 1}")
    if not 1 <= len(report.snapshot_id) <= _MAX_ID_LENGTH:
        raise ProtocolError(
            f"report.snapshot_id has {len(report.snapshot_id)} characters; "
            f"use 1 to {_MAX_ID_LENGTH}"
        )
    validate_signature(report.scores)
    if report.repaired_scores is not None:
        validate_signature(report.repaired_scores)
    auprc, loss = metadata.validation.auprc, metadata.validation.loss
    if auprc is not None and not 0 <= auprc <= 1 + 1e-6:
        raise ProtocolError(f"validation.auprc is {auprc}; use 0 to 1")
    if loss is not None and not abs(loss) <= MAX_UPDATE_NORM:
        raise ProtocolError(f"validation.loss is {loss}; the limit is {MAX_UPDATE_NORM:g}")


def _check_published_size(metadata: UpdateMetadata) -> None:
    """A manifest spells out omitted defaults and numbers such as 1e6, which can triple a report."""
    if (byte_count := len(msgspec.json.encode(metadata))) > MAX_METADATA_BYTES:
        raise RejectedError(
            "too_large",
            f"the metadata has {byte_count} bytes as a manifest encodes it; "
            f"send {MAX_METADATA_BYTES} at most",
        )


def _describe_layout_mismatch(body: bytes, layout: TensorLayout) -> str:
    tensors = decode_tensors(body[: get_encoded_length(body)])
    for name in sorted(tensors.keys() | layout.shapes.keys()):
        if name not in layout.shapes:
            return f"the update has tensor {name!r}, which the model lacks"
        if name not in tensors:
            return f"the update lacks the model's tensor {name!r}"
        if tensors[name].shape != layout.shapes[name] or tensors[name].dtype not in _VALUE_TYPES:
            return (
                f"tensor {name!r} is {tensors[name].dtype}{list(tensors[name].shape)}, "
                f"but the model's is float32{list(layout.shapes[name])}"
            )
    return "the update's safetensors header differs from the model's. Copy the model's header."


def _describe_bad_values(body: bytes, layout: TensorLayout, norm: float) -> str:
    for name, tensor in decode_tensors(body[: layout.byte_count]).items():
        if not np.isfinite(tensor).all():
            return f"tensor {name!r} has non-finite values. Check the features and learning rate."
    return f"the update's norm is {norm:g}; the limit is {MAX_UPDATE_NORM:g}"
