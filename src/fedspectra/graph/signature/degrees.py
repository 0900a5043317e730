"""Statistics of the degree sequence."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.gather import gather_values
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import Signature

EXACT_ROW_COUNT = 1 << 25
SAMPLE_ROW_COUNT = 1 << 21


def compute_degree_laplacian(graph: Graph) -> float:
    """Return d'Ld / d'd of the undirected multigraph, or 0 if it has no transfers.

    d'Ld = sum(d^3) - 2 sum over rows of d[src] d[dst]. Above `EXACT_ROW_COUNT` rows the second
    sum, which is much the smaller, is estimated from evenly spaced rows.
    """
    degrees = graph.out_degree + graph.in_degree
    squares = float(np.einsum("i,i", degrees, degrees, dtype=np.float64))
    if squares == 0:
        return 0.0
    if graph.transfer_count <= EXACT_ROW_COUNT:
        energy = 0.0
        for chunk in graph.iter_transfers(columns=()):
            differences = _read_degrees(degrees, chunk.src) - _read_degrees(degrees, chunk.dst)
            energy += float(np.square(differences).sum())
        return energy / squares
    rows = np.linspace(0, graph.snapshot_row_count - 1, SAMPLE_ROW_COUNT).astype(np.uint32)
    if graph.overlay is not None:
        rows = rows[~np.isin(rows, graph.overlay.removed_rows)]
    sample = graph.read_transfers(rows, ())
    product = float(
        np.mean(_read_degrees(degrees, sample.src) * _read_degrees(degrees, sample.dst))
    )
    cubes = float(np.einsum("i,i,i", degrees, degrees, degrees, dtype=np.float64))
    return max(cubes - 2 * product * graph.transfer_count, 0) / squares


def measure_degrees(graph: Graph) -> Signature:
    """Return the traces that dropped partitions and truncated hubs leave in the degrees."""
    out_degree = gather_values(graph.out_degree, graph.account_nodes)
    return {
        "silent_senders": -np.log((np.count_nonzero(out_degree) + 1) / (graph.account_count + 1)),
        "degree_cap": max(
            _measure_cap(degrees) / graph.transfer_count
            for degrees in (graph.out_degree, graph.in_degree)
        ),
    }


def _measure_cap(degrees: NDArray[np.uint32]) -> float:
    """Return the rows of the nodes that tie at the largest degree, beyond the ties just below."""
    largest = int(degrees.max())
    excess = np.count_nonzero(degrees == largest) - np.count_nonzero(degrees == largest - 1) - 1
    return float(max(int(excess), 0) * largest)


def _read_degrees(degrees: NDArray[np.uint32], nodes: NDArray[np.uint32]) -> NDArray[np.float64]:
    return gather_values(degrees, nodes).astype(np.float64)
