"""A compaction in a Delta table's log gives the detector no row a second time."""

import polars as pl
import pytest
from deltalake import DeltaTable, write_deltalake
from msgspec.structs import replace

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_report


@pytest.mark.parametrize(
    ("mode", "dropped_columns"), [("append", []), ("append", ["timestamp"]), ("overwrite", [])]
)
def test_compaction_that_reorders_the_rows_is_no_new_evidence(
    tmp_path, files, mode, dropped_columns
):
    for _ in range(3):
        files.append_part()
    paths, table_path = sorted(files.source.transfers.iterdir()), tmp_path / "table"
    files.source, graphs = replace(files.source, transfers=table_path), ScoredGraphs(tmp_path)

    def deliver_rows(path):
        write_deltalake(table_path, pl.read_parquet(path).drop(dropped_columns), mode=mode)

    def ingest_report():
        files.ingest_into(graphs)
        return create_report(graphs.current, None)

    for path in paths[:3]:
        deliver_rows(path)
        before = ingest_report()
    DeltaTable(table_path).optimize.z_order(["dst"])
    after = ingest_report()

    assert after.snapshot == before.snapshot + 1
    assert (after.snapshot_id, after.evidence) == (before.snapshot_id, before.evidence)
    assert ("relative_volume" in after.scores) == (mode == "overwrite")
    assert bool(after.evidence) == (mode == "append")

    deliver_rows(paths[3])
    DeltaTable(table_path).optimize.z_order(["src"])
    assert ingest_report().snapshot_id != after.snapshot_id
