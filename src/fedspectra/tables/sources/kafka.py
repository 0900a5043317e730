"""A Kafka topic of JSON records, spooled to Parquet parts.

The spool stores each partition's next offset in the commit that adds a part, so a record is read
once whenever the process is killed. The consumer assigns all partitions to itself, and joins no
group, so no rebalance concerns it.
"""

import logging
import math
import os
import time
from collections.abc import Iterator
from contextlib import closing
from typing import Any

import numpy as np
import polars as pl
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
from msgspec.structs import replace

from fedspectra.arrays import UInt64Array
from fedspectra.protocol.errors import InputError
from fedspectra.tables.keys import compute_node_keys
from fedspectra.tables.parts import Listing, SkippedFile
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.kafka_records import decode_records
from fedspectra.tables.sources.malformed_rows import RowChecker
from fedspectra.tables.sources.spool import Spool, lock_spool
from fedspectra.tables.urls import Url

logger = logging.getLogger(__name__)

_TIMEOUT = 10.0
_POLL_TIMEOUT = 0.05
_POLL_RECORD_COUNT = 10_000
_PART_RECORD_COUNT = 200_000
_REPORTED_OFFSET_COUNT = 10
_CONSUMER_PROPERTIES = {
    "enable.auto.commit": "false",
    "enable.partition.eof": "true",
    "auto.offset.reset": "error",
    "isolation.level": "read_committed",
    "log_level": "0",
}


class KafkaSource:
    """`url` is kafka://BROKERS/TOPIC, with `interval_seconds`, `window_seconds` and properties."""

    def __init__(self, url: Url, options: TableOptions) -> None:
        address, parameters = url.split_query()
        brokers, _, self._topic = address.partition("/")
        self._url, self._options = url, options
        try:
            self._interval = float(parameters.pop("interval_seconds", 300))
            self._window = float(parameters.pop("window_seconds", math.inf))
            if not brokers or not self._topic or "@" in url.remainder or not self._window > 0:
                raise ValueError
        except ValueError:
            raise InputError(
                f"{url}: invalid URL. Write kafka://HOST:PORT/TOPIC, with interval_seconds, a "
                "positive window_seconds or librdkafka's properties as percent-encoded parameters."
            ) from None
        self._commits_offsets = "group.id" in parameters and url.spool_directory is not None
        defaults = {"bootstrap.servers": brokers, "group.id": "fedspectra"}
        # librdkafka's defaults pause for 1 s at a full queue, and 0.5 s at a partition's end.
        defaults |= {"fetch.queue.backoff.ms": "10", "fetch.wait.max.ms": "10"}
        if password := os.environ.get("KAFKA_SASL_PASSWORD"):
            defaults["sasl.password"] = password
        self._properties: dict[str, Any] = defaults | parameters | _CONSUMER_PROPERTIES

    def list_parts(self) -> Listing:
        try:
            with lock_spool(self._url.spool_directory, str(self._url)) as spool:
                self._check_spool(spool)
                if not 0 <= time.time() - spool.record.updated_at < self._interval:
                    self._update_spool(spool)
                return self._list_spool(spool)
        except (KafkaException, OSError, pl.exceptions.PolarsError) as error:
            cause = self._url.redact_text(str(error))
            raise InputError(f"{self._url}: cannot read the topic ({cause}).") from None

    def erase_accounts(self, keys: UInt64Array) -> int:
        """Delete the spooled rows that have an account of `keys`, and return their number."""
        erased_count = 0
        with lock_spool(self._url.spool_directory, str(self._url)) as spool:
            self._check_spool(spool)
            checker = RowChecker(self._url, self._options, spool.directory)
            for name in spool.record.parts:
                batches = (
                    ids.select(pl.all().cast(pl.String).fill_null(""))
                    for ids in checker.iter_ids(spool.directory / name)
                )
                is_erased = np.concatenate(
                    [np.isin([*map(compute_node_keys, ids)], keys).any(axis=0) for ids in batches]
                )
                if is_erased.any():
                    spool.write_part(name, spool.read_part(name).filter(~is_erased))
                    erased_count += int(is_erased.sum())
        return erased_count

    def _check_spool(self, spool: Spool) -> None:
        if spool.record_error:  # The topic may no longer have the records of the parts.
            raise InputError(
                f"{self._url}: {spool.record_error}. Run `fedspectra restore-bank`, or delete "
                f"{spool.directory} to read the records that the topic still has."
            )

    def _list_spool(self, spool: Spool) -> Listing:
        state, skipped = spool.record.topic, []
        if state.malformed_count:
            reason = f"malformed, most recently at {', '.join(state.malformed_offsets)}"
            skipped.append(SkippedFile(f"{state.malformed_count:,} records of {self._url}", reason))
        if state.missed_count:
            reason = "deleted by the broker before they were read"
            skipped.append(SkippedFile(f"{state.missed_count:,} offsets of {self._url}", reason))
        parts = [replace(part, sequence=spool.get_part_number(part)) for part in spool.list_parts()]
        return Listing(parts, skipped, state.watermark)

    def _update_spool(self, spool: Spool) -> None:
        state, started_at = spool.record.topic, time.time()
        latest_times: dict[int, int] = {}
        with closing(Consumer(self._properties)) as consumer:
            for messages in _iter_batches(consumer, self._assign_partitions(consumer, spool)):
                latest_times |= self._spool_messages(messages, spool)
                spool.commit()
            if latest_times:  # An idle partition does not delay the watermark.
                watermark = min(min(latest_times.values()) / 1000, started_at)
                state.watermark = max(watermark, state.watermark or watermark)
                for name, part in [*spool.record.parts.items()][:-1]:
                    if part.max_cursor / 1000 >= state.watermark - self._window:
                        break
                    del spool.record.parts[name]
            spool.record.updated_at = started_at
            spool.commit()
            if self._commits_offsets and latest_times:
                offsets = [TopicPartition(self._topic, *each) for each in state.offsets.items()]
                try:
                    consumer.commit(offsets=offsets, asynchronous=False)
                except KafkaException as error:  # They only show the lag to the bank's monitoring.
                    logger.warning("Cannot commit the offsets of %s: %s", self._url, error)

    def _assign_partitions(self, consumer: Consumer, spool: Spool) -> dict[int, int]:
        """Assign the partitions that have unread records, and return the end offset of each."""
        state = spool.record.topic
        topic = consumer.list_topics(self._topic, _TIMEOUT).topics[self._topic]
        if topic.error:
            raise KafkaException(topic.error)
        assignments, end_offsets = [], {}
        for index in topic.partitions:
            low, high = consumer.get_watermark_offsets(TopicPartition(self._topic, index), _TIMEOUT)
            if (offset := state.offsets.get(index, low)) > high:
                raise InputError(
                    f"{self._url}: partition {index} ends at offset {high}, but {offset} were "
                    f"read. If the topic was created again, delete {spool.directory}."
                )
            state.missed_count += max(low - offset, 0)
            state.offsets[index] = offset = max(offset, low)
            if offset < high:
                assignments.append(TopicPartition(self._topic, index, offset))
                end_offsets[index] = high
        consumer.assign(assignments)
        return end_offsets

    def _spool_messages(self, messages: list[Any], spool: Spool) -> dict[int, int]:
        """Add `messages` as a part. Return each partition's latest time in Unix milliseconds."""
        state = spool.record.topic
        positions = pl.DataFrame(
            {
                "partition": [message.partition() for message in messages],
                "offset": [message.offset() for message in messages],
                "time": [message.timestamp()[1] for message in messages],
            }
        ).with_row_index()
        # Sorting by this time keeps the order within each partition.
        time_ms = pl.col("time").clip(upper_bound=int(1000 * time.time()))
        positions = positions.with_columns(time_ms.cum_max().over("partition"))
        rows, indices = decode_records([each.value() or b"" for each in messages], state.columns)
        checker = RowChecker(self._url, self._options, spool.directory)
        is_invalid = pl.row_index().is_in(checker.find_malformed_rows(rows))
        accepted = positions[indices].remove(is_invalid) if indices else positions.clear()
        if len(accepted):
            order = accepted.select(pl.arg_sort_by("time", "index")).to_series()
            times = accepted["time"].gather(order)
            spool.add_part(rows.remove(is_invalid)[order], times[0], times[-1])
            state.columns = rows.columns
        malformed = positions.join(accepted, "index", "anti").sort("index")
        state.malformed_count += len(malformed)
        for _, partition, offset, _ in malformed.tail(_REPORTED_OFFSET_COUNT).rows():
            state.malformed_offsets.append(f"partition {partition} offset {offset}")
        del state.malformed_offsets[:-_REPORTED_OFFSET_COUNT]
        latest = positions.group_by("partition").agg(pl.max("offset") + 1, pl.max("time"))
        state.offsets |= dict(latest.select("partition", "offset").rows())
        return dict(latest.select("partition", "time").rows())


def _iter_batches(consumer: Any, end_offsets: dict[int, int]) -> Iterator[list[Any]]:
    """Yield the assigned partitions' messages, at least up to their `end_offsets`."""
    unfinished, deadline = {*end_offsets}, time.monotonic() + _TIMEOUT
    batch: list[Any] = []
    while unfinished:
        if messages := consumer.consume(_POLL_RECORD_COUNT, _POLL_TIMEOUT):
            deadline = time.monotonic() + _TIMEOUT
        elif time.monotonic() > deadline:
            raise TimeoutError(f"partitions {sorted(unfinished)} sent nothing for {_TIMEOUT:g} s")
        for message in messages:
            if (error := message.error()) is None:
                batch.append(message)
            elif error.code() == KafkaError._PARTITION_EOF:
                unfinished.discard(message.partition())  # A transaction's marker is no message.
            else:
                raise KafkaException(error)
        positions = consumer.position(consumer.assignment())
        unfinished -= {p.partition for p in positions if p.offset >= end_offsets[p.partition]}
        if batch and (len(batch) >= _PART_RECORD_COUNT or not unfinished):
            yield batch
            batch, deadline = [], time.monotonic() + _TIMEOUT
