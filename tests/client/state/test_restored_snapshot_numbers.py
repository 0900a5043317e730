"""An incident's snapshot numbers can be of another graph store than those of the examples."""

import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from fedspectra.client.scored_graphs import ScoredGraphs
from tests.support.client.example_retention import Bank
from tests.support.client.examples import OPEN_INCIDENT, create_version
from tests.support.learning.examples.streams import get_time, list_examples

INCIDENT = replace(OPEN_INCIDENT, kind="features", started_at=None, first_snapshot=2)


def ingest_labels(bank, count, incident=None, **entry_fields):
    """Ingest `count` labels under an entry with `incident`, and return the current version."""
    bank.add_days(1)
    bank.write_labels(range(count), labelled_at=get_time(20))
    version = create_version(*filter(None, [incident]))
    for name, value in entry_fields.items():
        setattr(version.entry, name, value)
    graphs = ScoredGraphs.open_or_reset(bank.state_directory)
    graphs.ingest_snapshot(bank.source, version)
    return graphs.current


def delete_graph_store(bank):
    shutil.rmtree(bank.state_directory / "graphs")
    (bank.state_directory / "scores.json").unlink()


@pytest.mark.parametrize("keeps_graph", [False, True])
@pytest.mark.parametrize("first_snapshot", [1, 2])
def test_close_deletes_only_the_examples_since_the_restore(tmp_path, keeps_graph, first_snapshot):
    bank, incident = Bank(tmp_path), replace(INCIDENT, first_snapshot=first_snapshot)
    for count in (10, 20, 30):
        healthy = list_examples(ingest_labels(bank, count).derived.examples)
    (bank.state_directory / "examples").rename(tmp_path / "backup")
    shutil.rmtree(bank.state_directory)
    for count in (31, 32):
        ingest_labels(bank, count)
    shutil.rmtree(bank.state_directory / "examples")
    (tmp_path / "backup").rename(bank.state_directory / "examples")
    if not keeps_graph:
        delete_graph_store(bank)
    number = ingest_labels(bank, 40, incident).graph.snapshot
    faulty = list_examples(ingest_labels(bank, 40, incident, snapshot=number).derived.examples)
    faulty_times = np.setdiff1d(faulty["captured_at"], healthy["captured_at"])

    closed = replace(incident, closed_version=2)
    remaining = list_examples(ingest_labels(bank, 40, closed).derived.examples)

    assert np.isin(healthy, remaining).all()
    assert not np.isin(faulty_times[0], remaining["captured_at"])


@pytest.mark.parametrize(
    "id_field",
    [
        "snapshot_id",
        "graph_version",  # A bank with a standby reports another `snapshot_id`.
        pytest.param(
            None,
            marks=pytest.mark.xfail(
                reason="restore-deleted-healthy-examples: the entry has no id of the backup",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_close_deletes_the_last_snapshot_of_a_lost_graph_store(tmp_path, id_field):
    bank = Bank(tmp_path)
    healthy = list_examples(ingest_labels(bank, 10).derived.examples)
    bank.add_days(28)
    flagged = ingest_labels(bank, 20)
    faulty_time = flagged.derived.examples.origin.recorded_at
    assert faulty_time in list_examples(flagged.derived.examples)["source_time"]
    delete_graph_store(bank)
    entry_fields = {id_field: flagged.graph.snapshot_id} if id_field else {}
    ingest_labels(bank, 20, INCIDENT, **entry_fields)

    closed = replace(INCIDENT, closed_version=2)
    remaining = list_examples(ingest_labels(bank, 20, closed).derived.examples)

    assert np.isin(healthy, remaining).all()
    assert faulty_time not in remaining["source_time"]
