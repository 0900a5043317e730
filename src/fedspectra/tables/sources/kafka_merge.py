"""Merges the messages of a topic's partitions by time. A consumer fetches them unevenly."""

import math
from bisect import bisect_right
from collections.abc import Collection
from typing import Any


class PartitionBuffer:
    """The fetched messages of the offsets from `start` up to `stop` that are not yet released."""

    def __init__(self, start: int, stop: int) -> None:
        self.next_offset, self._stop = start, stop
        self.is_finished = start >= stop
        self.latest_time = -math.inf
        self._messages: list[Any] = []
        self._times: list[float] = []  # Running maxima, which keep the partition's order.

    def __len__(self) -> int:
        return len(self._messages)

    def add_message(self, message: Any) -> None:
        """Keep `message`, unless it is repeated or after the range."""
        if self.next_offset <= (offset := message.offset()) < self._stop:
            if (time_ms := message.timestamp()[1]) > self.latest_time:
                self.latest_time = time_ms
            self._messages.append(message)
            self._times.append(self.latest_time)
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
