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
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import polars as pl
from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.erasure_ages import correct_erasure_times
from fedspectra.tables.erasures import Erasure, load_erasures
from fedspectra.tables.json_records import Record, create_frame, decode_record, list_columns
from fedspectra.tables.parts import Listing, SkippedFile
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.kafka_log import TopicLog, check_consumer_error, describe_message
from fedspectra.tables.sources.spool import POSITION_COLUMNS, Spool
from fedspectra.tables.sources.spool_erasure import erase_rows, find_erased_rows
from fedspectra.tables.sources.spooled_table import (
    IdReader,
    SpooledTable,
    copy_source_spool,
    lock_source_spool,
)
from fedspectra.tables.urls import Url

logger = logging.getLogger(__name__)

_TIMEOUT = 10.0
_POLL_TIMEOUT = 0.05
_POLL_RECORD_COUNT = 10_000
_PART_RECORD_COUNT = 200_000
_REPORTED_OFFSET_COUNT = 10
_BROKER_PROPERTIES = ("bootstrap.servers", "metadata.broker.list")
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
        self._selection = [address, *map(parameters.get, _BROKER_PROPERTIES)]

    def list_parts(self) -> Listing:
        try:
            if self._url.copied_directory:
                copy_source_spool(self._url, str(self._url), self._selection)
            with self._lock_spool() as spool:
                _merge_stored_spellings(spool)
                if not 0 <= time.time() - spool.record.updated_at < self._interval:
                    self._update_spool(spool)
                return self._list_spool(spool)
        except (KafkaException, OSError, pl.exceptions.PolarsError) as error:
            raise InputError(
                f"{self._url}: cannot read the topic ({self._redact_error(error)})."
            ) from None

    def locate_spool(self) -> Path:
        """Return the directory of the topic's spool."""
        with lock_source_spool(self._url, str(self._url), self._selection) as spool:
            return spool.directory

    @contextmanager
    def _lock_spool(self) -> Iterator[Spool]:
        with lock_source_spool(self._url, str(self._url), self._selection) as spool:
            if spool.record_error:  # The topic may no longer have the records of the parts.
                raise InputError(
                    f"{self._url}: {spool.record_error}. Run `fedspectra restore-bank`, or delete "
                    f"{spool.directory} to read the records that the topic still has."
                )
            yield spool

    def _redact_error(self, error: Exception) -> str:
        secrets = [self._properties.get("sasl.password", "")]
        return self._url.redact_text(str(error), _BROKER_PROPERTIES, secrets)

    def _list_spool(self, spool: Spool) -> Listing:
        state = spool.record.topic
        parts, (*skipped,), _ = SpooledTable(
            self._url, str(self._url), self._options, spool
        ).list_parts()
        if state.malformed_count:
            reason = f"malformed, most recently at {', '.join(state.malformed_offsets)}"
            name = f"{state.malformed_count:,} records of {self._url} without a JSON object"
            skipped.append(SkippedFile(name, reason))
        if state.missed_count:
            reason = "deleted by the broker before they were read"
            skipped.append(SkippedFile(f"{state.missed_count:,} offsets of {self._url}", reason))
        return Listing(parts, skipped)

    def _update_spool(self, spool: Spool) -> None:
        state, started_at = spool.record.topic, time.time()
        latest_times: dict[int, int] = {}
        if state.provisional_erasures:
            self._load_erasures(spool)
        with closing(Consumer(self._properties)) as consumer:
            for messages in _iter_batches(consumer, self._assign_partitions(consumer, spool)):
                latest_times |= self._spool_messages(messages, spool)
                spool.commit()
            if latest_times:  # An idle partition does not delay the expiry.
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
                    cause = self._redact_error(error)
                    logger.warning("Cannot commit the offsets of %s: %s", self._url, cause)

    def _assign_partitions(self, consumer: Consumer, spool: Spool) -> dict[int, int]:
        """Assign the partitions that have unread records, and return the end offset of each."""
        state, log = spool.record.topic, TopicLog(consumer, self._topic, _TIMEOUT)
        if difference := log.find_difference(spool.record):
            spool.commit()
            if not log.follows_spool(spool.record):
                raise InputError(
                    f"{self._url}: {difference}, so the topic was created again or truncated. Its "
                    "records are read once all are later than those in the spool. If they include "
                    f"those, as a mirror's do, delete {spool.directory} to read the topic anew."
                )
            logger.warning("Reading %s from its start, because %s", self._url, difference)
            state.offsets, state.last_records = dict.fromkeys(log.ranges, 0), {}
        assignments, end_offsets, is_first_read = [], {}, not state.offsets
        for index, (low, high) in log.ranges.items():
            offset = state.offsets.get(index, low if is_first_read else 0)
            state.missed_count += max(low - offset, 0)
            state.offsets[index] = offset = max(offset, low)
            if offset < high:
                assignments.append(TopicPartition(self._topic, index, offset))
                end_offsets[index] = high
        consumer.assign(assignments)
        return end_offsets

    def _load_erasures(self, spool: Spool, latest_time: float = 0.0) -> tuple[Erasure, ...]:
        """Return the erasures as of the records up to the Unix time `latest_time`.

        An erasure is recorded before it waits for the spool's lock, so none misses a batch. One
        from a clock that seems to have been ahead has a provisional cutoff. If the present clock
        proves to be the wrong one instead, the rows that this has spared are erased.
        """
        if not (root := self._url.spool_directory or self._url.copied_directory):
            return ()
        recorded, state = load_erasures(root.parent), spool.record.topic
        spooled_times = (part.max_cursor / 1000 for part in spool.record.parts.values())
        erasures = correct_erasure_times(root.parent, recorded, max([latest_time, *spooled_times]))
        provisional = {each.erasure_id for each in {*erasures} - {*recorded}}
        if ended := state.provisional_erasures - provisional:
            refuted = [e for e in erasures if not e.corrected_at and e.erasure_id in ended]
            if refuted and erase_rows(spool, IdReader(self._url, self._options), refuted)[1]:
                provisional |= ended  # A damaged part can be restored.
        state.provisional_erasures = provisional
        return erasures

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
        written_times = positions["time"]
        # Sorting by this time keeps the order within each partition.
        time_ms = pl.col("time").clip(upper_bound=int(1000 * time.time()))
        positions = positions.with_columns(time_ms.cum_max().over("partition"))
        records = [*map(_decode_message, messages)]
        is_object = pl.Series([*map(bool, records)])
        if len(accepted := positions.filter(is_object).sort("time", "index")):
            rows = create_frame([records[index] for index in accepted["index"]])
            hidden = dict(
                zip(POSITION_COLUMNS, accepted["partition", "offset", "time"], strict=True)
            )
            times = written_times[accepted["index"]]
            erasures = self._load_erasures(spool, times.to_numpy().max() / 1000)
            is_erased = find_erased_rows(rows, times, IdReader(self._url, self._options), erasures)
            rows = rows.with_columns(**hidden).filter(~is_erased)
            spool.add_part(rows, accepted["time"][0], accepted["time"][-1])
        malformed = positions.filter(~is_object)
        state.malformed_count += len(malformed)
        for _, partition, offset, _ in malformed.tail(_REPORTED_OFFSET_COUNT).rows():
            state.malformed_offsets.append(f"partition {partition} offset {offset}")
        del state.malformed_offsets[:-_REPORTED_OFFSET_COUNT]
        latest = positions.group_by("partition").agg(pl.max("index", "offset", "time"))
        for partition, index, offset, _ in latest.rows():
            state.offsets[partition] = offset + 1
            state.last_records[partition] = describe_message(messages[index])
        return dict(latest.select("partition", "time").rows())


def _decode_message(message: Any) -> Record:
    """Return the JSON object in the value of `message`, or else an empty one."""
    try:
        return decode_record(message.value() or b"")
    except ValueError:
        return {}


def _merge_stored_spellings(spool: Spool) -> None:
    """Merge the columns that release 0.4 has spooled for the spellings of one key."""
    names = spool.record.topic.columns
    if len({*map(normalize_name, names)}) == len(names):
        return
    for name in spool.record.parts.keys() - spool.list_damaged_names():
        rows = spool.read_part(name)
        records = [{k: v for k, v in row.items() if v is not None} for row in rows.to_dicts()]
        merged = {normalize_name(each): each for each in rows.columns}
        if len(merged) < rows.width and len(list_columns(records)) <= len(merged):
            spool.write_part(name, create_frame(records, merged.values()))
    spool.record.topic.columns = []
    spool.commit()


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
                check_consumer_error(error)
        positions = consumer.position(consumer.assignment())
        unfinished -= {p.partition for p in positions if p.offset >= end_offsets[p.partition]}
        if batch and (len(batch) >= _PART_RECORD_COUNT or not unfinished):
            yield batch
            batch, deadline = [], time.monotonic() + _TIMEOUT
