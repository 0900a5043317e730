"""With dates only, trust follows the faulty rows, although an incident's times are midnights."""

import polars as pl
import pytest

from tests.signature.stream.feeds import HISTORY_END
from tests.signature.stream.running_bank import DAY, FAULTS, RunningBank
from tests.signature.stream.test_corrections import FAULTY_STEPS, replace_parts, run_fault


@pytest.mark.parametrize("fault", ["amount_scale", "swapped"])
def test_fault_within_one_date_lowers_trust_until_its_parts_are_replaced(tmp_path, fault):
    bank = run_fault(tmp_path, fault, has_dates=True)
    before = bank.run_steps(20)[-1]
    assert not before.flagged and 0.6 < before.trust < 0.85
    (bank.parts / "part-10.parquet").rename(bank.parts / "moved.parquet")
    bank.poll()
    assert bank.run_steps(1)[-1].trust < before.trust + 0.01
    (bank.parts / "moved.parquet").unlink()
    replace_parts(bank, FAULTY_STEPS)
    assert bank.run_steps(2)[-1].trust > 0.92


def test_short_fault_across_midnight_does_not_count_as_a_day(tmp_path):
    step_count = (DAY - HISTORY_END % DAY) // 300
    bank = RunningBank(tmp_path, has_dates=True, step_count=step_count + 36, rows_per_slot=300)
    bank.run_steps(step_count - 12, deliver=write_part, has_rounds=False)
    bank.poll()
    bank.run_steps(8)
    assert bank.run_steps(9, "amount_scale")[-1].flagged
    (incident,) = (entry := bank.run_steps(24)[-1]).incidents
    assert incident.ended_at - incident.started_at == DAY and 0.85 < entry.trust < 0.97


def write_part(bank, rows):
    bank.write_part(f"part-{bank.step}", rows)


@pytest.mark.xfail(
    reason="Dated parts of 15 minutes: one can count as a single, surging slot",
    raises=AssertionError,
    strict=True,
)
def test_fault_in_parts_of_15_minutes_lowers_trust_as_in_parts_of_5(tmp_path):
    bank = RunningBank(tmp_path, has_dates=True)
    for step in range(3, 97, 3):
        rows = pl.concat(bank.get_rows(step - age) for age in (2, 1, 0))
        bank.step = step
        bank.append_part(f"part-{step}", FAULTS["amount_scale"](rows) if 6 < step <= 30 else rows)
        bank.run_round()
    assert bank.describe_incidents() == [("amount_scale", False)] and bank.entry.trust < 0.85
