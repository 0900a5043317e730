import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.graph.index.newest import NEWEST_COUNT
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.learning.inputs.cutoff import select_transfers_until
from fedspectra.learning.inputs.selection import (
    FANOUT,
    LATEST_COUNT,
    select_positions,
    select_transfers,
)
from fedspectra.tables import BankSource

KEYS = np.random.default_rng(0).integers(2**64, size=20_000, dtype=np.uint64)


def select_for_degree(degree, keys=KEYS):
    return select_positions(np.full(len(keys), degree, np.uint32), keys, 0)[1].reshape(
        len(keys), -1
    )


def build_pair(row_count):
    transfers = pl.DataFrame({"src": 0, "dst": 1, "timestamp": np.arange(float(row_count))})
    return build_graph(pl.DataFrame({"account_id": [0, 1]}), transfers)


@pytest.mark.parametrize("degree", [1, 32, 33, 100, 5000, 2**30])
def test_new_transfer_enters_the_sample_and_displaces_at_most_one(degree):
    samples = (select_for_degree(each, KEYS[:300]) for each in (degree, degree + 1))
    for before, after in zip(*samples, strict=True):
        assert after.tolist() == sorted({*after}) and len(after) == min(degree + 1, FANOUT)
        assert after[-LATEST_COUNT:].tolist() == [*range(degree + 1)[-LATEST_COUNT:]]
        assert len({*before} - {*after}) <= 1


@pytest.mark.parametrize("degree", [33, 64, 200])
def test_earlier_transfers_are_sampled_uniformly(degree):
    count = degree - LATEST_COUNT
    shares = np.bincount(select_for_degree(degree).ravel())[:count] / len(KEYS)
    np.testing.assert_allclose(shares, (FANOUT - LATEST_COUNT) / count, atol=0.015)


def test_32_new_transfers_do_not_displace_the_history():
    history_counts = (select_for_degree(2 * FANOUT) < FANOUT).sum(axis=1)
    assert history_counts.min() >= 4 and history_counts.mean() > 13


def test_last_row_is_in_the_samples_of_both_of_its_accounts():
    graph = build_pair(1000)
    for row, direction in enumerate(("outgoing", "incoming")):
        assert (
            999 in select_transfers(graph, graph.account_nodes[[row]], direction, 0).transfers.row
        )


@pytest.mark.parametrize(("row_count", "shown_count"), [(20, 9), (60, 50), (5000, 3001), (99, 0)])
def test_sample_at_a_cutoff_ends_with_the_latest_transfers_before_it(row_count, shown_count):
    graph = build_pair(row_count)

    found = select_transfers_until(graph, graph.account_nodes, "incoming", 0, shown_count - 0.5)

    rows = found.transfers.row.tolist()
    assert found.offsets.tolist() == [0, 0, min(shown_count, FANOUT)] and rows == sorted({*rows})
    assert rows[-LATEST_COUNT:] == [*range(shown_count)[-LATEST_COUNT:]]
    assert min(rows, default=0) <= shown_count / 4


def test_newest_transfer_is_sampled_also_from_a_file_in_descending_time_order():
    transfers = pl.DataFrame({"src": 0, "dst": 1, "timestamp": np.arange(5000.0)[::-1].copy()})
    graph = build_graph(pl.DataFrame({"account_id": [0, 1]}), transfers)
    assert 0 in select_transfers(graph, graph.account_nodes, "incoming", 0).transfers.row


def create_unordered_part(generator, index):
    count = int(generator.choice([3, 300, 6000]))
    times = np.sort(generator.uniform(index, index + 1, count)) * 1000 + 5000
    times = {
        "ascending": times,
        "descending": times[::-1],
        "shuffled": generator.permutation(times),
        "late": times - 4000,
        "tied": generator.permutation(times).round(-3),
        "partly_undated": np.where(generator.random(count) < 0.9, np.nan, times),
    }
    src, dst = (generator.random((2, count)) ** 4 * 60).astype(int)
    times = pl.Series(times[generator.choice([*times])].copy(), nan_to_null=True)
    return pl.DataFrame({"src": src, "dst": dst, "timestamp": times})


def list_checked_samples(graph):
    """Return every account's sampled rows, which must include its last and its newest ones."""
    samples = []
    for direction in 2 * ("outgoing", "incoming"):  # The second call reads cached scans.
        sample = select_transfers(graph, graph.account_nodes, direction, 0)
        whole = graph.gather_transfers(graph.account_nodes, direction)
        for index in range(graph.account_count):
            rows = sample.transfers.row[slice(*sample.offsets[index : index + 2])].tolist()
            own = whole.transfers.select_rows(slice(*whole.offsets[index : index + 2]))
            dated = own.select_rows(~np.isnan(own.timestamp))
            newest = dated.row[dated.timestamp.argsort(kind="stable")[-NEWEST_COUNT:]]
            assert rows == sorted({*rows}) and len(rows) == min(len(own), FANOUT)
            assert {*newest, *own.row[-LATEST_COUNT:]} <= {*rows}
            samples.append(rows)
    return samples


@pytest.mark.parametrize("seed", range(6))
def test_sample_has_the_newest_transfers_after_any_history_of_the_store(tmp_path, seed):
    generator, store = np.random.default_rng(seed), GraphStore(tmp_path / "store")
    source = BankSource(accounts=tmp_path / "a.parquet", transfers=tmp_path / "t", is_final=True)
    source.transfers.mkdir()
    pl.DataFrame({"account_id": range(60)}).write_parquet(source.accounts)
    for index in range(7):
        create_unordered_part(generator, index).write_parquet(source.transfers / f"{index}.parquet")
        (source.transfers / f"{index - 4}.parquet").unlink(missing_ok=True)
        graph = store.ingest(source)
        rows = np.flatnonzero(generator.random(graph.row_count) < generator.choice([0.1, 0.8]))
        overlay = Overlay(rows, graph.read_transfers(rows[: generator.integers(400)]))
        expected = [*map(list_checked_samples, (graph, graph.with_overlay(overlay)))]
        store.compact()
        graph = store.get_latest()
        assert [*map(list_checked_samples, (graph, graph.with_overlay(overlay)))] == expected


@pytest.mark.xfail(reason="the sample is one of positions among the stored rows", strict=True)
def test_sample_does_not_depend_on_the_order_of_the_rows():
    transfers = pl.DataFrame({"src": 0, "dst": 1, "timestamp": np.arange(100.0)})
    samples = []
    for rows in (transfers, transfers.sample(fraction=1, shuffle=True, seed=0)):
        graph = build_graph(pl.DataFrame({"account_id": [0, 1]}), rows)
        sample = select_transfers(graph, graph.account_nodes, "incoming", 0)
        samples.append(sorted(sample.transfers.timestamp))
    assert samples[0] == samples[1]
