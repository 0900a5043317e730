"""What an ingest could not read or did not accept, and the file that reports it."""

import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import msgspec

from fedspectra.graph.ingest.changes import TableName
from fedspectra.protocol.errors import IncompleteFileError, InputError
from fedspectra.system.files import write_atomically
from fedspectra.system.records import load_disposable_json
from fedspectra.tables import Part
from fedspectra.tables.context import AmbiguityError
from fedspectra.tables.settings import append_toml_lines

logger = logging.getLogger(__name__)

Cause = Literal[
    "invalid", "incomplete", "unreadable", "unmatched", "ambiguous", "shrunken", "conflict"
]
_LOGGED_PROBLEM_LIMIT = 10


class EndpointError(InputError):
    """A part's ids do not fit the accounts table, so a change of either can correct it."""


class InputProblem(msgspec.Struct, frozen=True):
    table: TableName
    path: str | None
    """The part that is set aside, "" for a conflict, or None if the table keeps its stored rows."""
    message: str
    cause: Cause
    row_count: int | None = None
    """What a shrunken table has left."""

    def create_error(self) -> InputError:
        return (IncompleteFileError if self.cause == "incomplete" else InputError)(self.message)


class _Report(msgspec.Struct, frozen=True):
    problems: tuple[InputProblem, ...]
    format_version: Literal[1] = 1


def describe_error(table: TableName, part: Part | None, error: InputError) -> InputProblem:
    cause: Cause = "invalid"
    # The error of a failed request has no `errno`.
    is_remote_failure = part and part.is_remote and isinstance(error.__cause__, OSError)
    if is_remote_failure or getattr(error.__cause__, "errno", None):
        cause = "unreadable"
    elif isinstance(error, IncompleteFileError):
        cause = "incomplete"
    elif isinstance(error, EndpointError):
        cause = "unmatched"
    elif isinstance(error, AmbiguityError):
        cause = "ambiguous"
    return InputProblem(table, part.name if part else None, str(error), cause)


def read_problems(path: Path) -> tuple[InputProblem, ...]:
    """Return the problems in the report at `path`. The next ingest replaces a damaged report."""
    return report.problems if (report := load_disposable_json(path, _Report)) else ()


def report_problems(path: Path, problems: Sequence[InputProblem]) -> None:
    """Replace the report at `path`, and log the problems that it did not have."""
    known = set(read_problems(path))
    for problem in [problem for problem in problems if problem not in known][
        :_LOGGED_PROBLEM_LIMIT
    ]:
        action = "Setting aside a part of" if problem.path else "Keeping the stored rows of"
        action = "Conflicting rows in" if problem.cause == "conflict" else action
        logger.warning(
            "%s the %s table: %s", action, problem.table, append_toml_lines(problem.message)
        )
    if not problems:
        path.unlink(missing_ok=True)
    elif known != set(problems):
        write_atomically(path, msgspec.json.encode(_Report(tuple(problems))))


def write_confirmation(path: Path, problems: Sequence[InputProblem]) -> None:
    """Record at `path` that the bank accepts the sizes in `problems`."""
    write_atomically(path, msgspec.json.encode(_Report(tuple(problems))))
