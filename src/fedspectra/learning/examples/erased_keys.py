"""Tells an erased customer in a snapshot from a new one with the same id."""

import time
from collections.abc import Sequence

import numpy as np

from fedspectra.arrays import UInt64Array
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.tables.erasures import Erasure, list_erasure_times
from fedspectra.tables.sources.files import stat_part


def list_erased_keys(graph: Graph, erasures: Sequence[Erasure]) -> UInt64Array:
    """Return the keys of `erasures`, except those of new customers in the snapshot `graph`.

    A new customer has transfers, and all of them were delivered after the erasure.
    """
    keys, erased_at = list_erasure_times(erasures, is_loose=graph.has_loose_ids)
    if not len(keys) or not len(found := np.flatnonzero((nodes := graph.find_nodes(keys)) >= 0)):
        return keys
    stops = np.array([part.stop for part in graph.transfer_parts])
    first_times = np.full(len(keys), np.nan)
    for direction in DIRECTIONS:
        offsets, rows = graph.gather_rows(nodes[found].astype(np.uint32), direction)
        indices, inverse = np.unique(stops.searchsorted(rows, "right"), return_inverse=True)
        times = np.array([_get_delivery_time(graph, index) for index in indices])
        np.fmin.at(first_times, found.repeat(np.diff(offsets)), times[inverse])
    return keys[~(first_times > erased_at)]


def _get_delivery_time(graph: Graph, index: int) -> float:
    """Return when the part at `index` was delivered, or 0 if that is doubtful.

    A time in the future is. So is that of a part that has been rewritten since, because a spool can
    get old rows after an erasure, and before the client has learned of that. A compaction
    has rows of any age.
    """
    if (name := graph.transfer_parts[index].name) in graph.compacted_names:
        return 0.0
    delivered_at = graph.delivery_times.get(name, 0.0)
    return delivered_at if stat_part(name).read_write_time() <= delivered_at <= time.time() else 0.0
