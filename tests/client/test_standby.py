"""Two client processes of one bank beside real replicas, and the backup of a bank's state."""

import asyncio
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client.examples import open_example_store
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.scoring.gate_files import SelectionError
from fedspectra.client.standby.directives import load_directives
from fedspectra.client.standby.snapshots import STANDBY_OFFSET, SnapshotNames
from fedspectra.client.updates import create_update
from fedspectra.coordinator.consortium import create_consortium
from fedspectra.learning import create_initial_parameters
from fedspectra.protocol.evidence import APPEND_SOURCE
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.policy import RoundPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.update import Update
from fedspectra.tables.keys import compute_node_keys
from tests.support.client.bank_files import DUPLICATE_DIAGNOSIS
from tests.support.coordinator.cluster import Cluster
from tests.support.polling import wait_until

COMMAND = (sys.executable, "-m", "fedspectra")


class Machine:
    def __init__(self, directory, files, stack):
        self.directory, self.state, self._stack = directory, directory / "state", stack
        directory.mkdir()
        (directory / "bank.toml").write_text(
            'kit_directory = "../consortium/banks/bank"\n[input]\nsettle_seconds = 0\n'
            f'accounts = "{files.source.accounts}"\ntransfers = "{files.source.transfers}"\n'
        )

    def start_client(self, *options):
        log = self._stack.enter_context((self.directory / "log").open("a"))
        command = [*COMMAND, "client", self.directory / "bank.toml", *options]
        self.process = self._stack.enter_context(subprocess.Popen(command, stderr=log))
        self._stack.callback(self.process.kill)

    def kill_client(self):
        self.process.kill()
        self.process.wait()

    async def run_command(self, name, *arguments, returncode=0):
        command = [*COMMAND, name, self.directory / "bank.toml", *map(str, arguments)]
        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
        assert result.returncode == returncode, result.stderr
        return result.stdout + result.stderr

    def has_examples_of(self, account_id):
        examples = open_example_store(self.state).load_examples()
        keys = compute_node_keys(pl.Series([account_id]))
        return examples is not None and examples.find_stored_keys(keys)[0]

    def get_pinned_version(self):
        with suppress(SelectionError):
            selection = VersionGate(self.state).load_selection()
            return selection and selection.is_pinned and selection.model_version.version
        return None


@pytest.fixture
async def cluster(tmp_path, files):
    cluster = Cluster(tmp_path / "consortium", {"bank": 400}, 3, {})
    shutil.rmtree(cluster.directory)
    rounds = RoundPolicy(round_interval=1, round_deadline=3, min_contributors=1)
    policy = replace(files.policy, rounds=rounds)
    parameters = create_initial_parameters(policy.model, seed=0)
    create_consortium(cluster.directory, policy, parameters, cluster.addresses, {"bank": 400})
    await cluster.start_replicas(0, 1, 2)
    yield cluster
    await cluster.close()


@pytest.fixture
def machines(tmp_path, files):
    with ExitStack() as stack:
        yield [Machine(tmp_path / name, files, stack) for name in ("primary", "standby")]


async def wait_for_entry(cluster, condition):
    """Return the bank's first entry that is not committed yet and meets `condition`."""
    version = (await cluster.get_status()).head.version
    async with asyncio.timeout(240):
        while True:
            version += 1
            # The first training may compile the kernels, and outlast one long poll.
            path = f"/v1/versions/next/header?after={version - 1}"
            while (await cluster.request("operator", "GET", path)).status == 204:
                pass
            (entry,) = (await cluster.wait_for_manifest(version)).contributors
            if condition(entry):
                return entry


def is_from_standby(entry):
    return entry.snapshot > STANDBY_OFFSET


async def test_standby_takes_over_an_open_incident_and_yields_again(cluster, files, machines):
    primary, standby = machines
    primary.start_client()
    first = await wait_for_entry(cluster, bool)
    standby.start_client("--standby")
    await wait_until(lambda: (standby.state / "scores.json").exists())
    await wait_until(lambda: load_directives(primary.state).has_standby)
    for _ in range(3):  # The primary has learned of the standby, and renames no counted snapshot.
        entry = await wait_for_entry(cluster, lambda entry: not is_from_standby(entry))
        assert entry.snapshot_id == first.snapshot_id
    files.append_part(replayed_row_count=files.row_count // 2)
    opened = await wait_for_entry(cluster, lambda entry: entry.flagged)
    assert not is_from_standby(opened)

    for stop_signal in (signal.SIGSTOP, signal.SIGKILL):
        before = await wait_for_entry(cluster, lambda entry: not is_from_standby(entry))
        primary.process.send_signal(stop_signal)
        after = await wait_for_entry(cluster, is_from_standby)
        assert after.incidents[-1].is_open and len(after.incidents) == 1
        assert after.incidents[0].opened_version == opened.incidents[0].opened_version
        assert (after.snapshot_id, after.suspicion) == (before.snapshot_id, before.suspicion)
        primary.process.send_signal(signal.SIGCONT)
    primary.start_client()
    returned = await wait_for_entry(cluster, lambda entry: not is_from_standby(entry))
    assert (returned.flagged, returned.suspicion) == (True, before.suspicion)
    assert (await cluster.get_status()).duplicate_clients == ()


async def test_erasures_and_pins_reach_both_clients_and_survive_a_restore(
    tmp_path, cluster, files, machines
):
    primary, standby = machines
    first_id, second_id = files.accounts.filter(label=1)["account_id"][:2]
    standby.start_client("--standby")
    await wait_for_entry(cluster, is_from_standby)
    primary.start_client()
    await wait_until(lambda: all(each.has_examples_of(first_id) for each in machines))
    await primary.run_command("backup-bank", backup_path := tmp_path / "backup.zip")

    await primary.run_command("erase", "--", first_id)
    await standby.run_command("pin-version", 1)
    await wait_until(lambda: not standby.has_examples_of(first_id))
    await wait_until(lambda: primary.get_pinned_version() == 1)
    assert "Stop the client" in await primary.run_command("restore-bank", backup_path, returncode=1)
    for machine in machines:
        machine.kill_client()

    assert "--replace" in await primary.run_command("restore-bank", backup_path, returncode=1)
    await primary.run_command("restore-bank", backup_path, "--replace")
    assert primary.has_examples_of(second_id) and not primary.has_examples_of(first_id)
    assert primary.get_pinned_version() == 1

    # With both disks lost, the coordinators still have the directives.
    shutil.rmtree(primary.state)
    files.accounts.filter(pl.col("account_id") != first_id).write_parquet(files.source.accounts)
    await primary.run_command("restore-bank", backup_path)
    assert primary.has_examples_of(first_id)
    primary.start_client()
    await wait_until(lambda: primary.get_pinned_version() == 1)
    assert primary.has_examples_of(second_id) and not primary.has_examples_of(first_id)
    await wait_for_entry(cluster, lambda entry: not is_from_standby(entry))

    primary.kill_client()
    backup_path.write_bytes(backup_path.read_bytes()[:-100])
    message = await primary.run_command("restore-bank", backup_path, "--replace", returncode=1)
    assert "is damaged" in message and primary.has_examples_of(second_id)


def test_clients_that_number_their_snapshots_differently_agree_on_them(tmp_path, client, files):
    for path in files.source.transfers.iterdir():
        pl.read_parquet(path).drop("timestamp").write_parquet(path)
    stores = [ScoredGraphs(tmp_path / name) for name in ("primary", "standby")]
    names = [SnapshotNames(client.config.kit_directory, is_standby=each) for each in (False, True)]
    names[0].is_shared = True
    rows, version = pl.read_parquet(path), files.create_version(0)
    for index in (1, 2, 3):
        for graphs in stores[: 1 + (index > 1)]:
            files.ingest_into(graphs)
        rows.sample(300, seed=index).write_parquet(path.with_stem(str(index)))
    graphs = [each.current.graph for each in stores]
    updates = [create_update(each.current, version, "bank", skip_training=True) for each in stores]
    reports = [
        *map(SnapshotNames.export_report, names, [each.report for each in updates], graphs),
    ]

    assert [each.snapshot for each in reports] == [3, STANDBY_OFFSET + 2]
    tokens = {each.evidence[APPEND_SOURCE].intervals[-1].token for each in reports}
    assert tokens == {reports[0].snapshot_id} == {reports[1].snapshot_id}
    diagnosis = replace(DUPLICATE_DIAGNOSIS, first_snapshot=2)
    entry = files.create_version(1, updates[0], diagnosis).entry
    entry = replace(entry, snapshot_id=reports[0].snapshot_id)
    assert names[0].import_entry(entry, graphs[0]) == entry
    imported = names[1].import_entry(entry, graphs[1])
    assert (imported.snapshot, imported.incidents[0].first_snapshot) == (2, 1)
    assert imported.graph_version == graphs[1].version
    assert names[1].import_entry(replace(entry, snapshot_id="other"), graphs[1]).snapshot == 0
    repeated = replace(updates[0].report, snapshot_id="the same rows, exported again")
    assert names[0].export_report(repeated, graphs[0]).snapshot_id != reports[0].snapshot_id


def test_incident_of_a_downtime_begins_after_the_snapshots_before_it(tmp_path, client, files):
    graphs, names = (
        ScoredGraphs(tmp_path / "standby"),
        SnapshotNames(client.config.kit_directory, is_standby=True),
    )
    for _ in range(4):
        files.append_part()
        files.ingest_into(graphs)
    names.informed_snapshot, graph = 3, graphs.current.graph
    update = create_update(graphs.current, files.create_version(0), "bank", skip_training=True)
    report = replace(names.export_report(update.report, graph), snapshot=12)
    diagnosis = replace(DUPLICATE_DIAGNOSIS, first_snapshot=4)
    entry = files.create_version(9, Update("", {}, report, ValidationMetrics()), diagnosis).entry

    imported = names.import_entry(entry, graph)

    assert (imported.snapshot, imported.incidents[0].first_snapshot) == (4, 4)
    assert names.import_entry(entry, graph, imported) == imported


@pytest.mark.parametrize("was_ingested", [False, True])
async def test_takeover_of_a_stream_does_not_describe_its_window_again(
    client, files, run_rounds, was_ingested
):
    rows = pl.read_parquet(files.source.transfers / "0.parquet")

    async def append_and_report(run_round, row_count, version):
        rows.head(row_count).write_parquet(files.source.transfers / f"1-{row_count}.parquet")
        return (await run_round(version)).report.scores

    async def script(run_round):
        scores = {"degree_laplacian": 1.0}
        report = ScoreReport(graph_version="", snapshot=1, snapshot_id="other", scores=scores)
        update = Update("", {}, replace(report, snapshot=STANDBY_OFFSET + 9), ValidationMetrics())
        version = files.create_version(1, update)
        if was_ingested:
            assert "accounts" in (await run_round(files.create_version(0))).report.scores
        first = await run_round(version)
        assert "accounts" not in first.report.scores and "constant_features" in first.report.scores
        version = files.create_version(2, first)
        assert (await run_round(version)).report.scores == first.report.scores
        assert (await append_and_report(run_round, 2, version)).keys() == first.report.scores.keys()
        assert "accounts" in await append_and_report(run_round, len(rows) // 20, version)

    await run_rounds(script)
