"""Finds the accounts whose own data differs between two snapshots."""

import numpy as np

from fedspectra.arrays import Int64Array
from fedspectra.graph.version import Graph
from fedspectra.kernels.threads import run_in_parallel


def find_changed_accounts(graph: Graph, earlier: Graph) -> Int64Array:
    """Return the rows of the accounts of `graph` that are new, or have another label or features.

    An appended accounts part costs time in proportion to its size. Any other change of the accounts
    or the labels table costs a pass over what it may have changed.
    """
    layout, earlier_layout = graph.storage.layout, earlier.storage.layout
    accounts, earlier_accounts = layout.accounts, earlier_layout.accounts
    has_same_rows = accounts.nodes.name == earlier_accounts.nodes.name
    has_same_features = accounts.features.name == earlier_accounts.features.name
    if graph.feature_names != earlier.feature_names:
        return np.arange(graph.account_count)
    if has_same_rows and has_same_features and layout.labels == earlier_layout.labels:
        return np.arange(earlier.account_count, graph.account_count)
    labels, earlier_labels = graph.labels, earlier.labels
    if has_same_rows and has_same_features:
        is_changed = labels[: len(earlier_labels)] != earlier_labels
        return np.append(np.flatnonzero(is_changed), np.arange(len(earlier_labels), len(labels)))

    def compare_accounts(start: int, stop: int) -> Int64Array:
        rows = earlier.storage.find_accounts(graph.node_keys[graph.account_nodes[start:stop]])
        is_changed = (rows < 0) | (labels[start:stop] != earlier_labels[rows])
        # Bits are compared, so that NaN equals NaN.
        features, earlier_features = graph.features[start:stop], earlier.features[rows]
        is_changed |= (features.view(np.uint32) != earlier_features.view(np.uint32)).any(axis=1)
        return start + np.flatnonzero(is_changed)

    earlier.storage.find_accounts(graph.node_keys[:0].copy())  # Builds the indexes on one thread.
    return np.concatenate(
        run_in_parallel(compare_accounts, graph.account_count, chunk_size=1 << 14)
    )
