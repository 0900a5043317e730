"""Files of JSON events, and their compressed copies in a machine's output directory."""

import json
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import zstandard

from fedspectra.system.files import write_atomically

Event = dict[str, Any]


def write_event(path: Path, name: str, /, **fields: object) -> None:
    """Append an event that ends now. Several processes may write to `path`."""
    event = {"event": name, "end": round(time.time(), 3), **fields}
    with path.open("a") as file:
        file.write(json.dumps(event, separators=(",", ":")) + "\n")


def export_files(directory: Path, output_directory: Path) -> None:
    """Replace the copy in `output_directory` of each file in `directory`."""
    output_directory.mkdir(parents=True, exist_ok=True)
    for path in directory.iterdir():
        content = zstandard.compress(path.read_bytes(), 9)
        write_atomically(output_directory / f"{path.name}.zst", content)


def read_lines(path: Path) -> list[str]:
    """Return the complete lines of an exported file."""
    return zstandard.decompress(path.read_bytes()).decode(errors="replace").split("\n")[:-1]


def read_events(path: Path) -> list[Event]:
    return [*map(json.loads, read_lines(path))]


def select_events(
    events: Iterable[Event], name: str, after: float = 0, before: float = float("inf"), **fields
) -> list[Event]:
    """Return the events `name` that end between `after` and `before`, and have `fields`."""
    return [
        each
        for each in events
        if each["event"] == name and after <= each["end"] <= before
        if fields.items() <= each.items()
    ]
