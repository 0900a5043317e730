import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.simulation.dataset import list_banks, read_snapshot_truth, write_dataset
from fedspectra.simulation.generation import GenerationSettings, generate_consortium

SETTINGS = GenerationSettings(bank_count=2, min_account_count=50, snapshot_count=2, append=True)


def test_written_dataset_lists_its_snapshots_in_order(tmp_path):
    write_dataset(generate_consortium(SETTINGS), tmp_path)
    banks = list_banks(tmp_path)
    assert list(banks) == ["bank-000", "bank-001"]
    assert [(files.name, files.is_append) for files in banks["bank-001"]] == [
        ("001", False),
        ("002", True),
    ]
    assert read_snapshot_truth(tmp_path).height == 4


def test_existing_files_are_never_overwritten(tmp_path):
    (tmp_path / "notes.txt").touch()
    with pytest.raises(InputError, match="not empty"):
        write_dataset(generate_consortium(SETTINGS), tmp_path)


def test_interrupted_write_leaves_no_partial_dataset(tmp_path):
    def generate_and_fail():
        yield next(generate_consortium(SETTINGS))
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        write_dataset(generate_and_fail(), tmp_path)
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("name", ["accounts.parquet", "transfers.parquet"])
def test_missing_file_is_named(tmp_path, name):
    write_dataset(generate_consortium(SETTINGS), tmp_path)
    (tmp_path / "banks" / "bank-001" / "001" / name).unlink()
    with pytest.raises(InputError, match=f"bank-001/001.*{name}"):
        list_banks(tmp_path)


def test_append_without_an_accounts_table_keeps_the_previous_one(tmp_path):
    write_dataset(generate_consortium(SETTINGS), tmp_path)
    (tmp_path / "banks" / "bank-001" / "002" / "accounts.parquet").unlink()
    first, second = list_banks(tmp_path)["bank-001"]
    assert second.accounts == first.accounts
