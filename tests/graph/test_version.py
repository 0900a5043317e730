"""Graph reads against a list of rows as the reference."""

import numpy as np
import polars as pl
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay, Transfers
from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import compute_node_keys

DIRECTIONS = [("outgoing", "src"), ("incoming", "dst")]


def create_transfers(generator, row_count, id_count):
    return pl.DataFrame(
        {
            "src": (generator.random(row_count) ** 3 * id_count).astype(np.int64),
            "dst": generator.integers(id_count, size=row_count),
            "amount": generator.random(row_count, np.float32),
            "timestamp": generator.random(row_count),
        }
    )


def create_graph_and_rows(seed, part_sizes, has_overlay, id_count=40):
    generator = np.random.default_rng(seed)
    accounts = pl.DataFrame({"account_id": np.arange(id_count // 2)})
    parts = [create_transfers(generator, size, id_count) for size in part_sizes]
    graph = None
    for part in parts:
        graph = build_graph(accounts, part, graph, append=True)
    rows = pl.concat(parts).with_row_index("row")
    rows = rows.with_columns(
        pl.Series(name, graph.find_nodes(compute_node_keys(rows[name])), pl.UInt32)
        for name in ("src", "dst")
    )
    if has_overlay:
        removed = np.flatnonzero(generator.random(len(rows)) < generator.random())
        added = create_transfers(generator, generator.integers(30), graph.node_count + 3)
        added = added.with_row_index("row", len(rows)).cast(rows.schema)
        columns = {name: added[name].to_numpy() for name in added.columns}
        new_keys = np.array([11, 12, 13], np.uint64)
        overlay = Overlay(generator.permutation(removed), Transfers(**columns), new_keys)
        graph = graph.with_overlay(overlay)
        rows = pl.concat([rows.filter(~pl.col("row").is_in(removed.tolist())), added])
    return graph, rows


def assert_rows_equal(transfers, expected):
    for name in expected.columns:
        np.testing.assert_array_equal(getattr(transfers, name), expected[name].to_numpy())


@settings(max_examples=60, deadline=None, derandomize=True)
@given(st.integers(0, 1000), st.lists(st.integers(0, 90), min_size=1, max_size=4), st.booleans())
def test_every_read_agrees_with_the_row_list(seed, part_sizes, has_overlay):
    graph, rows = create_graph_and_rows(seed, part_sizes, has_overlay)
    assert graph.transfer_count == len(rows)
    for start in (0, graph.new_row_start, graph.snapshot_row_count + 1):
        remaining = rows.filter(pl.col("row") >= start)
        for chunk in graph.iter_transfers(start):
            assert_rows_equal(chunk, remaining[: len(chunk)])
            remaining = remaining[len(chunk) :]
        assert remaining.is_empty()

    nodes = np.arange(graph.node_count)
    np.testing.assert_array_equal(graph.find_nodes(graph.node_keys), nodes)
    assert len(graph.account_rows) == graph.node_count
    for (direction, own), degrees in zip(
        DIRECTIONS, (graph.out_degree, graph.in_degree), strict=True
    ):
        np.testing.assert_array_equal(degrees, np.bincount(rows[own], minlength=len(nodes)))
        gathered = graph.gather_transfers(nodes, direction)
        np.testing.assert_array_equal(np.diff(gathered.offsets), degrees)
        assert_rows_equal(gathered.transfers, rows.sort(own, "row"))

        sampled = graph.sample_transfers(nodes, direction, 3, seed)
        np.testing.assert_array_equal(np.diff(sampled.offsets), np.minimum(degrees, 3))
        expected = rows.filter(pl.col("row").is_in(sampled.transfers.row.tolist()))
        assert_rows_equal(sampled.transfers, expected.sort(own, "row"))


def test_parallel_kernels_agree_with_a_sort_on_a_large_graph():
    graph, rows = create_graph_and_rows(0, [600_000, 20_000], True, id_count=100_000)
    for direction, own in DIRECTIONS:
        gathered = graph.gather_transfers(np.arange(graph.node_count), direction)
        assert_rows_equal(gathered.transfers, rows.sort(own, "row"))


def test_sampling_is_uniform_over_the_kept_rows():
    accounts = pl.DataFrame({"account_id": [0]})
    graph = build_graph(accounts, pl.DataFrame({"src": [0] * 12, "dst": range(12)}))
    graph = graph.with_overlay(Overlay(np.array([0, 5], np.uint32)))
    samples = [graph.sample_transfers([0], "outgoing", 4, seed) for seed in range(3000)]
    counts = np.bincount(np.concatenate([sample.transfers.row for sample in samples]))
    assert counts[0] == counts[5] == 0
    np.testing.assert_allclose(np.delete(counts, [0, 5]), 1200, rtol=0.08)


def test_indices_outside_the_graph_are_refused():
    graph, _ = create_graph_and_rows(0, [10], False)
    with pytest.raises(IndexError, match="nodes ranges from -1"):
        graph.gather_transfers(np.array([-1]), "outgoing")
    with pytest.raises(IndexError, match="nodes has an index outside"):
        graph.gather_transfers(np.array([graph.node_count], np.uint32), "outgoing")
    with pytest.raises(InputError, match="added_node_keys"):
        graph.with_overlay(Overlay(np.array([], np.uint32), None, graph.node_keys[:1]))
    with pytest.raises(InputError, match="removed_rows ranges from 10"):
        graph.with_overlay(Overlay(np.array([10], np.uint32)))
