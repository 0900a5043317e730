"""The thread pool, the node table, checksums, and offsets past 32 bits."""

import mmap
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedspectra.graph.index.node_table import MISSING, NodeTable
from fedspectra.graph.index.row_index import build_row_index
from fedspectra.graph.storage.checksums import compute_checksum, read_checksum
from fedspectra.kernels import threads
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.gather import gather_columns, gather_values
from fedspectra.kernels.threads import run_concurrently, run_in_parallel

# Small keys share a home slot, and the largest ones wrap around the end of the table.
KEYS = st.integers(0, 20) | st.integers(2**64 - 20, 2**64 - 1) | st.integers(0, 2**64 - 1)


@settings(deadline=None, derandomize=True)
@given(st.lists(st.lists(KEYS, max_size=30), max_size=5), KEYS)
def test_node_table_agrees_with_a_dictionary(batches, probe):
    table, expected = NodeTable(np.empty(0, np.uint64)), {}
    for batch in batches:
        old_count = len(expected)
        nodes, new_keys = table.assign_nodes(np.array(batch, np.uint64))
        assert nodes.tolist() == [expected.setdefault(key, len(expected)) for key in batch]
        assert new_keys.tolist() == list(expected)[old_count:]
    assert table.find_nodes(np.array([probe], np.uint64))[0] == expected.get(probe, MISSING)
    keys = np.array(list(expected), np.uint64)
    assert NodeTable.from_distinct_keys(keys).find_nodes(keys).tolist() == list(expected.values())


@pytest.mark.parametrize("dtype", [np.uint8, np.int16, np.float32, np.uint64])
def test_checksum_of_an_append_adds_up_and_depends_on_order(dtype):
    values = np.random.default_rng(0).integers(200, size=4_200_001).astype(dtype)
    head, tail = compute_checksum(values[:77]), read_checksum(values, 77)
    assert (
        (head + tail) % 2**64 == compute_checksum(values) != compute_checksum(values[::-1].copy())
    )


def test_nested_parallel_calls_return_results_in_order():
    def list_chunks():
        return run_in_parallel(lambda start, stop: (start, stop), 5, chunk_size=2)

    results = run_concurrently(*[lambda: run_concurrently(*[list_chunks] * 40)] * 40)
    assert results == [[[(0, 2), (2, 4), (4, 5)]] * 40] * 40


def test_error_in_any_chunk_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        run_in_parallel(lambda start, _: 1 / (start - 50), 100, chunk_size=1)


def test_gathers_address_elements_past_32_bits(tmp_path):
    path = tmp_path / "sparse"
    with path.open("w+b") as file:
        file.truncate((2**31 + 16) * 8)
        values = np.frombuffer(mmap.mmap(file.fileno(), 0), np.float64)
    path.unlink()
    values[-1] = 7
    last_row = np.array([len(values) - 1], np.uint32)
    assert gather_columns([(values, values[:0])], last_row)[0].tolist() == [7]
    assert gather_values(values.reshape(-1, 16), last_row // 16)[0, -1] == 7


def test_kernel_without_a_cache_location_still_compiles():
    # Numba has no cache location for a function without a source file.
    assert compile_kernel(eval("lambda value: value + 1"))(1) == 2


def test_background_call_leaves_the_workers_to_other_callers(monkeypatch):
    monkeypatch.setattr(threads, "_thread_count", 2)
    for name in ("_pool", "_background_pool"):
        monkeypatch.setattr(threads, name, ThreadPoolExecutor(1))
    barrier = threading.Barrier(4, timeout=30)

    def run_in_background():
        with threads.use_background_pool():
            return run_concurrently(barrier.wait, barrier.wait)

    with ThreadPoolExecutor(1) as caller:
        background = caller.submit(run_in_background)
        indices = run_concurrently(barrier.wait, barrier.wait) + background.result()
    assert sorted(indices) == [0, 1, 2, 3]


def test_lookups_during_insertion_and_growth_never_give_a_wrong_node():
    keys = np.random.default_rng(0).integers(2**64, size=400_000, dtype=np.uint64)
    table = NodeTable(keys[:0])
    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(lambda: [table.assign_nodes(part) for part in np.split(keys, 400)])
        while not writer.done():
            known_count, nodes = table.node_count, table.find_nodes(keys)
            assert (nodes[:known_count] != MISSING).all()
            assert ((nodes == np.arange(len(keys))) | (nodes == MISSING)).all()
    for complete_table in (table, NodeTable.from_distinct_keys(keys)):
        assert (complete_table.find_nodes(keys) == np.arange(len(keys))).all()


@pytest.mark.parametrize(
    ("row_count", "node_count"),
    [(0, 0), (0, 5), (3, 100), (2**18, 2**14), (2**18 + 1, 2**14 + 1), (900_000, 1_000_000)],
)
def test_row_index_is_a_stable_sort(row_count, node_count):
    # The last nodes are hubs, and a range of the first ones has no rows.
    shares = 1 - 0.9 * np.random.default_rng(0).random(row_count) ** 8
    endpoints = np.ceil(shares * node_count - 1).astype(np.uint32)
    index = build_row_index(endpoints, node_count)
    nodes = np.arange(node_count) if index.nodes is None else index.nodes
    assert np.array_equal(index.rows, endpoints.argsort(kind="stable"))
    assert np.array_equal(nodes.repeat(np.diff(index.offsets)), endpoints[index.rows])
