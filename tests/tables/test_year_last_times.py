"""Undelimited times that end their date with the year."""

import numpy as np
import polars as pl
import pytest

from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions, iter_transfers


def read_times(path, times, **options):
    pl.DataFrame({"src": 1, "dst": 2, "timestamp": times}).write_csv(path)
    return pl.concat(iter_transfers(path, TableOptions(**options)))["timestamp"].to_list()


@pytest.mark.parametrize("pattern", ["%m%d%Y%H%M%S", "%d%m%Y%H%M%S", "%m%d%Y%H%M", "%d%m%Y%H%M"])
@pytest.mark.parametrize("has_leading_zeros", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_year_last_times_are_refused(tmp_path, pattern, has_leading_zeros, seed):
    seconds = 1_704_067_200 + np.random.default_rng(seed).integers(86_400 * 8**seed, size=50)
    times = pl.from_epoch(pl.Series(seconds)).dt.strftime(pattern)
    with pytest.raises(InputError, match="date with the year last"):
        read_times(tmp_path / "t.csv", times if has_leading_zeros else times.cast(pl.Int64))


@pytest.mark.parametrize("start_time", [1_082_027_100, 1_112_020_000, 1_704_067_200])
@pytest.mark.parametrize("scale", [1, 1000])
def test_unix_times_with_similar_digits_are_read(tmp_path, start_time, scale):
    seconds = start_time + np.arange(0, 300, 7)
    assert read_times(tmp_path / "t.csv", seconds * scale) == seconds.tolist()


def test_time_unit_accepts_numbers_that_resemble_year_last_times(tmp_path):
    assert read_times(tmp_path / "t.csv", [1_082_027_134_000], time_unit="ms") == [1_082_027_134]
