"""No published value describes one transfer, one account or a handful of accounts."""

import numpy as np
import polars as pl
import pytest

from fedspectra.detection.statistics import STATISTICS
from fedspectra.graph.build import build_graph
from fedspectra.signature import compute_signature, degrees
from fedspectra.signature.stream.monitor import StreamMonitor
from tests.support.signature.stream.feeds import HISTORY_END, create_feed

ACCOUNTS = pl.DataFrame({"account_id": range(2000)})


def draw_transfers(seed, row_count=15_000):
    endpoints = np.random.default_rng(seed).integers(len(ACCOUNTS), size=(row_count, 2))
    return pl.DataFrame(endpoints, ["src", "dst"])


def measure_flag(flag_count):
    accounts = ACCOUNTS.with_columns(flag=(pl.col("account_id") < flag_count).cast(pl.Int32))
    scores = compute_signature(build_graph(accounts, draw_transfers(0)), includes_window=False)
    return tuple(value for name, value in scores.items() if "features" in name)


def test_each_value_of_a_rare_flag_stands_for_at_least_5_counts():
    values = [measure_flag(count) for count in range(50)]
    assert min(map(values.count, values)) >= 5


def test_degree_laplacian_does_not_follow_the_busiest_account():
    def measure_hub(row_count, **options):
        rows = draw_transfers(1, row_count).with_columns(
            src=pl.lit(5000, pl.Int64), dst=pl.col("dst") + 9000
        )
        graph = build_graph(ACCOUNTS, pl.concat([draw_transfers(0), rows]))
        return degrees.compute_degree_laplacian(graph, **options), compute_signature(graph)

    assert measure_hub(8000, includes_hubs=True)[0] == pytest.approx(8000, rel=0.05)
    first, second = (measure_hub(count)[1]["degree_laplacian"] for count in (2000, 8000))
    assert first == pytest.approx(second, rel=0.2) and second < 20


def test_estimate_without_hubs_is_close_to_the_exact_value(monkeypatch):
    rows = draw_transfers(0, 50_000).with_columns(pl.col("src") ** 2 // len(ACCOUNTS))
    graph = build_graph(ACCOUNTS, rows)
    exact = degrees.compute_degree_laplacian(graph)
    monkeypatch.setattr(degrees, "EXACT_ROW_COUNT", 0)
    monkeypatch.setattr(degrees, "SPACED_ROW_COUNT", 20_000)
    assert degrees.compute_degree_laplacian(graph) == pytest.approx(exact, rel=0.03)


def list_scored_kinds(row_count, copy_count):
    """Return the kinds scored in each slot, which has `row_count` rows `copy_count` times."""
    feed = create_feed(history_days=2)
    history, slots = feed.transfers.filter(step=0), feed.transfers.filter(pl.col("step") > 0)
    slots = slots.group_by("step", maintain_order=True).tail(row_count).select(history.columns)
    rows = pl.concat([history, *[slots] * copy_count]).sort("step", maintain_order=True)
    graph = build_graph(feed.account_ids.to_frame("account_id"), rows.drop("step"))
    monitor, _ = StreamMonitor.fit(graph, len(history), ())
    intervals = []
    for start in range(len(history), len(rows), row_count * copy_count):
        intervals += monitor.add_rows(graph, start, start + row_count * copy_count, ())
    scores = [each.scores for each in intervals if each.start_time > HISTORY_END and each.weight]
    assert any("volume" in each for each in scores)
    return [{STATISTICS[name].kind for name in each.keys() - {"dense_block"}} for each in scores]


@pytest.mark.parametrize("row_count", [1, 3])
def test_slots_of_very_few_transfers_have_one_score_of_their_content_per_ten_rows(row_count):
    slots = [slot for slot, kinds in enumerate(list_scored_kinds(row_count, 1)) if kinds - {"drop"}]
    assert row_count * np.diff(slots).min() >= 10


def test_copies_of_very_few_transfers_have_no_score_of_their_content():
    assert set().union(*list_scored_kinds(1, 6)) == {"drop", "duplicate"}
