import polars as pl
import pytest
from polars.testing import assert_frame_equal

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium


def generate_banks(**settings):
    defaults = {"bank_count": 6, "min_account_count": 300, "size_ratio": 8}
    return list(generate_consortium(GenerationSettings(**defaults | settings)))


def concatenate_transfers(banks, field="transfers"):
    return pl.concat(getattr(snapshot, field) for bank in banks for snapshot in bank.snapshots)


def test_seed_determines_the_data():
    first, second, other = (concatenate_transfers(generate_banks(seed=seed)) for seed in (1, 1, 2))
    assert first.equals(second)
    assert not first.equals(other)


def test_clean_data_does_not_depend_on_the_faults():
    healthy = generate_banks(faults=FaultSettings(corrupted_share=0))
    corrupted = generate_banks(faults=FaultSettings(corrupted_share=1))
    assert concatenate_transfers(healthy).equals(
        concatenate_transfers(corrupted, "clean_transfers")
    )
    assert not concatenate_transfers(healthy).equals(concatenate_transfers(corrupted))


def test_both_banks_have_a_cross_bank_transfer():
    first, second = (bank.snapshots[0] for bank in generate_banks(bank_count=2, event_share=0))
    between = pl.col("src").is_in(first.accounts["account_id"].implode()) & pl.col("dst").is_in(
        second.accounts["account_id"].implode()
    )
    sent, received = (
        snapshot.clean_transfers.filter(between).select("src", "dst", "amount")
        for snapshot in (first, second)
    )
    assert sent.height > 100
    assert_frame_equal(sent, received, check_row_order=False)


def test_every_row_has_an_own_account_and_withheld_labels_are_null():
    for bank in generate_banks(event_share=1, faults=FaultSettings(corrupted_share=1)):
        for snapshot in bank.snapshots:
            ids = snapshot.accounts["account_id"].implode()
            transfers = snapshot.transfers
            assert (transfers["src"].is_in(ids) | transfers["dst"].is_in(ids)).all()
            joined = snapshot.accounts.join(bank.labels, on="account_id")
            assert joined["label"].is_null().equals(joined["withheld"])
            assert (joined["label"] == joined["label_right"]).all()
        assert bank.snapshots[0].accounts.height >= 300


def test_fixed_append_job_exports_every_true_row_again():
    faults = FaultSettings(corrupted_share=1, timings=("recovering",))
    for bank in generate_banks(append=True, event_share=0, faults=faults):
        windows = [index for index, snapshot in enumerate(bank.snapshots) if not snapshot.is_append]
        assert len(windows) == 2
        assert bank.snapshots[windows[1] - 1].fault is not None
        earlier = pl.concat(snapshot.clean_transfers for snapshot in bank.snapshots[: windows[1]])
        assert bank.snapshots[windows[1]].transfers.head(earlier.height).equals(earlier)


def test_benign_events_change_the_bank():
    events = set()
    for bank in generate_banks(bank_count=12, event_share=1, snapshot_count=2):
        before, after = bank.snapshots
        events.add(after.event)
        has_grown = after.accounts.height > 1.05 * before.accounts.height
        assert has_grown == (after.event in ("growth", "merger"))
    assert events == {"growth", "merger", "fraud_wave"}


def test_out_of_range_setting_is_named():
    with pytest.raises(InputError, match="bank_count is 1001; it must be from 1 to 1000"):
        GenerationSettings(bank_count=1001)


@pytest.mark.parametrize("append", [False, True])
def test_added_rows_leave_an_id_sequence_without_gaps_or_repeats(append):
    faults = FaultSettings(corrupted_share=1, modes=("join_fanout",), timings=("from_start",))
    sequence_count = 0
    for bank in generate_banks(append=append, event_share=0, faults=faults):
        parts = bank.snapshots if append else bank.snapshots[1:2]
        ids = pl.concat(part.transfers for part in parts)["transfer_id"].sort()
        assert ids.is_unique().all()
        if parts[0].clean_transfers["transfer_id"].diff().max() == 1:
            sequence_count += 1
            assert ids.diff().max() == 1
    assert sequence_count > 0


def test_consortium_past_the_memory_limit_is_refused():
    with pytest.raises(InputError, match="exceed the in-memory limit"):
        generate_banks(bank_count=1000, min_account_count=1_000_000)


def test_smallest_banks_can_acquire_a_smaller_business():
    banks = generate_banks(bank_count=30, min_account_count=50, size_ratio=1, event_share=1)
    assert all(len(snapshot.transfers) for bank in banks for snapshot in bank.snapshots)
