"""The exception tree. A message names the value, where it is, and the fix."""

from collections.abc import Iterator
from contextlib import contextmanager


class FedspectraError(Exception):
    """Base class of every expected error."""


class InputError(FedspectraError):
    """An input file or value is malformed, ambiguous or past a limit."""


class IncompleteFileError(InputError):
    """An input file is truncated or still being written. A later attempt can succeed."""


class ConfigurationError(FedspectraError):
    """A configuration file, option or start-up kit is invalid."""


class StorageError(FedspectraError):
    """Stored data is damaged, has an unknown format version, or cannot be written."""


class TrainingError(FedspectraError):
    """The network computed an update or a score that is not finite."""


class ProtocolError(FedspectraError):
    """A message violates the protocol."""


class UnavailableError(FedspectraError):
    """No replica answered in time. The outcome of a write is unknown."""


class VerificationError(FedspectraError):
    """A manifest, model or version header does not match its digest or its recomputation."""


@contextmanager
def locate_input_errors(location: object) -> Iterator[None]:
    """Prefix the message of an `InputError` in the block with `location`."""
    try:
        yield
    except InputError as error:
        raise InputError(f"{location}: {error}") from error


@contextmanager
def unwrap_exception_group() -> Iterator[None]:
    """Raise the first error of a task group in the block instead of the group."""
    try:
        yield
    except ExceptionGroup as group:
        error = group.exceptions[0]
        raise error from error.__cause__


@contextmanager
def translate_os_errors() -> Iterator[None]:
    """Raise an `OSError` of the block as a `StorageError`, for the callers of the Python API."""
    try:
        yield
    except OSError as error:
        raise StorageError(str(error)) from error
