import dataclasses

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client import repairs
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.graph.matched_rows import MatchedRows
from fedspectra.graph.overlay import AppliedOverlay
from fedspectra.graph.transfers import RowsInParts
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import validate_signature
from fedspectra.protocol.update import Update
from tests.support.client.bank_files import DUPLICATE_DIAGNOSIS, BankFiles


@pytest.fixture
def files(tmp_path):
    return BankFiles(tmp_path / "input")


@pytest.fixture
def graphs(tmp_path, files):
    """A stream whose second part repeats 200 rows."""
    graphs = ScoredGraphs(tmp_path / "state")
    files.ingest_into(graphs)
    files.append_part(replayed_row_count=200)
    files.ingest_into(graphs)
    return graphs


def test_each_ingest_publishes_its_rows_already_repaired(files, graphs):
    files.update_repair(graphs)
    files.append_part(replayed_row_count=50)
    expired_count = pl.read_parquet(files.source.transfers / "0.parquet").height
    (files.source.transfers / "0.parquet").unlink()

    files.ingest_into(graphs)

    assert graphs.current.graph.transfer_count == files.row_count - expired_count - 250
    assert graphs.current.report.graph_version == graphs.current.graph.version
    assert graphs.current.report.repaired_scores["unrepaired_share"] < 1
    validate_signature(graphs.current.report.repaired_scores)


def test_unmatched_rows_stay_hidden_through_expiries_and_fits_until_they_match_or_prove_altered(
    files, graphs
):
    parts = graphs.current.graph.transfer_parts
    rows = np.arange(parts[1].start, parts[1].start + 30, dtype=np.uint32)
    found = MatchedRows(RowsInParts(parts, rows), RowsInParts(parts, rows[:0]))
    files.append_part()
    (files.source.transfers / "0.parquet").unlink()
    files.ingest_into(graphs)

    def read_report(*arguments):
        report = pl.read_parquet(files.update_repair(graphs, *arguments).report_path)
        assert len(report.filter(action="hidden")) == len(graphs.current.graph.overlay.removed_rows)
        return report.filter(pl.col("reason") != "repeated_id").select("action", "part_row").rows()

    assert read_report(DUPLICATE_DIAGNOSIS, found) == [("hidden", row) for row in range(1, 31)]
    files.append_part()
    files.ingest_into(graphs)
    assert read_report() == [("hidden", row) for row in range(1, 31)]
    matched = MatchedRows(found.late, RowsInParts(parts, rows[:1]))
    assert read_report(DUPLICATE_DIAGNOSIS, matched) == [("hidden", row) for row in range(2, 31)]
    altered = replace(DUPLICATE_DIAGNOSIS, evidence={"unrecorded_rows": 6.0})
    assert read_report(altered, found) == [("kept", row) for row in range(1, 31)]


def test_repair_covers_the_rows_that_arrive_while_it_is_fitted(files, graphs, monkeypatch):
    repair_stream = repairs.repair_stream

    def ingest_during_repair(*arguments):
        files.append_part(replayed_row_count=50)
        files.ingest_into(graphs)
        return repair_stream(*arguments)

    monkeypatch.setattr(repairs, "repair_stream", ingest_during_repair)
    files.update_repair(graphs)

    assert graphs.current.report.snapshot == 3
    assert graphs.current.graph.transfer_count == files.row_count - 250


def test_overlay_is_indexed_without_the_lock_that_an_ingest_needs(files, graphs, monkeypatch):
    build_adjacency, lock_states = AppliedOverlay.build_adjacency, []

    def record_lock_state(*arguments):
        lock_states.append(graphs._lock.locked())
        return build_adjacency(*arguments)

    monkeypatch.setattr(AppliedOverlay, "build_adjacency", record_lock_state)
    files.update_repair(graphs)

    assert lock_states == [False, False]


def test_hidden_rows_stay_hidden_through_a_restart_and_an_append(tmp_path, files, graphs):
    files.update_repair(graphs)
    files.append_part()

    files.ingest_into(restarted := ScoredGraphs(tmp_path / "state"))

    assert restarted.current.graph.transfer_count == files.row_count - 200


def test_repair_does_not_apply_to_corrected_files(files, graphs):
    files.update_repair(graphs)
    path = files.source.transfers / "1.parquet"
    pl.read_parquet(path, memory_map=False).head(-200).write_parquet(path)

    files.ingest_into(graphs)

    assert graphs.current.graph.overlay is None


def test_overlay_and_reports_are_deleted_with_the_flag(tmp_path, files, graphs):
    repairer = files.update_repair(graphs, replace(DUPLICATE_DIAGNOSIS, kind="drop"))
    assert pl.read_parquet(repairer.report_path).height == 200
    assert repairer.missing_rows_path.exists()

    files.update_repair(graphs, diagnosis=None)
    graphs.compact_store()

    assert graphs.current.graph.overlay is None
    assert not [*tmp_path.glob("state/*.parquet"), *tmp_path.glob("state/graphs/overlays/*")]


def test_report_of_missing_rows_lasts_until_their_backfill(files, graphs):
    repairer = files.update_repair(graphs, diagnosis := replace(DUPLICATE_DIAGNOSIS, kind="drop"))
    graph, report = graphs.current.graph, graphs.current.report
    version = files.create_version(
        2, Update(graph.version, {}, report, ValidationMetrics()), diagnosis
    )
    end = int(graph.get_column("timestamp").max())
    closed = replace(
        version.entry.incidents[0], closed_version=2, started_at=end - 600, ended_at=end
    )
    for number, remaining_share in ((2, 1.0), (3, 0.0)):
        entry = replace(
            version.entry, incidents=(replace(closed, remaining_share=remaining_share),)
        )
        repairer.update_repair(dataclasses.replace(version, version=number, entry=entry))
        assert repairer.missing_rows_path.exists() == bool(remaining_share)
