from dataclasses import replace

import polars as pl
import pytest

from fedspectra.simulation.cluster.feed import Feed
from fedspectra.simulation.dataset import list_banks, write_dataset
from fedspectra.simulation.generation import generate_consortium
from fedspectra.simulation.generation.settings import STREAM_DEFAULTS


@pytest.mark.parametrize(("window_days", "expected_days"), [(None, 42.4), (28, 28.4)])
def test_source_has_the_window_all_labels_and_the_bank_columns(
    tmp_path, window_days, expected_days
):
    settings = replace(
        STREAM_DEFAULTS, bank_count=1, min_account_count=2000, snapshot_count=3, step_share=0.25
    )
    write_dataset(generate_consortium(settings), tmp_path / "dataset")
    (snapshots,) = list_banks(tmp_path / "dataset").values()

    source = Feed(snapshots, window_days, tmp_path / "parts").create_source(2)

    times = pl.read_parquet(list(source.transfers))["timestamp"]
    assert (times.max() - times.min()) / 86_400 == pytest.approx(expected_days, abs=0.1)
    assert [path.parent.name for path in source.labels] == ["002", "003"]
    assert source.columns.keys() == {"src_bank", "dst_bank"}
