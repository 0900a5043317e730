"""Which versions a page shows. A page reads a bounded sample, however long the history is."""

import bisect
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fedspectra.protocol.errors import InputError

DEFAULT_VERSION_COUNT = 48


class VersionRange(NamedTuple):
    """The versions to plot, in increasing order."""

    versions: list[int]
    is_sampled: bool


def select_versions(
    committed: Sequence[int], query: Mapping[str, str], sample_count: int
) -> VersionRange:
    """Return at most `sample_count` evenly spaced versions in the range that `query` names.

    The range ends at `last` or the head. It starts at `first`, or has `count` versions.
    """
    first, last, count = (_parse_number(query, name) for name in ("first", "last", "count"))
    end = len(committed) if last is None else bisect.bisect_right(committed, last)
    start = end - (count or DEFAULT_VERSION_COUNT)
    if first is not None:
        start = bisect.bisect_left(committed, first)
    # The initial version has no contributors.
    indices = range(max(start, 1), end)
    if len(indices) <= sample_count:
        return VersionRange([committed[index] for index in indices], is_sampled=False)
    step = (len(indices) - 1) / (sample_count - 1)
    versions = [committed[indices[round(sample * step)]] for sample in range(sample_count)]
    return VersionRange(versions, is_sampled=True)


def _parse_number(query: Mapping[str, str], name: str) -> int | None:
    text = query.get(name, "")
    if text and not (text.isdecimal() and len(text) < 19):
        raise InputError(f"query parameter {name} is {text[:32]!r}; use a whole number from 0.")
    return int(text) if text else None
