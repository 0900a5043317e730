"""The accounts near a change, which are scored before the sweep reaches them."""

import numpy as np

from fedspectra.arrays import UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import FANOUT, sort_distinct
from fedspectra.learning.labels import AccountRows

_MAX_KEY_COUNT = 1 << 20
_PARTNERS_PER_NODE = 16
"""A rough mean, which sizes the batches."""


class NeighborQueue:
    """Changed nodes whose partners await new scores, latest change first.

    It holds node keys, which stay valid when a later snapshot numbers its nodes afresh.
    """

    def __init__(self) -> None:
        self._keys = np.empty(0, np.uint64)

    @property
    def is_empty(self) -> bool:
        return len(self._keys) == 0

    def add_changes(self, keys: UInt64Array) -> None:
        """Put `keys` first. If the queue overflows, its oldest keys are left to the sweep."""
        self._keys = np.concatenate([keys, self._keys])[:_MAX_KEY_COUNT]

    def list_batches(
        self, graph: Graph, batch_size: int, max_batch_count: int
    ) -> list[tuple[AccountRows, int]]:
        """Return the leading batches: about `batch_size` partners each, and their key count."""
        step = max(batch_size // _PARTNERS_PER_NODE, 1)
        keys = self._keys[: max_batch_count * step]
        groups = np.split(keys, range(step, len(keys), step))
        return [(_find_partner_rows(graph, group), len(group)) for group in groups]

    def remove_keys(self, count: int) -> None:
        """Remove the `count` leading keys."""
        self._keys = self._keys[count:]


def _find_partner_rows(graph: Graph, keys: UInt64Array) -> AccountRows:
    """Return the accounts among the sampled partners of the nodes `keys`."""
    nodes = graph.find_nodes(keys)
    nodes = nodes[nodes >= 0]
    payees = graph.sample_transfers(nodes, "outgoing", FANOUT, 0, ()).transfers.dst
    payers = graph.sample_transfers(nodes, "incoming", FANOUT, 0, ()).transfers.src
    rows = graph.account_rows[sort_distinct(payees, payers)]
    return rows[rows >= 0].astype(np.int64)
