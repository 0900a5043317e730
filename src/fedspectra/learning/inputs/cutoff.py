"""The degrees of a graph as it was at a cutoff time."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import UInt32Array
from fedspectra.graph.transfers import Direction, Neighborhoods
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel

_DEGREE_SAMPLE_SIZE = 32
_SAMPLE_ROW_COUNT = 1024


def estimate_degrees_until(
    graph: Graph, nodes: UInt32Array, cutoff: float
) -> tuple[UInt32Array, UInt32Array]:
    """Return the out-degrees and the in-degrees at `cutoff` by node, with 0 outside `nodes`.

    They are exact for a node with up to 32 transfers in that direction, and sampled otherwise.
    """
    out_degree, in_degree = np.zeros((2, graph.node_count), np.uint32)

    def estimate_degrees(
        chunk: UInt32Array, direction: Direction, totals: UInt32Array
    ) -> NDArray[np.int64]:
        found = graph.sample_transfers(chunk, direction, _DEGREE_SAMPLE_SIZE, 0, ("timestamp",))
        counts = np.diff(_find_transfers_until(found, cutoff).searchsorted(found.offsets))
        return np.asarray(counts * totals[chunk] // np.diff(found.offsets).clip(min=1))

    def write_degrees(start: int, stop: int) -> None:
        chunk = nodes[start:stop]
        out_degree[chunk] = estimate_degrees(chunk, "outgoing", graph.out_degree)
        in_degree[chunk] = estimate_degrees(chunk, "incoming", graph.in_degree)

    run_in_parallel(write_degrees, len(nodes), chunk_size=1 << 12)
    return out_degree, in_degree


def count_degrees_until(graph: Graph, cutoff: float) -> tuple[UInt32Array, UInt32Array]:
    """Return every node's out-degree and in-degree at `cutoff`, reading only the newest rows."""
    stride = graph.row_count // _SAMPLE_ROW_COUNT + 1
    times = graph.get_column("timestamp")[::stride]
    start = max(int(np.append(times > cutoff, True).argmax()) - 1, 0) * stride
    degrees = graph.out_degree.copy(), graph.in_degree.copy()
    for chunk in graph.iter_transfers(start, ("timestamp",)):
        assert chunk.timestamp is not None
        for counts, nodes in zip(degrees, (chunk.src, chunk.dst), strict=True):
            np.subtract.at(counts, nodes[chunk.timestamp > cutoff], np.uint32(1))
    return degrees


def _find_transfers_until(found: Neighborhoods, cutoff: float) -> NDArray[np.int64]:
    """Return the indices of the transfers that are not later than `cutoff`, or are undated."""
    assert found.transfers.timestamp is not None
    return np.flatnonzero(~(found.transfers.timestamp > cutoff))
