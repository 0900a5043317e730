"""The order in which transfer parts were delivered, which a full read and a rebuild keep.

Repair locates an incident by that order. The order of the paths differs from it where several
jobs write their own directories.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.graph.ingest.changes import IngestedPart
from fedspectra.system.files import create_directory, write_atomically
from fedspectra.system.records import load_disposable_json
from fedspectra.tables import Part

_FILE_NAME = "transfers.json"


class _Record(msgspec.Struct, frozen=True):
    paths: list[str]
    format_version: Literal[1] = 1


def save_part_order(directory: Path, parts: Sequence[IngestedPart]) -> None:
    create_directory(directory, 0o700)
    record = _Record([part.key for part in parts])
    write_atomically(directory / _FILE_NAME, msgspec.json.encode(record))


def merge_part_orders(directory: Path, earlier_directory: Path) -> None:
    """Put the parts that were saved in `earlier_directory` before the others in `directory`."""
    if earlier_paths := _load_paths(earlier_directory):
        record = _Record([*dict.fromkeys(earlier_paths + _load_paths(directory))])
        write_atomically(directory / _FILE_NAME, msgspec.json.encode(record))


def _load_paths(directory: Path) -> list[str]:
    return record.paths if (record := load_disposable_json(directory / _FILE_NAME, _Record)) else []


def restore_part_order(
    directory: Path, parts: Sequence[Part], stored: Sequence[IngestedPart]
) -> tuple[Part, ...]:
    """Return `parts` in the order of the `stored` ones or, without any, in their saved order.

    Any other part follows its predecessor in `parts`.
    """
    paths = [part.key for part in stored] or _load_paths(directory)
    saved_indices, index, indices = {path: index for index, path in enumerate(paths)}, -1, {}
    for part in parts:
        indices[part] = index = saved_indices.get(part.key, index)
    return tuple(sorted(parts, key=indices.__getitem__))
