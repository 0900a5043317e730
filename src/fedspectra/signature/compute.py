"""Assembly of the signature from its statistics."""

import math
from collections.abc import Callable
from functools import partial

from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import (
    AFFINITY_NAMES,
    ERROR_SUFFIX,
    NEW_PREFIX,
    ROW_SHARE_NAMES,
    SIGNATURE_NAMES,
    Signature,
)
from fedspectra.signature.appended import measure_appended
from fedspectra.signature.continuity import compare_windows
from fedspectra.signature.coverage import measure_coverage
from fedspectra.signature.degrees import (
    compute_degree_laplacian,
    measure_degrees,
)
from fedspectra.signature.profile import measure_profile
from fedspectra.signature.redundancy import measure_double_pairs
from fedspectra.signature.sampling import (
    draw_graph_sample,
)
from fedspectra.signature.silence import measure_silence
from fedspectra.signature.summary import (
    MIN_ROW_COUNT,
    contrast_repeated_pairs,
    merge_concurrently,
    score_rows,
    summarize_rows,
)

DECIMALS = 3
_OLD_PREFIX = "old."


def compute_signature(graph: Graph, previous: Graph | None = None) -> Signature:
    """Return the signature of `graph`. `previous` is the ingested snapshot before it, if any.

    Apart from a few passes over the degrees and the appended rows, the cost is bounded.
    """
    scores = {"accounts": math.log(graph.account_count + 1)}
    scores["volume"] = math.log(graph.transfer_count + 1) - scores["accounts"]
    tasks: list[Callable[[], Signature]] = []
    if graph.transfer_count >= MIN_ROW_COUNT:
        tasks += [
            partial(_measure_rows, graph),
            partial(measure_degrees, graph),
            partial(measure_silence, graph),
        ]
        if graph.new_row_start:
            tasks.append(partial(measure_appended, graph))
        elif previous is not None and previous.transfer_count:
            tasks.append(partial(compare_windows, graph, previous))
    tasks.append(lambda: {"degree_laplacian": compute_degree_laplacian(graph)})
    scores |= merge_concurrently(*tasks)
    _subtract_old_rows(scores)
    return {name: _round_score(name, scores[name]) for name in SIGNATURE_NAMES if name in scores}


def _measure_rows(graph: Graph) -> Signature:
    sample = draw_graph_sample(graph)
    if len(sample.transfers) < MIN_ROW_COUNT:
        return {}
    row_scores = score_rows(sample, 0)

    def summarize_old_rows() -> Signature:
        if not graph.new_row_start:
            return {}
        old = summarize_rows(sample, row_scores, sample.transfers.row < graph.new_row_start)
        return {_OLD_PREFIX + name: value for name, value in old.items()}

    return merge_concurrently(
        lambda: summarize_rows(sample, row_scores, sample.multiplicity > 0),
        summarize_old_rows,
        lambda: contrast_repeated_pairs(sample, row_scores),
        lambda: measure_coverage(sample.transfers, graph.transfer_count),
        lambda: measure_profile(sample) | measure_double_pairs(sample.contents.sizes),
    )


def _subtract_old_rows(scores: Signature) -> None:
    """Turn the row means of the appended rows into differences from those of the older rows."""
    for name in (*AFFINITY_NAMES, *ROW_SHARE_NAMES):
        new, old = NEW_PREFIX + name, _OLD_PREFIX + name
        if new in scores and old in scores:
            scores[new] -= scores[old]
            # Wrong rows raise the new rows' own error, which would hide them.
            old_error = scores[old + ERROR_SUFFIX]
            ratio = scores[_OLD_PREFIX + "sampled_rows"] / scores[NEW_PREFIX + "sampled_rows"]
            error = scores[new + ERROR_SUFFIX]
            error = (error + min(error, old_error * math.sqrt(ratio))) / 2
            scores[new + ERROR_SUFFIX] = math.hypot(error, old_error)
        else:
            scores.pop(new, None)
            scores.pop(new + ERROR_SUFFIX, None)


def _round_score(name: str, value: float) -> float:
    """Round far below the detector's floors, which keeps manifests small."""
    return value if name == "degree_laplacian" else round(float(value), DECIMALS) + 0.0
