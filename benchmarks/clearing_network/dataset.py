"""A generated network in memory, and its files."""

import json
from dataclasses import asdict, dataclass

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .banks import Bank, draw_banks
from .calendar import STEP_SECONDS, Calendar, draw_calendar
from .direct_debits import draw_collections, draw_late_conventions
from .exports import draw_clean_rows
from .faults import apply_incidents, draw_incidents
from .payments import (
    ACCOUNT_ID_STRIDE,
    MULE_PERIOD,
    AccountSampler,
    draw_payments,
    hash_to_quantiles,
)

FEATURE_COUNT = 16


@dataclass(frozen=True)
class Network:
    """The exported `rows` of each member, by name, and the content of truth.json."""

    seed: int
    calendar: Calendar
    banks: dict[str, Bank]
    rows: dict[str, np.ndarray]
    truth: dict

    def build_transfers(self, name):
        """Return the transfers of member `name`, as one table per step. Step 0 is the history."""
        rows, bank = self.rows[name], self.banks[name]
        columns = {column: rows[column] for column in ("src", "dst", "amount", "timestamp")}
        for side in ("src", "dst"):
            columns[f"{side}_bank"] = pa.array(list(self.banks)).take(
                rows[side] // ACCOUNT_ID_STRIDE
            )
        if bank.conventions.has_transfer_id:
            columns["transfer_id"] = rows["transfer_id"]
        if share := bank.conventions.end_to_end_id_share:
            is_null = hash_to_quantiles(rows["end_to_end_id"], bank.index) >= share
            columns["end_to_end_id"] = pa.array(rows["end_to_end_id"], mask=is_null)
        table = pa.table(columns)
        counts = np.bincount(rows["step"], minlength=self.calendar.step_count + 1)
        offsets = np.cumsum(counts) - counts
        return [table.slice(offset, count) for offset, count in zip(offsets, counts, strict=True)]

    def build_accounts(self, name):
        """Return the accounts table of member `name`, and the labels that are null in it."""
        bank = self.banks[name]
        random = np.random.default_rng([self.seed, 2, bank.index])
        indices = np.arange(bank.account_count)
        ids = bank.index * ACCOUNT_ID_STRIDE + indices
        labels = (indices % MULE_PERIOD == MULE_PERIOD - 1).astype(np.int8)
        is_hidden = random.random(len(ids)) < random.uniform(0.3, 0.7)
        features = random.standard_normal((FEATURE_COUNT, len(ids)), np.float32)
        features[:4] += 0.5 * labels
        columns = {"account_id": ids, "label": pa.array(labels, mask=is_hidden)}
        columns |= {f"f{index}": feature for index, feature in enumerate(features)}
        hidden = {"account_id": ids[is_hidden], "label": labels[is_hidden]}
        return pa.table(columns), pa.table(hidden)


def generate_network(
    seed,
    bank_count=64,
    stream_days=6,
    history_days=7,
    scale=1.0,
    clean=False,
    direct_debit_share=0.0,
    late_bank_share=0.0,
):
    """Return a network of `bank_count` members. With `clean`, it is the same one without faults.

    `scale` multiplies the number of payments, which is about 300,000 a day by default.
    direct_debits.py describes `direct_debit_share` and `late_bank_share`.
    """
    random, fault_random, debit_random = (np.random.default_rng([seed, i]) for i in (0, 1, 3))
    calendar = draw_calendar(random, history_days, stream_days)
    banks = draw_banks(random, calendar, bank_count, scale)
    banks = draw_late_conventions(debit_random, banks, late_bank_share)
    sampler = AccountSampler(random, banks)
    payments = [draw_payments(random, calendar, banks, sampler)]
    if direct_debit_share:
        payments += (
            draw_collections(debit_random, calendar, bank, sampler, direct_debit_share)
            for bank in banks
        )
    rows = draw_clean_rows(random, calendar, banks, np.concatenate(payments))
    members = banks[:bank_count]
    incidents = {} if clean else draw_incidents(fault_random, members, calendar.step_count)
    truth = {"seed": seed, "stream_start": calendar.stream_start, "banks": {}}
    for bank in members:
        clean_rows, bank_incidents = rows[bank.name], incidents.get(bank.name, [])
        rows[bank.name], changed_steps = apply_incidents(
            fault_random, bank_incidents, clean_rows, bank, sampler
        )
        true_counts, changed_counts = (
            np.bincount(steps, minlength=calendar.step_count + 1)
            for steps in (clean_rows["step"], changed_steps)
        )
        truth["banks"][bank.name] = {
            "conventions": asdict(bank.conventions),
            "incidents": [
                describe_incident(incident, true_counts, changed_counts)
                for incident in bank_incidents
                if changed_counts[incident.first_step : incident.last_step + 1].any()
            ],
            "snapshots": describe_snapshots(
                calendar, bank, bank_incidents, true_counts, changed_counts
            ),
        }
    return Network(seed, calendar, {bank.name: bank for bank in banks}, rows, truth)


def describe_incident(incident, true_counts, changed_counts):
    """Return the truth of `incident`, from the numbers of true and changed rows of each step."""
    steps = slice(incident.first_step, incident.last_step + 1)
    changed_steps = incident.first_step + np.flatnonzero(changed_counts[steps])
    changed_count = int(changed_counts[steps].sum())
    return asdict(incident) | {
        "first_changed_step": int(changed_steps[0]) if changed_count else None,
        "changed_rows": changed_count,
        "realized_rate": changed_count / max(1, int(true_counts[steps].sum())),
    }


def describe_snapshots(calendar, bank, incidents, true_counts, changed_counts):
    """Return the truth of each step of `bank`, from its numbers of true and changed rows."""
    rates = (changed_counts / true_counts.clip(1)).tolist()
    cumulative_rates = (changed_counts.cumsum() / true_counts.cumsum().clip(1)).tolist()
    snapshots = [
        {
            "fault": "none",
            "rate": rates[step],
            "true_rows": true_count,
            "benign_events": [],
            "cumulative_rate": cumulative_rates[step],
        }
        for step, true_count in enumerate(true_counts.tolist())
    ]
    for incident in incidents:
        for snapshot in snapshots[incident.first_step : incident.last_step + 1]:
            if snapshot["rate"]:
                snapshot["fault"] = incident.fault
    times = calendar.stream_start + STEP_SECONDS * np.arange(len(snapshots))
    for interruption in bank.interruptions:
        end = interruption.end + interruption.drain_seconds + STEP_SECONDS
        for step in np.flatnonzero((times >= interruption.start) & (times < end)):
            snapshots[step]["benign_events"].append(interruption.kind)
    return {f"{step:04}": snapshot for step, snapshot in enumerate(snapshots)}


def write_dataset(network, output_directory):
    """Write banks/, test_labels/ and truth.json of `network` into `output_directory`."""

    def write_table(table, relative_path):
        path = output_directory / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, path)

    for name in network.rows:
        accounts, hidden_labels = network.build_accounts(name)
        write_table(accounts, f"banks/{name}/0000/accounts.parquet")
        write_table(hidden_labels, f"test_labels/{name}.parquet")
        for step, table in enumerate(network.build_transfers(name)):
            stem = "appended_transfers" if step else "transfers"
            write_table(table, f"banks/{name}/{step:04}/{stem}.parquet")
    (output_directory / "truth.json").write_text(json.dumps(network.truth))
