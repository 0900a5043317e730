"""Assembly of the signature from its statistics."""

import math
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from fedspectra.graph.compute import run_concurrently
from fedspectra.graph.signature.affinity import score_structure
from fedspectra.graph.signature.continuity import compare_windows, measure_silenced
from fedspectra.graph.signature.coverage import measure_coverage
from fedspectra.graph.signature.degrees import (
    compute_degree_laplacian,
    measure_cap,
    measure_degrees,
)
from fedspectra.graph.signature.energy import score_energies
from fedspectra.graph.signature.grouping import Floats
from fedspectra.graph.signature.profile import measure_profile
from fedspectra.graph.signature.redundancy import score_redundancy
from fedspectra.graph.signature.sampling import (
    SAMPLE_ROW_COUNT,
    WeightedSample,
    draw_graph_sample,
    draw_sender_sample,
)
from fedspectra.graph.signature.summary import (
    MINIMUM_ROW_COUNT,
    contrast_repeated_pairs,
    summarize_rows,
)
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import (
    ERROR_SUFFIX,
    NEW_PREFIX,
    SIGNATURE_NAMES,
    Signature,
)

DECIMALS = 4

T = TypeVar("T")


def compute_signature(graph: Graph, previous: Graph | None = None) -> Signature:
    """Return the signature of `graph`. `previous` is the ingested snapshot before it, if any.

    Apart from a few passes over the degrees and the appended rows, the cost is bounded.
    """
    scores = {"accounts": math.log(graph.account_count + 1)}
    scores["volume"] = math.log(graph.transfer_count + 1) - scores["accounts"]
    parts: list[Callable[[], Signature]] = []
    if graph.transfer_count >= MINIMUM_ROW_COUNT:
        parts += [lambda: _measure_rows(graph), lambda: measure_degrees(graph)]
        if previous is not None and previous.transfer_count and not graph.new_row_start:
            parts.append(lambda: compare_windows(graph, previous))
    scores |= _merge_parts(*parts, lambda: {"degree_laplacian": compute_degree_laplacian(graph)})
    rounded = {name: round(float(value), DECIMALS) + 0.0 for name, value in scores.items()}
    rounded["degree_laplacian"] = scores["degree_laplacian"]
    return {name: rounded[name] for name in SIGNATURE_NAMES if name in rounded}


def _measure_rows(graph: Graph) -> Signature:
    (scores, old), (new_scores, new) = run_concurrently(
        lambda: _measure_all_rows(graph), lambda: _measure_new_rows(graph)
    )
    if not scores:
        return {}
    new_scores |= {
        name: math.hypot(value, old[name]) if name.endswith(ERROR_SUFFIX) else value - old[name]
        for name, value in new.items()
        if name in old
    }
    if new:
        new_scores["sampled_rows"] = new["sampled_rows"]
    return scores | {NEW_PREFIX + name: value for name, value in new_scores.items()}


def _measure_all_rows(graph: Graph) -> tuple[Signature, Signature]:
    """Return the statistics of all rows, and the summary of the rows before an append."""
    sample = draw_graph_sample(graph)
    if len(sample.transfers) < MINIMUM_ROW_COUNT:
        return {}, {}
    row_scores = _score_rows(sample, 0)
    scores = _merge_parts(
        lambda: measure_profile(sample),
        lambda: measure_coverage(sample.transfers, graph.transfer_count),
        lambda: summarize_rows(sample, row_scores, sample.multiplicity > 0),
        lambda: contrast_repeated_pairs(sample, row_scores),
    )
    if not graph.new_row_start:
        return scores, {}
    return scores, summarize_rows(sample, row_scores, sample.transfers.row < graph.new_row_start)


def _measure_new_rows(graph: Graph) -> tuple[Signature, Signature]:
    """Return the statistics of an append, and the summary of its rows."""
    if not graph.new_row_start:
        return {}, {}
    chunks = list(graph.iter_transfers(graph.new_row_start, ()))
    rows = np.concatenate([np.zeros(0, np.uint32), *(chunk.row for chunk in chunks)])
    if len(rows) < MINIMUM_ROW_COUNT:
        return {}, {}
    senders, out_degree = np.unique(np.concatenate([c.src for c in chunks]), return_counts=True)

    def measure_volume() -> Signature:
        _, in_degree = np.unique(np.concatenate([c.dst for c in chunks]), return_counts=True)
        scores = {
            "volume": math.log(len(rows) / (graph.account_count + 1)),
            "growth": math.log(len(rows) / max(graph.transfer_count - len(rows), 1)),
            "degree_cap": measure_cap(len(rows), out_degree, in_degree),
        }
        scores |= measure_coverage(
            graph.read_transfers(rows[:: len(rows) // SAMPLE_ROW_COUNT + 1]), len(rows)
        )
        degrees = np.zeros(graph.node_count, np.uint32)
        degrees[senders] = out_degree
        return scores | measure_silenced(degrees, graph.out_degree - degrees)

    def summarize_sample() -> Signature:
        sample = draw_sender_sample(graph, senders)
        if len(sample.transfers) < MINIMUM_ROW_COUNT:
            return {}
        row_scores = _score_rows(sample, graph.new_row_start)
        return summarize_rows(sample, row_scores, sample.transfers.row >= graph.new_row_start)

    summary, scores = run_concurrently(summarize_sample, measure_volume)
    return scores, summary


def _score_rows(sample: WeightedSample, first_row: int) -> dict[str, Floats]:
    return _merge_parts(
        lambda: score_redundancy(sample),
        lambda: score_structure(sample),
        lambda: score_energies(sample, first_row),
    )


def _merge_parts(*parts: Callable[[], dict[str, T]]) -> dict[str, T]:
    return {name: value for part in run_concurrently(*parts) for name, value in part.items()}
