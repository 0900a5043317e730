import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from fedspectra.cli.main import app
from fedspectra.client.examples import open_example_store
from fedspectra.client.prediction import score_accounts
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.updates import create_update
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.incident import Incident
from fedspectra.protocol.model import TrainingSpec
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.protocol.update import ModelVersion
from fedspectra.tables import BankSource
from tests.learning.examples.streams import MODEL, TIMELINE, get_time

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
        incidents=incidents, cursors={}, diagnosis=None, flagged=False, snapshot=2
    )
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


def test_updates_and_scores_use_examples_that_survive_a_rebuild(tmp_path, pinned):
    scores = score_accounts(pinned.graph, create_version(), tmp_path / "state")
    assert not scores.equals(score_accounts(pinned.graph, create_version()))
    shutil.rmtree(tmp_path / "state" / "graphs")
    rebuilt = restart_and_ingest(tmp_path, 56)
    assert rebuilt.graph.snapshot == 1
    assert compute_delta(rebuilt) == compute_delta(pinned)
    assert score_accounts(rebuilt.graph, create_version(), tmp_path / "state").equals(scores)


def test_lost_store_is_reported_and_refilled(tmp_path, pinned, caplog):
    shutil.rmtree(tmp_path / "state" / "examples")
    assert restart_and_ingest(tmp_path, 56).derived.examples.count_examples() > 0
    assert "has no training examples" in caplog.text


def test_open_incident_hides_examples_until_it_is_accepted(tmp_path, pinned):
    assert compute_delta(pinned, OPEN_INCIDENT) != compute_delta(pinned)
    restarted = restart_and_ingest(tmp_path, 56, OPEN_INCIDENT)
    accepted = replace(OPEN_INCIDENT, closed_version=2, ended_at=get_time(56), is_accepted=True)
    assert compute_delta(restarted, accepted) == compute_delta(pinned)


def test_revoked_incident_hides_examples_until_it_is_accepted(tmp_path, pinned):
    revoked = replace(OPEN_INCIDENT, closed_version=2, ended_at=get_time(27), is_revoked=True)
    restarted = restart_and_ingest(tmp_path, 56, revoked)
    assert compute_delta(restarted, revoked) != compute_delta(pinned)
    assert compute_delta(restarted, replace(revoked, is_accepted=True)) == compute_delta(pinned)


def test_closed_incident_deletes_examples(tmp_path, pinned):
    restart_and_ingest(
        tmp_path, 56, replace(OPEN_INCIDENT, closed_version=2, ended_at=get_time(27))
    )
    count = open_example_store(tmp_path / "state").load_examples().count_examples()
    assert 0 < count < pinned.derived.examples.count_examples()


def test_erase_deletes_the_examples_of_an_account_once(tmp_path, pinned):
    config_path = tmp_path / "bank.toml"
    config_path.write_text(
        '[input]\naccounts = "accounts.parquet"\ntransfers = "transfers.parquet"'
    )
    first, second = (CliRunner().invoke(app, ["erase", str(config_path), "17"]) for _ in range(2))
    remaining = open_example_store(tmp_path / "state").load_examples()
    count = pinned.derived.examples.count_examples() - remaining.count_examples()
    assert count > 0
    assert f"Erased {count:,} training examples" in first.output
    assert "Erased 0 training examples" in second.output
