"""Numbers that can be short dates or day counts, in parts of one day each."""

from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.store import GraphStore
from fedspectra.tables import BankSource, TableOptions, iter_transfers

FORMATS = {"day-first": "%d%m%y", "month-first": "%m%d%y"}


def write_day(directory, day, notation, order):
    """Write the part of `day`, and return its expected time."""
    day_number = int(day.timestamp()) // 86_400
    value = {
        "short": int(day.strftime(FORMATS[order])),
        "serial": day_number + 25_569,
        "step": day_number,
    }[notation]
    rows = pl.DataFrame({"src": [1], "dst": 2, "timestamp": value})
    rows.write_parquet(directory / f"{day_number}.parquet")
    return day_number if notation == "step" else day.timestamp()


@pytest.mark.parametrize("order", FORMATS)
@pytest.mark.parametrize("notation", ["short", "serial", "step"])
@pytest.mark.parametrize("seed", range(8))
def test_daily_parts_give_the_written_days(tmp_path, seed, notation, order):
    generator = np.random.default_rng(seed)
    year = generator.integers(2025, 2028) if notation == "step" else generator.integers(2009, 2017)
    start = datetime(year, generator.integers(1, 6), generator.integers(1, 5), tzinfo=UTC)
    days = [start + timedelta(index) for index in range(generator.choice([2, 5, 50]))]
    expected = [write_day(tmp_path, day, notation, order) for day in days]
    rows = pl.concat(iter_transfers(tmp_path, TableOptions(date_order=order)))
    assert rows["timestamp"].to_list() == expected


@pytest.mark.parametrize(
    ("start", "notation", "order"),
    [
        ((2013, 5, 4), "short", "day-first"),
        ((2013, 5, 2), "short", "day-first"),
        ((2013, 2, 10), "short", "month-first"),
        ((2013, 4, 10), "short", "month-first"),
        ((2015, 1, 11), "serial", "month-first"),
        ((2026, 12, 10), "step", "day-first"),
    ],
)
def test_later_parts_correct_the_reading_of_the_first(tmp_path, start, notation, order):
    accounts, transfers = tmp_path / "accounts.parquet", tmp_path / "transfers"
    pl.DataFrame({"account_id": [1, 2]}).write_parquet(accounts)
    transfers.mkdir()
    source = BankSource(accounts=accounts, transfers=transfers, date_order=order)
    store, expected = GraphStore(tmp_path / "store"), []
    for index in range(3):
        day = datetime(*start, tzinfo=UTC) + timedelta(index)
        expected.append(write_day(transfers, day, notation, order))
        graph = store.ingest(source)
    assert graph.get_column("timestamp").tolist() == expected


# A table whose only time is 21826 is refused as ambiguous, so February has no incremental case.
@pytest.mark.parametrize(
    ("month", "is_incremental"),
    [(month, each) for month in range(1, 13) for each in (False, True) if month != 2 or not each],
)
def test_twentieth_of_a_month_is_a_date_without_date_order(tmp_path, month, is_incremental):
    check_daily_parts(tmp_path, datetime(2026, month, 18, tzinfo=UTC), "short", is_incremental)


@pytest.mark.parametrize("is_incremental", [False, True])
@pytest.mark.parametrize("first_serial", [40_514, 40_515, 40_531, 41_720, 41_731, 46_020])
def test_serial_dates_need_no_date_order(tmp_path, first_serial, is_incremental):
    start = datetime(1899, 12, 30, tzinfo=UTC) + timedelta(first_serial)
    check_daily_parts(tmp_path, start, "serial", is_incremental)


def check_daily_parts(directory, start, notation, is_incremental):
    """Assert that four daily parts from `start` give their days without `date_order`."""
    accounts, transfers = directory / "accounts.parquet", directory / "transfers"
    pl.DataFrame({"account_id": [1, 2]}).write_parquet(accounts)
    transfers.mkdir()
    source = BankSource(accounts=accounts, transfers=transfers)
    store, expected = GraphStore(directory / "store"), []
    for index in range(4):
        expected.append(write_day(transfers, start + timedelta(index), notation, "month-first"))
        if is_incremental or index == 3:
            graph = store.ingest(source)
    assert graph.get_column("timestamp").tolist() == expected
