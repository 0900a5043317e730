"""Helpers that test_example_retention.py shares with other tests."""

import numpy as np
import polars as pl

from fedspectra.client.examples import exclude_incidents, open_example_store
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.learning.bank_labels import read_bank_labels
from fedspectra.learning.examples.stratum import StoredStratum
from fedspectra.tables import BankSource
from fedspectra.tables.keys import compute_node_keys
from tests.support.client.examples import create_version
from tests.support.learning.examples.streams import MODEL, get_time, list_examples


class Bank:
    """300 accounts with 28 days of transfers, and a client that restarts for each ingest."""

    def __init__(self, directory):
        self.state_directory, self.day = directory / "state", 0
        paths = {name: directory / name for name in ("accounts", "transfers", "labels")}
        for path in paths.values():
            path.mkdir()
        self.source, self.generator = BankSource(**paths), np.random.default_rng(0)
        self.write_accounts(range(300))
        self.add_days(28)

    def write_accounts(self, ids, fraud_ids=()):
        features = dict.fromkeys(MODEL.feature_names, pl.col("account_id").sin())
        label = pl.col("account_id").is_in([*fraud_ids]).cast(int)
        accounts = pl.DataFrame({"account_id": ids}).with_columns(label=label, **features)
        accounts.write_parquet(self.source.accounts / "accounts.parquet")

    def write_labels(self, ids, label=1, **columns):
        labels = pl.DataFrame({"account_id": ids, "label": label, **columns})
        labels.write_parquet(self.source.labels / "labels.parquet")

    def add_days(self, count, account_count=300):
        src = np.arange(count * account_count) % account_count
        times = np.linspace(get_time(self.day), get_time(self.day + count), len(src)).astype(int)
        rows = pl.DataFrame(
            {"src": src, "dst": self.generator.permutation(src), "timestamp": times}
        )
        rows.write_parquet(self.source.transfers / f"{self.day}.parquet")
        self.day += count

    def ingest(self, *incidents):
        graphs = ScoredGraphs.open_or_reset(self.state_directory)
        graphs.ingest_snapshot(self.source, create_version(*incidents))
        return graphs.current

    def count_cases(self, ids, min_day=0):
        """Return how many of `ids` have an example that can be trained on as fraud."""
        examples = open_example_store(self.state_directory).load_examples()
        if not examples.segments:
            return 0
        table = list_examples(examples)
        entries = examples.log.find_entries(table["key"])
        is_case = (entries["label"] > 0) & (entries["time"] >= table["cutoff"])
        is_case &= (table["activity"] > 0) & (table["cutoff"] >= get_time(min_day))
        return np.isin(compute_node_keys(pl.Series(ids)), table["key"][is_case]).sum()


def count_trained_fraud(current, *incidents):
    examples = exclude_incidents(current.derived.examples, create_version(*incidents))
    labels = read_bank_labels(current.graph, 2, examples.log)
    return StoredStratum(examples, current.graph, labels, examples.model, 1).fraud_count
