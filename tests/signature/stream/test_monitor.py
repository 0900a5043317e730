import itertools
import tracemalloc

import msgspec
import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.signature.stream.monitor import StreamMonitor
from fedspectra.signature.stream.reader import ReadPlan, RowReader
from fedspectra.signature.stream.report import StreamReport
from fedspectra.signature.stream.revisions import RowLedger
from tests.support.graph.copies import find_copies
from tests.support.signature.stream.feeds import HISTORY_END, create_feed

ACCOUNTS = pl.DataFrame({"account_id": range(20)})


def draw_transfers(rng, count, seconds):
    node_count = rng.choice([2, 40, 4000])
    return pl.DataFrame(
        {
            "src": rng.integers(node_count, size=count),
            "dst": rng.integers(node_count, size=count),
            "amount": rng.choice([1.0, 2.0, 0.0, -5.0], count),
            "timestamp": HISTORY_END + np.sort(rng.integers(seconds, size=count)).astype(float),
            "transfer_id": np.arange(count) // rng.choice([1, 3]),
        }
    )


def test_copies_are_those_that_repair_finds():
    graph = build_graph(ACCOUNTS, draw_transfers(np.random.default_rng(1), 3000, 1700)[10:])
    plan = ReadPlan.create(graph, 0, graph.row_count)
    rows = RowReader(plan, graph).read_history(graph, 0, graph.row_count).rows
    assert rows.is_copy.any()
    assert rows.copy_delays.tolist() == find_copies(graph, 0, graph.row_count).delays.tolist()


@pytest.mark.parametrize("seed", range(60))
def test_degenerate_feed_gives_a_valid_report(seed):
    rng = np.random.default_rng(seed)
    count = rng.choice([2, 5, 50, 3000])
    rows = draw_transfers(rng, count, rng.choice([1, 600, 3 * 86_400, 900 * 86_400]))
    resolution = rng.choice([1, 60, 3600, 86_400])
    times = rows["timestamp"].to_numpy() // resolution * resolution
    times[1:][rng.random(count - 1) < rng.choice([0, 0.2])] = rng.choice([np.nan, 0, 3e9])
    rows = rows.with_columns(timestamp=times, amount=rows["amount"] * rng.choice([1, 0, np.nan]))
    graph = build_graph(ACCOUNTS, rows.drop(["amount", "transfer_id"][: rng.integers(3)]))
    stops = np.sort(rng.integers(1, count + 1, 5)).tolist()
    monitor, intervals = StreamMonitor.fit(graph, stops[0], ())
    for start, stop in itertools.pairwise(stops):
        intervals += monitor.add_rows(graph, start, stop, ())
        monitor = StreamMonitor.resume(monitor.state, graph, stop, ())
    report = StreamReport(intervals=tuple(intervals), feed=monitor.describe_feed(HISTORY_END))
    assert msgspec.json.decode(msgspec.json.encode(report), type=StreamReport) == report


def test_fit_does_not_depend_on_the_chunk_size(monkeypatch):
    transfers = create_feed().transfers.filter(step=0).drop("step")[:40_000]
    transfers = pl.concat([transfers, transfers[::50]]).with_row_index("transfer_id")
    graph, states = build_graph(pl.DataFrame({"account_id": range(3000)}), transfers), []
    for row_count in (len(transfers), 777):
        monkeypatch.setattr("fedspectra.signature.stream.rows._CHUNK_ROW_COUNT", row_count)
        states.append(StreamMonitor.fit(graph, graph.row_count, ())[0].state)
    assert states[0].history.tobytes() == states[1].history.tobytes()


def test_fit_needs_under_200_bytes_per_row_beside_its_index():
    transfers = create_feed(rows_per_slot=600).transfers.filter(step=0).drop("step")
    transfers = transfers.with_row_index("transfer_id").with_columns(end_to_end_id="transfer_id")
    graph = build_graph(pl.DataFrame({"account_id": range(3000)}), transfers)
    StreamMonitor.fit(graph, 10_000, ())  # It loads the kernels.
    tracemalloc.start()
    try:
        monitor, _ = StreamMonitor.fit(graph, graph.row_count, ())
        RowLedger.create(graph, graph.row_count, monitor.state)
        retained_bytes, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert (peak_bytes - retained_bytes) / graph.row_count < 200
