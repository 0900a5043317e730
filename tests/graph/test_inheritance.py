"""A graph reuses the indexes of an earlier one, in the writing process and in a reading one."""

import weakref

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.graph.build import build_graph
from fedspectra.graph.differences import find_changed_accounts
from fedspectra.graph.index.adjacency import Adjacency
from fedspectra.graph.index.node_table import NodeTable
from fedspectra.graph.storage.arrays import MemoryStorage
from fedspectra.graph.storage.segments import expire_rows
from fedspectra.graph.storage.snapshot import ENDPOINT_COLUMNS, LoadedSnapshot
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.graph.version import Graph
from tests.support.graph.banks import describe_graph


def describe_stored_version(bank, version):
    return describe_graph(GraphStore(bank.store.directory).open_version(version))


def hide_rows(bank, snapshot):
    """Hide the rows with a low amount, and a few others that differ between snapshots."""
    others = bank.generator.choice(snapshot.row_count, bank.generator.choice([0, 20]))
    rows = np.append(np.flatnonzero(snapshot.get_column("amount") < 0.3), others)
    return snapshot.with_overlay(Overlay(rows))


@pytest.mark.parametrize(("seed", "sparse_share"), [(0, 0), (1, 0.1), (2, 0.4), (3, 0.99)])
def test_writer_and_reader_equal_a_new_process_after_any_changes(
    bank, monkeypatch, seed, sparse_share
):
    monkeypatch.setattr("fedspectra.graph.index.adjacency._MAX_SPARSE_SHARE", sparse_share)
    generator, reader = np.random.default_rng(seed), GraphStore(bank.store.directory)
    graph, history = bank.ingest(), []
    for step in range(20):
        paths = [bank.add_transfers(300, first_dst=step) for _ in range(generator.integers(1, 3))]
        if generator.random() < 0.4:
            bank.add_accounts(5)  # They were external nodes.
        if generator.random() < 0.5:
            bank.expire_oldest_part()
        earlier, graph = graph, bank.ingest()
        if generator.random() < 0.2:
            bank.add_transfers(100).rename(paths[0])
            graph = bank.ingest()
        if generator.random() < 0.6:
            graph = bank.store.publish_graph(hide_rows(bank, graph))
            graph.inherit_indexes(earlier)
        if generator.random() < 0.3:
            bank.store.compact()
        expected = describe_stored_version(bank, graph.version)
        assert describe_graph(graph) == expected
        if generator.random() < 0.8:
            history = [*history[-2:], (reader.open_version(graph.version), expected)]
        assert all(describe_graph(each) == description for each, description in history)


@pytest.mark.parametrize("has_overlay", [False, True])
def test_reader_follows_an_append_without_indexing_all_nodes(bank, monkeypatch, has_overlay):
    def publish_version():
        snapshot = bank.ingest()
        graph = bank.store.publish_graph(hide_rows(bank, snapshot)) if has_overlay else snapshot
        return graph.version

    bank.add_transfers(3000)
    reader = GraphStore(bank.store.directory)
    describe_graph(earlier := reader.open_version(publish_version()))
    bank.expire_oldest_part()
    bank.add_transfers(100, first_dst=1000)
    expected = describe_stored_version(bank, version := publish_version())
    monkeypatch.delattr(NodeTable, "from_distinct_keys")
    monkeypatch.delattr(Adjacency, "count_degrees")

    graph = reader.open_version(version)

    assert describe_graph(graph) == expected
    assert graph.labels is earlier.labels


@pytest.mark.parametrize("column", ["x", "label", "labelled_at"])
def test_account_update_resolves_the_labels_again_only_if_it_changes_one(bank, monkeypatch, column):
    monkeypatch.setattr("fedspectra.graph.ingest.account_updates._MIN_ACCOUNTS_PER_UPDATE", 1)
    bank.source = replace(bank.source, account_updates=True)
    (path,) = bank.source.accounts.iterdir()
    accounts = pl.read_parquet(path).with_columns(labelled_at=pl.lit(1.7e9))
    accounts.write_parquet(path)
    earlier = bank.ingest()
    assert earlier.labels[2] == 0
    bank.write_part(bank.source.accounts, accounts[2].with_columns(pl.col(column) + 1))

    graph = bank.ingest()

    expected = GraphStore(bank.store.directory).get_latest()
    assert (graph.labels is earlier.labels) == (column == "x")
    assert graph.labels.tolist() == expected.labels.tolist()
    np.testing.assert_array_equal(graph.label_times, expected.label_times)
    assert find_changed_accounts(graph, earlier).tolist() == [2]


def test_superseded_snapshot_keeps_its_degrees_only_while_they_are_in_use(bank, monkeypatch):
    earlier = bank.ingest()
    used, unused = earlier.out_degree, weakref.ref(earlier.in_degree)
    expected = earlier.in_degree.tolist()
    bank.add_transfers(100)

    graph = bank.ingest()

    inherited = graph.out_degree
    graph.inherit_indexes(earlier)  # As the extension of an empty repair does.
    assert graph.out_degree is inherited
    assert earlier.out_degree is used
    with monkeypatch.context() as patch:
        patch.delattr(Adjacency, "count_degrees")
        assert earlier.read_degrees(np.arange(earlier.node_count), "incoming").tolist() == expected
    assert unused() is None
    assert earlier.in_degree.tolist() == expected


def test_index_of_few_hidden_rows_follows_expiries_without_an_entry_per_node():
    generator, accounts = np.random.default_rng(0), pl.DataFrame({"account_id": range(20_000)})
    transfers = pl.DataFrame(generator.integers(60, size=(900, 2)) * 331, ["src", "dst"])
    snapshot = build_graph(accounts, transfers)
    nodes, earlier = np.arange(20_000, dtype=np.uint32), None
    for expired_count in range(0, 900, 100):
        layout = replace(snapshot.storage.layout, snapshot=1 + expired_count)
        layout = replace(layout, transfers=expire_rows(layout.transfers, expired_count))
        plain = Graph(LoadedSnapshot(layout, MemoryStorage(snapshot.storage.arrays)))
        is_hidden = generator.random(plain.row_count) < 0.1
        graph = plain.with_overlay(Overlay(np.flatnonzero(is_hidden)))
        graph.inherit_indexes(earlier or plain)

        for direction, name in ENDPOINT_COLUMNS.items():
            order = np.argsort(plain.get_column(name), kind="stable")
            rows = graph.gather_transfers(nodes, direction).transfers.row
            assert rows.tolist() == order[~is_hidden[order]].tolist()
            assert graph.get_adjacency_tables(direction).removal.arrays[..., 1].sum() < 500
        earlier = graph
