"""Statistics of the degree sequence."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.gather import gather_values
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import MIN_ACCOUNT_COUNT, Signature

EXACT_ROW_COUNT = 1 << 24
SPACED_ROW_COUNT = 1 << 19
ACCOUNTS_PER_HUB = 100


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
    scores = {
        "degree_cap": measure_cap(
            graph.transfer_count, graph.out_degree, graph.in_degree, own_out, own_in
        ),
        "sending_hubs": _measure_hubs(graph, graph.out_degree),
        "receiving_hubs": _measure_hubs(graph, graph.in_degree),
        "silent_senders": -math.log1p(-silent_share),
    }
    isolated_count, leaf_count = _count_degrees(own_out + own_in, 2)
    if leaf_count >= MIN_ACCOUNT_COUNT:
        scores["isolated_accounts"] = math.log1p(isolated_count / leaf_count)
    return scores | _measure_silent_receivers(own_out[own_in > 0])


def _measure_silent_receivers(out_degrees: NDArray[np.uint32]) -> Signature:
    """Return the excess of receivers that send nothing. Dormant accounts are not among them."""
    if len(out_degrees) < MIN_ACCOUNT_COUNT:
        return {}
    zeros, ones, twos = _count_degrees(out_degrees, 3)
    # Poisson counts at any mixture of rates have at least this many zeros.
    expected_zeros = min(ones * ones / (2 * twos + 2), len(out_degrees))
    variance = zeros + expected_zeros**2 * (4 / (ones + 1) + 1 / (twos + 1))
    active_count = len(out_degrees) + 1 - zeros + expected_zeros
    return {
        "silent_excess": math.log((len(out_degrees) + 1) / active_count),
        "silent_excess.error": math.sqrt(variance + 1) / active_count,
    }


def _count_degrees(degrees: NDArray[np.uint32], limit: int) -> list[int]:
    return [int(np.count_nonzero(degrees == degree)) for degree in range(limit)]


def measure_cap(row_count: int, *degree_sequences: NDArray[Any]) -> float:
    """Return the largest share of `row_count` rows that belongs to nodes at a common limit."""
    return max(map(_count_capped_rows, degree_sequences)) / row_count


def _measure_hubs(graph: Graph, degrees: NDArray[np.uint32]) -> float:
    hub_count = graph.account_count // ACCOUNTS_PER_HUB + 1
    hub_row_count = int(np.partition(degrees, -hub_count)[-hub_count:].sum())
    return -math.log1p(-hub_row_count / (graph.transfer_count + 1))


def _count_capped_rows(degrees: NDArray[Any]) -> int:
    """Return the rows of the nodes that tie at the largest degree, beyond chance ties."""
    largest = int(degrees.max(initial=0))
    tie_count = int(np.count_nonzero(degrees == largest))
    return max(tie_count - int(np.count_nonzero(degrees == max(largest - 1, 0))) - 2, 0) * largest


def _read_degrees(degrees: NDArray[np.uint32], nodes: NDArray[np.uint32]) -> NDArray[np.float64]:
    return gather_values(degrees, nodes).astype(np.float64)
