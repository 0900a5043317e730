"""`input.control_totals` through `simulate` and `inspect`, on real processes."""

import json

import polars as pl

from fedspectra.operator.run_verification import verify_run
from tests.support.signature.stream.feeds import create_feed
from tests.support.simulation.cluster.run import output, start_command  # noqa: F401

STEP_COUNT = 14


def write_bank(directory, seed, has_drop):
    """Write a bank that loses every tenth row from step 3 if it `has_drop`."""
    feed = create_feed(seed, STEP_COUNT, history_days=1, rows_per_slot=200)
    start = pl.col("timestamp") // 300 * 300
    totals = feed.transfers.group_by(period_start=start, period_end=start + 300).agg(
        pl.max("step"), row_count=pl.len(), amount_sum=pl.col("amount").cast(float).sum()
    )
    rows = feed.transfers.remove(pl.col("step") >= 3, pl.row_index() % 10 == 0, pl.lit(has_drop))
    for step in range(STEP_COUNT + 1):
        (snapshot := directory / f"{step:04}").mkdir(parents=True)
        tables = {"appended_transfers" if step else "transfers": rows, "control_totals": totals}
        for name, table in tables.items():
            table.filter(step=step).drop("step").write_parquet(snapshot / f"{name}.parquet")
    ids = feed.account_ids
    accounts = pl.DataFrame({"account_id": ids, "f0": ids / 7, "label": (ids % 20 == 0).cast(int)})
    accounts.write_parquet(directory / "0000" / "accounts.parquet")
    return len(feed.transfers) - len(rows)


def test_simulation_flags_only_the_bank_that_lacks_rows(tmp_path, output, start_command):  # noqa: F811
    for seed, name in enumerate(("faulty", "healthy")):
        write_bank(tmp_path / "dataset" / "banks" / name, seed, name == "faulty")

    process = start_command("simulate", tmp_path / "dataset", "--output", output)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    verify_run(output)
    flagged = pl.read_parquet(output / "decisions.parquet").filter("flagged")
    assert set(flagged.select("bank_id", "diagnosis").rows()) == {("faulty", "drop")}


def test_inspection_lists_the_periods_that_lack_rows(tmp_path, start_command):  # noqa: F811
    lost_count = write_bank(tmp_path / "bank", 0, has_drop=True)
    lines = [
        f"{name} = {json.dumps(sorted(map(str, tmp_path.glob(f'bank/*/*{name}.parquet'))))}"
        for name in ("accounts", "transfers", "control_totals")
    ]
    (config := tmp_path / "bank.toml").write_text("\n".join(["[input]", *lines]))

    text = start_command("inspect", "--config", config, "--json").communicate()[0]

    differences = json.loads(text.splitlines()[-1])["control_totals"]["differences"]
    assert sum(each["expected_rows"] - each["observed_rows"] for each in differences) == lost_count
    text = start_command("inspect", "--config", config).communicate()[0]
    assert f"Control totals: {len(differences)} of" in text
