"""The graph store: incremental ingest, compaction, clean-up and recovery."""

import errno
import itertools
import json
import os
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import polars as pl
import pytest

from fedspectra.graph import ingest, storage
from fedspectra.graph.build import build_graph
from fedspectra.graph.store import GraphStore
from fedspectra.graph.tables import BankSource, read_tables
from fedspectra.graph.transfers import Overlay, Transfers
from fedspectra.protocol.errors import IncompleteFileError, InputError, StorageError


class Bank:
    """Part files in directories, and a store for them."""

    def __init__(self, directory):
        self.directory = directory
        self.source = BankSource(accounts=directory / "accounts", transfers=directory / "transfers")
        self.source.accounts.mkdir()
        self.source.transfers.mkdir()
        self.store = GraphStore(directory / "store")
        self.generator = np.random.default_rng(0)
        self.part_numbers = itertools.count()
        self.account_count = 0
        self.add_accounts(50)
        self.add_transfers(300)

    def add_accounts(self, count):
        ids = np.arange(self.account_count, self.account_count + count)
        self.account_count += count
        frame = pl.DataFrame({"account_id": ids, "label": ids % 2, "x": ids / 7})
        return self.write_part(self.source.accounts, frame)

    def add_transfers(self, count, first_dst=0):
        frame = pl.DataFrame(
            {
                "src": self.generator.integers(self.account_count, size=count),
                "dst": first_dst + self.generator.integers(self.account_count + 40, size=count),
                "amount": self.generator.random(count),
            }
        )
        return self.write_part(self.source.transfers, frame)

    def write_part(self, directory, frame):
        path = directory / f"{next(self.part_numbers):04}.parquet"
        frame.write_parquet(path)
        return path

    def expire_oldest_part(self):
        min(self.source.transfers.iterdir()).unlink()

    def ingest(self):
        return self.store.ingest(self.source)

    def describe_rebuild(self):
        return describe_graph(build_graph(*read_tables(self.source)))

    def list_store_files(self):
        paths = self.store.directory.glob("*/*")
        return {path: path.read_bytes() for path in paths}

    def measure_store_bytes(self):
        return sum(map(len, self.list_store_files().values()))


@pytest.fixture
def bank(tmp_path):
    return Bank(tmp_path)


def describe_graph(graph):
    """Return everything observable about `graph` in terms of node keys."""
    is_live = (graph.account_rows >= 0) | (graph.out_degree > 0) | (graph.in_degree > 0)
    nodes = np.flatnonzero(is_live)[np.argsort(graph.node_keys[is_live])]
    assert graph.find_nodes(graph.node_keys[nodes]).tolist() == nodes.tolist()
    batches = list(graph.iter_transfers())
    for direction in ("outgoing", "incoming"):
        batches.append(graph.gather_transfers(nodes, direction).transfers)
        batches.append(graph.sample_transfers(nodes, direction, 2, seed=1).transfers)
    arrays = [graph.features, graph.labels, graph.node_keys[graph.account_nodes]]
    arrays += [graph.out_degree[nodes], graph.in_degree[nodes], graph.account_rows[nodes]]
    for batch in batches:
        arrays += [batch.row, graph.node_keys[batch.src], graph.node_keys[batch.dst], batch.amount]
    return graph.read_account_ids().to_list(), [array.tolist() for array in arrays]


def test_unchanged_files_make_no_snapshot_also_after_a_restart(bank):
    assert bank.store.get_latest() is None
    graph = bank.ingest()
    restarted = GraphStore(bank.store.directory)
    assert bank.ingest() is None
    assert restarted.ingest(bank.source) is None
    assert (graph.snapshot, restarted.get_latest().version) == (1, graph.version)
    assert describe_graph(restarted.get_latest()) == bank.describe_rebuild()


@pytest.mark.parametrize("is_mapped", [False, True])
def test_sliding_window_equals_a_rebuild_and_uses_bounded_space(bank, monkeypatch, is_mapped):
    monkeypatch.setattr(storage, "_MIN_MAPPED_BYTES", 0 if is_mapped else 1 << 20)
    pinned = bank.ingest()
    pinned_description = describe_graph(pinned)
    sizes = []
    for step in range(50):
        row_count = bank.generator.integers(60)
        bank.add_transfers(row_count, first_dst=20 * step)
        if step % 9 == 0:
            bank.add_accounts(2)
        if step >= 8:
            bank.expire_oldest_part()
        graph = bank.ingest()
        assert graph.snapshot == step + 2
        assert graph.transfer_count - graph.new_row_start == row_count
        assert describe_graph(graph) == bank.describe_rebuild()
        bank.store.compact()
        bank.store.collect_garbage()
        latest = GraphStore(bank.store.directory).get_latest()
        assert (latest.version, describe_graph(latest)) == (graph.version, describe_graph(graph))
        assert len(latest.storage.layout.transfers.segments) <= 4
        sizes.append(bank.measure_store_bytes())
    assert max(sizes[35:]) < 1.5 * max(sizes[10:25])
    reopened = GraphStore(bank.store.directory).open_version(pinned.version)
    assert describe_graph(pinned) == describe_graph(reopened) == pinned_description


def test_append_and_expiry_read_only_the_new_part(bank, monkeypatch):
    bank.add_transfers(20_000)
    bank.ingest()
    size = bank.measure_store_bytes()
    read_paths = []
    iter_transfers = ingest.iter_transfers
    monkeypatch.setattr(
        ingest, "iter_transfers", lambda *args: read_paths.append(args[0]) or iter_transfers(*args)
    )
    path = bank.add_transfers(10)
    bank.expire_oldest_part()
    assert bank.ingest().new_row_start == 20_000
    assert read_paths == [path]
    assert bank.measure_store_bytes() < 1.02 * size


def test_rewritten_or_missing_middle_part_makes_a_full_window(bank):
    middle, last = bank.add_transfers(10), bank.add_transfers(10)
    bank.ingest()
    for change in (middle.unlink, lambda: bank.add_transfers(7).replace(last)):
        change()
        graph = bank.ingest()
        assert graph.new_row_start == 0
        assert describe_graph(graph) == bank.describe_rebuild()


def test_replaced_accounts_file_keeps_the_append_incremental(bank):
    bank.ingest()
    frame = pl.DataFrame({"account_id": ["70", "3", "new"], "label": [1, 0, 1], "x": 0.5})
    frame.write_parquet(min(bank.source.accounts.iterdir()))
    bank.add_transfers(10)
    graph = bank.ingest()
    assert graph.new_row_start == 300
    assert describe_graph(graph) == bank.describe_rebuild()


def test_changed_options_rebuild_the_graph(bank):
    bank.ingest()
    source = BankSource(accounts=bank.source.accounts, transfers=bank.source.transfers, features=())
    assert bank.store.ingest(source).feature_names == ()


def test_later_labels_replace_earlier_ones_and_wait_for_their_account(bank):
    labels = bank.directory / "labels"
    labels.mkdir()
    bank.source = BankSource(
        accounts=bank.source.accounts, transfers=bank.source.transfers, labels=labels
    )
    bank.write_part(labels, pl.DataFrame({"account_id": [0, 2, 50, 999], "label": 1}))
    first = bank.ingest()
    bank.write_part(labels, pl.DataFrame({"account_id": [1, 2], "label": [None, 0]}))
    bank.add_accounts(1)
    second = bank.ingest()
    assert first.labels[:3].tolist() == [1, 1, 1]
    assert second.labels[[0, 1, 2, 50]].tolist() == [1, -1, 0, 1]


def test_half_written_part_waits_while_finished_parts_are_ingested(bank):
    bank.ingest()
    bank.add_transfers(10)
    path = bank.add_transfers(5)
    content = path.read_bytes()
    path.write_bytes(content[:-9])
    assert bank.ingest().transfer_count == 310
    with pytest.raises(IncompleteFileError, match=path.name):
        bank.ingest()
    path.write_bytes(content)
    assert describe_graph(bank.ingest()) == bank.describe_rebuild()


@pytest.mark.parametrize(
    ("table", "columns", "message"),
    [
        ("accounts", {"account_id": ["900", "7"], "x": 0.0}, "duplicate account_id '7' "),
        ("transfers", {"src": [900], "dst": [901]}, "earlier part files have src, dst, amount"),
        ("transfers", {"src": [900], "amount": [1.0]}, '"dst"'),
    ],
)
def test_invalid_part_changes_no_stored_byte(bank, table, columns, message):
    bank.ingest()
    files = bank.list_store_files()
    bank.add_accounts(3)
    bank.add_transfers(10, first_dst=500)
    path = bank.write_part(bank.directory / table, pl.DataFrame(columns))
    with pytest.raises(InputError, match=f"{path.name}.*{message}"):
        bank.ingest()
    assert bank.list_store_files() == files
    path.unlink()
    assert describe_graph(bank.ingest()) == bank.describe_rebuild()


def test_full_disk_is_reported_and_recovers(bank, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.ENOSPC, "No space left on device")

    bank.ingest()
    files = bank.list_store_files()
    bank.add_transfers(10)
    with monkeypatch.context() as patch, pytest.raises(StorageError, match="No space left"):
        patch.setattr(os, "fsync", fail_sync)
        bank.ingest()
    assert bank.list_store_files() == files
    assert bank.ingest().transfer_count == 310


def test_ingest_past_the_disk_or_the_row_limit_is_refused_before_writing(bank, monkeypatch):
    bank.add_transfers(1_100_000)
    monkeypatch.setattr(storage.FileStorage, "_write_values", None)
    usage = shutil.disk_usage(bank.directory)._replace(free=10**7)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(StorageError, match=r"needs about 0\.02 GB, but the disk has 0\.01 GB"):
        bank.ingest()
    monkeypatch.setattr(ingest, "MAX_TRANSFER_COUNT", 10**6)
    with pytest.raises(InputError, match="1,100,300 transfers exceed the limit of 1,000,000"):
        bank.ingest()


def test_kept_overlay_keeps_its_snapshot_and_other_versions_are_deleted(bank):
    node = np.array([1], np.uint32)
    added = Transfers(node, node, node, np.ones(1))
    overlay = Overlay(np.array([5, 2], np.uint32), added, np.array([9], np.uint64))
    repaired = bank.store.publish_overlay(bank.ingest(), overlay)
    assert (repaired.snapshot, repaired.transfer_count) == (1, 299)
    assert repaired.version != repaired.snapshot_id
    versions = []
    for _ in range(2):
        bank.add_transfers(10)
        versions.append(bank.ingest().version)
    store = GraphStore(bank.store.directory)
    store.collect_garbage([repaired.version])
    assert describe_graph(store.open_version(repaired.version)) == describe_graph(repaired)
    assert store.open_version(versions[1]).snapshot == 3
    with pytest.raises(StorageError, match=f"{versions[0]} is not stored"):
        store.open_version(versions[0])


def test_equal_files_get_unrelated_version_ids(bank):
    other = GraphStore(bank.directory / "other").ingest(bank.source)
    assert bank.ingest().version != other.version


def test_damaged_or_newer_store_is_refused(bank):
    bank.ingest()
    (path,) = (bank.store.directory / "snapshots").iterdir()
    content = path.read_text()
    for damaged, message in [
        (json.dumps({"format_version": 99}), "format version 99, not 1"),
        (content.replace('"length":300', '"length":299'), "checksum"),
    ]:
        path.write_text(damaged)
        with pytest.raises(StorageError, match=message):
            GraphStore(bank.store.directory).get_latest()
    path.write_text(content)
    next((bank.store.directory / "arrays").glob("amount-*")).write_bytes(b"")
    with pytest.raises(StorageError, match="shorter than 1200 bytes"):
        GraphStore(bank.store.directory).get_latest()


def test_flipped_bit_in_any_array_is_detected_on_opening(bank):
    bank.ingest()
    bank.add_accounts(3)
    bank.add_transfers(10)
    bank.ingest()
    paths = list((bank.store.directory / "arrays").iterdir())
    assert len(paths) >= 18
    for path in paths:
        content = path.read_bytes()
        for position in (0, len(content) - 1):
            damaged = bytearray(content)
            damaged[position] ^= 0x80
            path.write_bytes(damaged)
            with pytest.raises(StorageError, match=f"{path.name} does not match its checksum"):
                GraphStore(bank.store.directory).get_latest()
        path.write_bytes(content)


def test_compaction_does_not_copy_damaged_rows(bank, monkeypatch):
    monkeypatch.setattr(storage, "_MIN_MAPPED_BYTES", 0)
    bank.add_transfers(100)
    bank.ingest()
    bank.expire_oldest_part()
    bank.ingest()
    with next((bank.store.directory / "arrays").glob("amount-*")).open("r+b") as file:
        file.seek(-4, os.SEEK_END)
        file.write(bytes(4))
    with pytest.raises(StorageError, match="checksum"):
        bank.store.compact()


def test_readers_see_whole_versions_during_ingest_and_clean_up(bank):
    def write_snapshots():
        for _ in range(25):
            bank.add_transfers(300)
            bank.expire_oldest_part()
            bank.ingest()
            bank.store.compact()
            bank.store.collect_garbage()

    bank.ingest()
    descriptions = {}
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write_snapshots)
        while not writer.done():
            for store in (bank.store, GraphStore(bank.store.directory)):
                graph = store.get_latest()
                description = describe_graph(graph)
                assert descriptions.setdefault(graph.version, description) == description
        writer.result()


def test_kill_before_any_file_operation_leaves_a_usable_store(bank, monkeypatch):
    bank.add_transfers(100)
    pinned = bank.store.publish_overlay(bank.ingest(), Overlay(np.array([3], np.uint32)))
    bank.add_transfers(40)
    old_description = describe_graph(bank.ingest())
    bank.add_accounts(2)
    bank.add_transfers(50)
    bank.expire_oldest_part()

    # The writes are unbuffered between these calls, so a copy is what a kill there would leave.
    copies = []

    def copy_store_before(function):
        def call_function(*arguments, **keywords):
            copies.append(bank.directory / f"copy{len(copies)}")
            shutil.copytree(bank.store.directory, copies[-1])
            return function(*arguments, **keywords)

        return call_function

    with monkeypatch.context() as patch:
        for owner, name in [(Path, "open"), (Path, "unlink"), (Path, "replace"), (os, "fsync")]:
            patch.setattr(owner, name, copy_store_before(getattr(owner, name)))
        store = GraphStore(bank.store.directory)
        store.ingest(bank.source)
        store.compact()
        store.collect_garbage([pinned.version])

    assert len(copies) > 50
    new_description, pinned_description = bank.describe_rebuild(), describe_graph(pinned)
    for directory in copies:
        store = GraphStore(directory)
        assert describe_graph(store.get_latest()) in (old_description, new_description)
        store.ingest(bank.source)
        store.compact()
        store.collect_garbage([pinned.version])
        assert store.get_latest().snapshot == 3
        assert describe_graph(store.get_latest()) == new_description
        assert describe_graph(store.open_version(pinned.version)) == pinned_description
        assert len(list(directory.glob("*/*"))) == len(bank.list_store_files())
