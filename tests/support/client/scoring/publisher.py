"""A bank with live scores, without a client process."""

import polars as pl

from fedspectra.client.prediction import score_accounts
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring import incremental, publisher
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource
from tests.support.learning.small_banks import MODEL, create_frames

ACCOUNT_COUNT = 600
POLICY = Policy(model=MODEL, training=TrainingSpec(local_steps=1))


def disable_pass_delays(monkeypatch):
    """Make a pass of `ACCOUNT_COUNT` accounts take six steps, each of which is due at once."""
    monkeypatch.setattr(incremental, "BATCH_SIZE", 51)
    monkeypatch.setattr(publisher, "_PASS_FILE_ROW_COUNT", 102)
    for name in ("_MAX_PASS_DELAY", "_MIN_PASS_INTERVAL", "_PASS_INTERVAL_FACTOR"):
        monkeypatch.setattr(publisher, name, 0)


class Bank:
    """A bank with all of its scores published. The test decides when the publisher takes a step."""

    def __init__(self, directory):
        self.directory, self.output_directory = directory, directory / "scores"
        self.accounts, self.transfers = create_frames(0, account_count=ACCOUNT_COUNT)
        self.model_version = ModelVersion(1, POLICY, create_initial_parameters(MODEL, 0), None)
        tables = {name: directory / name for name in ("accounts", "transfers", "labels")}
        for path in tables.values():
            path.mkdir()
        self.source = BankSource(**tables, account_updates=True)
        self.accounts.write_parquet(directory / "accounts" / "0.parquet")
        self.restart_publisher()
        self.deliver_part("transfers", self.transfers)
        self.publish_until_idle()

    def restart_publisher(self):
        state_directory = self.directory / "state"
        self.graphs = ScoredGraphs(state_directory)
        self.publisher = publisher.ScorePublisher(
            self.graphs, state_directory, self.output_directory
        )

    def deliver_part(self, table, frame):
        directory = self.directory / table
        frame.write_parquet(directory / f"{len(list(directory.iterdir()))}.parquet")
        self.graphs.ingest_snapshot(self.source, self.model_version)

    def deliver_transfer(self, src, dst):
        row = self.transfers.tail(1).with_columns(src=src, dst=dst).cast(self.transfers.schema)
        self.deliver_part("transfers", row)

    def publish_once(self):
        """Return the files of one step, in order."""
        earlier_paths = set(self.output_directory.glob("*"))
        self.publisher.publish_scores(self.model_version)
        return [*map(pl.read_parquet, sorted(set(self.output_directory.glob("*")) - earlier_paths))]

    def publish_until_idle(self):
        while self.publisher.is_due(self.model_version):
            self.publish_once()

    def predict_scores(self):
        graph = self.graphs.current.graph
        return score_accounts(graph, self.model_version, self.directory / "state")
