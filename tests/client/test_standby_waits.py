"""A returning client waits for its ingest, and the exchange of directives has a timeout."""

import asyncio
import threading
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedspectra.client import bank
from fedspectra.client.health import Health
from fedspectra.client.standby import exchange
from fedspectra.client.standby.snapshots import STANDBY_OFFSET
from fedspectra.protocol.update import Update
from tests.support.polling import TIMEOUT


@pytest.mark.parametrize("is_standby_active", [False, True])
async def test_returning_primary_reports_no_snapshot_from_before_its_downtime(
    client, files, run_rounds, monkeypatch, is_standby_active
):
    is_released, ingest_files = threading.Event(), client._readiness.ingest_files
    wait_for_step = client._steps.wait_for_step

    def ingest_when_released(*arguments):
        is_released.wait(TIMEOUT)
        ingest_files(*arguments)

    async def release_ingest_without_timeout(step, timeout=None):
        if step == "ingest" and timeout is None:
            is_released.set()
        return await wait_for_step(step, timeout)

    async def script(run_round):
        first = await run_round(files.create_version(0))
        report = first.report
        if is_standby_active:
            report = replace(report, snapshot=STANDBY_OFFSET + 2, snapshot_id="a later snapshot")
        counted = Update(first.graph_version, {}, report, first.validation)
        files.append_part()
        monkeypatch.setattr(bank, "INGEST_SHARE_OF_DEADLINE", 0)
        monkeypatch.setattr(client._readiness, "ingest_files", ingest_when_released)
        monkeypatch.setattr(client._steps, "wait_for_step", release_ingest_without_timeout)
        try:
            update = await run_round(files.create_version(1, counted))
        finally:
            is_released.set()
        assert update.report.snapshot == 1 + is_standby_active

    await run_rounds(script)


async def test_unanswered_exchange_of_directives_is_repeated(client, monkeypatch):
    monkeypatch.setattr(exchange, "_REQUEST_TIMEOUT", 0.01)
    monkeypatch.setattr(exchange, "_POLL_INTERVAL", 0.01)
    client.config.state_directory.mkdir(exist_ok=True)
    requests = asyncio.Queue()

    async def request_without_reply(method, path, body=b""):
        requests.put_nowait(method)
        await asyncio.Event().wait()

    participant = SimpleNamespace(is_standby=True, request_record=request_without_reply)
    loop = exchange.DirectiveExchange(client.config, participant, SimpleNamespace(is_shared=True))
    async with asyncio.timeout(TIMEOUT), asyncio.TaskGroup() as tasks:
        task = tasks.create_task(loop.run(Health()))
        assert [await requests.get() for _ in range(2)] == ["GET", "GET"]
        task.cancel()
