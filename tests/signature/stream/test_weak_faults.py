"""Faults that one slot does not show, and healthy counter ids that resemble them."""

from dataclasses import replace

import polars as pl
import pytest

from benchmarks.stream_detection.replay import report_feed
from tests.support.detection.streams import STEP, replay_rows
from tests.support.signature.stream.feeds import ACCOUNT_COUNT, HISTORY_END, create_feed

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


def test_one_copy_per_slot_is_flagged_within_five_slots():
    settings = {"rows_per_slot": 7, "step_count": 24}
    rows = create_feed(**settings).transfers
    copies = rows.filter((STEP >= 6) & (ROW_NUMBER % 8 == 0))
    assert replay_rows(pl.concat([rows, copies]), **settings).flags[10]


def test_phantoms_of_a_tenth_between_own_accounts_are_flagged():
    rows, is_internal = create_feed().transfers, ROW_NUMBER % 6 == 0
    rows = rows.with_columns(
        pl.when(is_internal).then(pl.col("src", "dst") % 10_000).otherwise(pl.col("src", "dst"))
    )
    assert not replay_rows(rows).incidents
    phantoms = rows.filter((STEP >= 6) & (ROW_NUMBER % 10 == 1)).with_columns(
        src=(ROW_NUMBER.hash(1) % ACCOUNT_COUNT).cast(pl.Int64),
        dst=(ROW_NUMBER.hash(2) % ACCOUNT_COUNT).cast(pl.Int64),
    )
    run = replay_rows(pl.concat([rows, phantoms]))
    assert list_evidence(run)[0] == "internal_pairs" and run.flags[18]
    lacks_interbank_rows = STEP.is_between(10, 40) & (pl.max_horizontal("src", "dst") >= 10_000)
    assert "internal_pairs" not in list_evidence(replay_rows(rows.filter(~lacks_interbank_rows)))


def test_truncated_counter_is_flagged_where_credits_have_the_time_of_the_payer():
    rows = create_feed(rows_per_slot=300).transfers.with_columns(transfer_id=ROW_NUMBER)
    rows = rows.with_columns(pl.col("timestamp") - 6 * 3600 * (ROW_NUMBER % 5 == 0))
    assert not replay_rows(rows, rows_per_slot=300).incidents
    is_kept = (STEP < 6) | (pl.int_range(pl.len()) < 0.92 * pl.len()).over(STEP)
    assert "id_gaps" in list_evidence(replay_rows(rows.filter(is_kept), rows_per_slot=300))


def test_ids_that_arrive_hours_late_with_dates_only_leave_no_gaps():
    settings = {"step_count": 150, "rows_per_slot": 200, "history_days": 2}
    rows = create_feed(**settings).transfers.with_columns(
        pl.col("timestamp") // 86_400 * 86_400, transfer_id=ROW_NUMBER
    )
    delay = (ROW_NUMBER.hash(1) % 250 == 0) * (ROW_NUMBER.hash(2) % 120).cast(pl.Int32)
    rows = rows.with_columns(STEP + delay * (STEP > 0)).filter(STEP <= 150)
    assert not replay_rows(rows, **settings).incidents


def test_backlog_that_began_in_the_history_is_no_drop():
    rows, slot = create_feed().transfers, (pl.col("timestamp") - HISTORY_END) // 300
    drain_step = (11 + (slot + 90) // 2).cast(pl.Int32)
    step = pl.when(slot.is_between(-90, 9)).then(drain_step).otherwise(STEP)
    batch = create_feed(3, history_days=0, rows_per_slot=1000).transfers.filter(STEP == 30)
    assert not replay_rows(pl.concat([rows.with_columns(step=step), batch])).incidents


def test_monday_after_a_history_of_three_days_has_no_unknown_pairs():
    feed, days = create_feed(step_count=288, history_days=3), 3 * 86_400
    rows = feed.transfers.with_columns(pl.col("timestamp") - days + 43_200)  # From Sunday 21:00.
    is_business = ((pl.col("timestamp") // 86_400 + 3) % 7 < 5) & (ROW_NUMBER % 3 == 0)
    is_business &= (pl.col("src") < ACCOUNT_COUNT) & (STEP > 0)
    supplier = (10_000 + ROW_NUMBER.hash(1) % 2000).cast(pl.Int64)
    rows = rows.with_columns(dst=pl.when(is_business).then(supplier).otherwise("dst"))
    feed = replace(feed, transfers=rows, start_time=feed.start_time - days + 43_200)
    assert not report_feed(feed).incidents


def test_single_missing_ids_of_an_exact_counter_are_flagged_within_six():
    settings = {"rows_per_slot": 7, "step_count": 36}
    rows = create_feed(**settings).transfers.with_columns(transfer_id=ROW_NUMBER)
    lost_ids = rows.filter(STEP >= 6)["transfer_id"][: 6 * 14 : 14]
    run = replay_rows(rows.filter(~pl.col("transfer_id").is_in(lost_ids.implode())), **settings)
    assert list_evidence(run) == ["id_gaps"]


def test_sparse_rows_after_a_batch_at_a_small_bank_are_no_time_gap():
    settings = {"rows_per_slot": 2, "step_count": 48, "history_days": 7}
    rows, others = create_feed(**settings).transfers, create_feed(3).transfers
    batch = others.filter(step=10).head(45).with_columns(timestamp=HISTORY_END + 2700 + ROW_NUMBER)
    pairs = others.filter(STEP.is_between(11, 14)).group_by(STEP, maintain_order=True).head(2)
    pairs = pairs.with_columns(timestamp=HISTORY_END + 300 * STEP - 8 + ROW_NUMBER % 2 * 4)
    rows = pl.concat([rows.filter(~STEP.is_between(10, 14)), batch, pairs], how="diagonal_relaxed")
    assert not replay_rows(rows, **settings).incidents


def test_new_pairs_at_the_end_of_the_history_need_confirmation_by_live_rows():
    rows, time = create_feed().transfers, pl.col("timestamp")

    def change_payees(end_time):
        is_changed = time.is_between(HISTORY_END - 5400, end_time)
        return rows.with_columns(pl.when(is_changed).then(pl.col("dst") ^ 7).otherwise("dst"))

    assert not replay_rows(change_payees(HISTORY_END - 1800)).incidents
    assert replay_rows(change_payees(HISTORY_END + 7200)).flags[2]
