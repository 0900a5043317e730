"""Finds whether the accounts table has features that the bank does not ingest yet."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.protocol.errors import ConfigurationError, IncompleteFileError, InputError
from fedspectra.tables import BankSource, Part, list_location
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.parts import Listing
from fedspectra.tables.reader import iter_account_batches


class FeatureProblem(NamedTuple):
    """Why features cannot be read."""

    message: str
    is_transient: bool
    """Whether a read has failed, which says nothing about the table's content."""


class FeatureChecker:
    """Reads the accounts table once for each set of features and each revision of its parts."""

    def __init__(self) -> None:
        self._results: dict[tuple[str, ...], tuple[object, FeatureProblem | None]] = {}
        """By features: the listings that they were read from, and the problem."""

    def find_problem(
        self, names: Iterable[str], source: BankSource, stored: tuple[str, ...] = ()
    ) -> FeatureProblem | None:
        """Return why the features `names` cannot be read from the accounts of `source`, if so.

        A spool skips its invalid rows. That must cost no account that has the `stored` features.
        """
        source = replace(source, features=(features := tuple(sorted(names))))
        try:
            listing = previous = list_location(source.accounts, source)
            if listing.skipped and stored:
                previous = list_location(source.accounts, replace(source, features=stored))
        except (ConfigurationError, InputError) as error:
            return FeatureProblem(str(error), is_transient=True)
        key = listing.parts, previous.parts
        known_key, problem = self._results.get(features, (None, None))
        if known_key != key or (problem and problem.is_transient):
            problem = _read_features(listing, previous, source)
            self._results[features] = key, problem
        return problem


def _read_features(
    listing: Listing, previous: Listing, source: BankSource
) -> FeatureProblem | None:
    """Return the error of reading `listing`, or else which accounts only `previous` has."""
    skipped = [each for each in listing.skipped if each not in previous.skipped]
    try:
        if not skipped:
            for _ in iter_account_batches(listing.parts, source):
                pass
            return None
        keys = _read_keys(listing.parts, source)
        previous_keys = _read_keys(previous.parts, replace(source, features=()))
    except InputError as error:
        is_transient = isinstance(error, IncompleteFileError) or _has_system_error(error)
        return FeatureProblem(str(error), is_transient)
    if not (lost_count := len(np.setdiff1d(previous_keys, keys))):
        return None
    message = f"{lost_count:,} accounts would be lost, because {' are '.join(skipped[0])}"
    return FeatureProblem(message, is_transient=False)


def _read_keys(parts: Sequence[Part], source: BankSource) -> UInt64Array:
    batches = iter_account_batches(parts, source)
    keys = [compute_node_keys(batch["account_id"]) for batch in batches]
    return np.concatenate([np.empty(0, np.uint64), *keys])


def _has_system_error(error: BaseException | None) -> bool:
    return error is not None and (isinstance(error, OSError) or _has_system_error(error.__cause__))
