"""A stopped client may have been unable to record a rollback in a read-only state directory."""

import asyncio
import os
from contextlib import suppress
from dataclasses import replace

import pytest

from fedspectra.client.participant import Participant
from fedspectra.client.scoring.gate import VersionGate
from fedspectra.client.serving.channels import Channels
from fedspectra.client.serving.loading import StateLoader
from fedspectra.client.serving.metrics import SharedMetrics
from fedspectra.protocol.errors import UnavailableError


@pytest.mark.parametrize(
    ("rollback_version", "failure_count", "can_score"),
    [(0, 0, True), (5, 0, True), (6, 0, False), (6, 2, False), (6, 10**9, True)],
)
async def test_server_on_a_read_only_state_asks_the_replicas_for_a_rollback(
    bank, client, monkeypatch, rollback_version, failure_count, can_score
):
    directory, attempts, access = bank.directory / "state", [], os.access
    VersionGate(directory).accept_version(replace(bank.model_version, version=5))

    async def fetch_version(_):
        attempts.append(None)
        if len(attempts) <= failure_count:
            raise UnavailableError("no replica answers")
        return replace(bank.model_version, version=7, rollback_version=rollback_version)

    monkeypatch.setattr(Participant, "fetch_version", fetch_version)
    monkeypatch.setattr(os, "access", lambda path, *rest: path != directory and access(path, *rest))
    settings = {"_ROLLBACK_RETRY_DELAY": 0.01, "_ROLLBACK_TIMEOUT": 60 if failure_count < 9 else 0}
    for name, value in settings.items():
        monkeypatch.setattr(f"fedspectra.client.serving.loading.{name}", value, raising=False)
    config = replace(client.config, state_directory=directory, source=bank.source)
    loader = StateLoader(config, channels := Channels(1), SharedMetrics(1))
    task = asyncio.create_task(loader.follow_state())
    try:
        async with asyncio.timeout(120):
            while not (loader.has_state.is_set() or loader._problem):
                await asyncio.sleep(0.01)
        assert loader.has_state.is_set() == channels.read_status().can_score == can_score
    finally:
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task
