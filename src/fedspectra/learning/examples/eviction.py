"""The rules by which examples leave the store."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedspectra.learning.examples.segment import ACTIVITY_BIT_COUNT, Segment, concatenate_segments
from fedspectra.learning.label_log import LabelLog

MAX_BYTE_COUNT = 1 << 28
"""Of the examples within the label delay, and again of the older ones."""
_MERGED_BYTE_COUNT = 1 << 22
_LONG_INCIDENT_SHARE = 1 / 8

Interval = tuple[float, float]
"""A start and an end in the data's time. The end of an open incident is infinite."""


def find_touched_examples(
    segment: Segment,
    incidents: Sequence[Interval],
    corrected_periods: Mapping[float, Sequence[Interval]] | None = None,
) -> NDArray[np.bool_]:
    """Return whether each example's account has a transfer during one of `incidents`.

    Since transfers may have been dropped, and features may be wrong, an incident also touches any
    example whose cutoff it includes, or an eighth of whose period. It touches none whose
    `source_time` is in the `corrected_periods` of its start.
    """
    examples = segment.examples
    is_touched = np.zeros(len(examples), np.bool_)
    for incident in incidents:
        positions = np.array(incident)[:, None] - examples["start"]
        start, end = (positions / (examples["cutoff"] - examples["start"])).clip(0, 1)
        first_bit = (start * ACTIVITY_BIT_COUNT).astype(np.uint64)
        later_bit_count = ((1 - end) * ACTIVITY_BIT_COUNT).astype(np.uint64)
        has_transfer = examples["activity"] >> first_bit << first_bit << later_bit_count > 0
        is_faulty = (end > start) & (has_transfer | (end == 1))
        is_faulty |= end - start >= _LONG_INCIDENT_SHARE
        for first, stop in (corrected_periods or {}).get(incident[0], ()):
            is_faulty &= (examples["source_time"] < first) | (examples["source_time"] >= stop)
        is_touched |= is_faulty
    return is_touched


def limit_segments(segments: Sequence[Segment], log: LabelLog) -> tuple[Segment, ...]:
    """Return `segments`, oldest first, with small neighbours merged and within the byte bounds.

    Old examples have their own bound, so that a flood of new ones cannot displace old patterns.
    """
    oldest_recent = log.window.end - log.label_delay if log.window else np.inf
    old: list[Segment] = []
    recent: list[Segment] = []
    for segment in segments:
        is_old = segment.examples["cutoff"].max() < oldest_recent
        group = old if is_old else recent
        group.append(segment)
        # Only segments of similar size merge, so an example is rewritten a few times at most.
        while len(group) > 1 and (
            group[-2].byte_count < 2 * group[-1].byte_count < _MERGED_BYTE_COUNT
            and group[-2].model == group[-1].model
        ):
            group[-2:] = [concatenate_segments(group[-2:])]
    for group in (old, recent):
        while sum(sizes := [segment.byte_count for segment in group]) > MAX_BYTE_COUNT:
            index = int(np.argmax(sizes))
            group[index] = _halve_segment(group[index], log)
    return tuple(segment for segment in old + recent if len(segment.examples))


def remove_unused_labels(log: LabelLog, segments: Sequence[Segment]) -> LabelLog:
    """Return `log` without the labels that neither the bank's tables nor `segments` have."""
    is_unused = ~log.entries["is_listed"]
    for segment in segments:
        for table in (segment.examples, segment.evidence):
            if is_unused.any():
                is_unused[is_unused] = ~np.isin(log.entries["key"][is_unused], table["key"])
    return replace(log, entries=log.entries[~is_unused]) if is_unused.any() else log


def _halve_segment(segment: Segment, log: LabelLog) -> Segment:
    """Return a random half of `segment`, of which fraud takes up to a third first."""
    count = len(segment.examples)
    order = np.random.default_rng(count).permutation(count)
    is_fraud = log.find_entries(segment.examples["key"][order])["label"] > 0
    is_preferred = is_fraud & (is_fraud.cumsum() <= count // 6)
    is_removed = np.ones(count, np.bool_)
    is_removed[order[np.argsort(~is_preferred, kind="stable")[: count // 2]]] = False
    return segment.remove_examples(is_removed)
