"""The files of an example store.

    index.npz, index-copy.npz   the label log, the key aliases, and a header that names the segments
    NAME.npz                    one immutable segment

The ZIP container has a checksum for each array.
"""

import io
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedspectra.learning.examples.history import Origin
from fedspectra.learning.window import Window
from fedspectra.protocol.base import Message
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.model import ModelSpec
from fedspectra.system.files import replace_atomically
from fedspectra.system.records import read_stored_file

FORMAT_VERSION = 4
"""Version 3 lacks the index's copy, and the header's fields from `store_id` on. Version 2 also
lacks `earlier_models`. Version 1 also lacks `origin`, `aliases`, `source_time`, `retracted_at` and
`is_pending`."""
INDEX_NAMES = ("index", "index-copy")

Arrays = dict[str, NDArray[Any]]


class DamagedFile(Message, frozen=True):
    """A file that could not be used. It is kept until its examples would have expired."""

    found_at: float
    """By the `RetentionClock`."""
    model: ModelSpec | None = None
    """That of a segment, which is used again if it is repaired. None if its index is lost."""


class Header(Message, frozen=True):
    segment_names: list[str]
    window: Window | None
    label_delay: float
    cohort_time: float | None
    model: ModelSpec | None
    origin: Origin | None = None
    earlier_models: list[tuple[ModelSpec, list[str]]] = []
    """Each model but `model` that has segments, with their names."""
    store_id: str = ""
    """Random. A store that was lost and refilled has another."""
    erasure_ids: frozenset[str] | None = None
    """Of the erasures that the segments and the label log have seen."""
    damaged_files: dict[str, DamagedFile] = {}

    def encode_array(self) -> NDArray[np.uint8]:
        return np.frombuffer(msgspec.json.encode(self), np.uint8)


def read_arrays(path: Path) -> Arrays:
    """Return the arrays of `path`, or raise `ValueError` if it is missing or damaged."""
    if (content := read_stored_file(path)) is None:
        raise ValueError("the file is missing")
    try:
        with np.load(io.BytesIO(content)) as archive:
            # NumPy stops at an array's stated end, before the checksum is compared.
            if (name := archive.zip.testzip()) is not None:
                raise ValueError(f"checksum mismatch in {name}")
            arrays = dict(archive)
        version = int(arrays["format_version"])
        if len(arrays) != int.from_bytes(content[-12:-10], "little"):  # The ZIP's entry count.
            raise ValueError("an array is missing")
    except MemoryError:
        raise
    except Exception as error:  # Damaged ZIP and NPY headers raise many types.
        raise ValueError(str(error)) from error
    if not 1 <= version <= FORMAT_VERSION:
        raise ConfigurationError(
            f"{path} has format version {version}, but this release reads version "
            f"{FORMAT_VERSION}. Install the release that wrote it."
        )
    return arrays


def write_arrays(path: Path, arrays: Mapping[str, Any]) -> None:
    with replace_atomically(path) as temporary_path, temporary_path.open("wb") as file:
        np.savez(file, format_version=FORMAT_VERSION, **arrays)
