import asyncio
import dataclasses
import threading
import urllib.error
import urllib.request

import pytest
from msgspec.structs import replace

from fedspectra.client import health, scored_graphs, updates
from fedspectra.client.bank import Client
from fedspectra.client.model_cache import save_model_version
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.protocol.errors import ConfigurationError, FedspectraError, InputError
from fedspectra.protocol.evidence import Evidence, Interval
from fedspectra.protocol.policy import RoundPolicy
from tests.support.client.bank import (
    get_metric,
)
from tests.support.client.bank_files import DUPLICATE_DIAGNOSIS
from tests.support.file_limits import limit_file_size
from tests.support.polling import wait_until


async def test_ingest_continues_while_no_round_commits(files, client, run_rounds):
    client.poll_interval = 0.01

    async def script(run_round):
        await run_round(files.create_version(0))
        for _ in range(2):
            files.append_part()
            await wait_until(lambda: client.graphs.current.graph.transfer_count == files.row_count)
        assert (await run_round(files.create_version(1))).report.snapshot == 3

    await run_rounds(script)


async def test_restarted_client_ingests_without_any_coordinator(files, client, run_rounds):
    client.poll_interval = 0.01
    client.config.state_directory.mkdir()
    save_model_version(client.config.state_directory, files.create_version(3))

    await run_rounds(lambda run_round: wait_until(lambda: client.graphs.current))

    assert client.graphs.current.graph.transfer_count == files.row_count


async def test_failed_ingest_leaves_the_bank_training_on_its_snapshot(
    files, client, run_rounds, caplog
):
    async def script(run_round):
        first = await run_round(files.create_version(0))
        files.accounts.drop("account_id").write_parquet(files.source.accounts)
        second = await run_round(files.create_version(1, counted=first))
        assert second.report == replace(first.report, set_aside_tables=("accounts",))

    await run_rounds(script)

    assert get_metric(client, "step_failures_total", step="ingest") == 1
    assert '"account_id"' in caplog.text


async def test_failed_first_ingest_stops_the_client(files, run_rounds):
    files.accounts.drop("account_id").write_parquet(files.source.accounts)

    with pytest.raises(InputError, match='"account_id"'):
        await run_rounds(lambda run_round: run_round(files.create_version(0)))


async def test_round_does_not_wait_for_a_slow_ingest(files, run_rounds, monkeypatch):
    files.policy = replace(files.policy, rounds=RoundPolicy(round_deadline=0.1))
    release = threading.Event()

    async def script(run_round):
        first = await run_round(files.create_version(0))
        monkeypatch.setattr(scored_graphs, "check_reportable", lambda count: release.wait())
        files.append_part()
        try:
            second = await run_round(files.create_version(1, counted=first))
        finally:
            release.set()
        assert second.report == first.report

    await run_rounds(script)


async def test_update_neither_repeats_nor_awaits_the_exchange_of_a_prepared_round(
    files, client, run_rounds, monkeypatch
):
    monkeypatch.setattr("fedspectra.client.bank.EVIDENCE_TIMEOUT", 3600)
    client.config = dataclasses.replace(client.config, matching=True)
    worker, is_released, compared_snapshots = client._counterparties, asyncio.Event(), []
    worker._config = client.config
    is_released.set()

    async def compare_rows(mailbox, pinned, is_trained):
        compared_snapshots.append(snapshot := pinned.graph.snapshot)
        basis = worker.queue.create_basis(pinned.graph.transfer_parts)
        await is_released.wait()
        interval = Interval(token=str(len(compared_snapshots)), snapshot=snapshot)
        worker.queue.add_evidence({"matching": Evidence(intervals=(interval,))}, basis)

    def list_tokens(update):
        return [each.token for each in update.report.evidence["matching"].intervals]

    async def script(run_round):
        assert list_tokens(await run_round(files.create_version(0))) == ["1"]
        await client.prepare_round(0.03)
        files.append_part()
        update = await run_round(files.create_version(1))
        assert (update.report.snapshot, list_tokens(update)) == (2, ["1", "2"])
        is_released.clear()
        await client.prepare_round(0.03)
        assert list_tokens(await run_round(files.create_version(2))) == ["1", "2"]
        is_released.set()
        assert list_tokens(await run_round(files.create_version(3))) == ["1", "2", "3", "4"]

    monkeypatch.setattr(worker, "_run_round", compare_rows)
    await run_rounds(script)
    assert compared_snapshots == [1, 1, 2, 2]


def read_probe(port, path):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read().decode()


async def test_hung_ingest_shows_in_the_log_the_metrics_and_the_probe(
    files, client, run_rounds, monkeypatch, caplog
):
    files.policy = replace(files.policy, rounds=RoundPolicy(round_deadline=0.05))
    port = allocate_local_addresses(1)[0].port
    client.config = dataclasses.replace(client.config, metrics_port=port)
    client.poll_interval = 0.01
    release = threading.Event()

    async def script(run_round):
        await run_round(files.create_version(0))
        monkeypatch.setattr(health, "_MIN_TIMEOUT", 0)
        monkeypatch.setattr(scored_graphs, "check_reportable", lambda count: release.wait())
        try:
            await wait_until(lambda: get_metric(client, "step_overdue", step="ingest"))
            await wait_until(lambda: "ingest is overdue" in caplog.text)
            await wait_until(lambda: "ingest is overdue" in read_probe(port, "/readyz")[1])
            await wait_until(lambda: read_probe(port, "/readyz")[0] == 503)
            assert read_probe(port, "/healthz")[0] == 200
        finally:
            release.set()
        await wait_until(lambda: read_probe(port, "/readyz")[0] == 200)

    await run_rounds(script)

    modified_at = (files.source.transfers / "0.parquet").stat().st_mtime
    assert (
        pytest.approx(modified_at, abs=1e-3, rel=0)
        == get_metric(client, "data_timestamp_seconds")
        == client.graphs.store.find_delivery_time()
    )


async def test_failed_training_submits_the_scores_with_a_zero_delta(
    files, client, run_rounds, monkeypatch, caplog
):
    def fail_training(*arguments):
        raise FedspectraError("the update is not finite")

    async def script(run_round):
        update = await run_round(files.create_version(0))
        assert update.delta.keys() == files.create_version(0).parameters.keys()
        assert not any(values.any() for values in update.delta.values())
        assert update.report.scores == client.graphs.current.report.scores

    monkeypatch.setattr(updates, "train_update", fail_training)
    await run_rounds(script)

    assert get_metric(client, "step_failures_total", step="training") == 1
    assert "not finite" in caplog.text


async def test_late_label_outside_the_classes_does_not_stop_training(files, client, run_rounds):
    async def script(run_round):
        await run_round(files.create_version(0))
        labels = files.accounts["label"].clone().scatter(0, 2)
        files.accounts.with_columns(labels).write_parquet(files.source.accounts)
        assert (await run_round(files.create_version(1))).report.snapshot == 2
        assert client.health.step_errors == {}

    await run_rounds(script)


async def test_bank_trains_on_a_full_disk_and_ingests_once_there_is_space(
    files, client, run_rounds
):
    async def script(run_round):
        await run_round(files.create_version(0))
        files.append_part()
        with limit_file_size(10):
            assert (await run_round(files.create_version(0))).report.snapshot == 1
        assert "free space" in client.health.step_errors["ingest"]
        assert (await run_round(files.create_version(2))).report.snapshot == 2

    await run_rounds(script)


async def test_flagged_bank_reports_why_and_trains_on_its_repair(files, client, run_rounds, caplog):
    files.append_part(replayed_row_count=200)

    async def script(run_round):
        first = await run_round(files.create_version(0))
        unrepaired_report = client.graphs.current.report
        flagged_version = files.create_version(1, first, DUPLICATE_DIAGNOSIS)
        await run_round(flagged_version)
        await wait_until(lambda: client.graphs.current.report.repaired_scores)
        repaired = await run_round(flagged_version)
        assert repaired.graph_version == repaired.report.graph_version != first.graph_version
        assert repaired.report.scores == first.report.scores
        assert get_metric(client, "flagged") == 1
        assert get_metric(client, "fault_rate", kind="duplicate") == 0.3

        while client.graphs.current.graph.overlay:
            await run_round(files.create_version(2, counted=repaired))
        assert client.graphs.current.report == unrepaired_report
        assert get_metric(client, "flagged") == 0

    await run_rounds(script)

    assert "FLAGGED: duplicate fault since snapshot 1: duplicates of about 30%" in caplog.text


async def test_second_client_on_one_state_directory_is_refused(client, run_rounds):
    async def script(run_round):
        with pytest.raises(ConfigurationError, match="in use by another"):
            await Client(client.config).run()

    await run_rounds(script)
