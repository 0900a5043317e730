"""Checks the predictions of `backtest` against a live cluster, and times it on a large bank."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import polars as pl

from fedspectra.protocol.evidence import SLOT_SECONDS, SLOTS_PER_DAY

_FAULTS = (
    "replayed_batch",
    "duplicate_jittered",
    "uniform_phantom",
    "wrong_join",
    "dropped_partition",
)
_RATES = (0.02, 0.1, 0.5)
_START_TIME = 1_767_225_600


def run_command(*arguments: object) -> str:
    command = [sys.executable, "-m", "fedspectra", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_backtest(directory: Path, accounts: Path, transfers: Path, *options: str) -> dict:
    config = directory / "bank.toml"
    config.write_text(f'[input]\naccounts = "{accounts}"\ntransfers = "{transfers}"\n')
    report = directory / "report.html"
    return json.loads(run_command("backtest", config, "--json", "--output", report, *options))


def compare_with_cluster(directory: Path, seed: int, bank_count: int, step_count: int) -> dict:
    """Backtest each bank's clean history, then let `simulate` run on later rows with a fault.

    The banks have no bank codes, so that only their own rows are evidence, as in a backtest.
    """
    dataset, run = directory / "dataset", directory / "run"
    run_command(
        *("generate", dataset, "--append", "--seed", seed, "--banks", bank_count),
        *("--min-accounts", 20_000, "--size-ratio", 4, "--snapshots", step_count),
        *("--columns", "amount,timestamp,transfer_id,end_to_end_id", "--event-share", 0),
        *("--corrupted-share", 1, "--fault-timing", "later"),
        *(f"--fault={name}" for name in _FAULTS),
        *(f"--fault-rate={rate}" for rate in _RATES),
    )
    run_command("simulate", dataset, "--output", run)
    truth = pl.read_parquet(dataset / "ground_truth/snapshots.parquet").drop_nulls("fault_mode")
    flags = pl.read_parquet(run / "decisions.parquet").filter("flagged")
    banks = []
    for onset in truth.sort("snapshot").unique("bank_id", keep="first").sort("bank_id").to_dicts():
        history = min((dataset / "banks" / onset["bank_id"]).iterdir())
        tables = history / "accounts.parquet", history / "transfers.parquet"
        result = run_backtest(directory, *tables, "--fault", onset["fault_mode"])
        (sensitivity,) = result["sensitivity"]
        delays = [
            each["delay_seconds"]
            for each in sensitivity["trials"]
            if each["rate"] == onset["fault_rate"] and each["delay_seconds"]
        ]
        flagged = flags.filter(bank_id=onset["bank_id"])["snapshot"].cast(pl.Int64).min()
        banks.append(
            {
                "fault": onset["fault_mode"],
                "rate": onset["fault_rate"],
                "smallest_rate": sensitivity["smallest_rate"],
                "predicted_delays": sorted(delays),
                "live_delay": flagged and SLOT_SECONDS * (flagged - onset["snapshot"] + 1),
                "live_duration": SLOT_SECONDS * (step_count - onset["snapshot"] + 1),
                "past_incident_count": len(result["incidents"]),
            }
        )
        print(json.dumps(banks[-1]), flush=True)
    agreements = [
        (each["live_delay"] is not None) == (each["rate"] >= (each["smallest_rate"] or 2))
        for each in banks
    ]
    return {"bank_count": len(banks), "agreeing_count": sum(agreements)}


def time_large_bank(directory: Path, account_count: int, day_count: int) -> dict:
    """Backtest 17 transfers per account and month: an archive, and two days of 5-minute parts."""
    rng, slots = np.random.default_rng(0), np.arange(SLOTS_PER_DAY * day_count)
    cycle = 1 - 0.7 * np.cos(2 * np.pi * slots / SLOTS_PER_DAY)
    counts = rng.poisson(0.00195 * account_count * cycle)
    count, stops = counts.sum(), counts.cumsum()
    times = np.sort(slots.repeat(counts) * SLOT_SECONDS + rng.integers(SLOT_SECONDS, size=count))
    own = (account_count * rng.random(count) ** 2).astype(int)
    usual = (own * 7919 + rng.integers(4, size=count) * 104_729) % 100_003 / 100_003
    others = np.where(rng.random(count) < 0.7, usual, rng.random(count)) ** 2
    others, is_outbound = (account_count * (1 + 2 * others)).astype(int), rng.random(count) < 0.6
    rows = pl.DataFrame(
        {
            "src": np.where(is_outbound, own, others),
            "dst": np.where(is_outbound, others, own),
            "amount": rng.lognormal(3.5, 1.2, count).round(2),
            "timestamp": _START_TIME + times,
            "transfer_id": rng.integers(2**62, size=count),
        }
    )
    accounts, transfers = directory / "accounts.parquet", directory / "transfers"
    pl.DataFrame({"account_id": np.arange(account_count)}).write_parquet(accounts)
    transfers.mkdir()
    start = 0
    for stop in np.unique(stops[-2 * SLOTS_PER_DAY :]):
        rows[start : (start := int(stop))].write_parquet(transfers / f"{stop}.parquet")
    del rows
    started_at = time.perf_counter()
    result = run_backtest(directory, accounts, transfers)
    return {
        "transfer_count": result["transfer_count"],
        "seconds": round(time.perf_counter() - started_at),
        "incident_count": len(result["incidents"]),
        "smallest_rates": {each["fault"]: each["smallest_rate"] for each in result["sensitivity"]},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", choices=("speed", "live"), default="speed")
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--quick", action="store_true", help="a small bank, or few banks")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.suite == "live":
            sizes = (3, 24) if arguments.quick else (len(_FAULTS) * len(_RATES), 200)
            result = compare_with_cluster(Path(directory), arguments.seed, *sizes)
        else:
            sizes = (20_000, 3) if arguments.quick else (arguments.accounts, 30)
            result = time_large_bank(Path(directory), *sizes)
    print(json.dumps(result))


if __name__ == "__main__":
    main()
