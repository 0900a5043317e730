"""Matching on real clients and replicas."""

import re
import subprocess
import sys

import polars as pl

from fedspectra.client.config import load_client_config
from fedspectra.operator.run_verification import verify_run
from tests.support.matching import BANK_IDS, create_payments, select_faulty
from tests.support.simulation.cluster.run import output, start_command  # noqa: F401

STEP_COUNT = 32


def write_bank(directory, index, rows):
    for step in range(STEP_COUNT + 1):
        (directory / f"{step:04}").mkdir(parents=True)
        name = "appended_transfers.parquet" if step else "transfers.parquet"
        rows.filter(step=step).drop("step").write_parquet(directory / f"{step:04}" / name)
    ids = index * 10**6 + pl.int_range(5000, eager=True)
    accounts = pl.DataFrame({"account_id": ids, "f0": ids % 7, "label": (ids % 20 == 0).cast(int)})
    accounts.write_parquet(directory / "0000" / "accounts.parquet")


def list_kernels(text):
    """Return the cache files, one per kernel and signature, that `NUMBA_DEBUG_CACHE` has named."""
    return set(re.findall(r"[^/]+\.nbc", text))


def test_prepared_banks_flag_rows_that_only_matching_can_see(
    tmp_path,
    monkeypatch,
    output,  # noqa: F811
    start_command,  # noqa: F811
):
    monkeypatch.setenv("NUMBA_DEBUG_CACHE", "1")
    monkeypatch.setenv("PYTHONUNBUFFERED", "1")
    prepare = [sys.executable, "-m", "fedspectra.simulation.prepare"]
    prepared = list_kernels(subprocess.check_output(prepare, text=True))
    for kernel in ("selection.find_positions", "scans.update_entries"):  # Only some runs use them.
        assert any(name.startswith(kernel) for name in prepared)
    payments = create_payments(4, 120, STEP_COUNT)
    for index, name in enumerate(BANK_IDS[:4]):
        rows = payments.filter((pl.col("src_bank") == name) | (pl.col("dst_bank") == name))
        if name == "banka":
            rows = rows.with_columns(pl.col("amount") + select_faulty(0.4, 12, 20))
        write_bank(tmp_path / "dataset" / "banks" / name, index, rows)

    process = start_command("simulate", tmp_path / "dataset", "--output", output)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    verify_run(output)
    flagged = pl.read_parquet(output / "decisions.parquet").filter("flagged")
    assert set(flagged["bank_id"]) == {"banka"}
    steps = flagged["snapshot"].cast(int)
    assert 12 <= steps.min() <= 17 and 20 <= steps.max() < STEP_COUNT
    report = pl.read_parquet(output / "repairs" / "banka.parquet")
    assert report.select("action", "reason").unique().rows() == [("kept", "altered")]
    is_faulty = payments.filter(
        (pl.col("src_bank") == "banka") | (pl.col("dst_bank") == "banka")
    ).select(select_faulty(0.4, 12, 20))[:, 0]
    assert is_faulty.gather(report["row"]).all() and len(report) > 0.7 * is_faulty.sum()
    used = list_kernels(text + "".join(path.read_text() for path in output.rglob("*.log")))
    assert any(name.startswith("evidence.sum_excess") for name in used)
    assert not used - prepared, "simulation/warm_up.py must run these kernels"


def test_matching_needs_consent_in_the_configuration(tmp_path):
    path, text = tmp_path / "bank.toml", '[input]\naccounts = "a.csv"\ntransfers = "t.csv"\n'
    for section, expected in (("", False), ("[reconciliation]\nmatching = true", True)):
        path.write_text(text + section)
        assert load_client_config(path).matching is expected
