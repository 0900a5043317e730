"""The row index's kernels against NumPy. `tests/kernels/test_bounds.py` runs these with checks."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from fedspectra.graph.index.adjacency import Adjacency, Segment
from fedspectra.graph.index.content_sample import get_hash_cache, sample_by_content
from fedspectra.graph.index.newest import compute_max_times
from fedspectra.graph.index.ranking import NEWEST_COUNT, NO_ROW, SAMPLE_SIZE, hash_transfer
from fedspectra.graph.index.row_index import build_row_index
from fedspectra.graph.index.selection import find_ranges
from fedspectra.kernels.compilation import compile_kernel, view_read_only

NODE_COUNT = 20_000
NODES = np.array([0, 1, 100, 101, 102, NODE_COUNT - 2, NODE_COUNT - 1], np.uint32)
DEGREES = st.dictionaries(
    st.sampled_from(NODES.tolist()), st.sampled_from([1, 33, 127, 128, 700, 3000]), max_size=4
)
KEYS = view_read_only(np.arange(NODE_COUNT, dtype=np.uint64))


@compile_kernel
def hash_times(node, times):
    return [hash_transfer(node, np.uint64(0), np.float32(np.nan), time) for time in times]


def list_expected_times(node, times):
    """Return the sorted sample of `times`, which are those of transfers with node 0."""
    ranked = sorted(zip(-times, hash_times(np.uint64(node), times), strict=True))
    copy_counts, others = Counter(), []
    for negated_time, rank in ranked[NEWEST_COUNT:]:
        copy_counts[rank] += 1
        others.append((copy_counts[rank], rank, -negated_time))
    others = sorted(others)[: SAMPLE_SIZE - NEWEST_COUNT]
    return sorted([-each[0] for each in ranked[:NEWEST_COUNT]] + [each[2] for each in others])


def create_adjacency(segment_degrees, order, expired_share, generator, time_count=10**9):
    """Return the adjacency, and the node and the timestamp of each unexpired row."""
    segments, all_nodes, all_times, first_row = [], [], [], None
    for degrees in segment_degrees:
        nodes = np.repeat(sorted(degrees), [degrees[each] for each in sorted(degrees)])
        nodes, times = (
            nodes.astype(np.uint32),
            generator.integers(time_count, size=len(nodes)) / time_count * 1e6,
        )
        if order != "payer":
            nodes = generator.permutation(nodes)
            times = np.sort(times)[:: 1 if order == "time" else -1].copy()
        first_row = -int(expired_share * len(nodes)) if first_row is None else first_row
        index = build_row_index(nodes, NODE_COUNT)
        cache, max_times = get_hash_cache(object(), len(nodes)), compute_max_times(times)
        segments.append(Segment(first_row, index, 0 * nodes, cache, None, times, max_times))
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
    st.sampled_from([3, 50, 10**9]),
    st.sampled_from([np.inf, 8e5, 1e5]),
    st.integers(0, 2**32),
)
@example([{101: 3000}, {100: 700}], "payer", 0, 0, 10**9, np.inf, 0)
@example(
    [{}, {NODE_COUNT - 1: 700}, {}, {NODE_COUNT - 2: 3000}], "reversed_time", 0, 0.1, 50, 8e5, 0
)
def test_each_node_gets_its_own_rows(
    segment_degrees, order, expired_share, hidden_share, time_count, cutoff, seed
):
    generator = np.random.default_rng(seed)
    adjacency, owners, times = create_adjacency(
        segment_degrees, order, expired_share, generator, time_count
    )
    # An earlier or a later snapshot, with other expired rows, fills the segments' caches.
    first, *others = adjacency.segments
    other = Adjacency([replace(first, first_row=-(seed % 2) * len(first.times) // 2), *others])
    sample_by_content(NODES, other.get_tables(), KEYS, np.inf)
    is_hidden = generator.random(len(owners)) < hidden_share
    if hidden_share:
        bits = np.packbits(np.append(is_hidden, np.zeros(32, bool)), bitorder="little")
        words = bits[: len(bits) // 4 * 4].view(np.uint32)
        adjacency = adjacency.hide_rows(words, range(NODE_COUNT), NODE_COUNT)
    nodes = generator.permutation(np.tile(NODES, 2))  # A node's second scan reads the cache.

    degrees = adjacency.count_degrees(NODE_COUNT)[nodes]
    bounds, sampled_rows, _ = adjacency.select_rows(nodes, 40, seed, KEYS)
    offsets, rows = sample_by_content(nodes, adjacency.get_tables(), KEYS, cutoff)

    for index, node in enumerate(nodes):
        own = np.flatnonzero((owners == node) & ~is_hidden)
        shown = own[times[own] <= cutoff] if len(own) > SAMPLE_SIZE else own
        chosen = [row for row in rows[offsets[index] : offsets[index + 1]] if row != NO_ROW]
        assert degrees[index] == len(own)
        assert {*chosen} <= {*shown} and len({*chosen}) == len(chosen)
        assert sorted(times[chosen]) == list_expected_times(node, times[shown])
        sample = {*sampled_rows[bounds[index] : bounds[index + 1]]}
        assert sample <= {*own} and len(sample) == min(len(own), 40)


@pytest.mark.parametrize("degrees", [{}, {0: 5, 100: 700, 102: 3}, {1: NODE_COUNT, 101: 9}])
def test_ranges_ascend_with_the_node_also_for_absent_ones(degrees):
    adjacency, _, _ = create_adjacency([degrees], "payer", 0, np.random.default_rng(0))
    nodes = np.array([*NODES, NODE_COUNT, 2**31 - 1, 2**31, 2**32 - 1], np.uint32)

    (ranges,) = find_ranges(nodes, adjacency.get_tables().segments)

    assert np.diff(ranges).ravel().tolist() == [degrees.get(node, 0) for node in nodes.tolist()]
    assert (np.diff(ranges[: len(NODES) + 2].ravel()) >= 0).all()
