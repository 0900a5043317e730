"""The facts about each row, against a direct computation and across ways of storing the rows."""

import math
from collections import Counter, defaultdict
from itertools import pairwise
from unittest import mock

import numpy as np
import polars as pl
import pytest

from fedspectra.graph import version
from fedspectra.graph.row_keys import hash_rows
from fedspectra.graph.store import GraphStore
from fedspectra.graph.tables import BankSource
from fedspectra.graph.version import Graph
from fedspectra.learning.repair import partitions, phantoms, procedure, related_rows, repair_graph
from fedspectra.learning.repair.history import History
from fedspectra.learning.repair.node_records import _write_totals
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import RowSelection, RowStatus, measure_time_range
from fedspectra.protocol.signature import NEW_PREFIX, Diagnosis
from fedspectra.simulation.injection import Fault, inject_fault
from tests.learning.repair.exports import (
    MODEL,
    PARAMETERS,
    create_accounts,
    create_graph,
    export_days,
    get_changed_rows,
    read_rows,
    repair_snapshot,
)

pytestmark = pytest.mark.usefixtures("accept_every_change")


def draw_rows(seed, count=3000):
    """Return rows with many equal pairs, amounts, times and ids, a hub pair and empty cells."""
    generator = np.random.default_rng(seed)
    endpoints = generator.integers(70, size=(2, count))
    endpoints[:, generator.random(count) < 0.2] = [[3], [600]]
    return pl.DataFrame(
        {
            "src": endpoints[0],
            "dst": endpoints[1],
            "amount": generator.choice([5.0, 7.0, np.nan], count),
            "timestamp": generator.choice([*range(-2000, 2000, 40), np.nan], count),
            "transfer_id": generator.integers(3, size=count),
        }
    ).fill_nan(None)


@pytest.fixture(params=[False, True], ids=["one_bucket", "many_passes"])
def partitioning(request, monkeypatch):
    if request.param:
        monkeypatch.setattr(partitions, "_BLOCK_ROW_COUNT", 700)
        monkeypatch.setattr(partitions, "_BUCKET_ROW_COUNT", 50)
        monkeypatch.setattr(partitions, "_MIN_BUFFER_WORD_COUNT", 1000)


@pytest.mark.usefixtures("partitioning")
def test_one_offs_and_repeated_ids_agree_with_counting():
    rows = draw_rows(0)
    analysis = RowAnalysis(create_graph(rows), None)
    is_repeated = ~rows.select(pl.struct(pl.all()).is_first_distinct()).to_series()
    expected = (is_repeated & (rows["transfer_id"] != 0)).arg_true().to_list()
    assert analysis.repeated_rows.tolist() == expected != []
    pairs = [frozenset(pair) for pair in rows.select("src", "dst").iter_rows()]
    counts = Counter(pairs)
    assert analysis.find_one_offs().tolist() == [counts[p] == 1 and len(p) == 2 for p in pairs]


@pytest.mark.usefixtures("partitioning")
def test_delay_classes_agree_with_sorting():
    rows = draw_rows(1)
    analysis = RowAnalysis(create_graph(rows), None)
    start, stop = measure_time_range(analysis.sample)
    groups, expected = defaultdict(list), [0] * rows.height
    for row, (*content, time, _) in enumerate(rows.iter_rows()):
        if time is not None:
            groups[tuple(content)].append((time, row))
    for members in map(sorted, groups.values()):
        for (earlier_time, _), (time, row) in pairwise(members):
            exponent = math.frexp((time - earlier_time) / (stop - start))[1]
            expected[row] = 1 if time == earlier_time else min(max(exponent + 31, 2), 31)
    classes = analysis.classify_delays(lambda rows: analysis.statuses[rows] >= 0)
    assert classes.tolist() == expected


@pytest.mark.usefixtures("partitioning")
def test_matched_rows_are_the_multiset_intersection_in_order():
    tables = [draw_rows(seed).drop("transfer_id") for seed in (2, 3)]
    history = History(*map(create_graph, tables))
    statuses = history.match_rows(), history.statuses
    for rows, other, actual in zip(tables, tables[::-1], statuses, strict=True):
        remaining, expected = Counter(other.iter_rows()), []
        for row in rows.iter_rows():
            expected.append(remaining[row] > 0)
            remaining[row] -= 1
        assert (actual == RowStatus.MATCHED).tolist() == expected


def test_pair_whose_reverse_is_trusted_is_not_a_one_off():
    trusted = create_graph(pl.DataFrame({"src": [1], "dst": [2]}))
    snapshot = create_graph(pl.DataFrame({"src": [2, 3], "dst": [1, 4]}))
    assert RowAnalysis(snapshot, History(snapshot, trusted)).find_one_offs().tolist() == [0, 1]


@pytest.mark.usefixtures("partitioning")
def test_one_offs_with_history_agree_with_counting_all_rows_of_both():
    trusted_rows, rows = export_days(0, 30), corrupt_rows(export_days(20, 50), "wrong_join")
    snapshot = create_graph(rows)
    analysis = RowAnalysis(snapshot, History(snapshot, create_graph(trusted_rows)))
    pairs, trusted_pairs = (
        [frozenset(pair) for pair in each.select("src", "dst").iter_rows()]
        for each in (rows, trusted_rows)
    )
    counts = Counter(pairs + trusted_pairs)
    is_unique = np.array([counts[pair] == 1 and len(pair) == 2 for pair in pairs])
    expected = is_unique & (analysis.statuses == RowStatus.UNMATCHED)
    assert expected.any()
    assert np.array_equal(analysis.find_one_offs(), expected)


@pytest.mark.usefixtures("partitioning")
def test_streaming_gives_the_same_repair_and_evicts_only_the_trusted_export(monkeypatch):
    monkeypatch.setattr("fedspectra.learning.repair.rows._SCAN_ROW_COUNT", 64)
    monkeypatch.setattr(version, "evict_pages", evict_pages := mock.Mock())
    trusted = create_graph(export_days(0, 40))
    snapshot = create_graph(corrupt_rows(export_days(20, 60), "wrong_join"), previous=trusted)
    expected = repair_snapshot(snapshot, trusted, "phantom", 0.5)
    assert {"restored", "backdated", "imputed"} <= {change.reason for change in expected.changes}
    evict_pages.assert_not_called()

    monkeypatch.setattr(Graph, "has_resident_rows", lambda graph: graph is trusted)
    assert (
        repair_snapshot(snapshot, trusted, "phantom", 0.5).graph.version == expected.graph.version
    )
    evicted = [call.args[0] for call in evict_pages.call_args_list]
    assert any(0 < len(values) < len(values.base) for values in evicted if values.base is not None)
    for retained in snapshot.storage.arrays.values():
        assert not any(np.may_share_memory(retained, values) for values in evicted)


def test_streamed_rows_are_read_once_for_all_passes(monkeypatch):
    monkeypatch.setattr(partitions, "_MIN_BUFFER_WORD_COUNT", 1000)
    graph = create_graph(draw_rows(0))
    hash_functions = [mock.Mock(wraps=lambda rows: hash_rows(rows, ())) for _ in range(2)]
    tables = [
        partitions.KeyedRows(RowSelection(graph, range(3000), (), is_streamed), hash_function)
        for is_streamed, hash_function in zip((True, False), hash_functions, strict=True)
    ]
    results = np.zeros((2, 3000), np.uint8)
    partitions.compare_rows("test", partitions.Comparison.MATCH, tables, list(results))
    assert [each.call_count for each in hash_functions] == [1, 4]
    assert results.all()


def test_trusted_rows_that_the_snapshot_shares_are_never_streamed(monkeypatch):
    monkeypatch.setattr(Graph, "has_resident_rows", lambda _: False)
    trusted = create_graph(export_days(0, 10))
    snapshot = create_graph(export_days(10, 15), previous=trusted, append=True)
    assert not History(snapshot, trusted).select_rows(range(1)).is_streamed


def test_totals_of_hub_exceed_the_integer_range_of_float32():
    count, totals = 2**24 + 2**20, np.zeros((1, 16), np.float32)
    one_off_of_twice_the_median = np.array([2 * 52 + 1], np.uint8)
    rows = np.zeros(count, np.uint32)
    _write_totals(np.array([0, count]), rows, one_off_of_twice_the_median, 0, totals)
    assert totals[0, :4].tolist() == [count] * 4


def ingest_parts(directory, parts, windows):
    """Return a snapshot for each of `windows`, which are ranges of `parts`."""
    create_accounts().write_parquet(directory / "accounts.parquet")
    paths = [directory / f"part-{index}.parquet" for index in range(len(parts))]
    for part, path in zip(parts, paths, strict=True):
        part.write_parquet(path)
    store, accounts = GraphStore(directory / "store"), directory / "accounts.parquet"
    return [
        store.ingest(BankSource(accounts=accounts, transfers=tuple(paths[start:stop])))
        for start, stop in windows
    ]


def corrupt_rows(rows, mode, rate=0.5):
    return inject_fault(rows, create_accounts()["account_id"], Fault(mode, rate), 0)


def repair_appended_rows(snapshot, trusted, kind):
    evidence = {f"{NEW_PREFIX}statistic": 9.0}
    diagnosis = Diagnosis(kind=kind, rate=0.5, first_snapshot=2, evidence=evidence)
    return repair_graph(snapshot, trusted, diagnosis, PARAMETERS, MODEL)


@pytest.mark.parametrize("first_part", [0, 1], ids=["appended", "appended_and_expired"])
@pytest.mark.parametrize(
    ("mode", "kind", "reason"),
    [
        ("uniform_phantom", "phantom", "phantom"),
        ("duplicate_jittered", "duplicate", "copy"),
        ("replayed_batch", "duplicate", "repeated_id"),
    ],
)
def test_skipping_shared_rows_gives_the_result_of_comparing_all_rows(
    tmp_path, monkeypatch, first_part, mode, kind, reason
):
    oldest, middle = export_days(0, 3), export_days(3, 60)
    # Some trusted rows repeat an id, among them those of rows that expire.
    middle = pl.concat([middle, oldest[:5], middle[:5]])
    parts = [oldest, middle, corrupt_rows(export_days(60, 66), mode)]
    trusted, snapshot = ingest_parts(tmp_path, parts, [(0, 2), (first_part, 3)])
    assert snapshot.count_shared_rows(trusted) == snapshot.transfer_count - parts[2].height
    results = []
    for share, count_shared_rows in ((1.0, Graph.count_shared_rows), (0.0, lambda *_: 0)):
        monkeypatch.setattr(related_rows, "MAX_ROW_SHARE", share)
        monkeypatch.setattr(phantoms, "_MAX_CANDIDATES_PER_NODE", 1000 * share)
        monkeypatch.setattr(Graph, "count_shared_rows", count_shared_rows)
        results.append(repair_appended_rows(snapshot, trusted, kind))
    assert get_changed_rows(results[0], reason)
    assert results[0].decisions == results[1].decisions
    assert read_rows(results[0].graph) == read_rows(results[1].graph)
    assert np.array_equal(*(result.overlay.removed_rows for result in results))


def test_rate_of_appended_rows_applies_to_every_append_of_a_sliding_window(tmp_path):
    clean = [export_days(day, day + 8, ("timestamp",)) for day in range(0, 64, 8)]
    parts = clean[:5] + [corrupt_rows(rows, "uniform_phantom") for rows in clean[5:]]
    trusted, *_, snapshot = ingest_parts(tmp_path, parts, [(part, part + 5) for part in range(4)])
    with mock.patch.object(procedure, "select_phantoms", wraps=phantoms.select_phantoms) as select:
        repair_appended_rows(snapshot, trusted, "phantom")
    injected_count = sum(map(len, parts)) - sum(map(len, clean))
    assert select.call_args.args[1] == pytest.approx(injected_count, rel=0.1)


def test_two_branches_of_appends_share_no_rows():
    base = create_graph(export_days(0, 10))
    first, second = (
        create_graph(export_days(day, day + 5), previous=base, append=True) for day in (10, 20)
    )
    later = create_graph(export_days(30, 40), previous=second, append=True)
    assert later.count_shared_rows(second) == second.transfer_count
    assert later.count_shared_rows(first) == base.count_shared_rows(later) == 0
