"""Waits for conditions that other tasks and processes bring about."""

import asyncio

import psutil

TIMEOUT = 90


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT):
        while not predicate():
            await asyncio.sleep(0.01)


async def assert_never(predicate, seconds):
    """Poll `predicate` for `seconds`. The polls are counted, so a stalled loop observes longer."""
    for _ in range(round(seconds / 0.01)):
        await asyncio.sleep(0.01)
        assert not predicate()


def is_running(process):
    """Return whether the `psutil.Process` has not exited. A zombie has."""
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
