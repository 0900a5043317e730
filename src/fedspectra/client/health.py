"""How current a bank's data and model are. The log, the probe and `predict` all report this."""

import time
from datetime import timedelta
from pathlib import Path
from typing import Literal, Self

import msgspec
import numpy as np

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.policy import RoundPolicy
from fedspectra.protocol.signature import TableName
from fedspectra.system.files import write_atomically
from fedspectra.system.records import load_disposable_json

_FILE_NAME = "health.json"
_MIN_TIMEOUT = 15.0
_DELIVERY_GAP_COUNT = 32
_DELIVERY_GAP_FACTOR = 3


class Hold(msgspec.Struct, frozen=True):
    """The gate has held back every version from `first_version` on. `message` says why."""

    first_version: int
    message: str


class Health(msgspec.Struct, kw_only=True):
    """What the client has done lately. Times are Unix times of the bank's machine."""

    format_version: Literal[1] = 1
    rounds: RoundPolicy = RoundPolicy()
    checked_at: float = 0.0
    """Start of the latest ingest that has succeeded. It saw every file delivered before then."""
    failed_at: float = 0.0
    """Start of the latest ingest that has failed before it saw every file."""
    version_received_at: float = msgspec.field(default_factory=time.time)
    delivery_times: tuple[float, ...] = ()
    """Modification times of the latest transfer files that were ingested, ascending."""
    overdue_at: float | None = None
    """When the next delivery of a stream is overdue, if its feed has a deadline."""
    step_start_times: dict[str, float] = msgspec.field(default_factory=dict)
    """Of the steps that are running."""
    step_errors: dict[str, str] = msgspec.field(default_factory=dict)
    """Of the steps whose latest run failed."""
    input_problems: tuple[str, ...] = ()
    """Why the latest ingest set parts aside, or kept a table's stored rows."""
    refusals: dict[TableName, str] = msgspec.field(default_factory=dict)
    """By table, the first of `input_problems` that is no conflict."""
    scoring_version: int | None = None
    """The version behind the bank's scores."""
    is_pinned: bool = False
    hold: Hold | None = None
    model_problem: str | None = None
    """What the bank lacks for the latest model, or else for the proposed one."""

    @classmethod
    def load(cls, state_directory: Path) -> Self:
        """Return what the client last saved, or the defaults if that is missing or damaged."""
        return load_disposable_json(state_directory / _FILE_NAME, cls) or cls()

    @staticmethod
    def is_live(state_directory: Path) -> bool:
        """Return whether a client has saved its health lately, as it does every few seconds."""
        path = state_directory / _FILE_NAME
        return path.exists() and time.time() - path.stat().st_mtime < _MIN_TIMEOUT

    def without_steps(self) -> Self:
        """Return what remains true once the process that ran the steps has ended."""
        return msgspec.structs.replace(self, step_start_times={}, step_errors={})

    def save(self, state_directory: Path) -> None:
        """Publish this state to other processes."""
        write_atomically(state_directory / _FILE_NAME, msgspec.json.encode(self))

    def record_ingest(self, graphs: ScoredGraphs, started_at: float) -> None:
        """Record an ingest into `graphs` of the files that were delivered before `started_at`."""
        assert graphs.current is not None
        # A table that is held for an invalid part has that part's message.
        problems = graphs.store.read_problems()
        self.input_problems = tuple({each.message: None for each in problems})
        self.refusals = {
            each.table: each.message for each in reversed(problems) if each.cause != "conflict"
        }
        modified_at = graphs.store.find_delivery_time()
        # Release 0.2 may have recorded the time of a file from a wrong clock.
        times = tuple(each for each in self.delivery_times if each <= max(time.time(), modified_at))
        if modified_at > max(times, default=0):
            self.delivery_times = (*times[-_DELIVERY_GAP_COUNT:], modified_at)
        feed = graphs.current.derived.stream.feed
        deadlines = feed.deadlines if feed and not feed.is_suspended else None
        self.overdue_at = deadlines.overdue_at if deadlines else None
        self.checked_at = started_at

    def record_failed_ingest(
        self, graphs: ScoredGraphs, started_at: float, error: Exception
    ) -> None:
        """Record an ingest that raised `error`. One that only holds a table has seen all files."""
        held = [each.message for each in graphs.store.read_problems() if each.path is None]
        if graphs.current and str(error) in held:
            self.record_ingest(graphs, started_at)
        else:
            self.failed_at = started_at

    def is_overdue(self, step: str) -> bool:
        """Return whether `step` has been running for longer than a round's deadline."""
        duration = time.time() - self.step_start_times.get(step, time.time())
        return duration > max(self.rounds.round_deadline, _MIN_TIMEOUT)

    def list_delays(self) -> dict[str, str]:
        """Return a message for each overdue step, and for overdue transfers or versions."""
        messages = {
            step: f"{step} is overdue: it has been running for {format_age(started_at)}. "
            "Check that the input files and the state directory respond."
            for step, started_at in self.step_start_times.copy().items()
            if self.is_overdue(step)
        }
        timeout = max(2 * self.rounds.round_interval + self.rounds.round_deadline, _MIN_TIMEOUT)
        if time.time() - self.version_received_at > timeout:
            messages["version"] = (
                f"the model is stale: no version has arrived for "
                f"{format_age(self.version_received_at)}. The coordinators are unreachable, or "
                "the round has no quorum."
            )
        times = self.delivery_times
        stale_at = self.overdue_at and self.overdue_at + 2 * SLOT_SECONDS
        if stale_at is None and len(times) > 1:
            stale_at = times[-1] + max(timeout, _DELIVERY_GAP_FACTOR * np.diff(times).max())
        if times and stale_at and time.time() > stale_at:
            messages["data"] = (
                f"the data is stale: the newest transfer file is {format_age(times[-1])} old. "
                "Check the export job."
            )
        return messages

    def list_problems(self) -> list[str]:
        """Return a message for each delay, each failing step and each input problem."""
        failures = (f"{step} failed: {error}" for step, error in self.step_errors.copy().items())
        return [*self.list_delays().values(), *failures, *self.input_problems]


def format_age(unix_time: float) -> str:
    """Return the time since `unix_time`, such as `0:05:02`."""
    return str(timedelta(seconds=round(max(time.time() - unix_time, 0))))
