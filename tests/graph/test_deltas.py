"""Corrections and account updates write only what changes, and give the graph of a fresh read."""

import mmap

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.differences import find_changed_accounts
from fedspectra.graph.ingest.table_reader import TableReader
from fedspectra.graph.store import GraphStore
from fedspectra.protocol.errors import StorageError
from tests.support.graph.banks import describe_graph
from tests.support.graph.store_retention import advance_clock


@pytest.fixture(autouse=True)
def map_small_arrays(monkeypatch):
    monkeypatch.setattr("fedspectra.graph.storage.arrays._SHARED_BLOCK_BYTES", mmap.PAGESIZE)
    monkeypatch.setattr("fedspectra.graph.storage.arrays._MIN_MAPPED_BYTES", mmap.PAGESIZE)


def correct_part(bank, index):
    path = sorted(bank.source.transfers.iterdir())[index]
    return bank.add_transfers(int(bank.generator.integers(1500, 2500))).rename(path)


def add_parts(bank, count):
    for _ in range(count):
        bank.add_transfers(2048)
        graph = bank.ingest()
    return graph


def test_correction_reads_one_file_and_shares_the_earlier_rows(bank, monkeypatch):
    before, read_paths, add_part = add_parts(bank, 20), [], TableReader._add_part

    def record_part(reader, part, *arguments):
        read_paths.append(part.key)
        add_part(reader, part, *arguments)

    monkeypatch.setattr(TableReader, "_add_part", record_part)
    path = correct_part(bank, -2)
    graph = bank.ingest()
    assert read_paths == [str(path)]
    assert (graph.new_row_start, graph.count_shared_rows(before)) == (0, 0)
    assert graph.full_read_id != before.full_read_id
    transfers = graph.storage.layout.transfers
    assert transfers.segments[:-1] == before.storage.layout.transfers.segments[:-2]
    assert transfers.columns["src"].base.length >= 16 * 2048
    assert describe_graph(graph) == bank.describe_rebuild()


@pytest.mark.parametrize("seed", range(4))
def test_any_sequence_of_changes_equals_a_fresh_read(bank, seed):
    generator, graph = np.random.default_rng(seed), add_parts(bank, 12)
    description = describe_graph(graph)
    for _ in range(15):
        paths = sorted(bank.source.transfers.iterdir())
        if generator.random() < 0.6:
            correct_part(bank, generator.integers(len(paths)))
        if generator.random() < 0.5:
            paths[generator.choice([0, generator.integers(len(paths))])].unlink()
        bank.add_transfers(generator.choice([1, 1024, 2048]))
        earlier, graph = graph, bank.ingest()
        if generator.random() < 0.4:
            bank.store.compact()
        bank.store.collect_garbage()
        assert describe_graph(earlier) == description
        description = bank.describe_rebuild()
        assert describe_graph(graph) == description
        assert describe_graph(GraphStore(bank.store.directory).get_latest()) == description


def test_failed_correction_leaves_the_previous_snapshot(bank, monkeypatch):
    def fail_write(*_):
        raise OSError("no space")

    description = describe_graph(add_parts(bank, 20))
    correct_part(bank, -1)
    with monkeypatch.context() as patch:
        patch.setattr("fedspectra.graph.storage.records.write_record", fail_write)
        with pytest.raises(StorageError):
            bank.ingest()
    assert describe_graph(GraphStore(bank.store.directory).get_latest()) == description
    assert describe_graph(bank.ingest()) == bank.describe_rebuild()


def test_damage_of_the_shared_rows_is_detected(bank):
    add_parts(bank, 20)
    correct_part(bank, -1)
    base = bank.ingest().storage.layout.transfers.columns["amount"].base
    with (bank.store.directory / "arrays" / base.name).open("r+b") as file:
        file.write(b"damage")
    with pytest.raises(StorageError, match="checksum"):
        GraphStore(bank.store.directory).get_latest()


def test_account_updates_are_stored_as_deltas_until_they_are_merged(bank):
    bank.add_accounts(8 * 1024 - bank.account_count)
    bank.source = replace(bank.source, account_updates=True, deletions={"op": ("D",)})
    graph = bank.ingest()
    expected = dict(zip(range(8192), graph.features[:, 0].tolist(), strict=True))
    array_names = [graph.storage.layout.accounts.features.name]
    for step, key in enumerate([5, 9000, 5, 7000, 1, 2, 3, 4, 9000, 6, 7, 8, 8], 2):
        rows = pl.DataFrame({"account_id": [key], "label": step, "x": float(-step), "op": "U"})
        if step > 4:
            rows = rows.with_columns(labelled_at=step, op=pl.lit("D" if step == 13 else "U"))
        bank.write_part(bank.source.accounts, rows)
        earlier, earlier_features, graph = graph, graph.features.copy(), bank.ingest()
        bank.store.collect_garbage()
        np.testing.assert_array_equal(earlier.features, earlier_features)
        expected[key], changed_rows = -step, find_changed_accounts(graph, earlier)
        if step == 13:
            del expected[key]
        assert graph.read_account_ids(changed_rows).to_list() == [key] * (step != 13)
        for each in (graph, GraphStore(bank.store.directory).get_latest()):
            assert dict(zip(each.read_account_ids(), each.features[:, 0], strict=True)) == expected
            assert (each.labels[changed_rows] == step).all()
            assert step <= 4 or (each.label_times[changed_rows] == step).all()
        array_names.append(graph.storage.layout.accounts.features.name)
    assert [array_names.index(name) for name in array_names] == [0] * 10 + [10] * 2 + [12] * 2


def test_row_that_a_correction_removes_leaves_the_store_within_a_day(bank, monkeypatch):
    add_parts(bank, 10)
    amounts = bank.store.get_latest().get_column("amount")[-4:].tobytes()
    correct_part(bank, -1)
    for _ in range(23):
        bank.ingest()
        bank.store.collect_garbage()
        advance_clock(monkeypatch, 1)
    assert amounts not in b"".join(bank.list_store_files().values())
