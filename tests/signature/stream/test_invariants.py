"""What no business produces: old rows under a new timestamp, foreign rows, and full pages."""

from dataclasses import replace

import msgspec
import polars as pl
import pytest

from benchmarks.stream_detection.replay import report_feed
from fedspectra.detection.stream_statistics import STREAM_STATISTICS
from fedspectra.protocol.evidence import Evidence
from fedspectra.signature.stream.measures import STATISTICS
from tests.support.signature.stream.feeds import HISTORY_END, create_feed
from tests.support.signature.stream.running_bank import DST, SRC, STEP, TIME, sample_share


def list_incidents(rows, added):
    """Return the kind, evidence and state of the incidents of `rows` with `added` in 2 hours."""
    rows = pl.concat([rows, added.filter(STEP.is_between(10, 33))]).sort(STEP, TIME)
    run = report_feed(replace(create_feed(), transfers=rows))
    return [(each.kind, [*each.evidence], each.is_open) for each in run.incidents.values()]


def test_each_declared_statistic_has_one_measure():
    assert STATISTICS == STREAM_STATISTICS


@pytest.mark.parametrize("hour_count", [2, 24])
@pytest.mark.parametrize(
    ("column", "name"), [("transfer_id", "repeated_ids"), ("end_to_end_id", "repeated_references")]
)
def test_old_rows_with_a_new_timestamp_are_duplicates_only_by_an_id(column, name, hour_count):
    ids = (pl.struct(TIME, "amount", SRC).hash() // 4).alias(column)
    rows = create_feed().transfers.with_columns(ids)
    copies = sample_share(rows, 0.1).with_columns(TIME + 3600 * hour_count)
    copies = copies.with_columns(step=((TIME - HISTORY_END) // 300 + 1).cast(pl.Int32))
    assert list_incidents(rows, copies) == [("duplicate", [name], False)]
    assert list_incidents(rows, copies.with_columns(ids)) == []


def test_rows_without_an_account_of_the_bank_are_phantoms():
    rows = create_feed().transfers
    added = sample_share(rows, 0.15).with_columns(SRC + 50_000, DST + 50_000)
    assert list_incidents(rows, added) == [("phantom", ["foreign_rows"], False)]


@pytest.mark.parametrize("row_count", [399, 400])
def test_one_gap_is_an_incident_only_after_a_full_page(row_count):
    feed = create_feed(step_count=24, history_days=2, rows_per_slot=370)
    rows = feed.transfers.filter((STEP != 10) | (pl.int_range(pl.len()).over(STEP) < row_count))
    run = report_feed(replace(feed, transfers=rows))
    assert [each.opened_version for each in run.incidents.values()] == [11] * (row_count == 400)


@pytest.mark.parametrize(
    "columns", [{"dst": DST.shift(1, fill_value=10_000)}, {"src": DST, "dst": SRC}]
)
def test_second_leg_of_three_percent_of_the_payments_is_a_phantom(columns):
    rows = create_feed().transfers
    added = sample_share(rows.filter(SRC < 10_000), 0.05).with_columns(**columns)
    assert list_incidents(rows, added) == [("phantom", ["repeated_legs"], False)]


def test_full_pages_without_a_baseline_give_no_score_with_an_undefined_rate():
    feed = create_feed(step_count=24, history_days=1, rows_per_slot=370)
    rows = feed.transfers.filter(TIME > HISTORY_END - 43_200)
    rows = rows.filter((STEP < 10) | (pl.int_range(pl.len()).over(STEP) < 300))
    run = report_feed(replace(feed, transfers=rows))
    intervals = [i for each in run.contributions[1:] for i in each.evidence["stream"].intervals]
    assert all(score.rate >= 0 for each in intervals for score in each.scores.values())


def test_full_pages_that_began_in_the_history_give_valid_scores():
    feed = create_feed(step_count=24, history_days=2, rows_per_slot=370)
    page_size = pl.when(STEP > 0).then(500).otherwise(100)
    rows = feed.transfers.filter(pl.int_range(pl.len()).over(TIME // 300) < page_size)
    run = report_feed(replace(feed, transfers=rows))
    assert run.flags[-1]
    for contribution in run.contributions:
        msgspec.msgpack.decode(
            msgspec.msgpack.encode(contribution.evidence), type=dict[str, Evidence]
        )
