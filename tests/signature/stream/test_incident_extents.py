"""An incident has the kind, the rate and the period of its own fault."""

import numpy as np
import polars as pl
import pytest

from fedspectra.signature.feed.schedule import FeedSchedule
from tests.support.signature.stream.corrections import FAULTY_STEPS, replace_parts, run_fault
from tests.support.signature.stream.feeds import HISTORY_END
from tests.support.signature.stream.running_bank import RunningBank, sample_share


def write_without_poll(bank, rows):
    bank.write_part(f"part-{bank.step:03}", rows)


def get_step(time):
    return (time - HISTORY_END) // 300


def test_fault_that_follows_an_intermittent_one_is_an_incident_of_its_own(tmp_path):
    bank = RunningBank(tmp_path)
    for healthy_count in (6, 18):
        bank.run_steps(healthy_count)
        bank.run_steps(6, "duplicate")
    bank.run_steps(26)
    incidents = bank.run_steps(20, "wrong_mapping")[-1].incidents
    assert [each.kind for each in incidents] == ["duplicate", "duplicate", "phantom"]
    assert [get_step(each.started_at) for each in incidents] == pytest.approx([6, 30, 62], abs=2)


def test_copies_at_the_start_of_a_backlog_end_there(tmp_path):
    bank = RunningBank(tmp_path)
    bank.run_steps(6)
    bank.run_steps(6, "duplicate", write_without_poll, has_rounds=False)
    bank.run_steps(60, deliver=write_without_poll, has_rounds=False)
    bank.restart()
    (incident,) = bank.run_steps(8)[-1].incidents
    assert get_step(incident.ended_at) == pytest.approx(12, abs=2)


def test_rate_of_phantoms_is_right_where_few_pairs_are_new(tmp_path):
    def keep_usual_pairs(rows):
        payment = pl.struct("timestamp", "amount")
        account, other = (payment.hash(2) % 3000, payment.hash(2) // 3000 % 50_000)
        partner = pl.when(payment.hash() % 100 >= 12).then(account).otherwise(other)
        return rows.with_columns(src=account.cast(pl.Int64), dst=10_000 + partner.cast(pl.Int64))

    def add_phantoms(rows):
        added = sample_share(rows := keep_usual_pairs(rows), 0.2)
        payees = np.random.default_rng(len(added)).permutation(added["dst"])
        return pl.concat([rows, added.with_columns(pl.col("amount") + 1, dst=payees)])

    bank = RunningBank(tmp_path, prepare_history=keep_usual_pairs, rows_per_slot=100)
    bank.run_steps(4, keep_usual_pairs)
    (incident,) = bank.run_steps(12, add_phantoms)[-1].incidents
    assert "dormant_pairs" in incident.evidence
    assert 0.1 <= incident.rate <= 0.4


def test_client_that_scores_only_the_corrected_rows_keeps_the_correction(tmp_path):
    bank = run_fault(tmp_path / "primary", "random_drop")
    bank.run_steps(20)
    replace_parts(bank, FAULTY_STEPS)
    (incident,) = bank.run_steps(2)[-1].incidents
    assert incident.remaining_share == 0
    standby = RunningBank(tmp_path / "standby")
    standby.run_steps(2)
    standby.run_steps(bank.step - 2, deliver=write_without_poll, has_rounds=False)
    standby.entry = bank.entry
    standby.restart()
    assert [each.remaining_share for each in standby.report.feed.corrections] == [0]


def test_new_accounts_table_moves_no_deadline_of_a_feed_without_an_append(tmp_path):
    bank = RunningBank(tmp_path, schedule=FeedSchedule(export_interval=300))
    expected = bank.report.feed.deadlines
    bank.step += 3
    pl.DataFrame({"account_id": range(3001)}).write_parquet(bank.accounts)
    bank.poll()
    assert bank.graphs.get_latest().account_count == 3001
    assert bank.report.feed.deadlines == expected
