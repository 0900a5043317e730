"""A slow disk delays heartbeats, but not the one that announces readiness."""

import asyncio
from types import SimpleNamespace

import msgspec

from fedspectra.coordinator import health
from tests.operator.test_changes_beside_failures import run_task
from tests.polling import TIMEOUT


async def test_replica_with_a_slow_disk_announces_that_it_has_become_ready(monkeypatch):
    monkeypatch.setattr(health, "_DISK_BOUND_HEARTBEAT_INTERVAL", 100 * TIMEOUT)
    monkeypatch.setattr(health.HealthMonitor, "_is_excluded", lambda _: False)
    sent, is_ready = asyncio.Queue(), False

    async def exchange_heartbeats(name, content):
        sent.put_nowait(msgspec.json.decode(content, type=health.Heartbeat).can_aggregate)
        return {}

    metadata = SimpleNamespace(exchange_heartbeats=exchange_heartbeats)
    load = SimpleNamespace(is_disk_bound=lambda: True)
    monitor = health.HealthMonitor("a", None, metadata, lambda: health.Heartbeat(is_ready, 0), load)
    async with run_task(monitor._exchange_heartbeats()), asyncio.timeout(TIMEOUT):
        assert not await sent.get()
        is_ready = True
        assert await sent.get()
