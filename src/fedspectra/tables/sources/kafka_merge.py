"""Merges the messages of a topic's partitions by time. A consumer fetches them unevenly.

A message's time is the running maximum of its partition, which keeps the partition's order. A
timestamp more than `MAX_CLOCK_SKEW` in the future is replaced by the next one that is neither
that far ahead nor out of order.
"""

import math
from bisect import bisect_right
from collections.abc import Collection
from typing import Any

from fedspectra.tables.erasures import MAX_CLOCK_SKEW

_MAX_LOOKAHEAD_COUNT = 10_000


class PartitionBuffer:
    """The fetched messages of the offsets from `start` up to `stop` that are not yet released."""

    def __init__(self, start: int, stop: int, now_ms: float) -> None:
        self.next_offset, self._stop = start, stop
        self.is_finished = start >= stop
        self._max_valid_time = now_ms + 1000 * MAX_CLOCK_SKEW
        self._latest_time = self._latest_valid_time = -math.inf
        self._lookahead_count = 0  # The messages since a future timestamp that is not replaced.
        self._messages: list[Any] = []
        self._times: list[float] = []  # Running maxima, which keep the partition's order.

    def __len__(self) -> int:
        return len(self._messages)

    @property
    def needs_lookahead(self) -> bool:
        """Whether an unfetched message is awaited to replace a timestamp in the future."""
        return 0 < self._lookahead_count < _MAX_LOOKAHEAD_COUNT

    @property
    def latest_time(self) -> float:
        """The lower bound of the times of the unfetched messages."""
        return self._latest_valid_time if self.needs_lookahead else self._latest_time

    def add_message(self, message: Any) -> None:
        """Keep `message`, unless it is repeated or after the range."""
        if self.next_offset <= (offset := message.offset()) < self._stop:
            time_ms = message.timestamp()[1]
            if self._latest_valid_time <= time_ms <= self._max_valid_time:
                if self._lookahead_count:
                    index = bisect_right(self._times, self._max_valid_time)
                    self._times[index:] = [time_ms] * (len(self._times) - index)
                    self._lookahead_count = 0
                self._latest_time = self._latest_valid_time = time_ms
            elif self._lookahead_count or time_ms > self._max_valid_time:
                self._latest_time = max(self._latest_time, time_ms)
                self._lookahead_count += 1
            self._messages.append(message)
            self._times.append(self._latest_time)
            self.next_offset = offset + 1
        if offset + 1 >= self._stop:
            self.is_finished = True

    def take_messages(self, max_time: float) -> list[Any]:
        """Remove and return the messages up to `max_time`, in Unix milliseconds."""
        count = bisect_right(self._times, max_time)
        messages = self._messages[:count]
        del self._messages[:count], self._times[:count]
        return messages


def release_messages(buffers: Collection[PartitionBuffer]) -> list[Any]:
    """Remove and return the messages of `buffers` that no unfetched one can precede."""
    max_time = min((each.latest_time for each in buffers if not each.is_finished), default=math.inf)
    return [message for each in buffers for message in each.take_messages(max_time)]
