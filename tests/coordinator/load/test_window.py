"""A window in front of a simulated link, in simulated time."""

import asyncio
from collections import deque
from types import SimpleNamespace

import pytest

from fedspectra.coordinator.load.capacity import CapacityMeter
from fedspectra.coordinator.load.monitor import LoadMonitor
from fedspectra.coordinator.load.saturation import LinkSaturation
from fedspectra.coordinator.load.slowness import SAMPLE_INTERVAL
from fedspectra.coordinator.load.window import (
    INITIAL_LIMIT,
    MIN_TRANSFER_COUNT,
    LinkState,
    TransferWindow,
)
from tests.support.coordinator.load.window import (
    TRANSFER_BYTES,
    start_transfers,
)

ROUND_TRIP = 0.05
FEEDBACK_SAMPLE_COUNT = 4
ELECTION_TIMEOUT = 0.5


class SimulatedLink:
    """An unbounded queue, whose delay the probes report four samples late."""

    def __init__(self):
        self.window, self.saturation, self.now = TransferWindow(), LinkSaturation(), 0.0

    async def run_round(self, rate, count=400):
        """Return the seconds that `count` transfers take, and the longest delay in the queue."""
        waiting, arrivals = deque(await start_transfers(self.window, count)), deque()
        started_at = free_at = self.now
        delays = [0.0] * FEEDBACK_SAMPLE_COUNT
        while waiting or self.now < free_at + 2:
            while arrivals and arrivals[0][0] + ROUND_TRIP <= self.now:
                self.window.finish_transfer(arrivals.popleft()[1])
            await asyncio.sleep(0)
            while waiting and waiting[0].done():
                free_at = max(free_at, self.now) + TRANSFER_BYTES / rate
                arrivals.append((free_at, waiting.popleft().get_name()))
            delays.append(free_at - self.now)
            is_congested = delays[-FEEDBACK_SAMPLE_COUNT] > SAMPLE_INTERVAL + 0.02
            state = LinkState.CONGESTED if is_congested else LinkState.CLEAR
            self.saturation.observe_link(self.now, is_congested, bool(waiting))
            self.window.observe_link(state, self.saturation.is_limited())
            self.now += SAMPLE_INTERVAL
        self.saturation.start_round()
        return free_at - started_at, max(delays)


@pytest.mark.parametrize("megabits", [30, 50, 100])
async def test_link_that_slows_down_stays_full_and_queues_less_than_an_election_timeout(megabits):
    link, rate = SimulatedLink(), megabits * 1e6 / 8
    await link.run_round(1e9)
    for _ in range(3):
        duration, queue_delay = await link.run_round(rate)
        assert 400 * TRANSFER_BYTES / duration > 0.8 * rate
        assert queue_delay < ELECTION_TIMEOUT


async def test_link_that_recovers_is_as_fast_as_before_from_its_second_round():
    link = SimulatedLink()
    durations = [(await link.run_round(rate))[0] for rate in (1e9, 1e9, 1e6, 1e9, 1e9)]
    assert durations[-1] == pytest.approx(durations[1], abs=SAMPLE_INTERVAL)
    assert link.saturation.is_sufficient()


async def test_congested_link_still_carries_transfers_larger_than_the_window():
    window = TransferWindow()
    tasks = await start_transfers(window, 6, 100 * INITIAL_LIMIT)
    for index in range(5):
        window.observe_link(LinkState.CONGESTED, is_limited=True)
        await asyncio.sleep(0)
        assert sum(task.done() for task in tasks) == index + MIN_TRANSFER_COUNT
        window.finish_transfer(str(index))


async def test_transfers_that_never_arrive_do_not_block_a_clear_link():
    window = TransferWindow()
    tasks = await start_transfers(window, 30)
    for _ in range(round(2 / SAMPLE_INTERVAL)):
        window.observe_link(LinkState.CLEAR, is_limited=False)
    await asyncio.sleep(0)
    assert all(task.done() for task in tasks)


async def test_cancelled_repeated_and_expired_transfers_leave_the_window_empty():
    window = TransferWindow()
    tasks = await start_transfers(window, 20, timeout=0.01)
    tasks.pop(10).cancel()
    await asyncio.gather(*tasks, *await start_transfers(window, 20, timeout=0.01))
    await asyncio.sleep(0.02)
    assert (window.active_bytes, len(window.waiters)) == (0, 0)


@pytest.mark.parametrize(
    ("state", "is_released"), [(LinkState.CLEAR, True), (LinkState.DELAYED, False)]
)
async def test_lost_banks_fill_the_window_only_briefly_unless_the_link_is_slow(
    monkeypatch, state, is_released
):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr("fedspectra.coordinator.load.window.time", clock)
    window = TransferWindow(is_bank_traffic=True)
    for name in "ab":
        await window.start_transfer(name, 1 << 40, timeout=1000)
    waiter = asyncio.create_task(window.start_transfer("c", 1))
    for now, is_admitted in ((99.0, False), (101.0, is_released)):
        await asyncio.sleep(0)
        clock.monotonic = lambda now=now: now
        window.observe_link(state, is_limited=False)
        await asyncio.sleep(0)
        assert waiter.done() == is_admitted
    waiter.cancel()


@pytest.mark.parametrize(
    ("scale", "peak_bytes", "expected"),
    [(1, 16 << 20, INITIAL_LIMIT), (5, 16 << 20, 8 << 20), (5, 1 << 19, INITIAL_LIMIT)],
)
async def test_only_a_large_consortium_on_a_fast_link_starts_with_a_larger_window(
    scale, peak_bytes, expected
):
    window = TransferWindow()
    window.scale = scale
    await window.start_transfer("a", peak_bytes)
    window.finish_transfer("a")
    for limit in (expected, INITIAL_LIMIT):
        window.start_round()
        window.observe_link(LinkState.DELAYED, is_limited=False)
        assert window.limit == limit


@pytest.mark.parametrize(
    ("age", "is_limited", "expected_count"), [(1, False, 25), (1, True, 5), (10, False, 5)]
)
async def test_burst_starts_with_what_a_link_that_is_not_limited_has_just_carried(
    age, is_limited, expected_count
):
    capacity, window = CapacityMeter(), TransferWindow()
    for index in range(100):
        capacity.record_upload(index * 0.0101, TRANSFER_BYTES)
    window.observe_link(LinkState.CLEAR, is_limited, capacity.get_proven_bytes(1 + age))
    tasks = await start_transfers(window, 40)
    assert sum(task.done() for task in tasks) == expected_count


@pytest.mark.parametrize(("version", "expected_gain"), [(1, 0.2), (2, 1.0)])
async def test_window_grows_cautiously_until_the_link_has_carried_a_version(version, expected_gain):
    load = LoadMonitor({}, float)
    for _ in range(version + 1):
        load.start_round()
    load.needs_admission = lambda: True
    tasks = await start_transfers(load.downloads, 40)
    load._sample_link([])
    limit = load.downloads.limit
    load.downloads.finish_transfer("0")
    assert load.downloads.limit - limit == pytest.approx(expected_gain * TRANSFER_BYTES)
    for task in tasks:
        task.cancel()
