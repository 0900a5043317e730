"""Future-dated rows are tested for copies and unknown pairs when they are delivered."""

import polars as pl
import pytest

from tests.support.signature.stream.clock_limits import mark_open_bug
from tests.support.signature.stream.feeds import HISTORY_END
from tests.support.signature.stream.running_bank import (
    DAY,
    DST,
    SRC,
    TIME,
    RunningBank,
    sample_share,
)


def create_phantoms(rows):
    return sample_share(rows, 0.6).with_columns(DST ^ 7, TIME + 30 * DAY)


def create_copies(rows):
    return pl.concat([sample_share(rows, 0.3).with_columns(TIME + DAY)] * 2)


@pytest.mark.parametrize("is_separate", [False, True])
@pytest.mark.parametrize(
    ("create_rows", "kind"), [(create_phantoms, "phantom"), (create_copies, "duplicate")]
)
def test_faulty_future_rows_are_one_incident(tmp_path, create_rows, kind, is_separate):
    def deliver(bank, rows):
        bank.write_part(f"future-{bank.step}", create_rows(rows))
        if is_separate:
            bank.poll()
        bank.append_part(f"part-{bank.step}", rows)

    bank = RunningBank(tmp_path)
    bank.run_steps(6)
    assert all(entry.flagged for entry in bank.run_steps(24, deliver=deliver)[12:])
    bank.run_steps(20)
    assert bank.describe_incidents() == [(kind, False)]


def test_instalments_between_known_pairs_are_no_incident(tmp_path):
    def add_instalments(rows):
        first = sample_share(rows, 0.1)
        return pl.concat([rows, *(first.with_columns(TIME + 30 * DAY * n) for n in range(1, 7))])

    bank = RunningBank(tmp_path)
    bank.run_steps(30, add_instalments)
    assert bank.describe_incidents() == []


def test_routine_scheduled_payments_to_new_payees_are_no_incident(tmp_path):
    def add_scheduled_rows(rows):
        return pl.concat([rows, sample_share(rows, 0.4).with_columns(DST + 50_000, TIME + DAY)])

    def prepare_history(rows):
        return pl.concat([rows, add_scheduled_rows(rows.tail(1000)).slice(1000)])

    bank = RunningBank(tmp_path, prepare_history=prepare_history)
    bank.run_steps(30, add_scheduled_rows)
    assert bank.describe_incidents() == []


@pytest.mark.parametrize("is_sorted", [False, True])
@pytest.mark.parametrize("day_count", [1, 3])
def test_scheduled_payments_that_are_not_pending_at_the_fit_are_no_incident(
    tmp_path, day_count, is_sorted
):
    def add_scheduled_rows(rows):
        is_due = (TIME % DAY).is_between(9 * 3600, 17 * 3600)
        is_due &= (HISTORY_END // DAY - TIME // DAY) % day_count == 0
        scheduled = sample_share(rows.filter(is_due), 0.3).with_columns(
            DST + 50_000 + TIME % 10_000,
            timestamp=(TIME // DAY + day_count) * DAY + 5 * 3600 + TIME % 7200,
            created_at=TIME,
        )
        rows = pl.concat([rows.with_columns(created_at=TIME), scheduled])
        return rows.sort("timestamp" if is_sorted else "created_at").drop("created_at")

    bank = RunningBank(tmp_path, prepare_history=add_scheduled_rows, history_days=4)
    bank.run_steps(30, add_scheduled_rows)
    assert bank.describe_incidents() == []


@mark_open_bug("Scheduled payments to new payees that no window had equal future-dated phantoms")
def test_first_scheduled_payments_to_new_payees_are_no_incident(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(6)
    bank.run_steps(24, lambda rows: pl.concat([rows, create_phantoms(rows)]))
    assert bank.describe_incidents() == []


def test_large_batch_with_a_later_value_date_does_not_advance_the_feed(tmp_path):
    def add_batch(rows):
        debits = rows.filter(SRC % 2 == 0).with_columns(TIME + 3 * 3600)
        copies = [debits.with_columns(TIME + 90 * n, pl.col("amount") + n) for n in range(1, 41)]
        return pl.concat([rows, *copies])

    bank = RunningBank(tmp_path)
    bank.run_steps(6)
    bank.run_steps(1, add_batch)
    bank.run_steps(12)
    assert bank.describe_incidents() == []


def test_late_posting_with_rows_that_are_slightly_ahead_does_not_advance_the_feed(tmp_path):
    def add_posting(rows):
        debits = rows.filter(SRC % 2 == 0)
        offsets = [*range(150, 600, 50), *range(-DAY, -3600, 2000)]
        copies = [debits.with_columns(TIME + n, pl.col("amount") + abs(n)) for n in offsets]
        return pl.concat([rows, *copies])

    bank = RunningBank(tmp_path)
    bank.run_steps(6)
    for _ in range(6):
        (entry,) = bank.run_steps(1, add_posting)
        assert entry.feed.latest_time == bank.time
    bank.run_steps(12)
    assert bank.describe_incidents() == []
