"""`backtest`, and the verdict of `inspect`."""

import json
import os
import subprocess
import sys

import msgspec
import polars as pl
import pytest
from typer.testing import CliRunner

from fedspectra.backtest.faults import FAULTS
from fedspectra.cli.main import app
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.notification import IncidentReport
from tests.support.backtest import HOUR, create_transfers, is_in_hours, split_by_period, write_bank
from tests.support.signature.stream.feeds import HISTORY_END

TRANSFERS = create_transfers(9, rows_per_slot=40)


@pytest.fixture(autouse=True)
def keep_signal_handlers(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    for module in ("bank", "backtest"):
        monkeypatch.setattr(f"fedspectra.cli.{module}.unwind_on_signal", lambda: None)
        monkeypatch.setattr(f"fedspectra.cli.{module}.configure_logging", lambda _: None)


def run_command(*arguments):
    return CliRunner().invoke(app, [*map(str, arguments)], catch_exceptions=False).stdout


def repeat_hours(start, stop):
    copies = TRANSFERS.filter(is_in_hours(start, stop), pl.col("transfer_id") % 4 == 0)
    return pl.concat([TRANSFERS, copies])


def test_backtest_lists_the_past_incident_and_what_would_be_caught(tmp_path):
    parts = split_by_period(repeat_hours(-12, -8), 2 * HOUR)
    command = [
        sys.executable,
        "-m",
        "fedspectra",
        "backtest",
        write_bank(tmp_path, parts),
        "--json",
    ]
    environment = os.environ | {"NUMBA_NUM_THREADS": "2"}

    result = json.loads(subprocess.check_output(command, env=environment))

    (incident,) = msgspec.convert(result["incidents"], list[IncidentReport])
    assert (incident.kind, incident.rate) == ("duplicate", pytest.approx(0.25, abs=0.05))
    expected_times = HISTORY_END - 12 * HOUR, HISTORY_END - 8 * HOUR
    assert (incident.started_at, incident.ended_at) == pytest.approx(expected_times, abs=HOUR)
    results = {each["fault"]: each for each in result["sensitivity"]}
    assert results.keys() == FAULTS.keys()
    for name in ("replayed_batch", "duplicate_new_id", "random_drop", "scaled_amounts"):
        assert results[name]["smallest_rate"] <= 0.5
        assert results[name]["trials"][0]["diagnosis"] == results[name]["kind"]
    missed = results["wrong_join"]["trials"][-1]
    assert (missed["delay_seconds"], missed["diagnosis"]) == (None, None)
    assert "Export src_bank and dst_bank" in results["wrong_join"]["advice"][0]
    assert "export_interval" in results["stopped_feed"]["advice"][0]
    page = (tmp_path / "backtest.html").read_text()
    assert (page.count("<svg"), page.count('class="flagged-range"')) == (3, 3)
    assert not (tmp_path / "state").exists()


def test_control_totals_show_a_drop_that_the_rows_alone_hide(tmp_path):
    start = (pl.col("timestamp") // HOUR * HOUR).alias("period_start")
    totals = TRANSFERS.group_by(start).len("row_count").sort("period_start")
    totals.with_columns(period_end=pl.col("period_start") + HOUR).write_parquet("totals.parquet")
    path = write_bank(tmp_path, split_by_period(TRANSFERS.drop("transfer_id"), 2 * HOUR))
    command = "backtest", path, "--json", "--fault", "random_drop"

    (alone,) = json.loads(run_command(*command))["sensitivity"]
    path.write_text(f'{path.read_text()}control_totals = "totals.parquet"')
    result = json.loads(run_command(*command))

    assert (alone["smallest_rate"] or 1) > 0.25 and "control_totals" in alone["advice"][0]
    assert result["sensitivity"][0]["smallest_rate"] <= 0.02
    assert not result["incidents"]


def test_fault_of_the_whole_history_is_an_incident_and_prevents_trials(tmp_path):
    path = write_bank(tmp_path, split_by_period(repeat_hours(-216, 0), 6 * HOUR))

    text = run_command("backtest", path, "--output", "report.html")

    assert [line.split()[1] for line in text.splitlines() if "OPEN" in line] == ["duplicate"]
    assert "No fault was injected" in text
    assert "Incident: duplicate" in (tmp_path / "report.html").read_text()


@pytest.mark.parametrize(
    ("transfers", "output", "error", "message"),
    [
        (TRANSFERS.drop("timestamp"), "a.html", InputError, "Map timestamp"),
        (TRANSFERS.head(1), "a.html", InputError, "one delivery"),
        (TRANSFERS, "transfers/a.html", ConfigurationError, "would change the input"),
        (TRANSFERS, "absent/a.html", ConfigurationError, "absent is missing"),
    ],
)
def test_backtest_names_what_prevents_it(tmp_path, transfers, output, error, message):
    with pytest.raises(error, match=message):
        run_command("backtest", write_bank(tmp_path, [transfers]), "--output", output)


def test_inspect_opens_with_the_verdict_and_names_unmapped_columns(tmp_path):
    transfers = TRANSFERS.with_columns(**{"Sender BIC": pl.lit("A"), "dst_bank": pl.lit("B")})
    path = write_bank(tmp_path, [transfers], "[feed]\nexport_interval = 300")

    text = run_command("inspect", "--config", path)

    assert text.startswith("Verdict    Ready")
    assert '`columns.src_bank = "Sender BIC"` and `columns.dst_bank = "dst_bank"`' in text
    assert not any(word in text for word in ("degree_laplacian", "uspect", "export_interval"))
    assert "degree_laplacian" in run_command("inspect", "--config", path, "--statistics")


def test_inspect_shows_the_suspect_rows_of_files_that_would_be_flagged(tmp_path):
    path = write_bank(tmp_path, [repeat_hours(-216, 0)])

    text = run_command("inspect", "--config", path)

    assert text.startswith("Verdict    WOULD BE FLAGGED (duplicate)")
    assert "part-0.parquet: data rows" in text
    result = json.loads(run_command("inspect", "--config", path, "--json"))
    assert result["incident"]["rate"] == pytest.approx(0.25, abs=0.05)
