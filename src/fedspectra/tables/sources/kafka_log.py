"""Reads ranges of a topic, and decides whether it is still the log that a spool was read from.

Offsets start again in a topic that is created again, and after an unclean leader election. A
consumer is told of neither between two runs, so it fetches each partition's last record again.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping
from itertools import chain
from typing import Any, NamedTuple

import xxhash
from confluent_kafka import KafkaError, KafkaException, TopicPartition

from fedspectra.tables.erasures import EndBounds, LastRecord, TopicEnd
from fedspectra.tables.sources.kafka_merge import PartitionBuffer, release_messages
from fedspectra.tables.sources.spool import OffsetRanges, SpoolRecord, TopicState

_POLL_TIMEOUT = 0.01
_BATCH_POLL_TIMEOUT = 0.05
_POLL_RECORD_COUNT = 10_000
_Positions = defaultdict[LastRecord, list[tuple[int, int]]]


class _Comparison(NamedTuple):
    """What the offsets of the last records that were read show of a log."""

    difference: str | None
    successors: Mapping[int, LastRecord] = {}
    """By partition, the record after a missing one that the log can have at another offset."""


class TopicLog:
    """The partitions of `topic`, which `consumer` reads. A request may take `timeout` seconds."""

    def __init__(self, consumer: Any, topic: str, timeout: float) -> None:
        self._consumer, self._topic, self._timeout = consumer, topic, timeout
        metadata = consumer.list_topics(topic, timeout).topics[topic]
        if metadata.error:
            raise KafkaException(metadata.error)
        self.ranges: OffsetRanges = {
            index: consumer.get_watermark_offsets(TopicPartition(topic, index), timeout)
            for index in sorted(metadata.partitions)
        }

    def iter_batches(self, ranges: OffsetRanges, record_count: int) -> Iterator[list[Any]]:
        """Yield the messages of `ranges`, about `record_count` at once, and the older ones first.

        Partitions that are ahead are not fetched while too many messages wait for the others.
        """
        consumer, deadline = self._consumer, time.monotonic() + self._timeout
        now_ms = 1000 * time.time()
        buffers = {index: PartitionBuffer(*each, now_ms) for index, each in ranges.items()}
        assigned, batch = set[int](), list[Any]()
        consumer.unassign()
        while unfinished := {index for index, each in buffers.items() if not each.is_finished}:
            is_full = sum(map(len, buffers.values())) > max(record_count, _POLL_RECORD_COUNT)
            needed = {i for i in unfinished if not buffers[i] or buffers[i].needs_lookahead}
            needed |= set() if is_full else unfinished & assigned
            if removed := assigned - needed:
                consumer.incremental_unassign([TopicPartition(self._topic, i) for i in removed])
            if added := needed - assigned:
                consumer.incremental_assign(
                    [TopicPartition(self._topic, i, buffers[i].next_offset) for i in added]
                )
            assigned = needed
            if messages := consumer.consume(_POLL_RECORD_COUNT, _BATCH_POLL_TIMEOUT):
                deadline = time.monotonic() + self._timeout
            elif time.monotonic() > deadline:
                raise TimeoutError(
                    f"partitions {sorted(assigned)} sent nothing for {self._timeout:g} s"
                )
            for message in messages:
                if (error := message.error()) and error.code() != KafkaError._PARTITION_EOF:
                    check_consumer_error(error)
                elif (index := message.partition()) not in assigned:
                    continue
                elif error:
                    buffers[index].is_finished = True  # A transaction's marker is no message.
                else:
                    buffers[index].add_message(message)
            batch += release_messages(buffers.values())
            if len(batch) >= record_count:
                yield batch
                batch, deadline = [], time.monotonic() + self._timeout
        if batch:
            yield batch

    def describe_end(self, identity: str) -> TopicEnd:
        """Return the present end of the topic, whose spool has `identity`."""
        records: dict[int, LastRecord] = {}
        for distance in (1, 2):  # The last offset may be that of a transaction's marker.
            ranges = {index: each for index, each in self.ranges.items() if index not in records}
            fetched = self._fetch_records({i: max(a, b - distance) for i, (a, b) in ranges.items()})
            records |= {i: each for i, each in fetched.items() if each.offset < ranges[i][1]}
        offsets = tuple(high for _, high in self.ranges.values())
        return TopicEnd(identity, offsets, tuple(sorted(records.items())))

    def match_ends(self, ends: Collection[TopicEnd]) -> dict[TopicEnd, bool | EndBounds]:
        """Return whether each of `ends` is exact in this log, or the bounds that are known."""
        comparisons, searched = {}, list[LastRecord]()
        for end in ends:
            state = TopicState(dict(enumerate(end.offsets)), dict(end.last_records))
            comparisons[end] = comparison = self._compare_offsets(SpoolRecord(topic=state))
            if comparison.difference or comparison.successors:
                searched += (record for _, record in end.last_records)
        positions = self._find_positions(searched, self.ranges)
        matches: dict[TopicEnd, bool | EndBounds] = {}
        for end, (difference, successors) in comparisons.items():
            if difference or any(positions[r] for i, r in end.last_records if i in successors):
                is_aligned = len(end.offsets) == len(self.ranges)
                matches[end] = is_aligned and _translate_end(end, positions)
            elif end.is_lower_bound:
                matches[end] = EndBounds(dict(enumerate(end.offsets)), {})
            else:
                matches[end] = True
        return matches

    def find_difference(self, spool: SpoolRecord, is_spooled: Callable[[Any], bool]) -> str | None:
        """Return how the topic contradicts what `spool` has read, or None if it does not.

        `is_spooled` returns whether the spool has the record of a message.
        """
        difference, successors = self._compare_offsets(spool)
        for index, successor in successors.items():
            last, high = spool.topic.last_records[index], self.ranges[index][1]
            if successor.time <= last.time:
                batch = next(self.iter_batches({index: (successor.offset, high)}, 1), [])
                if any(map(is_spooled, batch[:1])):
                    return f"partition {index} has a spooled record at offset {successor.offset}"
            for _, offset in self._find_positions([last], {index: self.ranges[index]})[last]:
                return f"partition {index} has the record of offset {last.offset} at {offset}"
        return difference

    def _compare_offsets(self, spool: SpoolRecord) -> _Comparison:
        state = spool.topic
        for index, offset in state.offsets.items():
            if offset > (high := self.ranges.get(index, (0, 0))[1]):
                # No record will match this one once the partition has grown.
                state.last_records.setdefault(index, LastRecord(offset - 1, 0, ""))
                return _Comparison(
                    f"partition {index} ends at offset {high}, but {offset} were read"
                )
        unknown = {  # Release 0.4 has stored no last records.
            index: offset - 1
            for index, offset in state.offsets.items()
            if index not in state.last_records and offset and self.ranges[index][0] < offset
        }
        for index, record in self._fetch_records(unknown).items():
            if record.offset == unknown[index]:
                state.last_records[index] = record
        known = state.last_records
        fetched = self._fetch_records(
            {index: max(record.offset, self.ranges[index][0]) for index, record in known.items()}
        )
        absent, successors = {}, {}
        for index, record in known.items():
            first = fetched.get(index)
            if record.offset < (low := self.ranges[index][0]):
                # Retention deletes the oldest records, so an older one belongs to another log. But
                # times need not ascend, and it often deletes up to the last record or its marker.
                if first and first.time < record.time and low - record.offset > 2:
                    return _Comparison(f"partition {index} starts with an earlier record at {low}")
                if first and first.time <= record.time:
                    successors[index] = first
            elif not first or first.offset != record.offset:
                absent[index] = low  # Compacted, or now a transaction's marker.
                successors |= {index: first} if first else {}
            elif first.digest != record.digest:
                return _Comparison(
                    f"partition {index} has another record at offset {record.offset}"
                )
        for index, first in self._fetch_records(absent).items():
            if first.offset < known[index].offset and first.time > find_end_time(spool):
                return _Comparison(f"partition {index} has a new record at offset {first.offset}")
        return _Comparison(None, successors)

    def _find_positions(self, records: Collection[LastRecord], ranges: OffsetRanges) -> _Positions:
        """Return the partition and the offset of each copy of `records` in `ranges`."""
        positions: _Positions = defaultdict(list)
        by_time: defaultdict[int, set[LastRecord]] = defaultdict(set)
        for record in records:
            by_time[record.time].add(record)
        batches = self.iter_batches(ranges, _POLL_RECORD_COUNT) if records else ()
        for message in chain.from_iterable(batches):
            for record in by_time.get(message.timestamp()[1], ()):
                if record.digest == describe_message(message).digest:
                    positions[record].append((message.partition(), message.offset()))
        return positions

    def _fetch_records(self, offsets: dict[int, int]) -> dict[int, LastRecord]:
        """Return the first record from its offset on, for each partition that has one."""
        pending = {index for index, offset in offsets.items() if offset < self.ranges[index][1]}
        if not pending:
            return {}
        self._consumer.assign([TopicPartition(self._topic, i, offsets[i]) for i in pending])
        records, deadline = {}, time.monotonic() + self._timeout
        while pending:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"partitions {sorted(pending)} sent nothing for {self._timeout:g} s"
                )
            for message in self._consumer.consume(_POLL_RECORD_COUNT, _POLL_TIMEOUT):
                if (error := message.error()) and error.code() != KafkaError._PARTITION_EOF:
                    check_consumer_error(error)
                elif (index := message.partition()) in pending:
                    pending.remove(index)
                    self._consumer.incremental_unassign([TopicPartition(self._topic, index)])
                    deadline = time.monotonic() + self._timeout
                    if not error:
                        records[index] = describe_message(message)
        return records


def _translate_end(end: TopicEnd, positions: _Positions) -> EndBounds | bool:
    """Return where a mirror with the `positions` of its last records has `end`, or else False."""
    bounds = EndBounds({}, {})
    for index, record in end.last_records:
        if any(partition != index for partition, _ in positions[record]):
            return False  # A partition has the records of several, in any order.
        if (offsets := [o for _, o in positions[record]]) and record.offset < end.offsets[index]:
            bounds.lower[index] = offsets[0] + 1
            if not end.is_lower_bound:
                bounds.upper[index] = offsets[-1] + end.offsets[index] - record.offset
    return bounds if bounds.lower else False


def describe_message(message: Any) -> LastRecord:
    """Return what identifies `message` without its content."""
    time_ms = message.timestamp()[1]
    content = b"%d %b" % (time_ms, message.value() or b"")
    return LastRecord(message.offset(), time_ms, xxhash.xxh32_hexdigest(content))


def check_consumer_error(error: KafkaError) -> None:
    """Raise `error`, unless it is about the group, which librdkafka requires but never joins."""
    if error.code() != KafkaError.GROUP_AUTHORIZATION_FAILED:
        raise KafkaException(error)


def find_end_time(spool: SpoolRecord) -> int:
    """Return the latest time of a record that `spool` has read, in Unix milliseconds."""
    times = [record.time for record in spool.topic.last_records.values()]
    return max([*times, *(part.max_cursor for part in spool.parts.values())], default=0)
