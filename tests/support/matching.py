"""A small consortium whose banks match instant payments in lockstep."""

from types import SimpleNamespace

import numpy as np
import polars as pl

from benchmarks.matching.network import START_TIME, MatchingNetwork
from benchmarks.matching.replay import SnapshotSeries
from fedspectra.detection.accumulation import RoundContext, add_evidence
from fedspectra.detection.state import BankState

BANK_IDS = [f"bank{letter}" for letter in "abcdefghij"]
HISTORY_STEP_COUNT = 3 * 288
STEP_COUNT = 110


def create_payments(
    bank_count=6, rows_per_step=200, step_count=STEP_COUNT, history_step_count=HISTORY_STEP_COUNT
):
    """Return random payments between different banks. Those of the history have step 0."""
    random = np.random.default_rng(0)
    steps = np.arange(-history_step_count, step_count + 1).repeat(rows_per_step)
    count = len(steps)
    payers = random.integers(bank_count, size=count)
    payees = (payers + random.integers(1, bank_count, size=count)) % bank_count
    return pl.DataFrame(
        {
            "src": payers * 10**6 + random.integers(5000, size=count),
            "dst": payees * 10**6 + random.integers(5000, size=count),
            "amount": random.integers(1, 10**5, size=count) / 100,
            "timestamp": START_TIME + 300.0 * steps - random.integers(1, 300, size=count),
            "end_to_end_id": random.integers(1, 2**62, size=count),
            "src_bank": pl.Series(BANK_IDS).gather(payers),
            "dst_bank": pl.Series(BANK_IDS).gather(payees),
            "step": steps.clip(0),
        }
    )


def select_faulty(rate, first_step, last_step, seed=0):
    """Return an expression that selects `rate` of the rows of those steps."""
    is_selected = pl.col("end_to_end_id").hash(seed) % 1000 < 1000 * rate
    return is_selected & pl.col("step").is_between(first_step, last_step)


def drop_rows(*arguments):
    return lambda rows: rows.filter(~select_faulty(*arguments))


def copy_rows(*arguments):
    return lambda rows: pl.concat([rows, rows.filter(select_faulty(*arguments))])


class Consortium:
    """Banks with their side of `payments`, after the function that `changes` has for each."""

    def __init__(self, changes=None, payments=None, member_ids=None):
        payments = create_payments() if payments is None else payments
        bank_ids = sorted(payments["src_bank"].unique())
        self.network, self.step, self.series = MatchingNetwork(member_ids or bank_ids), 0, {}
        self.rows = {}
        for index, bank_id in enumerate(bank_ids):
            rows = payments.filter(
                (pl.col("src_bank") == bank_id) | (pl.col("dst_bank") == bank_id)
            )
            rows = (changes or {}).get(bank_id, lambda rows: rows)(rows)
            rows = self.rows[bank_id] = rows.sort("step", maintain_order=True)
            stops = rows["step"].to_numpy().searchsorted(range(payments["step"].max() + 1), "right")
            accounts = pl.Series(index * 10**6 + np.arange(5000))
            self.series[bank_id] = SnapshotSeries(accounts, rows, stops.tolist())
        self.states = {bank_id: BankState() for bank_id in bank_ids}
        self.reported_snapshots = dict.fromkeys(bank_ids, 0)
        self.scored_steps = {bank_id: [] for bank_id in bank_ids}
        self.traffic = []
        """The step, the sender and the item of everything that was posted."""

    def run_steps(self, last_step=STEP_COUNT, change_items=lambda step, items: items, stride=1):
        """Run the round of every `stride`-th step up to `last_step`.

        `change_items` alters what each bank posts.
        """
        for step in range(self.step, last_step + 1, stride):

            def record_items(bank_id, items, step=step):
                self.traffic += [(step, bank_id, item) for item in items]
                return change_items(step, items)

            graphs = {name: each.get_snapshot(step) for name, each in self.series.items()}
            entries = {name: self._create_entry(name) for name in self.states}
            results = self.network.run_round(step, graphs, entries, record_items)
            for bank_id, evidence in results.items():
                self.reported_snapshots[bank_id] = graphs[bank_id].snapshot
                if evidence:
                    add_evidence(self.states[bank_id], evidence, RoundContext(step))
                    self.scored_steps[bank_id].append(step)
        self.step = last_step + 1
        return self

    def _create_entry(self, bank_id):
        """Return the fields of a `Contributor` that a session reads."""
        state, snapshot = self.states[bank_id], self.reported_snapshots[bank_id]
        return SimpleNamespace(cursors=state.cursors, incidents=state.incidents, snapshot=snapshot)

    def get_incidents(self):
        return {name: state.incidents for name, state in self.states.items() if state.incidents}


def restart_banks(consortium, last_step, bank_ids=("banka",)):
    """Keep `bank_ids` stopped up to `last_step`, and run their start in the step after it."""
    stopped = {name: consortium.series.pop(name) for name in bank_ids}
    consortium.run_steps(last_step).series.update(stopped)
    for name in bank_ids:
        consortium.network.restart_bank(name)
    for _ in range(3):  # Clients also exchange between their rounds, until the pairs have started.
        consortium.step = last_step + 1
        consortium.run_steps(last_step + 1)
    return consortium
