"""Faults that one slot does not show, and healthy counter ids that resemble them."""

import polars as pl
import pytest

from tests.support.detection.streams import STEP, replay_rows
from tests.support.signature.stream.feeds import create_feed

ROW_NUMBER = pl.int_range(1, pl.len() + 1)


def list_evidence(run):
    return [name for incident in run.incidents.values() for name in incident.evidence]


@pytest.mark.parametrize("max_id_delay", [0, 900])
def test_drop_of_three_percent_of_counter_ids_is_flagged(max_id_delay):
    posting_time = pl.col("timestamp") + (ROW_NUMBER.hash(2) % (max_id_delay + 1)).cast(pl.Int64)
    rows = create_feed().transfers.with_columns(
        transfer_id=posting_time.rank("ordinal").cast(pl.Int64)
    )
    assert not replay_rows(rows).incidents
    run = replay_rows(rows.filter((STEP < 6) | (ROW_NUMBER.hash(1) % 100 >= 3)))
    assert list_evidence(run) == ["id_gaps"] and run.flags[-1]


def test_sparse_counter_that_wraps_in_the_history_is_no_incident():
    increments = (1 + ROW_NUMBER.hash(1) % 5).cast(pl.Int64)
    rows = create_feed().transfers.with_columns(transfer_id=increments.cum_sum() % 100_000 + 1)
    assert not replay_rows(rows).incidents


def test_ids_that_interleave_a_backlog_with_live_rows_are_no_incident():
    delivery_step = pl.when(STEP.is_between(10, 21)).then(STEP + 12).otherwise(STEP)
    rows = create_feed().transfers.with_columns(step=delivery_step)
    order = pl.when(STEP > 0).then(pl.col("timestamp") % 300).otherwise("timestamp")
    assert not replay_rows(rows.sort(STEP, order).with_columns(transfer_id=ROW_NUMBER)).incidents


def test_copies_at_a_bank_with_a_row_per_slot_are_flagged():
    settings = {"rows_per_slot": 1, "step_count": 288, "history_days": 14}
    rows = create_feed(**settings).transfers
    assert not replay_rows(rows, **settings).incidents
    copies = rows.filter((STEP > 0) & (ROW_NUMBER % 4 == 0)).with_columns(pl.col("timestamp") + 9)
    assert list_evidence(replay_rows(pl.concat([rows, copies]), **settings)) == ["near_copies"]


def test_end_of_frequent_short_batches_on_a_quiet_day_is_no_drop():
    rows = create_feed(rows_per_slot=1200).transfers
    kept_percent = pl.when(STEP == 0).then(25).when((STEP < 40) & (STEP % 4 == 0)).then(100)
    rows = rows.filter(ROW_NUMBER.hash(1) % 100 < kept_percent.otherwise(15))
    rows = rows.filter((STEP > 0) | (pl.col("timestamp") < create_feed().start_time - 600))
    assert "thinning" not in list_evidence(replay_rows(rows, rows_per_slot=1200))
