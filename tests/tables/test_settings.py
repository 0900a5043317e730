"""The TOML lines that `inspect` prints settle the refusal that they follow."""

import re
from types import SimpleNamespace

import pytest
from typer.testing import CliRunner

from fedspectra.cli.main import app
from tests.support.tables.files import write_files

CONFIG = '[input]\naccounts = "accounts.csv"\ntransfers = "transfers"\nsettle_seconds = 0\n'
FILES = {"accounts.csv": "account_id,x\n1,5\n2,6\n", "transfers/0.csv": "src,dst\n1,2\n"}


@pytest.fixture
def inspect_config(tmp_path, monkeypatch):
    def run_inspect(files, line=""):
        write_files(tmp_path, FILES | files | {"bank.toml": CONFIG + line})
        return CliRunner().invoke(app, ["inspect", "--config", str(tmp_path / "bank.toml")])

    monkeypatch.setattr("fedspectra.cli.bank.configure_logging", lambda log_format: None)
    monkeypatch.setattr("fedspectra.cli.bank.unwind_on_signal", lambda: None)
    return run_inspect


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("transfers/0.csv", "src,dst,timestamp\n1,2,01/02/2024\n"),
        ("transfers/0.csv", "src;dst;amount\n1;2;1.234\n"),
        ("transfers/0.csv", "src,dst,Row's deleted\n1,2,0\n2,1,1\n"),
        ("transfers/0.csv", "src,dst\n1,2\nGrand Total,\n"),
        ("transfers/0.csv", "src,dst\n1,230.456.101\n"),
        ("transfers/t.csv.3fa85f64", "src,dst\n2,1\n"),
        ("accounts.csv", "account_id,label\n1,1\n2,-1\n"),
        ("accounts.csv", "account_id,sort code\n1,30-99-50\n2,40-47-84\n"),
    ],
)
def test_each_printed_line_settles_the_refusal(inspect_config, name, content):
    _, *lines = str(inspect_config({name: content}).exception).splitlines()
    assert lines
    for line in lines:
        assert inspect_config({name: content}, line).exception is None


def test_report_lists_skipped_files(inspect_config):
    output = inspect_config({"transfers/_late/1.csv": "src,dst\n2,1\n"}).output
    assert re.search(r"Skipped .*_late/1\.csv: its directory is hidden", output)


def test_misspelled_deletion_column_is_an_error(inspect_config):
    assert 'column "state"' in str(inspect_config({}, 'deletions.state = ["x"]').exception)


def test_features_are_those_of_the_saved_model(inspect_config, monkeypatch):
    saved = SimpleNamespace(
        policy=SimpleNamespace(weighting=None, model=SimpleNamespace(feature_names=("x",)))
    )
    monkeypatch.setattr("fedspectra.client.model_features.load_model_version", lambda path: saved)
    assert inspect_config({"accounts.csv": "account_id,x,y\n1,5,30-99-50\n"}).exception is None
    assert '"x" not found' in str(inspect_config({"accounts.csv": "account_id\n1\n"}).exception)
