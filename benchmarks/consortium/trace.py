"""The events that client processes record. Flower's environment imports this too."""

import json
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple


class Event(NamedTuple):
    """`kind` is `download` or `start` (of training) for `version`, or `receipt` of that round.

    An `admission` follows a receipt for which the bank had to ask for admission.
    """

    kind: str
    version: int
    client_index: int
    time: float
    update_digest: str = ""


class TraceWriter:
    """Appends one line per event to a file of this process in `directory`."""

    def __init__(self, directory: Path, name: object) -> None:
        self._file = (directory / f"trace-{name}.jsonl").open("ab", buffering=0)

    def record_event(self, kind: str, version: int, client_index: int, digest: str = "") -> None:
        event = Event(kind, version, client_index, time.time(), digest)
        self._file.write(json.dumps(event).encode() + b"\n")


class Trace:
    """Follows the files of all `TraceWriter`s in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._offsets: dict[Path, int] = defaultdict(int)
        self._events: dict[tuple[str, int], list[Event]] = defaultdict(list)

    def list_events(self, kind: str, version: int) -> list[Event]:
        """Return the events of `kind` and `version` so far."""
        for path in self._directory.glob("trace-*.jsonl"):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                for line in file.read().split(b"\n")[:-1]:
                    event = Event(*json.loads(line))
                    self._events[event.kind, event.version].append(event)
                    self._offsets[path] += len(line) + 1
        return self._events[kind, version]
