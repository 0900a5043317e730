"""A date is complete only when its rows are neither scheduled nor still within their lateness."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.graph.store import GraphStore
from fedspectra.reconciliation.timeline import build_timeline
from fedspectra.tables import BankSource
from tests.support.counted_rows import ACCOUNTS, create_rows

TODAY = 20_000


def create_dated_rows(days, seed=0):
    return create_rows(days, seed).with_columns(pl.col("timestamp").cast(pl.Date))


@pytest.mark.parametrize("history_day_count", [0, 5])
@pytest.mark.parametrize("later_counts", [[30, 24, 18, 12, 6], [20, 0, 40], [8] * 30])
def test_scheduled_payments_of_several_dates_complete_no_day(history_day_count, later_counts):
    days = np.arange(TODAY - history_day_count, TODAY + 1 + len(later_counts))
    rows = create_dated_rows(np.repeat(days, [1000] * (history_day_count + 1) + later_counts))
    assert build_timeline(build_graph(ACCOUNTS, rows)).get_end(86_400) == TODAY


def test_previous_date_is_complete_after_25_minutes_of_rows(tmp_path):
    (parts := tmp_path / "parts").mkdir()
    ACCOUNTS.write_parquet(tmp_path / "accounts.parquet")
    columns = {name: name for name in ("src_bank", "dst_bank")}
    source = BankSource(accounts=tmp_path / "accounts.parquet", transfers=parts, columns=columns)
    store, ends = GraphStore(tmp_path / "graphs"), []
    history = np.repeat(np.arange(TODAY - 4, TODAY), 2880)
    for index, days in enumerate([history, np.full(20, TODAY - 1), *[np.full(20, TODAY)] * 4]):
        create_dated_rows(days, index).write_parquet(parts / f"part-{index}.parquet")
        store.ingest(source)
        ends.append(build_timeline(store.get_latest()).get_end(86_400) - TODAY)
    assert ends == [-1, -1, -1, -1, 0, 0]
