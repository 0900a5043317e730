import numpy as np
import pytest

from fedspectra.graph.index.node_set import NodeSet


@pytest.mark.parametrize("node_count", [1, 31, 32, 33, 5000])
@pytest.mark.parametrize("share", [0.01, 0.5, 1])
def test_node_set_agrees_with_a_sorted_array(node_count, share):
    generator, nodes = np.random.default_rng(node_count), np.arange(node_count, dtype=np.uint32)
    members = nodes[generator.random(node_count) < share]
    arrays = [generator.permutation(members), members[::3].copy()]
    node_set = (
        NodeSet.from_arrays(arrays, node_count) if share < 1 else NodeSet.from_count(node_count)
    )

    assert len(node_set) == len(members)
    np.testing.assert_array_equal(node_set.find_indices(nodes), members.searchsorted(nodes))
    for start, stop in np.sort(generator.integers(len(members) + 1, size=(20, 2))).tolist():
        np.testing.assert_array_equal(node_set.list_nodes(start, stop), members[start:stop])
