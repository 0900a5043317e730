import numpy as np
import polars as pl
import pytest

from fedspectra.backtest.deliveries import plan_deliveries
from fedspectra.client.config import load_client_config
from fedspectra.client.inspection import ingest_temporarily
from tests.support.backtest import (
    DAY,
    HOUR,
    create_transfers,
    is_in_hours,
    split_by_period,
    write_bank,
)
from tests.support.signature.stream.feeds import HISTORY_END

TRANSFERS = create_transfers(16, rows_per_slot=8)


def plan_steps(directory, parts, settings=""):
    """Return the timestamp and the arrival time of each row after the history, and its end."""
    config = load_client_config(write_bank(directory, parts, settings))
    with ingest_temporarily(config.source, None) as (_, graph):
        order, stops, start_time, _ = plan_deliveries(graph, config.feed)
        assert np.array_equal(np.sort(order), np.arange(graph.row_count))
        times = graph.get_column("timestamp")[order[stops[0] :]]
    return times, start_time + 300 * np.arange(1, len(stops)).repeat(np.diff(stops)), start_time


@pytest.mark.parametrize(
    ("period", "settings", "interval"),
    [
        (None, "", 300),
        (None, "[feed]\nexport_interval = 3600", HOUR),
        (DAY, "", DAY),
        (DAY, "[feed]\nexport_interval = 600", 600),
        (2 * HOUR, "", 2 * HOUR),
    ],
)
def test_parts_arrive_whole_and_archives_are_cut(tmp_path, period, settings, interval):
    shuffled = TRANSFERS.sample(fraction=1, shuffle=True, seed=0)
    parts = split_by_period(shuffled, period) if period else [shuffled]

    times, arrivals, start_time = plan_steps(tmp_path, parts, settings)

    assert (times <= arrivals).all()
    assert np.quantile(arrivals - times, 0.999) == pytest.approx(interval, rel=0.1)
    assert start_time == pytest.approx(HISTORY_END - 9 * DAY, abs=interval + 300)


@pytest.mark.parametrize(
    ("day_count", "archived_day_count", "expected"),
    [(100, 100, 10), (10, 10, 7), (10, 9.5, 7), (7, 7, 6), (7, 6.75, 6.75), (7, 3, 6), (2, 2, 1.5)],
)
def test_baseline_has_a_week_if_the_files_allow(tmp_path, day_count, archived_day_count, expected):
    rows = create_transfers(day_count, rows_per_slot=8)
    is_later = is_in_hours(24 * (archived_day_count - day_count), 0)
    parts = [rows.remove(is_later), *split_by_period(rows.filter(is_later), 2 * HOUR)]

    *_, start_time = plan_steps(tmp_path, parts)

    assert (start_time - HISTORY_END) / DAY + day_count == pytest.approx(expected, abs=0.09)


def test_late_and_future_dated_rows_arrive_with_their_part(tmp_path):
    offsets = pl.col("transfer_id").mod(50).replace_strict({0: -DAY, 1: 30 * DAY}, default=0)
    parts = split_by_period(TRANSFERS, 6 * HOUR)
    parts = [part.with_columns(pl.col("timestamp") + offsets) for part in parts]

    times, arrivals, _ = plan_steps(tmp_path, parts)

    assert np.mean(arrivals - times >= DAY) == pytest.approx(0.02, abs=0.003)
    assert np.mean(times - arrivals > DAY) == pytest.approx(0.02, abs=0.003)
    assert arrivals.max() <= HISTORY_END


def test_future_dated_rows_and_placeholders_of_an_archive_add_no_steps(tmp_path):
    outliers = {0: 0, 1: HISTORY_END + 400 * DAY + 1, 2: None}
    times = pl.col("transfer_id").mod(200).replace_strict(outliers, default=pl.col("timestamp"))

    _, arrivals, start_time = plan_steps(tmp_path, [TRANSFERS.with_columns(timestamp=times)])

    assert (start_time, arrivals.max()) == pytest.approx(
        (HISTORY_END - 9 * DAY, HISTORY_END), abs=HOUR
    )


@pytest.mark.parametrize(("period", "delivery_count"), [(None, 1), (6 * HOUR, 4)])
def test_parts_with_one_date_are_spread_over_its_day(tmp_path, period, delivery_count):
    parts = split_by_period(TRANSFERS, period) if period else [TRANSFERS]
    parts = [part.with_columns(pl.col("timestamp") // DAY * DAY) for part in parts]

    times, arrivals, _ = plan_steps(tmp_path, parts)

    delays = np.unique((arrivals - times)[times == np.median(times)])
    assert delays.tolist() == [DAY * n // delivery_count for n in range(1, delivery_count + 1)]
