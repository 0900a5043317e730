"""Statistics of the degree sequence."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel, view_read_only
from fedspectra.kernels.gather import gather_values
from fedspectra.kernels.threads import run_in_parallel
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT, Signature

EXACT_ROW_COUNT = 1 << 24
SPACED_ROW_COUNT = 1 << 19
MIN_CAP = 3
FLAT_NODE_COUNT = 16
_CHUNK_SIZE = 1 << 19


def compute_degree_laplacian(graph: Graph, includes_hubs: bool = False) -> float:
    """Return d'Ld / d'd of the undirected multigraph, or 0 if it has no transfers.

    d'Ld is the sum over rows of (d[src] - d[dst])^2. A dominant node makes the result its own
    degree, so without `includes_hubs` both sums omit the nodes whose degree exceeds the
    `MIN_ACCOUNT_COUNT`-th largest. Above `EXACT_ROW_COUNT` rows, d'Ld is estimated from evenly
    spaced rows; with hubs, only its much smaller term 2 sum of d[src] d[dst] is.
    """
    degrees = np.empty(graph.node_count, np.uint32)
    arguments = (graph.out_degree, graph.in_degree, degrees)
    sums = run_in_parallel(_add_degrees, len(degrees), *arguments, chunk_size=_CHUNK_SIZE)
    squares, cubes = map(float, np.sum([(0.0, 0.0), *sums], axis=0))
    if not includes_hubs and len(degrees) >= MIN_ACCOUNT_COUNT:
        is_hub = degrees > np.partition(degrees, -MIN_ACCOUNT_COUNT)[-MIN_ACCOUNT_COUNT]
        squares -= float(np.square(degrees[is_hub], dtype=np.float64).sum())
        degrees[is_hub] = 0
    if squares <= 0:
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
    sent, received = _read_degrees(degrees, sample.src), _read_degrees(degrees, sample.dst)
    if includes_hubs:
        return max(cubes - 2 * float(np.mean(sent * received)) * graph.transfer_count, 0) / squares
    energies = np.square(sent - received) * (sent * received > 0)
    return float(energies.mean()) * graph.transfer_count / squares


def measure_caps(graph: Graph) -> Signature:
    """Return the strongest trace of a limit on the in-, out- or total degree."""

    def select_own_largest(start: int, stop: int) -> list[NDArray[np.uint32]]:
        nodes = graph.account_nodes[start:stop]
        sent, received = (gather_values(each, nodes) for each in degree_sequences)
        return list(map(_select_largest, (sent, received, sent + received)))

    degree_sequences = [graph.out_degree, graph.in_degree]
    chunks = run_in_parallel(select_own_largest, graph.account_count, chunk_size=_CHUNK_SIZE)
    degree_sequences += map(np.concatenate, zip(*chunks, strict=True))
    flatness = 0.0
    for degrees in map(_select_largest, degree_sequences):
        largest = int(degrees.max(initial=0))
        # Capped nodes lose other rows too, so they may differ, but by less than a Poisson error.
        if largest >= MIN_CAP and len(degrees) >= FLAT_NODE_COUNT:
            shortfall = largest - int(np.sort(degrees)[-FLAT_NODE_COUNT])
            # A limit piles nodes up at the top. The tail of small counts only thins out there.
            top_count = np.count_nonzero(degrees >= largest - shortfall)
            has_pile = 3 * top_count >= np.count_nonzero(degrees >= largest - 2 * shortfall - 1)
            # Where all nodes have one Poisson rate, the largest degrees are close by chance.
            if has_pile and not (shortfall and degrees.var() < 1.5 * degrees.mean()):
                flatness = max(flatness, 1 - (shortfall + 0.5) / math.sqrt(largest))
    return {"flat_hubs": flatness}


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
        sent, received = float(degrees[src[row]]), float(degrees[dst[row]])
        energy += (sent - received) ** 2 * (sent * received > 0)
    return energy


def _read_degrees(degrees: NDArray[np.uint32], nodes: NDArray[np.uint32]) -> NDArray[np.float64]:
    return gather_values(degrees, nodes).astype(np.float64)
