from dataclasses import replace

import polars as pl
import pytest

from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import generate_consortium
from fedspectra.simulation.generation.settings import STREAM_DEFAULTS


def generate_stream(**settings):
    defaults = {
        "bank_count": 4,
        "min_account_count": 2000,
        "size_ratio": 2,
        "event_share": 0,
        "faults": FaultSettings(corrupted_share=0),
    }
    return list(generate_consortium(replace(STREAM_DEFAULTS, **defaults | settings)))


def concatenate_transfers(bank):
    return pl.concat(snapshot.transfers for snapshot in bank.snapshots)


def test_parts_cover_five_minutes_and_share_the_accounts_table():
    first, *parts = generate_stream(seed=1)[0].snapshots
    assert sum(part.transfers.height for part in parts) > 100
    for index, part in enumerate(parts, start=1):
        assert part.is_append and part.accounts is first.accounts
        assert part.due_at == first.due_at + 300 * index
        assert (part.transfers["timestamp"] < part.due_at).all()


def test_fraud_label_arrives_once_and_closes_the_account():
    for bank in generate_stream(step_share=1 / 28, snapshot_count=30):
        first, last = bank.snapshots[0], bank.snapshots[-1]
        fraud = bank.labels.filter(label=1)
        delivered = [first.accounts.filter(label=1).select("account_id", "label", "labelled_at")]
        for snapshot in bank.snapshots:
            assert snapshot.accounts.filter(label=1)["labelled_at"].max() < snapshot.due_at
            if snapshot.labels is not None:
                assert snapshot.labels["labelled_at"].max() < snapshot.due_at
                delivered.append(snapshot.labels)
        expected = fraud.filter(~pl.col("withheld"))["account_id"]
        assert sorted(pl.concat(delivered)["account_id"]) == sorted(expected)
        assert fraud.filter("withheld")["labelled_at"].min() >= last.due_at
        sent = concatenate_transfers(bank).join(fraud, left_on="src", right_on="account_id")
        assert (sent["timestamp"] < sent["labelled_at"]).all()
        assert 0 < sent["src"].n_unique() < 0.9 * fraud.height


def test_new_pattern_starts_at_few_banks():
    banks = generate_stream(step_share=0.25, snapshot_count=5, min_account_count=8000)
    first_count, *other_counts = (bank.labels["has_new_pattern"].sum() for bank in banks)
    assert first_count > 2 * max(other_counts)


@pytest.mark.parametrize("messiness", [0, 1])
def test_records_of_a_payment_differ_with_the_messiness(messiness):
    debits, credits = (
        concatenate_transfers(bank).filter(src_bank="bank-000", dst_bank="bank-001")
        for bank in generate_stream(bank_count=2, messiness=messiness)
    )
    matched = debits.join(credits, on=["end_to_end_id", "src", "dst", "channel"])
    assert matched.height > 0.5 * debits.height
    assert (matched.height == debits.height == credits.height) == (messiness == 0)


def test_every_fault_mode_applies_to_tiny_parts():
    banks = generate_stream(bank_count=24, faults=FaultSettings(corrupted_share=1, rates=(0.5,)))
    for bank in banks:
        assert all(snapshot.is_append for snapshot in bank.snapshots[1:])
        assert any(not each.transfers.equals(each.clean_transfers) for each in bank.snapshots[1:])
