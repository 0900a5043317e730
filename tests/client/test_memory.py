"""What a bank does when its memory limit is too low for its graph."""

import numpy as np
import polars as pl
import pytest

from fedspectra.client import prediction
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.scorer import AccountScorer
from fedspectra.graph import memory
from fedspectra.graph.build import build_graph
from fedspectra.graph.ingest import capacity, table_reader
from fedspectra.graph.transfers import Overlay
from fedspectra.system import memory_limit


@pytest.mark.parametrize(
    ("membership", "limits"),
    [
        ("0::/a/b", {"a/memory.max": 1000, "a/b/memory.max": "max"}),
        ("0::/", {"memory.max": 2000, "memory.high": 1000}),
        ("5:cpu:/\n4:memory:/a\n0::/", {"memory/a/memory.limit_in_bytes": 1000}),
    ],
)
def test_lowest_limit_of_the_control_groups_applies(tmp_path, monkeypatch, membership, limits):
    for name, content in (limits | {"cgroup": membership}).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{content}\n")
    monkeypatch.setattr(memory_limit, "_MEMBERSHIP_PATH", tmp_path / "cgroup")
    monkeypatch.setattr(memory_limit, "_GROUP_DIRECTORY", tmp_path)

    assert memory_limit.read_memory_limit() == 1000


def test_needed_memory_is_logged_before_the_files_are_read(tmp_path, files, monkeypatch, caplog):
    def stop_ingest(*arguments):
        raise InterruptedError

    memory._warn_once.cache_clear()
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: 1000)
    monkeypatch.setattr(capacity, "_MIN_CHECKED_ROW_COUNT", 0)
    monkeypatch.setattr(table_reader.TableReader, "add_parts", stop_ingest)
    with pytest.raises(Exception, match="cannot write the graph store"):
        files.ingest_into(ScoredGraphs(tmp_path / "state"))

    assert "needs about 1 GiB of memory" in caplog.text


def test_columns_that_are_read_in_order_need_no_memory():
    accounts = pl.DataFrame({"account_id": range(100), "label": 1})
    transfers = pl.DataFrame({"src": range(100), "dst": 0})
    plain, with_routing, with_amount = (
        build_graph(*tables).storage.client_bytes
        for tables in (
            (accounts, transfers),
            (
                accounts.with_columns(labelled_at=1.7e9),
                transfers.with_columns(src_bank=pl.lit("a"), dst_bank=pl.lit("b")),
            ),
            (accounts, transfers.with_columns(amount=1.0)),
        )
    )

    assert (with_routing, with_amount) == (plain, plain + 4 * len(transfers))


def test_repair_takes_spare_memory(monkeypatch):
    graph = build_graph(pl.DataFrame({"account_id": [0, 1]}), pl.DataFrame({"src": [0], "dst": 1}))
    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: graph.storage.client_bytes + 10)

    assert graph.has_spare_memory(10) and not graph.has_spare_memory(11)
    assert not graph.with_overlay(Overlay(np.array([0]))).has_spare_memory(10)


def test_predict_without_spare_memory_gives_the_same_scores_in_batches(
    tmp_path, files, monkeypatch
):
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    scorer, batch_sizes = AccountScorer(graphs.current.graph, files.create_version(1), None), []
    expected, score_rows = prediction.compute_scores(scorer, tmp_path, None), scorer.score_rows

    def record_batch(rows):
        batch_sizes.append(len(rows))
        return score_rows(rows)

    monkeypatch.setattr(memory_limit, "read_memory_limit", lambda: 1000)
    monkeypatch.setattr(prediction, "_BATCH_SIZE", 150)
    monkeypatch.setattr(scorer, "score_rows", record_batch)
    actual = prediction.compute_scores(scorer, tmp_path, None)

    assert max(batch_sizes) == 150
    assert actual["account_id"].equals(expected["account_id"])
    np.testing.assert_allclose(actual["score"], expected["score"], rtol=1e-5)
