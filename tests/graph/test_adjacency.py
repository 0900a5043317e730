"""The row index's kernels against NumPy. `tests/kernels/test_bounds.py` runs these with checks."""

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedspectra.graph.index.adjacency import Adjacency, Segment
from fedspectra.graph.index.newest import NEWEST_COUNT, compute_max_times
from fedspectra.graph.index.row_index import build_row_index
from fedspectra.graph.index.selection import find_ranges
from fedspectra.learning.inputs.selection import FANOUT, replace_positions, select_positions

NODE_COUNT = 20_000
NODES = np.array([0, 1, 100, 101, 102, NODE_COUNT - 2, NODE_COUNT - 1], np.uint32)
DEGREES = st.dictionaries(
    st.sampled_from(NODES.tolist()), st.sampled_from([1, 33, 511, 512, 700, 3000]), max_size=4
)


def create_adjacency(segment_degrees, order, expired_share, generator):
    """Return the adjacency, and the node and the timestamp of each unexpired row."""
    segments, all_nodes, all_times, first_row = [], [], [], None
    for degrees in segment_degrees:
        nodes = np.repeat(sorted(degrees), [degrees[each] for each in sorted(degrees)])
        nodes, times = nodes.astype(np.uint32), generator.random(len(nodes))
        if order != "payer":
            nodes = generator.permutation(nodes)
            times = np.sort(times)[:: 1 if order == "time" else -1].copy()
        first_row = -int(expired_share * len(nodes)) if first_row is None else first_row
        index = build_row_index(nodes, NODE_COUNT)
        segments.append(Segment(first_row, index, times, compute_max_times(times)))
        all_nodes.append(nodes[max(-first_row, 0) :])
        all_times.append(times[max(-first_row, 0) :])
        first_row += len(nodes)
    return Adjacency(segments), np.concatenate(all_nodes), np.concatenate(all_times)


@settings(max_examples=150)
@given(
    st.lists(DEGREES, min_size=1, max_size=4),
    st.sampled_from(["payer", "time", "reversed_time"]),
    st.sampled_from([0, 0.3, 1]),
    st.sampled_from([0, 0.1, 1]),
    st.integers(0, 2**32),
)
@example([{101: 3000}, {100: 700}], "payer", 0, 0, 0)
@example([{}, {NODE_COUNT - 1: 700}, {}, {NODE_COUNT - 2: 3000}], "reversed_time", 0, 0.1, 0)
def test_each_node_gets_its_own_rows(segment_degrees, order, expired_share, hidden_share, seed):
    generator = np.random.default_rng(seed)
    adjacency, owners, times = create_adjacency(segment_degrees, order, expired_share, generator)
    is_hidden = generator.random(len(owners)) < hidden_share
    if hidden_share:
        bits = np.packbits(np.append(is_hidden, np.zeros(32, bool)), bitorder="little")
        words = bits[: len(bits) // 4 * 4].view(np.uint32)
        adjacency = adjacency.hide_rows(words, range(NODE_COUNT), NODE_COUNT)
    nodes = generator.permutation(np.tile(NODES, 2))  # A node's second scan reads the cache.
    keys = np.arange(NODE_COUNT, dtype=np.uint64)

    degrees, newest = adjacency.count_degrees(NODE_COUNT)[nodes], adjacency.find_newest(nodes)
    bounds, sampled_rows, _ = adjacency.select_rows(nodes, 40, seed, keys)
    offsets, positions = select_positions(degrees, keys[nodes], seed)
    hubs = np.flatnonzero(degrees >= FANOUT)
    replace_positions(offsets[hubs], adjacency.find_newest(nodes[hubs]), positions)
    rows, _ = adjacency.find_rows(nodes, offsets, positions)

    for index, node in enumerate(nodes):
        own = np.flatnonzero((owners == node) & ~is_hidden)
        expected = times[own].argsort()[::-1][:NEWEST_COUNT].tolist()
        assert degrees[index] == len(own)
        assert newest.positions[index].tolist() == expected + [-1] * (NEWEST_COUNT - len(expected))
        assert {*own[expected]} <= {*rows[offsets[index] : offsets[index + 1]]} <= {*own}
        sample = {*sampled_rows[bounds[index] : bounds[index + 1]]}
        assert sample <= {*own} and len(sample) == min(len(own), 40)


@pytest.mark.parametrize("degrees", [{}, {0: 5, 100: 700, 102: 3}, {1: NODE_COUNT, 101: 9}])
def test_ranges_ascend_with_the_node_also_for_absent_ones(degrees):
    adjacency, _, _ = create_adjacency([degrees], "payer", 0, np.random.default_rng(0))
    nodes = np.array([*NODES, NODE_COUNT, 2**31 - 1, 2**31, 2**32 - 1], np.uint32)

    (ranges,) = find_ranges(nodes, adjacency.get_tables().segments)

    assert np.diff(ranges).ravel().tolist() == [degrees.get(node, 0) for node in nodes.tolist()]
    assert (np.diff(ranges[: len(NODES) + 2].ravel()) >= 0).all()
