"""The bank's stored scoring epochs, which every process that scores its accounts shares.

    epochs/VERSION-DIGEST.epoch   one epoch. DIGEST identifies the version's parameters and policy
    epochs/erasure                a random token, which each erasure replaces

Any process may fit a missing epoch. The first to store it wins, and the others use that one.
"""

import fcntl
import logging
import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from fedspectra.client.correction import get_correction_time, load_correction
from fedspectra.client.examples import open_example_store
from fedspectra.graph.version import Graph
from fedspectra.learning.epoch import Epoch, fit_epoch
from fedspectra.learning.examples import Examples
from fedspectra.learning.inference import Calibration
from fedspectra.learning.inputs.normalization import Normalization
from fedspectra.learning.inputs.transfer_codes import TransferScale
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import decode_tensors, encode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import create_directory, sync_directory, write_atomically
from fedspectra.system.locks import keep_state_owner

logger = logging.getLogger(__name__)

_FILE_NAME = re.compile(r"(\d+)-[0-9a-f]+\.epoch")
_DIGEST_LENGTH = 64
_MAX_BYTES = 32 << 20
"""About 110 epochs of the default model."""
_MIN_EPOCH_COUNT = 4


class _Record(msgspec.Struct, frozen=True, kw_only=True):
    """An `Epoch`. Its file is the record's digest, followed by the record in MessagePack."""

    format_version: Literal[1] = 1
    version: int
    model: ModelSpec
    shared: bytes
    adaptation: bytes
    correction: bytes
    transfer_scale: TransferScale
    feature_statistics: list[list[float]]
    implied_share: float
    bias: list[float]
    row_counts: list[int]


class _CachedEpoch(NamedTuple):
    erasure_token: bytes
    content: bytes
    epoch: Epoch


class EpochStore:
    """The epochs in `state_directory`. Each thread needs its own instance."""

    def __init__(self, state_directory: Path) -> None:
        self._state_directory, self._directory = state_directory, state_directory / "epochs"
        self._token_path = self._directory / "erasure"
        self._cache: dict[Path, _CachedEpoch] = {}

    def get_epoch(
        self, graph: Graph, examples: Examples | None, model_version: ModelVersion
    ) -> Epoch:
        """Return the epoch of `model_version`, as the same object for as long as it is unchanged.

        It is fitted to the bank's `graph` and `examples`, and stored, if it is missing, damaged or
        no longer valid for `graph`. It has the bank's present correction.
        """
        path = self._get_path(model_version)
        while True:
            token, content = _read_file(self._token_path), _read_file(path)
            cached = self._cache.pop(path, None)
            if cached and cached.erasure_token == token and content in (cached.content, b""):
                known: Epoch | None = cached.epoch
            else:
                known = _decode_epoch(content, path)
            epoch = known
            if epoch is None or not epoch.is_valid_for(graph):
                examples = self._exclude_erased_examples(examples, graph)
                epoch = fit_epoch(graph, examples, model_version, self._load_previous(path))
            correction = load_correction(model_version, self._state_directory)
            if encode_tensors(correction) != encode_tensors(epoch.correction):
                epoch = epoch.with_correction(correction, graph, examples)
            new_content = content if content and epoch is known else _encode_epoch(epoch)
            if new_content == content or self._replace_file(path, content, new_content, token):
                with suppress(OSError):
                    os.utime(path)  # The least recently used epochs are deleted first.
                self._cache = dict([*self._cache.items()][1 - _MIN_EPOCH_COUNT :])
                self._cache[path] = _CachedEpoch(token, new_content, epoch)
                return epoch

    def load_epoch(self, model_version: ModelVersion) -> Epoch | None:
        """Return the stored epoch of `model_version`, if it exists and is intact."""
        return _decode_epoch(_read_file(path := self._get_path(model_version)), path)

    def read_revision(self) -> tuple[bytes, int]:
        """Return values that change when an erasure and a correction change the epochs."""
        return _read_file(self._token_path), get_correction_time(self._state_directory)

    def erase_epochs(self) -> None:
        """Delete all epochs, and discard those being fitted. Erase the examples before this."""
        with self._lock_directory():
            for path in self._list_paths():
                path.unlink()
            sync_directory(self._directory)
            write_atomically(self._token_path, secrets.token_hex().encode())

    def _get_path(self, model_version: ModelVersion) -> Path:
        settings = model_version.policy.model, model_version.adaptation_training
        policy = msgspec.json.encode(settings)
        digest = compute_digest(policy + encode_tensors(model_version.parameters))
        return self._directory / f"{model_version.version:012}-{digest[:16]}.epoch"

    def _list_paths(self) -> list[Path]:
        """Return the files of the epochs, in ascending order of their versions."""
        return sorted(each for each in self._directory.glob("*") if _FILE_NAME.fullmatch(each.name))

    def _load_previous(self, path: Path) -> Epoch | None:
        """Return the epoch that precedes the one of `path`, if it exists and is intact."""
        previous = max((each for each in self._list_paths() if each < path), default=None)
        return _decode_epoch(_read_file(previous), previous) if previous else None

    def _exclude_erased_examples(self, examples: Examples | None, graph: Graph) -> Examples | None:
        """Return `examples`, or the stored ones if some were deleted since they were loaded."""
        store = open_example_store(self._state_directory)
        if examples is None or store.has_segments(examples):
            return examples
        stored = store.load_examples()
        return stored and stored.align_with_snapshot(graph)

    def _replace_file(self, path: Path, expected: bytes, content: bytes, token: bytes) -> bool:
        """Write `content`, or return False if `path` is not as `expected` or `token` is outdated.

        A failed write is only logged, because a bank with a full disk still needs its scores.
        """
        try:
            with self._lock_directory():
                if (_read_file(path), _read_file(self._token_path)) != (expected, token):
                    return False
                paths = sorted(self._list_paths(), key=lambda each: each.stat().st_mtime_ns)
                for each in paths[: 1 - max(_MAX_BYTES // len(content), _MIN_EPOCH_COUNT)]:
                    each.unlink()
                write_atomically(path, content)
        except OSError as error:
            logger.warning(
                "Cannot store %s, so other processes' scores may differ: %s", path, error
            )
        return True

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Exclude other writers, and delete the temporary files that a killed one has left."""
        # The client must be able to read a file of root's command before that command has ended.
        with keep_state_owner(self._directory, self._state_directory):
            create_directory(self._directory, 0o700)
            with (self._directory / "lock").open("a") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                for path in self._directory.glob(".*.tmp"):
                    path.unlink()
                yield


def _read_file(path: Path) -> bytes:
    """Return the content of `path`, which is empty if it is missing or unreadable."""
    with suppress(OSError):
        return path.read_bytes()
    return b""


def _encode_epoch(epoch: Epoch) -> bytes:
    normalization, implied_share, bias = epoch.calibration
    record = _Record(
        version=epoch.version,
        model=epoch.model,
        shared=encode_tensors(epoch.shared),
        adaptation=encode_tensors(epoch.adaptation),
        correction=encode_tensors(epoch.correction),
        transfer_scale=normalization.transfers,
        feature_statistics=normalization.features.tolist(),
        implied_share=implied_share,
        bias=bias.tolist(),
        row_counts=epoch.row_counts.tolist(),
    )
    content = msgspec.msgpack.encode(record)
    return compute_digest(content).encode() + content


def _decode_epoch(content: bytes, path: Path) -> Epoch | None:
    """Return the epoch in the `content` of `path`, or None if that is empty or damaged."""
    if not content:
        return None
    try:
        if content[:_DIGEST_LENGTH] != compute_digest(content[_DIGEST_LENGTH:]).encode():
            raise msgspec.DecodeError("checksum mismatch")
        record = msgspec.msgpack.decode(content[_DIGEST_LENGTH:], type=_Record)
    except msgspec.DecodeError as error:
        logger.warning("%s is damaged (%s); fitting the epoch again", path, error)
        return None
    features, bias = (
        np.array(each, np.float32) for each in (record.feature_statistics, record.bias)
    )
    return Epoch(
        version=record.version,
        model=record.model,
        shared=decode_tensors(record.shared),
        adaptation=decode_tensors(record.adaptation),
        correction=decode_tensors(record.correction),
        calibration=Calibration(
            Normalization(record.transfer_scale, features), record.implied_share, bias
        ),
        row_counts=np.array(record.row_counts),
    )
