import polars as pl
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.simulation.dataset import list_banks, read_snapshot_truth


def run_command(*arguments, options):
    return CliRunner().invoke(app, [*map(str, arguments), *options.split()], catch_exceptions=False)


def test_generate_applies_its_fault_and_column_options(tmp_path):
    options = (
        "--banks 4 --min-accounts 50 --columns none --corrupted-share 0.5 --fault wrong_join "
        "--fault-rate 0.4 --fault-timing from_start"
    )
    assert "4 banks (2 corrupted)" in run_command("generate", tmp_path, options=options).output
    faults = read_snapshot_truth(tmp_path).select("fault_mode", "fault_rate").drop_nulls()
    assert faults.rows() == 8 * [("wrong_join", 0.4)]
    assert pl.read_parquet(list_banks(tmp_path)["bank-000"][0].transfers).columns == ["src", "dst"]


def test_partition_maps_and_ignores_csv_columns(tmp_path):
    accounts, transfers = tmp_path / "accounts.csv", tmp_path / "transfers.csv"
    ids = range(200)
    table = {"Node": ids, "isFraud": [0, 1] * 100, "balance": ids, "leak": ids}
    pl.DataFrame(table).write_csv(accounts)
    pl.DataFrame({"From": ids, "To": ids[::-1]}).write_csv(transfers)
    options = (
        "--banks 2 --column account_id=Node --column label=isFraud --column src=From "
        "--column dst=To --ignore leak"
    )
    result = run_command("partition", accounts, transfers, tmp_path / "out", options=options)
    assert "1 feature(s): balance" in result.output
    written = pl.read_parquet(list_banks(tmp_path / "out")["bank-001"][0].accounts)
    assert written.columns == ["account_id", "label", "balance"]


def test_fault_option_without_corrupted_banks_is_refused(tmp_path):
    result = run_command("generate", tmp_path, options="--corrupted-share 0 --fault wrong_join")
    assert result.exit_code == 2
    assert not any(tmp_path.iterdir())
