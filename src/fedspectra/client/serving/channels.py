"""What the HTTP workers and the scoring threads of `fedspectra serve` exchange.

All workers write tasks to one pipe, from which all threads read. Each worker has a pipe of results.
"""

import multiprocessing
import os
import select
import struct
import time
import zlib
from datetime import UTC, datetime
from typing import Any

import msgspec

TASK = struct.Struct("=4I4Qdf4x")
"""The query's id, the task's index in it, the worker, and 1 for a payment or 0 for an account. Then
two keys as written and two as normalized, of which an account uses the first. Then the timestamp
and the amount."""
RESULT = struct.Struct("=3I2f")
"""The first two fields of the task, the `Status.state_number`, and a score for each key."""
NO_ACCOUNT = -1.0
"""The score of a key that is no account. That of a failure is NaN."""
STOP_WORKER_INDEX = 0xFFFFFFFF
"""A task with this worker ends the thread that reads it."""
MAX_TASKS_PER_WRITE = min(select.PIPE_BUF // TASK.size, 16)
"""A pipe accepts this many completely or not at all, and they delay a payment by little."""
_HEADER = struct.Struct("=II")
"""The CRC-32 and the length of the encoded status."""
_MAX_STATUS_BYTES = 1 << 16


class Status(msgspec.Struct, frozen=True):
    """What a worker knows of the state that the threads score."""

    state_number: int = 0
    """It counts the states, from 1."""
    problem: str = "the graph is still being loaded."
    can_score: bool = False
    """False, because of `problem`, without a state or if its version must no longer score."""
    is_ready: bool = False
    """False also if the state's version is behind the selected one, which cannot be loaded."""
    model_version: int = 0
    graph_version: str = ""
    snapshot: int = 0
    columns: tuple[str, ...] = ()
    window_end: float | None = None
    day_length: float = 0.0
    """In the unit of `window_end`."""
    delivered_at: float | None = None
    """The Unix time of the newest transfer file, if it is known."""

    def describe_reply(self) -> dict[str, Any]:
        """Return the fields of a `Reply` that is computed now."""
        age = self.delivered_at and round(max(time.time() - self.delivered_at, 0.0), 3)
        return {
            "model_version": self.model_version,
            "graph_version": self.graph_version,
            "scored_at": datetime.now(UTC),
            "data_age_seconds": age,
        }


class Channels:
    """Pipes and shared memory, which a process inherits if this is an argument of its start.

    No lock is shared, so a killed or paused worker holds up no other.
    """

    def __init__(self, worker_count: int) -> None:
        self.task_reader, self.task_writer = multiprocessing.Pipe(duplex=False)
        pairs = [multiprocessing.Pipe(duplex=False) for _ in range(worker_count)]
        self.result_readers, self.result_writers = zip(*pairs, strict=True)
        for connection in (self.task_writer, *self.result_readers):
            os.set_blocking(connection.fileno(), False)
        self._memory = multiprocessing.RawArray("B", _HEADER.size + _MAX_STATUS_BYTES)
        self._header, self._status = (0, 0), Status()

    def write_status(self, status: Status) -> None:
        """Replace the status. Only one thread may call this."""
        content = msgspec.msgpack.encode(status)
        content = _HEADER.pack(zlib.crc32(content), len(content)) + content
        memoryview(self._memory).cast("B")[: len(content)] = content

    def read_status(self) -> Status:
        """Return the status, or the previous one while it is being written."""
        if (header := _HEADER.unpack_from(self._memory)) != self._header:
            content = bytes(memoryview(self._memory)[_HEADER.size :][: header[1]])
            if zlib.crc32(content) == header[0]:
                self._header, self._status = header, msgspec.msgpack.decode(content, type=Status)
        return self._status

    def write_tasks(self, tasks: bytes) -> bool:
        """Write at most `MAX_TASKS_PER_WRITE` tasks, or return False if the pipe is full."""
        try:
            return os.write(self.task_writer.fileno(), tasks) > 0
        except BlockingIOError:
            return False
