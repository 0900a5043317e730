"""What a bank's update shows about its account with the most transfers."""

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_update

HUB_ROW_COUNT = 8000
ALL_NODES = pytest.mark.xfail(
    reason="K28: the fedsdr baseline defines degree_laplacian on all nodes",
    raises=AssertionError,
    strict=True,
)


@pytest.mark.parametrize("is_fedsdr", [False, pytest.param(True, marks=ALL_NODES)])
def test_degree_laplacian_does_not_reveal_the_transfer_count_of_a_hub(tmp_path, files, is_fedsdr):
    (path,) = files.source.transfers.iterdir()
    rows = pl.read_parquet(path).select("src", "dst", "amount", "timestamp")
    hub_rows = rows.sample(HUB_ROW_COUNT, with_replacement=True, seed=0).with_columns(
        src=pl.lit(files.accounts["account_id"][0], rows.schema["src"])
    )
    pl.concat([rows, hub_rows]).write_parquet(path)
    if is_fedsdr:
        weighting = replace(files.policy.weighting, aggregation="fedsdr")
        files.policy = replace(files.policy, weighting=weighting)
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))

    update = create_update(graphs.current, files.create_version(0), "bank", skip_training=True)

    assert update.report.scores["degree_laplacian"] != pytest.approx(HUB_ROW_COUNT, rel=0.2)
