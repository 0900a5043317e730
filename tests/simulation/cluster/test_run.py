"""Simulations through the command line, on real processes."""

import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import time

import polars as pl
import pytest

from fedspectra import api
from fedspectra.operator.run_verification import verify_run
from fedspectra.simulation.dataset import hash_tables, list_banks, write_dataset
from fedspectra.simulation.fault_schedule import FaultSettings
from fedspectra.simulation.generation import GenerationSettings, generate_consortium
from fedspectra.simulation.results.evaluation import evaluate_run
from tests.support.guides import read_code_blocks
from tests.support.polling import is_running
from tests.support.simulation.cluster.run import (
    dataset,  # noqa: F401
    output,  # noqa: F401
    start_command,  # noqa: F401
    wait_for_path,
)

BANK_IDS = ["bank-000", "bank-001", "bank-002"]


def read_nodes(output):  # noqa: F811
    return json.loads((output / "cluster.json").read_text())["processes"]


def test_run_survives_killed_nodes_and_writes_every_output(dataset, output, start_command):  # noqa: F811
    # Without times, a graph's scores do not depend on the snapshots before it.
    for path in dataset.glob("banks/*/*/*.parquet"):
        pl.read_parquet(path).drop("timestamp", "labelled_at", strict=False).write_parquet(path)
    process = start_command("simulate", dataset, "--output", output, "--rounds-per-snapshot", 5)
    wait_for_path(output / "manifests" / "1.json", process)
    wait_for_path(output / "dataset.digest", process)
    assert (output / "dataset.digest").read_text() == hash_tables(list_banks(dataset))
    nodes = read_nodes(output)  # So the digest does not wait for the end of the run.
    assert [node["role"] for node in nodes] == ["coordinator"] * 3 + ["client"] * 3
    for node in (nodes[0], nodes[-1]):
        os.kill(node["pid"], signal.SIGKILL)

    text = process.communicate()[0]

    assert process.returncode == 0, text
    assert text.count("was killed; restarting it") == 2
    assert not (output / "cluster.json").exists()
    assert verify_run(output).version_count > 15
    assert (output / "report.html").exists()
    model_digest = hashlib.sha256((output / "models" / "2.safetensors").read_bytes()).hexdigest()
    assert api.verify_manifest(output, 2).model_digest == model_digest
    decisions = pl.read_parquet(output / "decisions.parquet")
    assert set(decisions["bank_id"]) == set(BANK_IDS)
    assert set(decisions["snapshot"]) == {"001", "002", "003"}

    bank = dataset / "banks" / "bank-000"
    transfers = pl.read_parquet(sorted(bank.glob("*/*transfers.parquet")))
    graph = api.build_graph(pl.read_parquet(bank / "003" / "accounts.parquet"), transfers)
    expected = api.score_accounts(graph, api.load_model(output)).sort("account_id")
    actual = pl.read_parquet(output / "predictions" / "bank-000.parquet").sort("account_id")
    assert actual["account_id"].equals(expected["account_id"])
    assert actual["score"].to_numpy() == pytest.approx(expected["score"].to_numpy(), abs=1e-3)

    examples = read_code_blocks("python-api.md", "python")
    printed = subprocess.check_output([sys.executable, "-c", examples], cwd=output.parent)
    assert b"degree_laplacian" in printed

    second = start_command("simulate", dataset, "--output", output)
    assert "already holds a run" in second.communicate()[0]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_run_leaves_no_process(dataset, output, start_command, signal_number):  # noqa: F811
    options = ("--rounds-per-snapshot", 10_000, "--clients-per-process", 3)
    process = start_command("simulate", dataset, "--output", output, *options)
    wait_for_path(output / "manifests" / "1.json", process)
    descendants = process.children(recursive=True)
    assert [child.name() for child in descendants].count("etcd") == 3

    process.send_signal(signal_number)
    process.communicate()

    assert process.returncode != 0
    while any(map(is_running, descendants)):
        time.sleep(0.05)


def test_missing_column_stops_the_run_and_names_the_file(dataset, output, start_command):  # noqa: F811
    path = dataset / "banks" / "bank-001" / "001" / "transfers.parquet"
    pl.read_parquet(path).rename({"src": "sender"}).write_parquet(path)

    process = start_command("simulate", dataset, "--output", output)
    text = process.communicate()[0]

    assert process.returncode == 1
    assert f'{path}: column "src" not found' in text
    assert "Traceback" not in text
    assert not (output / "manifests").exists()


def test_demo_kills_a_coordinator_and_reports_the_result(output, start_command):  # noqa: F811
    process = start_command("demo", "--output", output, "--rounds", 4)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    assert "Sent SIGKILL to coordinator" in text
    assert "round   4" in text
    evaluation = evaluate_run(output / "dataset", output)
    caught_count = sum(outcome.result == "caught" for outcome in evaluation.outcomes)
    assert re.search(rf"Corrupted banks caught\W+{caught_count} of 3", text), text
    assert verify_run(output).version_count > 4


def test_each_append_gets_one_round_even_if_it_is_empty(dataset, output, start_command):  # noqa: F811
    directory = dataset / "banks" / "bank-001" / "002"
    empty = pl.read_parquet(directory / "appended_transfers.parquet").clear()
    for path in directory.iterdir():
        path.unlink()
    empty.write_parquet(directory / "appended_transfers.parquet")

    process = start_command("simulate", dataset, "--output", output, "--window-days", 28)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    decisions = pl.read_parquet(output / "decisions.parquet")
    expected = [(version, bank, f"00{version}") for version in (1, 2, 3) for bank in BANK_IDS]
    assert decisions.select("version", "bank_id", "snapshot").rows() == expected
    assert "Incidents caught" in (output / "report.html").read_text()


def test_bank_that_replays_its_parts_is_flagged_and_trains_on_its_repair(
    tmp_path,
    output,  # noqa: F811
    start_command,  # noqa: F811
):
    faults = FaultSettings(modes=("replayed_batch",), rates=(0.5,), timings=("later",))
    settings = GenerationSettings(
        bank_count=3,
        size_ratio=1,
        snapshot_count=10,
        step_share=1 / 672,
        min_account_count=10_000,
        append=True,
        faults=faults,
    )
    write_dataset(generate_consortium(settings), tmp_path / "dataset")

    process = start_command("simulate", tmp_path / "dataset", "--output", output)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    entries = api.verify_manifest(output, 10).contributors
    (entry,) = [each for each in entries if each.repaired_scores]
    assert entry.flagged
    assert entry.trust > 0.25
    report = pl.read_parquet(output / "repairs" / f"{entry.client_id}.parquet")
    parts = sorted(tmp_path.glob(f"dataset/banks/{entry.client_id}/*/*transfers.parquet"))
    ids = pl.read_parquet(parts)["transfer_id"].cast(pl.String)
    assert report["transfer_id"].to_list() == ids.filter(~ids.is_first_distinct()).to_list()


def test_default_demo_catches_each_corrupted_bank_and_flags_no_other(output, start_command):  # noqa: F811
    process = start_command("demo", "--output", output)
    text = process.communicate()[0]

    assert process.returncode == 0, text
    assert re.search(r"Corrupted banks caught\W+3 of 3", text), text
    assert "false flag" not in text
