"""Trust follows the rows that are added to a closed drop that only reconciliation showed."""

import polars as pl
import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from tests.signature.stream import running_bank
from tests.signature.stream.feeds import HISTORY_END
from tests.signature.stream.running_bank import RunningBank, sample_share
from tests.signature.stream.test_corrections import replace_parts

FAULTY_STEPS = range(3, 39)
DROP_RATE = 0.1


@pytest.fixture
def bank(tmp_path, monkeypatch, request):
    """Return a bank with a closed drop of `DROP_RATE`, from scores of `missing_rows`.

    With a true `request.param`, its parts were replaced before the incident closed.
    """
    is_replaced = getattr(request, "param", False)
    create_contribution, scores = running_bank.create_contribution, {}

    def add_reconciliation(name, evidence, **fields):
        if name == "0":
            evidence = evidence | scores
        return create_contribution(name, evidence=evidence, **fields)

    monkeypatch.setattr(running_bank, "create_contribution", add_reconciliation)
    bank = RunningBank(tmp_path, history_days=2, rows_per_slot=60)
    for step in range(1, FAULTY_STEPS.stop + 8):
        rate, end = DROP_RATE * (step in FAULTY_STEPS), HISTORY_END + 300 * step
        interval = Interval(
            token=str(end),
            snapshot=1,
            start_time=end - 300,
            end_time=end,
            scores={"missing_rows": Score(9.0 * bool(rate), 0.01, rate)},
        )
        scores["reconciliation"] = Evidence(intervals=(interval,))
        bank.run_steps(1, lambda rows, rate=rate: sample_share(rows, 1 - rate))
        if is_replaced and step == FAULTY_STEPS[-1]:
            replace_parts(bank, FAULTY_STEPS)
    (incident,) = bank.entry.incidents
    assert not incident.is_open and [*incident.evidence] == ["missing_rows"]
    assert is_replaced or bank.entry.trust < 0.95
    return bank


def test_trust_follows_the_replaced_parts_across_restarts(bank):
    replace_parts(bank, FAULTY_STEPS[::2])
    (correction,) = bank.run_steps(1)[-1].feed.corrections
    assert 0.4 <= correction.remaining_share <= 0.6
    bank.restart("graphs")
    replace_parts(bank, FAULTY_STEPS)
    assert bank.run_steps(2)[-1].trust > 0.98


def test_appended_rows_restore_trust_until_they_are_deleted(bank):
    rows = pl.concat(map(bank.get_rows, FAULTY_STEPS))
    delivered = sample_share(rows, 1 - DROP_RATE)
    bank.append_part("refill", rows.join(delivered, rows.columns, how="anti"))
    assert bank.run_steps(2)[-1].trust > 0.98
    bank.append_part("refill", rows.clear())
    assert bank.run_steps(1)[-1].feed.corrections == ()


def test_moved_and_copied_parts_are_no_correction(bank):
    (bank.parts / "part-10.parquet").rename(bank.parts / "moved.parquet")
    for step in FAULTY_STEPS[10:]:
        rows = pl.read_parquet(bank.parts / f"part-{step}.parquet")
        bank.write_part(f"part-{step}", pl.concat([rows, rows.head(10)]))
    bank.poll()
    assert bank.run_steps(12)[-1].feed.corrections == ()


@pytest.mark.xfail(
    reason="Refill before the incident closes: the period's rows are counted only then",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize("bank", [True], indirect=True)
def test_parts_that_are_replaced_before_the_incident_closes_restore_trust(bank):
    assert bank.run_steps(2)[-1].trust > 0.98
