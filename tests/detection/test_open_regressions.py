"""Open bugs of the stream detector. Each `reason` names one."""

import polars as pl
import pytest

from tests.signature.stream.running_bank import DAY, DST, FAULTS, TIME, RunningBank, sample_share


def deliver_periodically(step_count):
    """Return a `deliver` function that writes one part per `step_count` steps."""
    pending = []

    def deliver(bank, rows):
        pending.append(rows)
        if bank.step % step_count == 0:
            bank.append_part(f"part-{bank.step}", pl.concat(pending))
            pending.clear()

    return deliver


@pytest.mark.xfail(
    reason="detector3/repeated_full_export_flagged_as_stale: one short period starts a stream",
    raises=AssertionError,
    strict=True,
)
def test_daily_full_export_that_is_repeated_after_an_hour_is_no_incident(tmp_path):
    bank = RunningBank(tmp_path, prepare_history=lambda rows: rows, history_days=2)
    bank.run_steps(12, deliver=lambda *_: None)
    bank.append_part("history", pl.concat(map(bank.get_rows, range(13))))
    bank.run_steps(48, pl.DataFrame.clear)
    assert bank.describe_incidents() == []


@pytest.mark.xfail(
    reason="detector3/revised_timestamps_flagged_as_duplicates: a row repeats its former version",
    raises=AssertionError,
    strict=True,
)
def test_rewritten_part_with_revised_timestamps_is_no_incident(tmp_path):
    bank, booked_rows = RunningBank(tmp_path, history_days=2), []

    def rewrite_part(bank, rows):
        bank.append_part("today", pl.concat([*booked_rows, rows]))
        is_revised = pl.int_range(pl.len()) % 10 == 0
        booked_rows.append(rows.with_columns(TIME + 200 * is_revised))

    bank.run_steps(12, deliver=rewrite_part)
    assert bank.describe_incidents() == []


@pytest.mark.xfail(
    reason="detector3/future_dated_faulty_rows_escape: rows that wait are not tested",
    raises=AssertionError,
    strict=True,
)
def test_future_dated_phantom_rows_are_an_incident(tmp_path):
    def add_phantom_rows(rows):
        return pl.concat([rows, sample_share(rows, 0.6).with_columns(DST ^ 7, TIME + DAY)])

    bank = RunningBank(tmp_path, history_days=2)
    bank.run_steps(6)
    assert any(entry.flagged for entry in bank.run_steps(16, add_phantom_rows))


@pytest.mark.xfail(
    reason="detector3/backward_shift_of_long_exports_missed: only one delivery is late",
    raises=AssertionError,
    strict=True,
)
def test_backward_shift_of_two_export_periods_is_a_time_shift(tmp_path):
    bank, deliver = RunningBank(tmp_path, history_days=2), deliver_periodically(6)
    bank.run_steps(36, deliver=deliver)
    bank.run_steps(36, lambda rows: rows.with_columns(TIME - 3600), deliver)
    assert ("time_shift", True) in bank.describe_incidents()


@pytest.mark.xfail(
    reason="detector3/backward_shift_at_small_bank_missed: no delivery has 5 rows",
    raises=AssertionError,
    strict=True,
)
def test_backward_shift_at_a_small_bank_is_a_time_shift(tmp_path):
    bank = RunningBank(tmp_path, history_days=2, rows_per_slot=2)
    bank.run_steps(12)
    bank.run_steps(36, "shift_behind")
    assert ("time_shift", True) in bank.describe_incidents()


@pytest.mark.xfail(
    reason="detector3/duplicated_window_closes_incident: clean new slots end the incident",
    raises=AssertionError,
    strict=True,
)
def test_trust_stays_low_while_the_window_has_duplicated_history(tmp_path):
    bank = RunningBank(tmp_path, history_days=2)
    bank.run_steps(6)
    for path in bank.parts.iterdir():
        FAULTS["duplicate"](pl.read_parquet(path)).write_parquet(path)
    assert bank.run_steps(14)[-1].trust <= 0.5
