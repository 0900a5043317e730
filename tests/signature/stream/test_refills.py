"""Trust follows the rows that are added to a closed drop that only reconciliation showed."""

import polars as pl
import pytest

from fedspectra.protocol.evidence import Evidence, Interval, Score
from tests.support.signature.stream import running_bank
from tests.support.signature.stream.corrections import replace_parts
from tests.support.signature.stream.feeds import HISTORY_END
from tests.support.signature.stream.running_bank import DAY, RunningBank, sample_share

FAULTY_STEPS = range(3, 39)
DROP_RATE = 0.1


@pytest.fixture
def bank(tmp_path, monkeypatch, request):
    return run_drop(tmp_path, monkeypatch, getattr(request, "param", None))


def run_drop(directory, monkeypatch, change_parts=None, deliver=None, rates=(DROP_RATE, DROP_RATE)):
    """Return a bank with a closed drop of `DROP_RATE`, from scores of `missing_rows`.

    `change_parts(bank)` runs before the incident closes. `deliver` is that of `run_steps`.
    `rates` has the true rate and the reported one.
    """
    create_contribution, scores = running_bank.create_contribution, {}

    def add_reconciliation(name, evidence, **fields):
        if name == "0":
            evidence = evidence | scores
        return create_contribution(name, evidence=evidence, **fields)

    monkeypatch.setattr(running_bank, "create_contribution", add_reconciliation)
    bank = RunningBank(directory, history_days=2, rows_per_slot=60)
    for step in range(1, FAULTY_STEPS.stop + 8):
        rate, end = rates[0] * (step in FAULTY_STEPS), HISTORY_END + 300 * step
        interval = Interval(
            token=str(end),
            snapshot=1,
            start_time=end - 300,
            end_time=end,
            scores={"missing_rows": Score(9.0 * bool(rate), 0.01, rates[1] * bool(rate))},
        )
        scores["reconciliation"] = Evidence(intervals=(interval,))
        bank.run_steps(1, lambda rows, rate=rate: sample_share(rows, 1 - rate), deliver)
        if change_parts and step == FAULTY_STEPS[-1]:
            change_parts(bank)
    (incident,) = bank.entry.incidents
    assert not incident.is_open and [*incident.evidence] == ["missing_rows"]
    assert change_parts or deliver or bank.entry.trust < 0.95
    return bank


def test_trust_follows_the_replaced_parts_across_restarts(bank):
    replace_parts(bank, FAULTY_STEPS[::2])
    (correction,) = bank.run_steps(1)[-1].feed.corrections
    assert 0.4 <= correction.remaining_share <= 0.6
    bank.restart("graphs")
    replace_parts(bank, FAULTY_STEPS)
    assert bank.run_steps(2)[-1].trust > 0.98


def test_drop_whose_rate_was_overestimated_is_corrected_by_all_its_rows(tmp_path, monkeypatch):
    bank = run_drop(tmp_path, monkeypatch, rates=(0.25, 0.35))
    replace_parts(bank, FAULTY_STEPS)
    assert bank.run_steps(2)[-1].trust == 1


def test_short_drop_that_is_replaced_at_once_is_corrected(tmp_path, monkeypatch):
    steps = range(3, 13)
    monkeypatch.setitem(globals(), "FAULTY_STEPS", steps)
    bank = run_drop(tmp_path, monkeypatch, lambda bank: replace_parts(bank, steps))
    assert bank.run_steps(2)[-1].trust == 1


def test_appended_rows_restore_trust_until_they_are_deleted(bank):
    rows = pl.concat(map(bank.get_rows, FAULTY_STEPS))
    delivered = sample_share(rows, 1 - DROP_RATE)
    bank.append_part("refill", rows.join(delivered, rows.columns, how="anti"))
    assert bank.run_steps(2)[-1].trust > 0.98
    bank.append_part("refill", rows.clear())
    assert bank.run_steps(1)[-1].incidents[0].remaining_share == 1


def test_moved_and_copied_parts_are_no_correction(bank):
    (bank.parts / "part-10.parquet").rename(bank.parts / "moved.parquet")
    for step in FAULTY_STEPS[10:]:
        rows = pl.read_parquet(bank.parts / f"part-{step}.parquet")
        bank.write_part(f"part-{step}", pl.concat([rows, rows.head(10)]))
    bank.poll()
    assert bank.run_steps(12)[-1].feed.corrections == ()


def replace_all_parts(bank):
    replace_parts(bank, FAULTY_STEPS)


def replace_parts_around_restart(bank):
    replace_parts(bank, FAULTY_STEPS[::2])
    bank.restart()
    replace_all_parts(bank)


def append_missing_rows(bank):
    rows = pl.concat(map(bank.get_rows, FAULTY_STEPS))
    bank.append_part("refill", rows.join(sample_share(rows, 1 - DROP_RATE), rows.columns, "anti"))


def replace_and_revert_parts(bank):
    replace_all_parts(bank)
    for step in FAULTY_STEPS:
        bank.write_part(f"part-{step}", sample_share(bank.get_rows(step), 1 - DROP_RATE))
    bank.poll()


def move_part(bank):
    (bank.parts / "part-10.parquet").rename(bank.parts / "moved.parquet")
    bank.poll()


@pytest.mark.parametrize("bank", [replace_and_revert_parts, move_part], indirect=True)
def test_change_without_added_rows_before_the_incident_closes_is_no_correction(bank):
    assert bank.run_steps(2)[-1].feed.corrections == ()


@pytest.mark.parametrize("bank", [replace_all_parts, replace_parts_around_restart], indirect=True)
def test_parts_that_are_replaced_before_the_incident_closes_restore_trust(bank):
    assert bank.run_steps(2)[-1].trust > 0.98


def test_rows_that_are_appended_before_the_incident_closes_restore_trust(tmp_path, monkeypatch):
    bank = run_drop(tmp_path, monkeypatch, append_missing_rows)
    assert bank.run_steps(2)[-1].trust > 0.98


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_second_file_of_each_hourly_export_is_no_correction(tmp_path, monkeypatch, is_rewritten):
    pending, files = [], {}

    def deliver_export(bank, rows):
        pending.append(rows)
        if (bank.step - FAULTY_STEPS[-1]) % 12:
            return
        rows = pl.concat(pending)
        pending.clear()
        is_second = pl.col("amount").hash(2) % 100 < 15
        for kind, selected in (
            ("first", rows.filter(~is_second)),
            ("second", rows.filter(is_second)),
        ):
            name = kind if is_rewritten else f"{kind}-{bank.step}"
            files[name] = pl.concat([files.get(name, rows.clear()), selected])
            bank.append_part(name, files[name])

    bank = run_drop(tmp_path, monkeypatch, deliver=deliver_export)
    bank.run_steps(4, deliver=deliver_export)
    (bank.parts / f"day-{HISTORY_END // DAY}.parquet").rename(bank.parts / "moved.parquet")
    bank.poll()
    assert bank.report.feed.corrections == ()


def test_parts_that_always_arrive_40_minutes_late_are_no_correction(tmp_path, monkeypatch):
    late_rows = {}

    def deliver_parts(bank, rows):
        is_late = pl.col("amount").hash(2) % 100 < 8
        late_rows[bank.step + 8] = rows.filter(is_late)
        bank.append_part(f"part-{bank.step}", rows.filter(~is_late))
        if bank.step in late_rows:
            bank.append_part(f"late-{bank.step}", late_rows[bank.step])

    bank = run_drop(tmp_path, monkeypatch, deliver=deliver_parts)
    assert bank.run_steps(8, deliver=deliver_parts)[-1].incidents[0].remaining_share == 1


LOST_PART = pytest.mark.xfail(
    reason="Only the window's rows show that a source is late", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    "lost_evidence", [None, "stream_state", pytest.param("part", marks=LOST_PART)]
)
def test_repeated_batch_of_a_late_source_is_no_correction(tmp_path, monkeypatch, lost_evidence):
    def deliver_parts(bank, rows):
        if bank.step == 1:
            history = bank.get_rows(0).filter(pl.col("timestamp") > HISTORY_END - 3 * 3600)
            batch = sample_share(history, DROP_RATE).with_columns(pl.col("amount") + 0.01)
            bank.append_part("late", batch)
            if lost_evidence == "part":
                bank.append_part("late", batch.clear())
            elif lost_evidence == "stream_state":
                bank.restart("stream")
        bank.append_part(f"part-{bank.step}", rows)

    bank = run_drop(tmp_path, monkeypatch, append_missing_rows, deliver_parts)
    assert bank.run_steps(2)[-1].feed.corrections == ()


def append_and_remove_missing_rows(bank):
    append_missing_rows(bank)
    bank.append_part("refill", bank.get_rows(1).clear())


@pytest.mark.parametrize("bank", [append_and_remove_missing_rows], indirect=True)
def test_appended_refill_that_is_removed_again_is_no_correction(bank):
    assert bank.run_steps(2)[-1].feed.corrections == ()


def test_parts_that_are_appended_separately_to_an_open_drop_restore_trust(tmp_path, monkeypatch):
    def append_missing_parts(bank):
        for step in FAULTY_STEPS:
            rows = bank.get_rows(step)
            delivered = sample_share(rows, 1 - DROP_RATE)
            bank.append_part(f"refill-{step}", rows.join(delivered, rows.columns, "anti"))

    bank = run_drop(tmp_path, monkeypatch, append_missing_parts)
    assert bank.run_steps(2)[-1].trust > 0.98


@pytest.mark.xfail(
    reason="A late source's rows in a closed drop's period equal its missing rows",
    raises=AssertionError,
    strict=True,
)
def test_batch_of_a_late_source_after_the_incident_is_no_correction(bank):
    rows = pl.concat([bank.get_rows(step) for step in FAULTY_STEPS])
    bank.append_part("late", sample_share(rows, DROP_RATE).with_columns(pl.col("amount") * 1.37))
    assert bank.run_steps(2)[-1].feed.corrections == ()


@pytest.mark.parametrize("hours", [1, 3])
def test_refill_after_a_deleted_one_in_the_wrong_time_zone_restores_trust(
    tmp_path, monkeypatch, hours
):
    def change_parts(bank):
        rows = pl.concat(map(bank.get_rows, FAULTY_STEPS))
        rows = rows.join(sample_share(rows, 1 - DROP_RATE), rows.columns, "anti")
        bank.append_part("mistaken", rows.with_columns(pl.col("timestamp") - 3600 * hours))
        bank.append_part("mistaken", rows.clear())
        append_missing_rows(bank)

    bank = run_drop(tmp_path, monkeypatch, change_parts)
    assert bank.run_steps(2)[-1].trust > 0.98
