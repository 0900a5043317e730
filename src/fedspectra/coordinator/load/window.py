"""Limiting the transfers in progress to what a replica's link carries.

Hundreds of TCP connections that start at once overflow any queue. Raft's packets are then lost with
theirs, and etcd loses its leader. A transfer here starts when an earlier one has arrived, so the
window follows a link that slows down without measuring its rate.
"""

import asyncio
import math
import time
from collections import deque
from enum import IntEnum

INITIAL_LIMIT = 512 << 10
MAX_LIMIT = 4 << 20
"""Bounds what a link must still drain if it slows down at the peak."""
MIN_TRANSFER_COUNT = 2
"""So many transfers may be in progress, whatever the limit."""

_MAX_IN_FLIGHT_BYTES = 256 << 10
"""The share of `MAX_LIMIT` of one larger transfer to or from a bank. On a clear link the bank's own
link paces it, so most of its bytes are not in flight."""
_MIN_LIMIT = 64 << 10
_FIXED_LIMIT = 256 << 20
_TRANSFER_TIMEOUT = 10.0
_CLEAR_TIMEOUT_SHARE = 0.1
"""On a link that stays clear, a bank's transfer stops counting after this share of its timeout.
That bank is slow or lost, and the banks of a lost site would otherwise fill the window."""
_IDLE_PERIOD = 1.0
_FAST_GAIN = 1.0
_CAUTIOUS_GAIN = 0.2
_BACKOFF_GAIN = 0.5
"""The gains are the change of the limit per byte that arrives."""
_SAMPLE_GROWTH = 1.05
"""The limit also grows without arrivals, so that stalled banks cannot fill the window."""


class LinkState(IntEnum):
    """What the probes show of one direction of a link."""

    CLEAR = 0
    DELAYED = 1
    """One probe was late, as in a short burst."""
    CONGESTED = 2


class TransferWindow:
    """A queue of transfers in one direction, with up to `limit` bytes in progress."""

    def __init__(self, is_bank_traffic: bool = False) -> None:
        self._is_bank_traffic = is_bank_traffic
        self.limit = float(INITIAL_LIMIT)
        self.is_adaptive = True
        """If false, a large fixed limit only bounds the work in one iteration of the event loop."""
        self.scale = 1.0
        """Multiplies `MAX_LIMIT`, and its square the bound of `start_round`."""
        self._initial_limit = float(INITIAL_LIMIT)
        self._peak_bytes = 0
        self.active_bytes = 0
        self.waiters: deque[tuple[str, int, float, asyncio.Future[None]]] = deque()
        self._active: dict[str, tuple[int, asyncio.Handle, float]] = {}
        """The size, the timer, and the time from which a clear link does not wait for it."""
        self._gain = _FAST_GAIN
        self._used_at = self._delayed_at = -math.inf

    def start_round(self) -> None:
        """Let a large consortium's next burst begin with half of the previous round's peak.

        Each doubling takes up to half a second there, in which the link is mostly idle.
        """
        limit = min(self._peak_bytes / 2, self.scale**2 * INITIAL_LIMIT)
        self._initial_limit, self._peak_bytes = max(limit, INITIAL_LIMIT), 0
        if limit > max(self.limit, INITIAL_LIMIT):
            self._set_limit(limit)

    def is_idle(self) -> bool:
        """Return whether no transfer waits, and none has started or ended recently."""
        return not self.waiters and time.monotonic() - self._used_at > _IDLE_PERIOD

    async def start_transfer(
        self, name: str, byte_count: int, timeout: float = _TRANSFER_TIMEOUT
    ) -> None:
        """Return, in arrival order, when a transfer of `byte_count` bytes may start.

        It is in progress until `finish_transfer(name)`, or for `timeout` seconds.
        """
        admitted = asyncio.get_running_loop().create_future()
        self.waiters.append((name, byte_count, timeout, admitted))
        self._admit_waiters()
        await admitted

    def finish_transfer(self, name: str) -> None:
        """End the transfer `name`, if it is in progress."""
        byte_count = self._remove_transfer(name)
        if self.waiters or self._gain < 0:
            self._set_limit(self.limit + self._gain * byte_count)

    def observe_link(self, state: LinkState, is_limited: bool, proven_bytes: int = 0) -> None:
        """Apply one sample of the link. `is_limited` says that it has recently been saturated.

        Otherwise a clear link gets a window of at least `proven_bytes`, from `CapacityMeter`.
        """
        clear_gain = _CAUTIOUS_GAIN if is_limited else _FAST_GAIN
        self._gain = (clear_gain, 0.0, -_BACKOFF_GAIN)[state]
        minimum = 0 if is_limited or state is LinkState.CONGESTED else proven_bytes
        if not self.waiters:  # The link may slow down before the next burst.
            self.limit = min(self.limit, max(self._initial_limit, 2 * self.active_bytes, minimum))
        now = time.monotonic()
        if state is not LinkState.CLEAR:
            self._delayed_at = now
        if self.waiters and self._is_bank_traffic and now - self._delayed_at > _IDLE_PERIOD:
            for name in [name for name, each in self._active.items() if each[2] < now]:
                self._remove_transfer(name)
        if state is LinkState.CLEAR and (self.waiters or not is_limited):
            self._set_limit(max(_SAMPLE_GROWTH * self.limit, minimum))

    def _set_limit(self, limit: float) -> None:
        transfer_bytes = self.waiters[0][1] if self.waiters else 0
        scale = max(transfer_bytes / _MAX_IN_FLIGHT_BYTES, 1) if self._is_bank_traffic else 1
        minimum = max(MIN_TRANSFER_COUNT * transfer_bytes, _MIN_LIMIT)
        self.limit = min(max(limit, minimum), max(scale, self.scale) * MAX_LIMIT)
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        limit = self.limit if self.is_adaptive else _FIXED_LIMIT
        while self.waiters:
            name, byte_count, timeout, admitted = self.waiters[0]
            if not admitted.cancelled():
                is_full = self.active_bytes + byte_count > limit
                if is_full and len(self._active) >= MIN_TRANSFER_COUNT:
                    return
                self._remove_transfer(name)
                timer = admitted.get_loop().call_later(timeout, self.finish_transfer, name)
                due = time.monotonic() + _CLEAR_TIMEOUT_SHARE * timeout
                self._active[name] = byte_count, timer, due
                self.active_bytes += byte_count
                self._peak_bytes = max(self._peak_bytes, self.active_bytes * self.is_adaptive)
                admitted.set_result(None)
            self.waiters.popleft()

    def _remove_transfer(self, name: str) -> int:
        """Return the size of the removed transfer, or 0 if `name` is not in progress."""
        self._used_at = time.monotonic()
        if name not in self._active:
            return 0
        byte_count, timer, _ = self._active.pop(name)
        timer.cancel()
        self.active_bytes -= byte_count
        return byte_count
