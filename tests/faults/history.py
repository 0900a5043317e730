"""The record of what clients send and receive. It imports nothing of fedspectra.

A history is a directory with one file per process. Each event is written before the process acts
on it, so SIGKILL loses at most a reply, and a request without a reply has an unknown outcome.
Times come from `time.monotonic`, so all recording processes run on one machine.
"""

import hashlib
import os
import zlib
from collections.abc import Iterator
from pathlib import Path
from uuid import uuid4

import msgspec

_LENGTH_BYTES = 4


class Event(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Content(Event):
    """Bytes that other events name by their SHA-256 digest."""

    digest: str
    compressed: bytes


class Genesis(Event):
    """The inputs with which the consortium was created."""

    model: str
    account_counts: dict[str, int]


class Training(Event):
    """A client was handed a version and produced an update from it."""

    client: str
    time: float
    base_version: int
    parameters: str


class Submission(Event):
    """A client is about to send an update, for the first time or again."""

    client: str
    time: float
    body: str


class Exchange(Event):
    """One request to one replica, and its reply."""

    client: str
    replica: str
    start: float
    end: float
    path: str
    request: str | None
    status: int
    reply: str
    model: str | None
    """The model that precedes `reply` in a bank's download."""


class EnrollmentChange(Event):
    """An operator's change, which took effect between `start` and `end`. 0 accounts: revoked."""

    client: str
    account_count: int
    start: float
    end: float


class Suspension(Event):
    """An operator suspended or resumed `client`, which took effect between `start` and `end`."""

    client: str
    is_suspended: bool
    start: float
    end: float


class ScoreRequest(Event):
    """One request to the `serve` process `process_id` on a bank's `machine`, and its reply."""

    machine: str
    process_id: int
    start: float
    end: float
    status: int
    reply: dict
    correction_time: int = 0
    """When the bank's correction was written, as of `end`, or 0 if it had none."""


class Rollback(Event):
    """An operator had the model of `source_version` published again as `version`."""

    source_version: int
    version: int


class PolicyChange(Event):
    """An operator had `policy` published as `version`."""

    version: int
    policy: dict


class ModelChange(Event):
    """An operator proposed `model` as `proposed_version`, and `version` is the first to have it."""

    proposed_version: int
    version: int
    model: dict
    source_version: int | None
    """Of a rollback."""


class SigningKey(Event):
    """A key that was published after `latest_version`, between `start` and `end`."""

    verification_key: str
    """Base64 of its SubjectPublicKeyInfo."""
    latest_version: int
    start: float
    end: float


class Restore(Event):
    """An operator restored `source_version` as `version` at `time`, with every replica stopped.

    The versions between the two are lost or skipped. `kept_version` must not be among them.
    """

    source_version: int
    version: int
    kept_version: int
    time: float


class Fault(Event):
    name: str
    start: float
    end: float


class Outage(Event):
    """From `start` to `end`, no majority of replicas with up-to-date disks could communicate."""

    start: float
    end: float


class FinalRead(Event):
    """Every fault has ended. From `time` on, each of `replicas` must serve every version."""

    time: float
    replicas: list[str]


class StoredFiles(Event):
    """The blobs on each replica's disk at `time`: after the load, before any final read."""

    time: float
    digests: list[set[str]]


AnyEvent = (
    Content
    | Genesis
    | Training
    | Submission
    | Exchange
    | EnrollmentChange
    | Suspension
    | ScoreRequest
    | Rollback
    | PolicyChange
    | ModelChange
    | SigningKey
    | Restore
    | Fault
    | Outage
    | FinalRead
    | StoredFiles
)


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


class HistoryWriter:
    """Appends events to a new file of the history."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(directory / f"{uuid4().hex}.events", os.O_WRONLY | os.O_CREAT)
        self._digests: set[str] = set()

    def write_event(self, event: Event) -> None:
        encoded = msgspec.msgpack.encode(event)
        os.write(self._descriptor, len(encoded).to_bytes(_LENGTH_BYTES) + encoded)

    def write_content(self, content: bytes) -> str:
        """Store `content` once and return its digest."""
        digest = compute_digest(content)
        if digest not in self._digests:
            self._digests.add(digest)
            self.write_event(Content(digest, zlib.compress(content, 1)))
        return digest

    def close(self) -> None:
        os.close(self._descriptor)


def read_events(directory: Path) -> Iterator[Event]:
    """Yield the events of all processes. An event that SIGKILL cut short is left out."""
    decoder = msgspec.msgpack.Decoder(AnyEvent)
    for path in sorted(directory.glob("*.events")):
        with path.open("rb") as file:
            while len(prefix := file.read(_LENGTH_BYTES)) == _LENGTH_BYTES:
                length = int.from_bytes(prefix)
                if len(encoded := file.read(length)) == length:
                    yield decoder.decode(encoded)
