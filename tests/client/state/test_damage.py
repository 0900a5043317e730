"""Damage to any one file of a state directory."""

import shutil

import numpy as np
import pytest

from fedspectra.client.examples import open_example_store
from fedspectra.client.health import Health
from fedspectra.client.model_cache import load_model_version, save_model_version
from fedspectra.client.outbox import Outbox, OutboxRecord
from fedspectra.client.prediction import score_accounts
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.standby.directives import load_directives
from fedspectra.client.standby.inventory import STATE_ENTRIES, take_inventory
from fedspectra.protocol.wire import SignedHeader
from tests.support.client.examples import create_version
from tests.support.file_damage import DAMAGES
from tests.support.learning.examples.streams import list_examples
from tests.support.tables.kafka import forget_part_offsets


def run_client(machine):
    """Read and write the files that a client does between its start and its first update."""
    health, outbox, version = Health.load(machine.state), Outbox(machine.state), create_version()
    outbox.load()
    load_model_version(machine.state)
    graphs = machine.ingest(may_hold_table=True)
    graph, examples = graphs.current.graph, graphs.current.derived.examples
    VersionGate(machine.state).select_version(graph, examples, version)
    scores = score_accounts(graph, version, machine.state)
    health.save(machine.state)
    save_model_version(machine.state, version)
    outbox.save(OutboxRecord(signed_header=SignedHeader(header="", signature=b""), body=b""))
    return graph, scores


@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_to_one_file_costs_at_most_its_own_content(machine, damage, caplog):
    machine.run_command("erase", 199)
    (graph, expected_scores), state = run_client(machine), machine.state
    expected_rows, expected_labels = graph.storage.layout.sum_rows(), graph.labels.tolist()
    examples, erasures = machine.load_examples(), load_directives(state).erasures
    parts = {path: path.read_bytes() for path in state.glob("spool/*/part-*")}
    segments = {state / f"examples/{each.name}.npz": each for each in examples.segments}
    assert len(parts) > 1 and segments and erasures
    assert {*state.iterdir()} == {path for name in STATE_ENTRIES for path in state.glob(name)}
    paths = [path for path in sorted(state.rglob("*")) if path.is_file()]
    shutil.copytree(state, original := machine.directory / "original")
    for path in (path for path in paths if not path.name.endswith("lock")):
        shutil.rmtree(state)
        shutil.copytree(original, state)
        caplog.clear()
        with damage(path):
            graph, scores = run_client(machine)
            assert load_directives(state).erasures == erasures, path
            assert all(each.read_bytes() == parts[each] for each in parts.keys() - {path}), path
            stored = list_examples(machine.load_examples())
            for each in segments.keys() - {path}:
                assert np.isin(segments[each].examples, stored).all(), path
            assert graph.labels.tolist() == expected_labels, path
            assert graph.storage.layout.sum_rows() == expected_rows, path
            assert path in segments or scores.equals(expected_scores), path
            if path in parts or path in segments:
                assert f"{path} is damaged" in caplog.text
            if path in segments:
                assert take_inventory(state).damaged_names == [str(path.relative_to(state))]
                assert path.exists() == (damage is not DAMAGES[0])
        assert path not in parts or path.read_bytes() == parts[path]


def test_segments_are_kept_if_both_indexes_are_lost(machine, caplog):
    for path in machine.state.glob("examples/index*"):
        path.unlink()
    contents = {path: path.read_bytes() for path in machine.state.glob("examples/*")}
    for _ in range(2):
        assert machine.ingest().current.derived.examples.count_examples()
    for path, content in contents.items():
        assert path.read_bytes() == content
        assert f"{path} is damaged" in caplog.text


def test_repaired_segment_returns_without_the_accounts_that_were_erased(machine):
    path = min(machine.state.glob("examples/[0-9a-f]*"))
    content = path.read_bytes()
    path.unlink()
    machine.run_command("erase", 1)
    count = machine.load_examples().count_examples()
    path.write_bytes(content)
    assert open_example_store(machine.state).update_examples(lambda e: e).count_examples() > count
    assert not machine.list_stores_with(1)


@pytest.mark.parametrize("is_rebuilt", [False, True])
@pytest.mark.parametrize("index", [0, 1])
def test_records_after_a_damaged_part_are_ingested(machine, index, is_rebuilt):
    forget_part_offsets(machine.state / "spool")
    (path := sorted(machine.state.glob("spool/*/part-*"))[index]).write_bytes(b"damage")
    if is_rebuilt:
        shutil.rmtree(machine.state / "graphs")
    machine.bank.deliver_week(range(200))
    graphs = machine.ingest()
    assert graphs.current.graph.transfer_count == 400 * (3 - is_rebuilt)
    assert "is damaged" in graphs.store.read_problems()[0].message
    assert take_inventory(machine.state).damaged_names == [str(path.relative_to(machine.state))]
