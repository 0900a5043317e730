import polars as pl
import pytest

from fedspectra.client.prediction import write_scores
from fedspectra.protocol.errors import ConfigurationError, StorageError
from tests.support.file_limits import limit_file_size

ACCOUNT_IDS = ["007", "-12", "=HYPERLINK(1)", "@a", 'b,"c"']
SCORES = pl.DataFrame({"account_id": ACCOUNT_IDS, "score": [0.0, 0.25, 0.5, 0.75, 1.0]})


def test_parquet_output_keeps_every_id(tmp_path):
    write_scores(SCORES, tmp_path / "scores.parquet")

    assert pl.read_parquet(tmp_path / "scores.parquet").equals(SCORES)


def test_csv_output_has_no_formula(tmp_path):
    write_scores(SCORES, tmp_path / "scores.CSV")

    written = pl.read_csv(tmp_path / "scores.CSV", infer_schema=False)
    assert written["account_id"].to_list() == ["007", "-12", "'=HYPERLINK(1)", "'@a", 'b,"c"']


def test_unknown_output_format_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match=r"\.parquet or \.csv"):
        write_scores(SCORES, tmp_path / "scores.xlsx")


@pytest.mark.parametrize("name", ["scores.parquet", "scores.csv"])
def test_full_disk_is_reported_and_keeps_the_previous_output(name, tmp_path):
    path = tmp_path / name
    path.write_text("previous")

    with pytest.raises(StorageError, match=rf"{name}: .* free space"), limit_file_size(10):
        write_scores(SCORES, path)

    assert list(tmp_path.iterdir()) == [path]
    assert path.read_text() == "previous"


def test_id_with_another_separator_is_quoted(tmp_path):
    write_scores(pl.DataFrame({"account_id": ["x;=1+1"], "score": [0.5]}), tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text().splitlines()[1] == '"x;=1+1",0.5'
