"""The model's sample of transfers depends on their content alone."""

import numpy as np
import polars as pl
import pytest

from fedspectra.graph.build import build_graph
from fedspectra.graph.store import GraphStore
from fedspectra.graph.transfers import Overlay
from fedspectra.learning import create_initial_parameters
from fedspectra.learning.inference import Predictor, estimate_calibration
from fedspectra.learning.inputs.sampling import (
    DIRECTIONS,
    NO_NODE,
    Additions,
    TransferSampler,
    estimate_transfer_scale,
    sample_nodes,
)
from fedspectra.learning.inputs.selection import FANOUT
from fedspectra.learning.inputs.transfer_codes import TransferScale
from fedspectra.tables import BankSource
from tests.support.learning.small_banks import MODEL, create_frames

NEWEST_COUNT = 8
SCALE = TransferScale(1.0, 0.0, 12_000.0)


def build_accounts_graph(transfers, account_count=60):
    return build_graph(pl.DataFrame({"account_id": range(account_count)}), transfers)


def list_samples(graph, cutoff=None):
    """Return the codes and the partners' keys of each account's sample, in the model's order."""
    sampler = TransferSampler(graph, SCALE, cutoff)
    sample = sampler.sample_transfers(graph.account_nodes)
    return sample.offsets.tolist(), sample.codes.tolist(), graph.node_keys[sample.partners].tolist()


def sample_times(times, account_count):
    """Return the [account, rank] sorted sampled times of accounts that are all paid at `times`."""
    payees = np.arange(account_count).repeat(len(times))
    transfers = pl.DataFrame({"src": -1, "dst": payees, "timestamp": np.tile(times, account_count)})
    graph = build_accounts_graph(transfers, account_count)
    sampler = TransferSampler(graph, estimate_transfer_scale(graph))
    found = sampler.select_transfers(graph.account_nodes, "incoming")
    return np.sort(found.transfers.timestamp.reshape(account_count, -1)).astype(int)


@pytest.mark.parametrize("degree", [1, 32, 33, 127, 5000])
def test_new_transfer_enters_the_sample_and_displaces_at_most_one(degree):
    samples = (sample_times(np.arange(float(each)), 50) for each in (degree, degree + 1))
    for before, after in zip(*samples, strict=True):
        assert len({*after}) == min(degree + 1, FANOUT)
        assert after[-NEWEST_COUNT:].tolist() == [*range(degree + 1)[-NEWEST_COUNT:]]
        assert len({*before} - {*after}) <= 1


@pytest.mark.parametrize("degree", [33, 64, 200])
def test_earlier_transfers_are_sampled_uniformly(degree):
    count = degree - NEWEST_COUNT
    shares = np.bincount(sample_times(np.arange(float(degree)), 20_000).ravel())[:count] / 20_000
    np.testing.assert_allclose(shares, (FANOUT - NEWEST_COUNT) / count, atol=0.015)


def test_copies_of_one_transfer_do_not_displace_other_transfers():
    times = np.append(np.arange(20.0), np.full(1000, 20.0))
    assert (sample_times(times, 50) == [*range(20), *[20] * 12]).all()


def test_largest_transfers_of_the_latest_date_are_sampled():
    amounts = np.arange(2000.0)
    transfers = pl.DataFrame({"src": 0, "dst": 1, "amount": amounts, "timestamp": amounts < 1000})
    graph = build_accounts_graph(transfers.cast({"timestamp": pl.Float64}))
    found = TransferSampler(graph, SCALE).select_transfers(graph.account_nodes, "incoming")
    assert {*range(1000 - NEWEST_COUNT, 1000)} <= {*found.transfers.amount}


@pytest.mark.parametrize("degree", [100, 5000])
def test_only_the_largest_undated_transfer_is_always_sampled(degree):
    payees, amounts = np.arange(60).repeat(degree), np.tile(-np.arange(float(degree)), 60)
    graph = build_accounts_graph(pl.DataFrame({"src": -1, "dst": payees, "amount": amounts}))
    found = TransferSampler(graph, SCALE).select_transfers(graph.account_nodes, "incoming")
    counts = np.bincount(np.abs(found.transfers.amount).astype(int), minlength=degree)
    assert counts[-1] == 60
    assert counts[:-1].max() < 40


@pytest.mark.parametrize("value_count", [1, 3, 10_000])
@pytest.mark.parametrize("undated_share", [0, 0.9, 1])
def test_addition_is_sampled_as_if_it_were_stored(value_count, undated_share):
    generator, degrees = np.random.default_rng(0), np.tile([0, 31, 32, 33, 60, 300], 10)
    payees = np.append(np.arange(60).repeat(degrees), np.arange(60))
    values = generator.integers(value_count, size=(3, len(payees)))
    payers, amounts, times = values[0] % 60, values[1] % 999, values[2] % 999
    times = np.where(generator.random(len(times)) < undated_share, np.nan, times)
    transfers = pl.DataFrame(
        {"src": payers + 60, "dst": payees, "amount": amounts + 1.0, "timestamp": times},
        nan_to_null=True,
    )
    graph, whole = (build_accounts_graph(each, 120) for each in (transfers[:-60], transfers))
    partners = np.column_stack(
        [np.full(60, NO_NODE, np.uint32), graph.account_nodes[payers[-60:] + 60]]
    )
    keys = graph.node_keys[partners[:, [1, 1]]].copy()
    additions = Additions(partners, keys, np.float32(amounts[-60:] + 1), times[-60:])

    actual = sample_nodes(
        TransferSampler(graph, SCALE).tables, graph.account_nodes[:60].copy(), additions
    )

    expected = TransferSampler(whole, SCALE).sample_transfers(whole.account_nodes[:60])
    np.testing.assert_equal(actual[:2], expected[:2])
    np.testing.assert_equal(graph.node_keys[actual.partners], whole.node_keys[expected.partners])


@pytest.mark.parametrize("columns", [["amount", "timestamp"], ["amount"], ["timestamp"], []])
@pytest.mark.parametrize("time_step", [1, 1_000_000])
def test_scores_do_not_depend_on_the_order_of_the_rows(columns, time_step):
    accounts, transfers = create_frames(0)
    hub_transfers = transfers.with_columns(pl.col("src") % 7, pl.col("dst") % 50)
    transfers = pl.concat([transfers, hub_transfers])
    transfers = transfers.with_columns(pl.col("timestamp") // time_step * time_step)
    transfers, scores = transfers.select("src", "dst", *columns), []
    for rows in (transfers, transfers.sample(fraction=1, shuffle=True, seed=0)):
        graph, parameters = build_graph(accounts, rows), create_initial_parameters(MODEL, seed=0)
        calibration = estimate_calibration(graph, MODEL, None)
        predictor = Predictor(graph, parameters, MODEL, calibration=calibration)
        scores.append(predictor.predict_probabilities(np.arange(graph.account_count)))
    np.testing.assert_array_equal(*scores)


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
    amounts = generator.integers(generator.choice([1, 3, 999]), size=count) + 1.0
    return pl.DataFrame({"src": src, "dst": dst, "amount": amounts, "timestamp": times})


def rebuild_shuffled(graph, cutoff):
    """Return a new graph of the transfers of `graph` up to `cutoff`, in a random order."""
    chunks = [
        pl.DataFrame(
            {"src": graph.account_rows[each.src], "dst": graph.account_rows[each.dst]}
        ).with_columns(amount=each.amount, timestamp=pl.Series(each.timestamp, nan_to_null=True))
        for each in graph.iter_transfers()
    ]
    transfers = pl.concat(chunks).filter((pl.col("timestamp") <= cutoff).fill_null(True))
    return build_accounts_graph(transfers.sample(fraction=1, shuffle=True, seed=0))


@pytest.mark.parametrize("undated_account_count", [0, 30])
@pytest.mark.parametrize("seed", range(6))
def test_sample_is_that_of_a_new_graph_after_any_history_of_the_store(
    tmp_path, seed, undated_account_count
):
    generator, store = np.random.default_rng(seed), GraphStore(tmp_path / "store")
    source = BankSource(accounts=tmp_path / "a.parquet", transfers=tmp_path / "t", is_final=True)
    source.transfers.mkdir()
    pl.DataFrame({"account_id": range(60)}).write_parquet(source.accounts)
    for index in range(7):
        is_dated = pl.col("src") >= undated_account_count
        part = create_unordered_part(generator, index)
        part = part.with_columns(timestamp=pl.when(is_dated).then("timestamp"))
        part.write_parquet(source.transfers / f"{index}.parquet")
        (source.transfers / f"{index - 4}.parquet").unlink(missing_ok=True)
        if index in (2, 5):  # A correction keeps the endpoints, and changes every hash.
            part = pl.read_parquet(path := source.transfers / f"{index - 1}.parquet")
            part.with_columns(pl.col("amount") * 2).write_parquet(path)
        graph = store.ingest(source)
        rows = np.flatnonzero(generator.random(graph.row_count) < generator.choice([0.1, 0.8]))
        overlay = Overlay(rows, graph.read_transfers(rows[: generator.integers(400)]))
        cutoff = 5000 + 1000 * (index + generator.uniform(-2, 1))
        store.compact()
        for version in (graph, graph.with_overlay(overlay), store.get_latest()):
            expected = list_samples(rebuild_shuffled(version, np.inf))
            assert list_samples(version, cutoff) == list_samples(rebuild_shuffled(version, cutoff))
            assert list_samples(version) == expected
            assert list_samples(version) == expected  # From the cache.


def test_later_snapshot_reuses_the_hashes_of_a_hub(tmp_path):
    store = GraphStore(tmp_path / "store")
    source = BankSource(accounts=tmp_path / "a.parquet", transfers=tmp_path / "t", is_final=True)
    source.transfers.mkdir()
    pl.DataFrame({"account_id": range(2)}).write_parquet(source.accounts)
    used_counts = []
    for index, row_count in enumerate((5000, 10)):
        part = pl.DataFrame({"src": 0, "dst": 1, "timestamp": np.arange(float(row_count))})
        part.write_parquet(source.transfers / f"{index}.parquet")
        graph = store.ingest(source)
        caches = [graph.storage.build_adjacency(each).segments[0].hash_cache for each in DIRECTIONS]
        used_counts.append([cache[0] for cache in caches])
        TransferSampler(graph, SCALE).sample_hubs()
        used_counts.append([cache[0] for cache in caches])
    assert used_counts[0] < used_counts[1] == used_counts[2] == used_counts[3]
