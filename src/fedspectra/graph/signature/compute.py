"""Assembly of the signature from its statistics."""

import math

import numpy as np

from fedspectra.graph.signature.affinity import score_affinity
from fedspectra.graph.signature.coverage import measure_coverage
from fedspectra.graph.signature.degrees import compute_degree_laplacian, measure_degrees
from fedspectra.graph.signature.grouping import Floats, Mask
from fedspectra.graph.signature.redundancy import score_redundancy
from fedspectra.graph.signature.sampling import Sample, sample_graph, sample_new_rows
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import AFFINITY_NAMES, ERROR_SUFFIX, NEW_PREFIX, Signature

MINIMUM_ROW_COUNT = 20
"""A mean over fewer rows is noise, and describes individual transfers."""
DECIMALS = 4


def compute_signature(graph: Graph, previous: Graph | None = None) -> Signature:
    """Return the signature of `graph`. `previous` is the ingested snapshot before it, if any."""
    scores: Signature = {"accounts": math.log(graph.account_count + 1)}
    scores["volume"] = math.log(graph.transfer_count + 1) - scores["accounts"]
    sample = sample_graph(graph)
    if len(sample.transfers) >= MINIMUM_ROW_COUNT:
        row_scores = _score_rows(sample)
        scores |= measure_degrees(graph) | measure_coverage(sample)
        scores |= _summarize_rows(sample, row_scores, np.ones(len(sample.transfers), np.bool_))
        if graph.new_row_start:
            scores |= _contrast_new_rows(sample, row_scores)
    rounded = {name: round(float(value), DECIMALS) + 0.0 for name, value in scores.items()}
    return {"degree_laplacian": compute_degree_laplacian(graph), **rounded}


def _contrast_new_rows(sample: Sample, row_scores: dict[str, Floats]) -> Signature:
    """Return each row statistic on the appended rows minus its value on the older rows."""
    graph = sample.graph
    chunks = [chunk.src for chunk in graph.iter_transfers(graph.new_row_start, ())]
    new_count = sum(len(chunk) for chunk in chunks)
    if new_count == 0:
        return {}
    old = _summarize_rows(sample, row_scores, sample.transfers.row < graph.new_row_start)
    if len(sample.transfers) < graph.transfer_count:
        sample = sample_new_rows(graph, np.concatenate(chunks))
        row_scores = _score_rows(sample)
    new = _summarize_rows(sample, row_scores, sample.transfers.row >= graph.new_row_start)
    contrasts = {
        name: math.hypot(value, old[name]) if name.endswith(ERROR_SUFFIX) else value - old[name]
        for name, value in new.items()
        if name in old
    }
    contrasts["sampled_rows"] = new.get("sampled_rows", 0)
    contrasts["volume"] = math.log(new_count / max(graph.transfer_count - new_count, 1))
    return {NEW_PREFIX + name: value for name, value in contrasts.items()}


def _score_rows(sample: Sample) -> dict[str, Floats]:
    if len(sample.transfers) < MINIMUM_ROW_COUNT:
        return {}
    return score_redundancy(sample) | score_affinity(sample)


def _summarize_rows(sample: Sample, row_scores: dict[str, Floats], is_included: Mask) -> Signature:
    """Return the statistics of the included rows, on the scale of `ln(1 + fault rate)`."""
    scores: Signature = {}
    for name, values in row_scores.items():
        rows = np.flatnonzero(is_included & ~np.isnan(values))
        if len(rows) < MINIMUM_ROW_COUNT:
            continue
        weights = sample.weights[rows] / sample.weights[rows].sum()
        mean = float((weights * values[rows]).sum())
        if name not in AFFINITY_NAMES:
            scores[name] = -math.log1p(-min(mean, 0.99))
            continue
        by_sender = np.bincount(sample.senders.index[rows], weights * (values[rows] - mean))
        error = math.sqrt(np.square(by_sender).sum() + 1 / len(rows) ** 2)
        # An affinity that noise hides gets a relative error of 1, and so no weight.
        level = math.hypot(max(mean, 0), error)
        scores[name], scores[name + ERROR_SUFFIX] = math.log(level), error / level
    if scores:
        scores["sampled_rows"] = int(np.count_nonzero(is_included))
    return scores
