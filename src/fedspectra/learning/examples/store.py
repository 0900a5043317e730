"""The durable copy of a bank's examples, which the input files cannot rebuild.

    index.npz   the label log, the key aliases, and a JSON header that names the segments
    NAME.npz    one immutable segment

A segment is durable before the index names it, and deleted only after the index no longer does.
The ZIP container has a checksum for each array.
"""

import fcntl
import io
import logging
import os
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt64Array
from fedspectra.learning.examples.history import Examples, Origin
from fedspectra.learning.examples.segment import Segment, convert_records
from fedspectra.learning.label_log import ENTRY_DTYPE, LabelLog
from fedspectra.learning.window import Window
from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec
from fedspectra.system.files import create_directory, replace_atomically, sync_directory

logger = logging.getLogger(__name__)

FORMAT_VERSION = 3
"""Version 2 lacks `earlier_models`. Version 1 also lacks `origin`, `aliases`, `source_time`,
`retracted_at` and `is_pending`."""
_INDEX_NAME = "index"


class _Header(Message, frozen=True):
    segment_names: list[str]
    window: Window | None
    label_delay: float
    cohort_time: float | None
    model: ModelSpec | None
    origin: Origin | None = None
    earlier_models: list[tuple[ModelSpec, list[str]]] = []
    """Each model but `model` that has segments, with their names."""


class ExampleStore:
    """A directory of examples. Any thread or process may call any method."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._segments: dict[str, Segment] = {}

    def load_examples(self) -> Examples | None:
        """Return the stored examples, or None if there are none. It writes nothing."""
        if not self.directory.is_dir():
            return None
        with self._lock_directory(fcntl.LOCK_SH):
            return self._read_examples()

    def has_segments(self, examples: Examples) -> bool:
        """Return whether all segments of `examples` are still stored, so that none was erased."""
        return all(self._get_path(segment.name).exists() for segment in examples.segments)

    def update_examples(self, update: Callable[[Examples | None], Examples]) -> Examples:
        """Replace the stored examples durably with `update(load_examples())`, and return that."""
        if not self.directory.is_dir():
            create_directory(self.directory, 0o700)
        with self._lock_directory(fcntl.LOCK_EX):
            examples = update(self._read_examples())
            self._segments = {segment.name: segment for segment in examples.segments}
            for name, segment in self._segments.items():
                if not self._get_path(name).exists():
                    self._write_arrays(name, segment.export_arrays())
            log, earlier_models = examples.log, defaultdict(list)
            for segment in examples.segments:
                if segment.model != examples.model:
                    earlier_models[segment.model].append(segment.name)
            header = _Header(
                [*self._segments],
                log.window,
                log.label_delay,
                examples.cohort_time,
                examples.model,
                examples.origin,
                [*earlier_models.items()],
            )
            content = np.frombuffer(msgspec.json.encode(header), np.uint8)
            index = {"header": content, "labels": log.entries, "aliases": examples.aliases}
            self._write_arrays(_INDEX_NAME, index)
            for path in self.directory.iterdir():
                if path.stem not in (_INDEX_NAME, *self._segments) and path.is_file():
                    path.unlink()
            sync_directory(self.directory)
            return examples

    def erase_accounts(self, keys: UInt64Array, loose_keys: UInt64Array | None = None) -> int:
        """Store the result of `Examples.erase_accounts`, and return how many examples it lacks."""
        erased_count = 0

        def erase_keys(stored: Examples | None) -> Examples:
            nonlocal erased_count
            stored = stored or Examples()
            remaining = stored.erase_accounts(keys, loose_keys)
            erased_count = stored.count_examples() - remaining.count_examples()
            return remaining

        if self.directory.is_dir():
            self.update_examples(erase_keys)
        return erased_count

    def _read_examples(self) -> Examples | None:
        if not self._get_path(_INDEX_NAME).exists():
            return None
        if (index := self._read_arrays(_INDEX_NAME)) is None:
            return None
        header = msgspec.json.decode(index["header"].tobytes(), type=_Header)
        models = {name: model for model, names in header.earlier_models for name in names}
        segments = []
        for name in header.segment_names:
            if name in self._segments:
                segments.append(self._segments[name])
            elif header.model and (arrays := self._read_arrays(name)):
                segments.append(Segment.from_arrays(arrays, models.get(name, header.model), name))
        self._segments = {segment.name: segment for segment in segments}
        is_outdated = int(index["format_version"]) == 1
        entries = convert_records(index["labels"], ENTRY_DTYPE)
        if is_outdated:
            entries["retracted_at"] = entries["time"]
        log = LabelLog(entries, header.window, header.label_delay)
        # Without a cohort time, the next snapshot refills the store from its whole window.
        is_complete = len(segments) == len(header.segment_names)
        cohort_time = header.cohort_time if is_complete else None
        examples = Examples(log, tuple(segments), cohort_time, header.model, origin=header.origin)
        examples = replace(examples, aliases=index.get("aliases", examples.aliases))
        return examples.mark_uncaptured_labels() if is_outdated or not is_complete else examples

    def _read_arrays(self, name: str) -> dict[str, NDArray[Any]] | None:
        """Return the arrays of the file `name`, or warn and return None if it is damaged."""
        path = self._get_path(name)
        # An error of the file system may be transient, so it must not count as damage.
        content = io.BytesIO(path.read_bytes() if path.exists() else b"")
        try:
            arrays = dict(np.load(content))
            version = int(arrays["format_version"])
        except MemoryError:
            raise
        except Exception as error:  # Damaged ZIP and NPY headers raise many types.
            logger.warning("%s is damaged, so its training examples are lost: %s", path, error)
            return None
        if not 1 <= version <= FORMAT_VERSION:
            raise ConfigurationError(
                f"{path} has format version {version}, but this release reads version "
                f"{FORMAT_VERSION}. Install the release that wrote it."
            )
        return arrays

    def _write_arrays(self, name: str, arrays: Mapping[str, Any]) -> None:
        with replace_atomically(self._get_path(name)) as path, path.open("wb") as file:
            np.savez(file, format_version=FORMAT_VERSION, **arrays)

    def _get_path(self, name: str) -> Path:
        return self.directory / f"{name}.npz"

    @contextmanager
    def _lock_directory(self, mode: int) -> Iterator[None]:
        descriptor = os.open(self.directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, mode)
            yield
        finally:
            os.close(descriptor)
