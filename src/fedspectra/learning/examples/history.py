"""A bank's examples as of one snapshot, and the step to the next snapshot.

Examples are captured on two occasions. A new label's account is captured from the snapshot before
the label, with random controls. And since the fraud may have left the window by then, a random
cohort of accounts is captured about weekly, whose labels arrive later.
"""

import logging
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Annotated

import numpy as np
from msgspec import Meta

from fedspectra.arrays import UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.examples.capture import ExampleSource
from fedspectra.learning.examples.eviction import (
    Interval,
    find_touched_examples,
    limit_segments,
    remove_unused_labels,
)
from fedspectra.learning.examples.segment import Segment
from fedspectra.learning.label_log import DEFAULT_LABEL_DELAY_DAYS, LabelLog, update_label_log
from fedspectra.learning.window import DAY_SECONDS
from fedspectra.protocol.base import Message
from fedspectra.protocol.model import ModelSpec

logger = logging.getLogger(__name__)

COHORT_SIZE = 16_384
_MIN_COHORT_SIZE = 2048
_LARGE_ACCOUNT_COUNT = 500_000
"""A cohort of a larger bank holds almost none of its fraud, so it only supplies controls."""
_COHORTS_PER_DELAY = 6
_MIN_WINDOW_SHARE = 0.24
"""An example shows at least this share of a window. A share of 1/4 would fix the weekday."""
_MAX_INITIAL_COHORT_COUNT = 6


class ExampleSettings(Message, frozen=True, kw_only=True):
    """The `[examples]` table of a bank's TOML file."""

    label_delay_days: Annotated[float, Meta(gt=0, le=3650)] = DEFAULT_LABEL_DELAY_DAYS
    """The longest usual time from a fraud to its label."""
    retention_days: Annotated[float, Meta(gt=0)] = 365.0
    """An example is deleted this long after its capture, by the bank's clock."""


@dataclass(frozen=True)
class Examples:
    """The label log and the stored examples that belong to one snapshot. Immutable."""

    log: LabelLog = field(default_factory=LabelLog)
    segments: tuple[Segment, ...] = ()
    cohort_time: float | None = None
    """The cutoff of the latest cohort."""
    model: ModelSpec | None = None
    """The model whose inputs `segments` hold."""
    incidents: tuple[Interval, ...] = ()
    """Training skips the examples that these touch. They are not stored."""

    def erase_accounts(self, keys: UInt64Array) -> "Examples":
        """Return the examples without the labels of `keys` and any example that shows them."""
        segments = [
            each.remove_examples(
                each.subgraph.find_dependent_accounts(keys) | each.find_examples_showing(keys)
            )
            for each in self.segments
        ]
        entries = self.log.entries[~np.isin(self.log.entries["key"], keys)]
        kept = tuple(each for each in segments if len(each.examples))
        return replace(self, log=replace(self.log, entries=entries), segments=kept)

    def count_examples(self) -> int:
        """Return the number of stored examples."""
        return sum(len(segment.examples) for segment in self.segments)


def advance_examples(
    examples: Examples,
    graph: Graph,
    previous: Graph | None,
    model: ModelSpec,
    incidents: Sequence[Interval] = (),
    settings: ExampleSettings | None = None,
) -> Examples:
    """Return the examples as of the snapshot `graph`. A repeated call captures nothing.

    `previous` is the snapshot of `examples`, or None if it is not available. `incidents` are the
    periods in which the bank's transfers were faulty; the examples that they touch are deleted.
    """
    settings = settings or ExampleSettings()
    if examples.segments and examples.model != model:
        logger.warning("Discarding the stored training examples, which are of another model.")
        examples = Examples(examples.log)
    log = update_label_log(
        examples.log, graph, previous, model.class_count, settings.label_delay_days
    )
    segments, cohort_time = list(examples.segments), examples.cohort_time
    if log.window is not None and graph.account_count:
        segments += _capture_new_labels(examples, log, graph, previous, model)
        if cutoffs := _schedule_cohorts(log, cohort_time):
            source, cohort_time = _create_source(graph, log, log, model), cutoffs[-1]
            late = log.entries[log.entries["is_late"]]
            is_large = graph.account_count > _LARGE_ACCOUNT_COUNT
            size = _MIN_COHORT_SIZE if is_large else COHORT_SIZE
            for cutoff in cutoffs:
                is_case = (late["time"] > cutoff) & (late["time"] <= cutoff + log.label_delay)
                segments.append(source.capture_segment(cutoff, late["key"][is_case], size))

    expiry_time = time.time() - settings.retention_days * DAY_SECONDS
    segments = [
        each.remove_examples(
            (each.examples["captured_at"] < expiry_time) | find_touched_examples(each, incidents)
        )
        for each in segments
    ]
    kept = limit_segments([each for each in segments if len(each.examples)], log)
    return Examples(remove_unused_labels(log, kept), kept, cohort_time, model)


def _create_source(
    graph: Graph, own_log: LabelLog, log: LabelLog, model: ModelSpec
) -> ExampleSource:
    assert own_log.window is not None
    labels = read_bank_labels(graph, model.class_count, own_log)
    return ExampleSource(graph, own_log.window, labels, log, model)


def _get_cohort_interval(log: LabelLog) -> float:
    assert log.window is not None
    return min(_MIN_WINDOW_SHARE * log.window.length, log.label_delay / _COHORTS_PER_DELAY)


def _schedule_cohorts(log: LabelLog, cohort_time: float | None) -> list[float]:
    """Return the ascending cutoffs of the cohorts that are due after the one at `cohort_time`."""
    assert log.window is not None
    window, interval = log.window, _get_cohort_interval(log)
    if not log.entries["is_late"].any():
        return []
    if cohort_time is not None:
        return [window.end] if abs(window.end - cohort_time) >= interval else []
    # The first cohorts reach back into the window, where labels have already followed.
    span = window.length - min(_MIN_WINDOW_SHARE * window.length, log.label_delay)
    span = min(span, window.end - log.entries["time"][log.entries["is_late"]].min())
    count = min(round(span / interval) + 1, _MAX_INITIAL_COHORT_COUNT)
    return sorted(np.linspace(window.end, window.end - span, count).tolist())


def _capture_new_labels(
    examples: Examples, log: LabelLog, graph: Graph, previous: Graph | None, model: ModelSpec
) -> Iterator[Segment]:
    """Yield examples of the accounts that have a fraud label in `log` and not in `examples`."""
    assert log.window is not None
    new = log.entries[np.isnan(examples.log.find_entries(log.entries["key"])["time"])]
    if new["is_static"].any():
        source = _create_source(graph, log, log, model)
        yield source.capture_segment(
            log.window.end,
            new["key"][new["is_static"]],
            0 if len(examples.log.entries) else _MIN_COHORT_SIZE,
        )
    late = new[new["is_late"]]
    if len(late) == 0 or examples.log.window is None:
        return
    source = _create_source(previous or graph, examples.log if previous else log, log, model)
    window, interval = source.window, _get_cohort_interval(log)
    cutoffs = np.minimum(np.nextafter(late["time"], -np.inf), window.end)
    groups = np.ceil((window.end - cutoffs) / interval)
    groups[cutoffs < window.start + interval] = np.nan
    for group in np.unique(groups[groups >= 0])[:_MAX_INITIAL_COHORT_COUNT]:
        yield source.capture_segment(cutoffs[groups == group].min(), late["key"][groups == group])
