"""A change of the model's features, or of an input option, is no new input."""

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import InputError


@pytest.fixture
def bank(bank):
    for _ in range(9):
        bank.add_accounts(50)
        bank.add_transfers(300)
    for path in bank.source.accounts.iterdir():
        pl.read_parquet(path).with_columns(y=-pl.col("x")).write_parquet(path)
    bank.source = replace(bank.source, features=("x",))
    bank.ingest()
    return bank


def delete_later_parts(directory):
    for path in sorted(directory.iterdir())[1:]:
        path.unlink()


def list_causes(bank):
    return [(problem.table, problem.cause) for problem in bank.store.read_problems()]


def test_feature_change_reads_only_the_accounts(bank):
    earlier = bank.store.get_latest()
    bank.source = replace(bank.source, features=("y", "x"))
    graph = bank.ingest()
    assert graph.features.tolist() == [[-x, x] for (x,) in earlier.features.tolist()]
    assert graph.new_row_start == graph.transfer_count == 3000
    assert graph.full_read_id == earlier.full_read_id
    assert bank.ingest() is None


def test_option_that_changes_no_transfer_gives_no_new_export(bank):
    bank.source = replace(bank.source, label_values={"fraud": 1})
    assert bank.ingest().is_compaction
    bank.source = replace(bank.source, columns={"src": "dst", "dst": "src"})
    assert not bank.ingest().is_compaction


def test_vanished_transfers_keep_their_rows_through_a_feature_change(bank):
    delete_later_parts(bank.source.transfers)
    assert bank.ingest() is None
    bank.source = replace(bank.source, features=("x", "y"))
    graph = bank.ingest()
    assert (graph.feature_names, graph.transfer_count) == (("x", "y"), 3000)
    assert list_causes(bank) == [("transfers", "shrunken")]


@pytest.mark.parametrize("was_reported", [False, True])
@pytest.mark.parametrize(
    ("table", "options"),
    [
        ("accounts", {"features": ("x", "y")}),
        ("accounts", {"date_order": "day-first"}),
        ("transfers", {"date_order": "day-first"}),
    ],
)
def test_vanished_table_needs_a_confirmation_under_other_options(
    bank, table, options, was_reported
):
    delete_later_parts(getattr(bank.source, table))
    if was_reported:
        assert bank.ingest() is None
    bank.source = replace(bank.source, **options)
    for store in (bank.store, bank.store, GraphStore(bank.store.directory)):
        with pytest.raises(InputError, match=f"The {table} table shrank"):
            store.ingest(bank.source)
        assert store.get_latest().snapshot == 1
        assert list_causes(bank) == [(table, "shrunken")]
    bank.store.confirm_shrinkage()
    graph = bank.ingest()
    expected = (50, 3000) if table == "accounts" else (500, 300)
    assert (graph.account_count, graph.transfer_count) == expected
    assert not list_causes(bank)


def test_accounts_of_an_invalid_part_survive_a_feature_change(bank):
    path = max(bank.source.accounts.iterdir())
    content = path.read_bytes()
    path.write_bytes(b"not a Parquet file")
    bank.ingest()
    bank.source = replace(bank.source, features=("x", "y"))
    for _ in range(2):
        with pytest.raises(InputError, match=path.name):
            bank.ingest()
        assert bank.store.get_latest().account_count == 500
    path.write_bytes(content)
    assert bank.ingest().features.shape == (500, 2)
