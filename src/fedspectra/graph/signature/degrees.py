"""Statistics of the degree sequence."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT, Signature

EXACT_ROW_COUNT = 1 << 24
SPACED_ROW_COUNT = 1 << 19
MIN_CAP = 3
FLAT_NODE_COUNT = 16
USUAL_SPREAD = 1.0
"""In Poisson deviations, the least by which the largest degrees differ without a cap."""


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
            src, dst = (np.require(each, np.uint32, ["C", "W"]) for each in (chunk.src, chunk.dst))
            energy += sum(
                run_in_parallel(_sum_energy, len(src), src, dst, degrees, chunk_size=1 << 20)
            )
        return energy / squares
    rows = np.linspace(0, graph.snapshot_row_count - 1, SPACED_ROW_COUNT).astype(np.uint32)
    if graph.overlay is not None and len(removed := graph.overlay.removed_rows):
        rows = rows[removed.take(removed.searchsorted(rows), mode="clip") != rows]
    sample = graph.read_transfers(rows, ())
    product = float(
        np.mean(_read_degrees(degrees, sample.src) * _read_degrees(degrees, sample.dst))
    )
    cubes = float(np.einsum("i,i,i", degrees, degrees, degrees, dtype=np.float64))
    return max(cubes - 2 * product * graph.transfer_count, 0) / squares


def measure_degrees(graph: Graph) -> Signature:
    """Return the traces that dropped partitions and truncated hubs leave in the degrees."""
    own_out, own_in = (
        gather_values(degrees, graph.account_nodes)
        for degrees in (graph.out_degree, graph.in_degree)
    )
    silent_share = np.count_nonzero(own_out == 0) / (graph.account_count + 1)
    own_degrees = own_out + own_in
    sequences = graph.out_degree, graph.in_degree, own_out, own_in, own_degrees
    scores = measure_caps(graph.transfer_count, *sequences)
    scores["silent_senders"] = -math.log1p(-silent_share)
    isolated_count, leaf_count = (np.count_nonzero(own_degrees == degree) for degree in (0, 1))
    if leaf_count >= MIN_ACCOUNT_COUNT:
        scores["isolated_accounts"] = math.log1p(isolated_count / leaf_count)
    return scores


def measure_caps(row_count: int, *degree_sequences: NDArray[Any]) -> Signature:
    """Return the strongest traces of a common limit on any of `degree_sequences`."""
    capped_count, flatness = 0, 0.0
    for degrees in degree_sequences:
        largest = int(degrees.max(initial=0))
        if largest < MIN_CAP:
            continue
        shortfalls = np.sort(largest - degrees[degrees >= largest // 2])
        tie_count, next_count = np.diff(shortfalls.searchsorted([0, 1, 2])).tolist()
        capped_count = max(capped_count, (tie_count - next_count - 2) * largest)
        # Capped nodes lose other rows too, so they may differ, but by less than chance.
        if len(shortfalls) >= FLAT_NODE_COUNT:
            spread = (int(shortfalls[FLAT_NODE_COUNT - 1]) + 0.5) / math.sqrt(largest)
            flatness = max(flatness, 1 - spread / USUAL_SPREAD)
    return {"degree_cap": capped_count / row_count, "flat_hubs": flatness}


@compile_kernel
def _sum_energy(
    start: int,
    stop: int,
    src: NDArray[np.uint32],
    dst: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
) -> float:
    energy = 0.0
    for row in range(start, stop):
        energy += (float(degrees[src[row]]) - float(degrees[dst[row]])) ** 2
    return energy


def _read_degrees(degrees: NDArray[np.uint32], nodes: NDArray[np.uint32]) -> NDArray[np.float64]:
    return gather_values(degrees, nodes).astype(np.float64)
