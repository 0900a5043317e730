"""Helpers that test_examples.py shares with other tests."""

from types import SimpleNamespace

import pytest

from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_update
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource
from tests.support.learning.examples.streams import MODEL, TIMELINE, get_time

OPEN_INCIDENT = Incident(
    kind="phantom",
    rate=0.3,
    evidence={},
    first_snapshot=1,
    opened_version=1,
    started_at=get_time(20),
)


def create_version(*incidents):
    policy = Policy(model=MODEL, training=TrainingSpec(local_steps=1))
    entry = SimpleNamespace(
        incidents=incidents, cursors={}, diagnosis=None, flagged=False, snapshot=2, snapshot_id=""
    )
    entry.graph_version = ""
    return ModelVersion(
        1, policy, create_initial_parameters(MODEL, 0), entry if incidents else None
    )


def restart_and_ingest(directory, day, *incidents):
    """Return the graph version of a client that starts on the files of `day`."""
    source = BankSource(
        accounts=directory / "accounts.parquet", transfers=directory / "transfers.parquet"
    )
    accounts, transfers = TIMELINE.export_tables(day)
    accounts.write_parquet(source.accounts)
    transfers.write_parquet(source.transfers)
    graphs = ScoredGraphs.open_or_reset(directory / "state")
    graphs.ingest_snapshot(source, create_version(*incidents))
    return graphs.current


def compute_delta(pinned, *incidents):
    return encode_tensors(create_update(pinned, create_version(*incidents), "bank").delta)


@pytest.fixture
def pinned(tmp_path):
    restart_and_ingest(tmp_path, 28)
    return restart_and_ingest(tmp_path, 56)
