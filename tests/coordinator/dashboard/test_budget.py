from types import SimpleNamespace

import pytest

from fedspectra.coordinator.dashboard import budget


async def test_continuous_requests_get_the_burst_and_then_the_time_share(monkeypatch):
    clock = SimpleNamespace(now=1000.0)

    async def advance_clock(seconds):
        clock.now += max(seconds, 0)

    monkeypatch.setattr(budget, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(budget.asyncio, "sleep", advance_clock)
    time_budget, end_times = budget.TimeBudget(), []
    for _ in range(100):
        async with time_budget.spend_time():
            clock.now += 0.25
        end_times.append(clock.now)
    assert end_times[9] == 1002.5
    assert end_times[99] - end_times[49] == pytest.approx(50 * 0.25 / budget.TIME_SHARE)
