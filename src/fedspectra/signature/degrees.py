"""Statistics of the degree sequence."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import compile_kernel, run_in_parallel, view_read_only
from fedspectra.graph.gather import gather_values
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT, Signature

EXACT_ROW_COUNT = 1 << 24
SPACED_ROW_COUNT = 1 << 19
MIN_CAP = 3
FLAT_NODE_COUNT = 16
USUAL_SPREAD = 1.0
"""In Poisson deviations, the least by which the largest degrees differ without a cap."""
_CHUNK_SIZE = 1 << 19


def compute_degree_laplacian(graph: Graph) -> float:
    """Return d'Ld / d'd of the undirected multigraph, or 0 if it has no transfers.

    d'Ld = sum(d^3) - 2 sum over rows of d[src] d[dst]. Above `EXACT_ROW_COUNT` rows the second
    sum, which is much the smaller, is estimated from evenly spaced rows.
    """
    degrees = np.empty(graph.node_count, np.uint32)
    arguments = (graph.out_degree, graph.in_degree, degrees)
    sums = run_in_parallel(_add_degrees, len(degrees), *arguments, chunk_size=_CHUNK_SIZE)
    squares, cubes = map(float, np.sum([(0.0, 0.0), *sums], axis=0))
    if squares == 0:
        return 0.0
    if graph.transfer_count <= EXACT_ROW_COUNT:
        energy = 0.0
        for chunk in graph.iter_transfers(columns=()):
            arrays = (view_read_only(chunk.src), view_read_only(chunk.dst), degrees)
            energy += sum(run_in_parallel(_sum_energy, len(chunk), *arrays, chunk_size=_CHUNK_SIZE))
        return energy / squares
    rows = np.linspace(0, graph.snapshot_row_count - 1, SPACED_ROW_COUNT).astype(np.uint32)
    if graph.overlay is not None and len(removed := graph.overlay.removed_rows):
        rows = rows[removed.take(removed.searchsorted(rows), mode="clip") != rows]
    sample = graph.read_transfers(rows, ())
    product = float(
        np.mean(_read_degrees(degrees, sample.src) * _read_degrees(degrees, sample.dst))
    )
    return max(cubes - 2 * product * graph.transfer_count, 0) / squares


def measure_degrees(graph: Graph) -> Signature:
    """Return the traces that dropped partitions and truncated hubs leave in the degrees."""

    def summarize_accounts(start: int, stop: int) -> tuple[list[int], list[NDArray[np.uint32]]]:
        nodes = graph.account_nodes[start:stop]
        own_out, own_in = (
            gather_values(each, nodes) for each in (graph.out_degree, graph.in_degree)
        )
        own_degrees = own_out + own_in
        masks = own_out == 0, own_degrees == 0, own_degrees == 1
        sequences = own_out, own_in, own_degrees
        return list(map(np.count_nonzero, masks)), list(map(_select_largest, sequences))

    chunks = run_in_parallel(summarize_accounts, graph.account_count, chunk_size=_CHUNK_SIZE)
    counts, largest = zip(([0, 0, 0], [np.empty(0, np.uint32)] * 3), *chunks, strict=True)
    silent_count, isolated_count, leaf_count = np.sum(counts, axis=0).tolist()
    own_sequences = map(np.concatenate, zip(*largest, strict=True))
    scores = measure_caps(graph.transfer_count, graph.out_degree, graph.in_degree, *own_sequences)
    scores["silent_senders"] = -math.log1p(-silent_count / (graph.account_count + 1))
    if leaf_count >= MIN_ACCOUNT_COUNT:
        scores["isolated_accounts"] = math.log1p(isolated_count / leaf_count)
    return scores


def measure_caps(row_count: int, *degree_sequences: NDArray[Any]) -> Signature:
    """Return the strongest traces of a common limit on any of `degree_sequences`."""
    capped_count, flatness = 0, 0.0
    for degrees in map(_select_largest, degree_sequences):
        largest = int(degrees.max(initial=0))
        if largest < MIN_CAP:
            continue
        shortfalls = np.sort(largest - degrees)
        tie_count, next_count = np.diff(shortfalls.searchsorted([0, 1, 2])).tolist()
        capped_count = max(capped_count, (tie_count - next_count - 2) * largest)
        # Capped nodes lose other rows too, so they may differ, but by less than chance.
        if len(shortfalls) >= FLAT_NODE_COUNT:
            spread = (int(shortfalls[FLAT_NODE_COUNT - 1]) + 0.5) / math.sqrt(largest)
            flatness = max(flatness, 1 - spread / USUAL_SPREAD)
    return {"degree_cap": capped_count / row_count, "flat_hubs": flatness}


def _select_largest(degrees: NDArray[Any]) -> NDArray[Any]:
    """Return the degrees of at least half the largest. Only those can show a limit."""
    return np.asarray(degrees[degrees >= degrees.max(initial=0) // 2])


@compile_kernel
def _add_degrees(
    start: int,
    stop: int,
    out_degrees: NDArray[np.uint32],
    in_degrees: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
) -> tuple[float, float]:
    """Write the sums of both directions to `degrees`. Return their sums of squares and cubes."""
    squares, cubes = 0.0, 0.0
    for node in range(np.uint64(start), np.uint64(stop)):
        degrees[node] = out_degrees[node] + in_degrees[node]
        squares += float(degrees[node]) ** 2
        cubes += float(degrees[node]) ** 3
    return squares, cubes


@compile_kernel
def _sum_energy(
    start: int,
    stop: int,
    src: NDArray[np.uint32],
    dst: NDArray[np.uint32],
    degrees: NDArray[np.uint32],
) -> float:
    energy = 0.0
    for row in range(np.uint64(start), np.uint64(stop)):
        energy += (float(degrees[src[row]]) - float(degrees[dst[row]])) ** 2
    return energy


def _read_degrees(degrees: NDArray[np.uint32], nodes: NDArray[np.uint32]) -> NDArray[np.float64]:
    return gather_values(degrees, nodes).astype(np.float64)
