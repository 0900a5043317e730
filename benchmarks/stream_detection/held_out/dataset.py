"""Writes a consortium in the dataset layout of docs/simulation.md."""

from pathlib import Path

import numpy as np
import polars as pl

from .accounts import draw_accounts
from .clock import STEPS_PER_DAY
from .consortium import Consortium
from .incidents import Truth
from .network import ACCOUNT_STRIDE

# `fedspectra evaluate` derives the expected diagnosis from one of its own fault modes.
FAULT_MODES = {"duplicate": "replayed_batch", "phantom": "uniform_phantom", "drop": "random_drop"}


def write_dataset(
    consortium: Consortium, faulty_share: float, output_directory: Path
) -> dict[str, Truth]:
    """Write `banks/` and `ground_truth/`, and return the truth of each faulty bank by its id."""
    label_directory = output_directory / "ground_truth" / "labels"
    label_directory.mkdir(parents=True)
    faulty_banks = consortium.select_faulty_banks(faulty_share)
    truths, snapshots = {}, []
    for bank_index, bank_id in enumerate(consortium.bank_ids):
        records = consortium.build_records(bank_index)
        if bank_index in faulty_banks:
            records, truths[bank_id] = consortium.corrupt_records(bank_index, records)
        _write_bank(consortium, bank_index, records, output_directory / "banks" / bank_id)
        _build_labels(consortium, bank_index).write_parquet(label_directory / f"{bank_id}.parquet")
        snapshots += _describe_snapshots(consortium, bank_id, truths.get(bank_id))
    table = pl.DataFrame(snapshots, schema_overrides={"fault_mode": pl.String, "event": pl.String})
    table.write_parquet(output_directory / "ground_truth" / "snapshots.parquet")
    return truths


def _write_bank(
    consortium: Consortium, bank_index: int, records: pl.DataFrame, bank_directory: Path
) -> None:
    transfers = consortium.format_transfers(bank_index, records).drop("step")
    offsets = np.searchsorted(records["step"], np.arange(consortium.network.part_count + 2))
    for step in range(consortium.network.part_count + 1):
        directory = bank_directory / f"{step:05}"
        directory.mkdir(parents=True)
        file_name = "appended_transfers.parquet" if step else "transfers.parquet"
        transfers[offsets[step] : offsets[step + 1]].write_parquet(directory / file_name)
        if step % STEPS_PER_DAY == 0:
            accounts = consortium.build_accounts(bank_index, step)
            accounts.write_parquet(directory / "accounts.parquet")


def _build_labels(consortium: Consortium, bank_index: int) -> pl.DataFrame:
    network = consortium.network
    table = consortium.build_accounts(bank_index, network.part_count)
    is_mule = draw_accounts(network, network.banks[bank_index]).is_mule
    labels = is_mule[table["account_id"].to_numpy() % ACCOUNT_STRIDE].astype(np.int8)
    return table.select("account_id", label=labels, withheld=pl.col("label").is_null())


def _describe_snapshots(consortium: Consortium, bank_id: str, truth: Truth | None) -> list[dict]:
    rates = np.zeros(consortium.network.part_count + 1)
    if truth and truth.changed_rows:
        # A part without a changed row does not end the incident.
        rates[truth.first_changed_step : truth.incident.last_step + 1] = truth.realized_rate
    return [
        {
            "bank_id": bank_id,
            "snapshot": step + 1,
            "snapshot_name": f"{step:05}",
            "fault_mode": FAULT_MODES[truth.kind] if rate else None,
            "fault_rate": rate,
            "event": None,
            "due_at": consortium.get_due_time(step),
        }
        for step, rate in enumerate(rates.tolist())
    ]
