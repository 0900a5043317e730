"""The client keeps its repair, its scores and its probes right through restarts and failures."""

import asyncio
import dataclasses
import gc
import logging
import os
import shutil
import time
from types import SimpleNamespace
from unittest.mock import Mock

import polars as pl
import pytest
from msgspec.structs import replace

from fedspectra.client import bank, current_state, notifier, steps, updates
from fedspectra.client.bank import Client
from fedspectra.client.health import Health
from fedspectra.client.model_cache import load_model_version
from fedspectra.client.notifier import Notifier
from fedspectra.client.scored_graphs import ScoredGraphs
from fedspectra.system.locks import try_lock_state
from tests.support.client.bank import get_metric
from tests.support.client.bank_files import DUPLICATE_DIAGNOSIS
from tests.support.client.scoring.published import read_latest_scores
from tests.support.polling import wait_until


@pytest.mark.parametrize("is_last_entry_missing", [False, True])
async def test_restart_without_a_version_keeps_the_flag_and_the_repair(
    files, client, run_rounds, is_last_entry_missing
):
    files.append_part(replayed_row_count=200)
    directory, restarted = client.config.state_directory, Client(client.config)
    restarted.poll_interval = 0.01

    async def run_first_client(run_round):
        flagged = files.create_version(
            1, await run_round(files.create_version(0)), DUPLICATE_DIAGNOSIS
        )
        await run_round(flagged)
        await wait_until(client.repairer.report_path.exists)
        entry = None if is_last_entry_missing else flagged.entry
        await run_round(dataclasses.replace(flagged, version=2, entry=entry))
        await wait_until(lambda: load_model_version(directory).version == 2)

    async def run_second_client(run_round):
        await wait_until(lambda: get_metric(restarted, "step_seconds", step="repair"))

    await run_rounds(run_first_client)
    await wait_until(lambda: not client.health.step_start_times)
    await run_rounds(run_second_client, restarted)

    assert restarted.graphs.current.graph.transfer_count == files.row_count - 200
    assert restarted.repairer.report_path.exists()
    assert get_metric(restarted, "flagged") == 1


async def test_any_exception_in_training_gives_a_zero_update(
    files, client, run_rounds, monkeypatch
):
    def fail_training(*arguments):
        raise RuntimeError("can't allocate memory")

    async def script(run_round):
        update = await run_round(files.create_version(0))
        assert not any(values.any() for values in update.delta.values())

    monkeypatch.setattr(updates, "train_update", fail_training)
    await run_rounds(script)

    assert "training failed: RuntimeError: can't allocate memory" in client.health.list_problems()


@pytest.mark.parametrize(
    ("owner", "name", "step"),
    [(bank, "PartWatcher", "polling"), (Notifier, "observe_version", "observing")],
)
async def test_error_outside_the_steps_stops_no_round(
    files, client, run_rounds, monkeypatch, owner, name, step
):
    async def script(run_round):
        assert await run_round(files.create_version(0))
        await wait_until(lambda: f"{step} failed: fault" in client.health.list_problems())

    client.poll_interval = 0.01
    monkeypatch.setattr(owner, name, Mock(side_effect=OSError("fault")))
    await run_rounds(script)


async def test_failed_report_is_tried_again(files, run_rounds, monkeypatch):
    create_report, failures = updates.create_report, [OSError("fault")] * 2

    def fail_twice(*arguments):
        if failures:
            raise failures.pop()
        return create_report(*arguments)

    async def script(run_round):
        assert await run_round(files.create_version(0))

    monkeypatch.setattr(updates, "create_report", fail_twice)
    monkeypatch.setattr(steps, "_RESTART_DELAY", 0.01)
    await run_rounds(script)
    assert not failures


async def test_failed_notifier_is_reported_and_restarted(client, run_rounds, monkeypatch):
    may_succeed = asyncio.Event()

    async def run_notifier(self, url):
        if not may_succeed.is_set():
            raise OSError("the certificate has expired")
        await asyncio.Event().wait()

    async def script(run_round):
        await wait_until(lambda: "notifying" in client.health.step_errors)
        may_succeed.set()
        await wait_until(lambda: not client.health.step_errors)

    monkeypatch.setattr(steps, "_RESTART_DELAY", 0.01, raising=False)
    monkeypatch.setattr(notifier.Notifier, "run", run_notifier)
    client.config = dataclasses.replace(client.config, webhook_url="unused")
    await run_rounds(script)


async def test_unusable_certificate_is_a_replica_down_event(client):
    kit_directory = client.config.kit_directory
    for path in kit_directory.glob("*key*"):
        path.write_text("damaged")
    instance = notifier.Notifier(kit_directory, client.config.state_directory, Health())

    assert [each.event for each in await instance._list_conditions()] == ["replica_down"]


async def test_live_scores_continue_after_the_graph_store_is_deleted(
    tmp_path, files, client, run_rounds
):
    graphs = ScoredGraphs(client.config.state_directory)
    for _ in range(3):
        files.append_part()
        files.ingest_into(graphs)
    client = Client(dataclasses.replace(client.config, scores_directory=tmp_path / "scores"))
    client.poll_interval = None

    def has_version(version):
        paths = [*client.config.scores_directory.glob("*.parquet")]
        return paths and read_latest_scores(paths[0].parent)["model_version"].min() == version

    async def script(run_round):
        await run_round(files.create_version(1))
        await wait_until(lambda: has_version(1) and not client.health.step_start_times)
        shutil.rmtree(graphs.store.directory)
        assert (await run_round(files.create_version(2))).report.snapshot == 1
        await wait_until(lambda: has_version(2))

    await run_rounds(script, client)


def test_damaged_overlay_rebuilds_the_store(tmp_path, files):
    files.append_part(replayed_row_count=200)
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    files.update_repair(graphs)
    (path,) = (graphs.store.directory / "overlays").iterdir()
    content, rows = bytearray(path.read_bytes()), graphs.current.graph.overlay.removed_rows
    content[content.index(rows.tobytes()) + 3] ^= 16
    path.write_bytes(content)

    files.ingest_into(graphs := ScoredGraphs.open_or_reset(tmp_path / "state"))

    assert graphs.current.graph.transfer_count == files.row_count


@pytest.mark.parametrize("is_closed", [False, True])
def test_duplicates_stay_hidden_when_another_part_is_corrected(tmp_path, files, is_closed):
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    files.append_part(replayed_row_count=200)
    files.ingest_into(graphs)
    repairer = files.update_repair(graphs)
    path = files.source.transfers / "0.parquet"
    pl.read_parquet(path)[1:].write_parquet(path)

    files.ingest_into(graphs)

    assert graphs.current.graph.transfer_count == files.row_count - 201
    (incident,) = repairer._inputs[2]
    if is_closed:
        ended_at = int(graphs.current.graph.get_column("timestamp").max())
        incident = replace(incident, closed_version=2, ended_at=ended_at)
    entry = SimpleNamespace(incidents=(incident,))
    repairer.update_repair(dataclasses.replace(files.create_version(1), entry=entry))
    assert graphs.current.graph.transfer_count == files.row_count - 201
    assert pl.read_parquet(repairer.report_path).filter(action="hidden").height == 200


async def test_held_table_is_an_input_problem_and_predict_still_waits(files, client, run_rounds):
    async def script(run_round):
        await run_round(files.create_version(0))
        files.accounts.drop("account_id").write_parquet(files.source.accounts)
        await run_round(files.create_version(1))
        assert get_metric(client, "input_problems") == 1
        client.health.save(client.config.state_directory)
        files.append_part()
        arguments = (client.config, files.create_version(1), time.time())
        task = asyncio.create_task(asyncio.to_thread(current_state.load_current_graph, *arguments))
        await asyncio.sleep(0.5)
        await run_round(files.create_version(2))
        assert (await task)[0].graph.transfer_count == files.row_count

    await run_rounds(script)


def test_file_keeps_its_age_after_a_downtime_and_a_rebuild(tmp_path, files):
    health, now = Health(), int(time.time())
    for index, age in enumerate([7500, 7200]):
        if index:
            files.append_part()
        os.utime(files.source.transfers / f"{index}.parquet", (now - age, now - age))
        files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
        health.record_ingest(graphs, now)
    files.ingest_into(rebuilt := ScoredGraphs(tmp_path / "rebuilt"))
    health.record_ingest(rebuilt, now)
    assert health.delivery_times == pytest.approx((now - 7500, now - 7200), abs=1e-3, rel=0)
    assert "the newest transfer file is 2:0" in health.list_delays()["data"]


def test_delivery_time_is_never_in_the_future(tmp_path, files):
    graphs, health = ScoredGraphs(tmp_path / "state"), Health(delivery_times=(4e9,))
    files.append_part()
    os.utime(files.source.transfers / "0.parquet", (2000, 2000))
    os.utime(files.source.transfers / "1.parquet", (4e9, 4e9))
    started_at = time.time()
    files.ingest_into(graphs)
    health.record_ingest(graphs, started_at)
    (delivered_at,) = health.delivery_times
    changed_at = (files.source.transfers / "1.parquet").stat().st_ctime
    assert delivered_at == pytest.approx(changed_at, abs=1e-3, rel=0)

    assert graphs.store.ingest(replace(files.source, negative_amounts=True)).new_row_start == 0
    assert graphs.store.find_delivery_time() == delivered_at


async def test_client_waits_for_a_command_that_owns_the_state(files, client, run_rounds, caplog):
    caplog.set_level(logging.INFO, bank.__name__)
    with try_lock_state(client.config.state_directory):
        task = asyncio.create_task(run_rounds(lambda run: run(files.create_version(0))))
        await wait_until(lambda: "Waiting for the process that uses" in caplog.text or task.done())
        assert not task.done()
    await task
    assert client.graphs.current.graph.snapshot == 1


def test_snapshots_without_new_transfers_never_rebuild_the_store(tmp_path, files, caplog):
    files.ingest_into(graphs := ScoredGraphs(tmp_path / "state"))
    files.append_part()
    for _ in range(5):
        files.accounts.write_parquet(files.source.accounts)
        files.ingest_into(graphs)
        gc.collect()
        graphs.compact_store()

    assert graphs.current.graph.snapshot == 6
    assert "Rebuilding" not in caplog.text
