"""Labels and account updates keep their order when files are rewritten, copied or compacted."""

import shutil
import time

import polars as pl
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from fedspectra.graph.store import GraphStore
from tests.support.graph.export_jobs import (
    LabelFiles,
)


@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_full_read_keeps_the_order_in_which_transfer_parts_were_delivered(bank, is_rebuilt):
    bank.store = GraphStore(bank.store.directory, bank.directory / "order")
    for index in range(6):
        directory = bank.source.transfers / f"shard-{index % 3}"
        directory.mkdir(exist_ok=True)
        path = bank.add_transfers(100)
        path = path.rename(directory / path.name)
        expected = bank.ingest().transfer_parts
    path.touch()
    if is_rebuilt:
        shutil.rmtree(bank.store.directory)
    graph = GraphStore(bank.store.directory, bank.directory / "order").ingest(bank.source)
    assert (graph.new_row_start, graph.transfer_parts) == (0, expected)


def test_repeated_decision_wins_although_its_first_part_expires_meanwhile(bank):
    files = LabelFiles(bank)
    for day, label in enumerate([1, 0, 1]):
        files.write_part(f"{day}.csv", [(2, label), *((10 * (day + 1) + i, 0) for i in range(5))])
        if day == 2:
            (files.directory / "0.csv").unlink()
        assert files.ingest_labels()[2] == label


def test_file_that_is_exported_again_in_another_order_follows_that_order(bank):
    files = LabelFiles(bank)
    for labels in ([0, 1], [1, 0], [0, 1]):
        files.write_part("all.csv", [(2, label) for label in labels])
        assert files.ingest_labels()[2] == labels[-1]


@pytest.mark.parametrize("gap", ["empty", "header", "deleted"])
@pytest.mark.parametrize("gap_seconds", [0, 7200])
def test_part_that_is_temporarily_without_rows_keeps_its_position(
    bank, monkeypatch, gap, gap_seconds
):
    files = LabelFiles(bank)
    files.write_part("0.csv", [(2, 1), (4, 1)])
    files.write_part("1.csv", [(2, 0), *((key, 0) for key in range(10, 30))])
    assert files.ingest_labels()[2] == 0
    files.write_part("0.csv", [])
    if gap != "header":
        (files.directory / "0.csv").unlink()
    if gap == "empty":
        (files.directory / "0.csv").touch()
    files.ingest_labels()
    snapshot = bank.store.get_latest().snapshot
    files.ingest_labels()
    assert bank.store.get_latest().snapshot == snapshot

    now = time.time() + gap_seconds
    monkeypatch.setattr("time.time", lambda: now)
    files.write_part("0.csv", [(2, 1)])
    assert files.ingest_labels()[2] == 0


def test_delta_table_of_appends_is_read_after_its_log_was_cleaned_up(bank):
    directory, configuration = (
        bank.directory / "labels",
        {"delta.logRetentionDuration": "interval 0 seconds"},
    )
    for key, label in [(2, 1), (2, 0), (4, 1)]:
        rows = pl.DataFrame({"account_id": [key], "label": label})
        write_deltalake(directory, rows, mode="append", configuration=configuration)
    DeltaTable(directory).create_checkpoint()
    DeltaTable(directory).cleanup_metadata()
    assert not (directory / "_delta_log" / f"{1:020}.json").exists()
    assert bank.store.ingest(replace(bank.source, labels=directory)).labels[2] == 0


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("keeps_tombstones", [True, False])
def test_cleanup_of_a_delta_log_does_not_make_a_rewrite_the_latest_append(
    bank, is_running, keeps_tombstones
):
    directory = bank.directory / "labels"
    source = replace(bank.source, labels=directory)
    configuration = {"delta.logRetentionDuration": "interval 0 seconds"}
    if not keeps_tombstones:
        configuration["delta.deletedFileRetentionDuration"] = "interval 0 seconds"

    def append_labels(keys, label):
        rows = pl.DataFrame({"account_id": keys}).with_columns(label=pl.lit(label, pl.Int64))
        write_deltalake(directory, rows, mode="append", configuration=configuration)
        if is_running:
            bank.store.ingest(source)

    for keys, label in [([2, 4], 1), ([2], 0), ([6], 1), ([6], 0), ([6], 1)]:
        append_labels(keys, label)
    DeltaTable(directory).delete("account_id = 4")
    append_labels([8, 10], 0)
    DeltaTable(directory).create_checkpoint()
    DeltaTable(directory).cleanup_metadata()
    DeltaTable(directory).delete("account_id = 8")
    labels = bank.store.ingest(source).labels
    assert labels[[2, 6]].tolist() == ([0, 1] if is_running else [-1, -1])
    conflicts = bank.store.get_latest().storage.layout.get_orders()["labels"].conflict_messages
    assert conflicts
