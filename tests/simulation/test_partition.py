import numpy as np
import polars as pl
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.partition import Partition, PartitionSettings


def create_graph():
    """Return 40 planted communities of 25 accounts, with shuffled ids."""
    rng = np.random.default_rng(0)
    ids = rng.permutation(1000)
    src = rng.integers(1000, size=8000)
    dst = np.where(
        rng.random(8000) < 0.9, src // 25 * 25 + rng.integers(25, size=8000), rng.permutation(src)
    )
    accounts = pl.DataFrame({"account_id": np.arange(1000), "label": rng.integers(2, size=1000)})
    return accounts, pl.DataFrame({"src": ids[src], "dst": ids[dst], "transfer_id": range(8000)})


def test_communities_stay_in_one_bank():
    assert Partition(*create_graph(), PartitionSettings(bank_count=5)).internal_row_share > 0.85


@pytest.mark.parametrize("append", [False, True])
def test_each_bank_gets_exactly_the_rows_of_its_accounts(append):
    accounts, transfers = create_graph()
    settings = PartitionSettings(bank_count=5, snapshot_count=3, append=append)
    banks = list(Partition(accounts, transfers, settings).export_banks())
    assert sorted(pl.concat(bank.labels for bank in banks)["account_id"]) == list(range(1000))
    for bank in banks:
        ids = bank.labels["account_id"].implode()
        expected = transfers.filter(pl.col("src").is_in(ids) | pl.col("dst").is_in(ids))
        parts = bank.snapshots if append else bank.snapshots[-1:]
        actual = pl.concat(part.transfers for part in parts).drop("src_bank", "dst_bank")
        assert actual.sort("transfer_id").equals(expected)
        assert bank.snapshots[0].transfers.height == pytest.approx(0.6 * expected.height, rel=0.1)


def test_text_endpoints_join_integer_accounts_and_unknown_rows_are_counted():
    accounts = pl.DataFrame({"account_id": range(30), "label": 0})
    transfers = pl.DataFrame({"src": ["7", "007", "x"], "dst": ["8", "8", "007"]})
    partition = Partition(accounts, transfers, PartitionSettings(bank_count=1, size_ratio=1))
    assert partition.unassigned_row_count == 1
    assert partition.internal_row_share == pytest.approx(1 / 3)


def test_too_few_accounts_are_refused():
    with pytest.raises(InputError, match="1000 accounts are too few for bank_count 900"):
        Partition(*create_graph(), PartitionSettings(bank_count=900))


def test_random_assignment_ignores_communities_and_names_both_banks():
    settings = PartitionSettings(bank_count=5, size_ratio=1, assignment="random")
    partition = Partition(*create_graph(), settings)
    assert partition.internal_row_share == pytest.approx(0.23, abs=0.03)
    for bank in partition.export_banks():
        transfers, ids = bank.snapshots[0].transfers, bank.labels["account_id"].implode()
        assert (transfers["src"].is_in(ids) == (transfers["src_bank"] == bank.bank_id)).all()
