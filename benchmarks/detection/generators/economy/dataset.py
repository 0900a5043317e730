"""Writes a consortium in the layout that `fedspectra simulate` reads."""

from pathlib import Path

import polars as pl

from benchmarks.detection.generators.economy.plan import Settings, plan_consortium
from benchmarks.detection.generators.economy.snapshots import generate_snapshots


def write_dataset(settings: Settings, directory: Path) -> None:
    """Write `banks/` and, beside it, a row of ground truth per bank and snapshot."""
    ground_truth = []
    for plan in plan_consortium(settings):
        for snapshot in generate_snapshots(plan):
            snapshot_name = f"{snapshot.index + 1:04d}"
            snapshot_directory = directory / "banks" / plan.bank_id / snapshot_name
            snapshot_directory.mkdir(parents=True)
            table_name = "appended_transfers" if snapshot.is_append else "transfers"
            snapshot.accounts.write_parquet(snapshot_directory / "accounts.parquet")
            snapshot.transfers.write_parquet(snapshot_directory / f"{table_name}.parquet")
            ground_truth.append(
                (plan.bank_id, snapshot_name, snapshot.fault_kind, snapshot.fault_rate)
            )
    schema = {"bank_id": str, "snapshot": str, "fault_kind": str, "fault_rate": float}
    pl.DataFrame(ground_truth, schema, orient="row").write_parquet(directory / "faults.parquet")
