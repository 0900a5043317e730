"""Assembly of the signature from its statistics."""

import math
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import Signature, round_signature
from fedspectra.signature.constant_features import measure_constant_features
from fedspectra.signature.continuity import compare_windows
from fedspectra.signature.coverage import measure_coverage
from fedspectra.signature.degrees import compute_degree_laplacian, measure_caps
from fedspectra.signature.labels import measure_labels
from fedspectra.signature.redundancy import measure_double_pairs
from fedspectra.signature.sampling import draw_graph_sample
from fedspectra.signature.silence import measure_silence
from fedspectra.signature.summary import (
    MIN_ROW_COUNT,
    contrast_repeated_pairs,
    merge_concurrently,
    score_rows,
    summarize_rows,
)


class VolumeOrigin(NamedTuple):
    """The volume of one of a bank's snapshots. Only differences from it are reported."""

    volume: float
    """The logarithm of the rows per account."""
    identifier: int


def compute_signature(
    graph: Graph,
    previous: Graph | None = None,
    *,
    volume_origin: VolumeOrigin | None = None,
    includes_window: bool = True,
    is_export: bool | None = None,
) -> Signature:
    """Return the signature of `graph`. Apart from a few passes over the nodes, its cost is bounded.

    Args:
        previous: The ingested snapshot before `graph`, which a full window is compared with.
        volume_origin: What a full window's `relative_volume` is measured from. Without it, the
            signature has no volume.
        includes_window: False leaves only `degree_laplacian` and the statistics of the accounts.
        is_export: Whether `graph` is a full window. The default is that it has no earlier rows.
    """
    is_export = not graph.new_row_start if is_export is None else is_export
    scores: Signature = {}
    tasks: list[Callable[[], Signature]] = []
    if includes_window:
        scores["accounts"] = math.log(graph.account_count + 1)
        if volume_origin and is_export:
            scores["relative_volume"] = create_volume_origin(graph).volume - volume_origin.volume
            scores["volume_origin"] = volume_origin.identifier
    if includes_window and graph.transfer_count >= MIN_ROW_COUNT:
        tasks += [partial(each, graph) for each in (_measure_rows, measure_caps, measure_silence)]
        if is_export and previous is not None and previous.transfer_count:
            tasks.append(partial(compare_windows, graph, previous))
    scores |= merge_concurrently(
        *tasks,
        partial(measure_labels, graph),
        partial(measure_constant_features, graph),
        lambda: {"degree_laplacian": compute_degree_laplacian(graph)},
    )
    return round_signature(scores)


def create_volume_origin(graph: Graph) -> VolumeOrigin:
    """Return the volume of `graph`, with an identifier that reveals nothing about it."""
    volume = math.log((graph.transfer_count + 1) / (graph.account_count + 1))
    return VolumeOrigin(volume, int(graph.snapshot_id[:6], 16))


def _measure_rows(graph: Graph) -> Signature:
    sample = draw_graph_sample(graph)
    if len(sample.transfers) < MIN_ROW_COUNT:
        return {}
    row_scores = score_rows(sample, 0)
    return merge_concurrently(
        lambda: summarize_rows(sample, row_scores, sample.multiplicity > 0),
        lambda: contrast_repeated_pairs(sample, row_scores),
        lambda: measure_coverage(sample.transfers, graph.transfer_count),
        lambda: measure_double_pairs(sample.contents.sizes),
    )
