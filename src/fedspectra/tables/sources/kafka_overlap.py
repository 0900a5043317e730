"""Finds where to continue in a log that repeats spooled records, as a mirror or a truncated one.

Each partition continues after its last record that the spool has. It is a conflict if that would
skip a new record. A mirror may lag, so a partition is compared until it has a later record.
"""

from collections.abc import Callable
from typing import Any

import numpy as np

from fedspectra.arrays import UInt64Array
from fedspectra.tables.sources.kafka_log import TopicLog, describe_message, find_end_time
from fedspectra.tables.sources.kafka_records import hash_values
from fedspectra.tables.sources.spool import POSITION_COLUMNS, Spool

_BATCH_RECORD_COUNT = 100_000


def find_log_difference(log: TopicLog, spool: Spool) -> str | None:
    """Return how `log` contradicts what `spool` has read, or None if it does not."""

    def is_spooled(message: Any) -> bool:
        """Return whether a row has the value of `message`, and no earlier time."""
        (digest,), time_ms = hash_values([message]), message.timestamp()[1]
        damaged_names, columns = spool.list_damaged_names(), [*POSITION_COLUMNS[2:]]
        for name, part in spool.record.parts.items():
            is_candidate = part.max_cursor >= time_ms and name not in damaged_names
            if is_candidate and columns[1] in spool.list_columns(name):
                times, digests = spool.read_part(name, columns)
                if digest in digests.filter(times >= time_ms):
                    return True
        return False

    return log.find_difference(spool.record, is_spooled)


def restart_log(log: TopicLog, spool: Spool) -> None:
    """Make `spool` forget its positions, which are not those of `log`."""
    state = spool.record.topic
    state.overlap_end, state.overlapping_partitions = find_end_time(spool.record), {*log.ranges}
    state.offsets, state.last_records = dict.fromkeys(log.ranges, 0), {}
    state.part_offsets, state.erasure_matches = {}, {}


def skip_spooled_records(
    log: TopicLog, spool: Spool, expiry_time: float, has_row: Callable[[Any], bool]
) -> str | None:
    """Advance the offsets of `spool` past the records that it has. Return a conflict, if any.

    Args:
        expiry_time: The spool may have deleted the records before it, in Unix milliseconds.
        has_row: Returns whether a message would be spooled: it is an object, and is not erased.
    """
    state, ranges = spool.record.topic, {}
    for index in state.overlapping_partitions & log.ranges.keys():
        low, high = log.ranges[index]
        if (start := max(state.offsets[index], low)) < high:
            ranges[index] = start, high
    if not ranges:
        return None
    spooled_digests, undigested_end = _load_digests(spool)
    digests, counts = np.unique(spooled_digests, return_counts=True)
    start_time = min((part.min_cursor for part in spool.record.parts.values()), default=0)
    skipped, unread_offsets = dict[int, Any](), dict[int, int]()
    for messages in log.iter_batches(ranges, _BATCH_RECORD_COUNT):
        values = hash_values(messages).to_numpy()
        starts, stops = digests.searchsorted(values), digests.searchsorted(values, "right")
        for message, index, stop in zip(messages, starts.tolist(), stops.tolist(), strict=True):
            partition, time_ms = message.partition(), message.timestamp()[1]
            if time_ms > state.overlap_end:
                state.overlapping_partitions.discard(partition)
            if index < stop and counts[index] and time_ms <= state.overlap_end:
                if partition in unread_offsets:
                    return (
                        f"partition {partition} has a new record at offset "
                        f"{unread_offsets[partition]}, before a spooled one at {message.offset()}"
                    )
                counts[index] -= 1
                skipped[partition] = message
            elif partition in unread_offsets:
                continue
            elif time_ms < expiry_time:
                skipped[partition] = message
            elif time_ms <= undigested_end:
                return (
                    f"a part that is damaged or from release 0.4 may have the record at offset "
                    f"{message.offset()} of partition {partition}"
                )
            elif time_ms >= start_time and has_row(message):
                unread_offsets[partition] = message.offset()
    for partition, message in skipped.items():
        state.offsets[partition] = message.offset() + 1
        state.last_records[partition] = describe_message(message)
    return None


def _load_digests(spool: Spool) -> tuple[UInt64Array, float]:
    """Return the digests of the rows from earlier logs, and the last time of those without one."""
    digests, undigested_end = [np.empty(0, np.uint64)], -np.inf
    damaged_names, column = spool.list_damaged_names(), POSITION_COLUMNS[3]
    for name in spool.record.parts.keys() - spool.record.topic.part_offsets.keys():
        if name not in damaged_names and column in spool.list_columns(name):
            digests.append(spool.read_part(name, [column])[column].to_numpy())
        else:
            undigested_end = max(undigested_end, spool.record.parts[name].max_cursor)
    return np.concatenate(digests), undigested_end
