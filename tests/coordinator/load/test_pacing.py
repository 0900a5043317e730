"""A pacer in front of a simulated link, in simulated time."""

import asyncio
from collections import deque
from types import SimpleNamespace

import pytest

from fedspectra.coordinator.load import pacing

TRANSFER_BYTES = 100_000
TICK = 0.05
FEEDBACK_TICK_COUNT = 4


class SimulatedLink:
    def __init__(self, monkeypatch, rate):
        self.rate, self.now, self.free_at, self.longest_queue_delay = rate, 100.0, 0.0, 0.0
        self.is_peer_lost = False
        self._queue_delays = deque([0.0] * FEEDBACK_TICK_COUNT, FEEDBACK_TICK_COUNT)
        monkeypatch.setattr(pacing, "time", SimpleNamespace(monotonic=lambda: self.now))
        self.pacer = pacing.Pacer()
        self.pacer._schedule_admission = lambda _: asyncio.get_running_loop().call_soon(
            self.advance_clock
        )

    def advance_clock(self):
        self.now += TICK
        self._queue_delays.append(self.free_at - self.now)
        self.pacer.adjust_rate(TICK, self.is_peer_lost, self._queue_delays[0] > 0.04)
        self.pacer._admit_waiters()

    async def run_round(self, transfer_count=400):
        """Return the share of the link's rate that the transfers reach."""
        started_at, self.longest_queue_delay = self.now, 0.0
        for _ in range(transfer_count):
            await self.pacer.admit_transfer(TRANSFER_BYTES)
            self.pacer.record_transfer(TRANSFER_BYTES)
            self.free_at = max(self.free_at, self.now) + TRANSFER_BYTES / self.rate
            self.longest_queue_delay = max(self.longest_queue_delay, self.free_at - self.now)
        while self.now < self.free_at + 2:
            self.advance_clock()
        return transfer_count * TRANSFER_BYTES / self.rate / (self.free_at - started_at)


@pytest.mark.parametrize("megabits", [10, 50, 100])
async def test_transfers_fill_the_link_but_queue_less_than_an_election_timeout(
    monkeypatch, megabits
):
    link = SimulatedLink(monkeypatch, megabits * 1e6 / 8)
    for _ in range(5):
        assert await link.run_round() > 0.6
        assert link.longest_queue_delay < 0.5


async def test_rate_follows_a_link_that_slows_down_and_recovers(monkeypatch):
    link = SimulatedLink(monkeypatch, 125e6)
    for link.rate in (125e6, 6e6, 125e6):
        for _ in range(6):
            utilization = await link.run_round()
        assert utilization > 0.6
        assert link.longest_queue_delay < 0.5


async def test_lost_peer_does_not_lower_the_rate_or_stop_the_queue(monkeypatch):
    link = SimulatedLink(monkeypatch, 1e9)
    await link.run_round()
    rate, link.is_peer_lost = link.pacer.rate, True
    await link.run_round()
    assert link.pacer.rate == rate
