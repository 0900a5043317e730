"""Evidence about appended rows that have no timestamps, and so no time slots."""

import math

import numpy as np

from fedspectra.detection.appends import create_append_interval
from fedspectra.graph.version import Graph
from fedspectra.protocol.evidence import Evidence
from fedspectra.protocol.signature import ERROR_SUFFIX, NEW_PREFIX, Signature
from fedspectra.signature.redundancy import measure_double_pairs
from fedspectra.signature.sampling import draw_graph_sample, draw_sender_sample
from fedspectra.signature.summary import MIN_ROW_COUNT, score_rows, summarize_rows

INTERVAL_COUNT = 8
"""Appends that a report repeats, because a bank cannot know which of its reports counted."""


def add_appended_rows(evidence: Evidence, snapshot: Graph) -> Evidence:
    """Return `evidence` with an interval for the rows that `snapshot` has appended."""
    interval = create_append_interval(
        measure_appended(snapshot), snapshot.snapshot_id, snapshot.snapshot
    )
    if len(evidence.intervals) == INTERVAL_COUNT:
        first, *rest = evidence.intervals
        return Evidence(previous_token=first.token, intervals=(*rest, interval))
    return Evidence(
        previous_token=evidence.previous_token, intervals=(*evidence.intervals, interval)
    )


def measure_appended(snapshot: Graph) -> Signature:
    """Return the `new.` statistics: the row means of the appended rows minus the older rows'."""
    start = snapshot.new_row_start
    senders = np.unique(snapshot.slice_transfers(start, snapshot.row_count, ()).src)
    # The rows of fewer senders describe individuals.
    if len(senders) < MIN_ROW_COUNT:
        return {}
    sample, old_sample = draw_sender_sample(snapshot, senders), draw_graph_sample(snapshot)
    is_new, is_old = sample.transfers.row >= start, old_sample.transfers.row < start
    if min(np.count_nonzero(is_new), np.count_nonzero(is_old)) < MIN_ROW_COUNT:
        return {}
    new = summarize_rows(sample, score_rows(sample, start), is_new)
    old = summarize_rows(old_sample, score_rows(old_sample, 0), is_old)
    scores = measure_double_pairs(np.bincount(sample.contents.index[is_new]))
    scores["sampled_rows"] = new["sampled_rows"]
    for name in new.keys() & old.keys():
        if (error_name := name + ERROR_SUFFIX) in new:
            scores[name] = new[name] - old[name]
            scores[error_name] = math.hypot(new[error_name], old[error_name])
    return {NEW_PREFIX + name: value for name, value in scores.items()}
