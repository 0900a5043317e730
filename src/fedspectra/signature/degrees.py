"""Statistics of the degree sequence."""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import Int64Array, UInt32Array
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
_NO_LIMIT = 2**32 - 1


class _Degrees(NamedTuple):
    """A node's degree is the sum of both directions, or 0 if that exceeds `limit`."""

    outgoing: UInt32Array
    incoming: UInt32Array
    limit: int


def compute_degree_laplacian(graph: Graph, includes_hubs: bool = False) -> float:
    """Return d'Ld / d'd of the undirected multigraph, or 0 if it has no transfers.

    d'Ld is the sum over rows of (d[src] - d[dst])^2. A dominant node makes the result its own
    degree, so without `includes_hubs` both sums omit the nodes whose degree exceeds the
    `MIN_ACCOUNT_COUNT`-th largest. Above `EXACT_ROW_COUNT` rows, d'Ld is estimated from evenly
    spaced rows; with hubs, only its much smaller term 2 sum of d[src] d[dst] is.
    """
    degrees = _Degrees(graph.out_degree, graph.in_degree, _NO_LIMIT)
    chunks = run_in_parallel(_sum_degrees, graph.node_count, degrees, chunk_size=_CHUNK_SIZE)
    squares, cubes = map(float, np.sum([(0.0, 0.0), *(each[:2] for each in chunks)], axis=0))
    if not includes_hubs and graph.node_count >= MIN_ACCOUNT_COUNT:
        largest = np.sort(np.concatenate([each[2] for each in chunks]))
        degrees = degrees._replace(limit=int(largest[-MIN_ACCOUNT_COUNT]))
        squares -= float(np.square(largest[largest > degrees.limit], dtype=np.float64).sum())
    if squares <= 0:
        return 0.0
    if graph.transfer_count <= EXACT_ROW_COUNT:
        energy, totals = 0.0, _read_degrees(degrees, np.arange(graph.node_count, dtype=np.uint32))
        for chunk in graph.iter_transfers(columns=()):
            arrays = (view_read_only(chunk.src), view_read_only(chunk.dst), totals)
            energy += sum(run_in_parallel(_sum_energy, len(chunk), *arrays, chunk_size=_CHUNK_SIZE))
        return energy / squares
    rows = np.linspace(0, graph.snapshot_row_count - 1, SPACED_ROW_COUNT).astype(np.uint32)
    if graph.overlay is not None and len(removed := graph.overlay.removed_rows):
        rows = rows[removed.take(removed.searchsorted(rows), mode="clip") != rows]
    sample = graph.read_transfers(rows, ())
    sent, received = (
        _read_degrees(degrees, each).astype(float) for each in (sample.src, sample.dst)
    )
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
def _sum_degrees(start: int, stop: int, degrees: _Degrees) -> tuple[float, float, Int64Array]:
    """Return the sums of squares and cubes, and the `MIN_ACCOUNT_COUNT` largest degrees."""
    squares, cubes, largest = 0.0, 0.0, np.zeros(MIN_ACCOUNT_COUNT, np.int64)
    for node in range(np.uint64(start), np.uint64(stop)):
        degree = np.int64(degrees.outgoing[node]) + np.int64(degrees.incoming[node])
        squares += float(degree) ** 2
        cubes += float(degree) ** 3
        if degree > largest[0]:  # It stays in ascending order.
            index = 1
            while index < MIN_ACCOUNT_COUNT and largest[index] < degree:
                largest[index - 1], index = largest[index], index + 1
            largest[index - 1] = degree
    return squares, cubes, largest


@compile_kernel
def _sum_energy(
    start: int, stop: int, src: NDArray[np.uint32], dst: NDArray[np.uint32], degrees: UInt32Array
) -> float:
    energy = 0.0
    for row in range(np.uint64(start), np.uint64(stop)):
        sent, received = float(degrees[src[row]]), float(degrees[dst[row]])
        energy += (sent - received) ** 2 * (sent * received > 0)
    return energy


def _read_degrees(degrees: _Degrees, nodes: UInt32Array) -> UInt32Array:
    totals = gather_values(degrees.outgoing, nodes) + gather_values(degrees.incoming, nodes)
    return totals * (totals <= degrees.limit)
