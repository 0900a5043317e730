"""A Kafka topic of JSON records, spooled to Parquet parts.

The spool stores each partition's next offset in the commit that adds a part, so a record is read
once whenever the process is killed. The consumer assigns all partitions to itself, and joins no
group, so no rebalance concerns it.
"""

import logging
import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from itertools import chain
from pathlib import Path
from typing import Any

import polars as pl
from confluent_kafka import Consumer, KafkaException, TopicPartition

from fedspectra.protocol.errors import InputError
from fedspectra.tables.columns import normalize_name
from fedspectra.tables.erasure_ages import correct_erasure_times
from fedspectra.tables.erasures import Erasure, TopicEnd, load_erasures
from fedspectra.tables.json_records import create_frame, list_columns
from fedspectra.tables.parts import Listing, SkippedFile
from fedspectra.tables.source import TableOptions
from fedspectra.tables.sources.kafka_log import TopicLog, describe_message
from fedspectra.tables.sources.kafka_overlap import (
    find_log_difference,
    restart_log,
    skip_spooled_records,
)
from fedspectra.tables.sources.kafka_records import DecodedMessages, decode_messages
from fedspectra.tables.sources.key_aliases import (
    parse_renamed_keys,
    remove_conflicting_keys,
    update_key_aliases,
)
from fedspectra.tables.sources.spool import (
    POSITION_COLUMNS,
    OffsetRanges,
    Spool,
    iter_topic_records,
)
from fedspectra.tables.sources.spool_erasure import ErasureFilter, erase_rows, get_topic_end
from fedspectra.tables.sources.spooled_table import (
    IdReader,
    SpooledTable,
    compute_identity,
    copy_source_spool,
    lock_source_spool,
)
from fedspectra.tables.urls import Url

logger = logging.getLogger(__name__)

_TIMEOUT = 10.0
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
    """`url` is kafka://BROKERS/TOPIC, with the parameters of docs/sources.md."""

    def __init__(self, url: Url, options: TableOptions) -> None:
        address, parameters = url.split_query()
        brokers, _, self._topic = address.partition("/")
        self._url, self._options, self._id_reader = url, options, IdReader(url, options)
        try:
            self._interval = float(parameters.pop("interval_seconds", 300))
            self._window = float(parameters.pop("window_seconds", math.inf))
            self._renamed_keys = parse_renamed_keys(parameters.pop("renamed_keys", ""))
            if not brokers or not self._topic or "@" in url.remainder or not self._window > 0:
                raise ValueError
        except ValueError:
            raise InputError(
                f"{url}: invalid URL. Write kafka://HOST:PORT/TOPIC, with interval_seconds, a "
                "positive window_seconds, renamed_keys=NEW:OLD,NEW:OLD or librdkafka's properties "
                "as percent-encoded parameters."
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
                self._update_key_aliases(spool)
                if not 0 <= time.time() - spool.record.updated_at < self._interval:
                    self._update_spool(spool)
                    self._update_key_aliases(spool)
                return self._list_spool(spool)
        except (KafkaException, OSError, pl.exceptions.PolarsError) as error:
            raise InputError(
                f"{self._url}: cannot read the topic ({self._redact_error(error)})."
            ) from None

    def locate_spool(self) -> Path:
        """Return the directory of the topic's spool."""
        with lock_source_spool(self._url, str(self._url), self._selection) as spool:
            return spool.directory

    def read_end(self) -> TopicEnd | None:
        """Return the topic's present end or, if the brokers do not answer, that of its spool."""
        identity, root = compute_identity(self._selection), self._url.spool_directory
        with self._log_failure(), closing(Consumer(self._properties)) as consumer:
            return TopicLog(consumer, self._topic, _TIMEOUT).describe_end(identity)
        for record in iter_topic_records(root) if root else ():
            if record.identity == identity and (state := record.topic).last_records:
                offsets = tuple(state.offsets.get(i, 0) for i in range(max(state.offsets) + 1))
                last_records = tuple(sorted(state.last_records.items()))
                return TopicEnd(identity, offsets, last_records, is_lower_bound=True)
        return None

    def match_erasures(self, spool: Spool, erasures: Sequence[Erasure]) -> None:
        """Record in `spool` where its log ended at `erasures`, if the brokers answer."""
        with self._log_failure():
            self._match_erasures(spool, erasures)
            spool.commit()

    @contextmanager
    def _log_failure(self) -> Iterator[None]:
        try:
            yield
        except (KafkaException, OSError) as error:
            message = "Cannot check the offsets of %s (%s), so timestamps decide for unread records"
            logger.warning(message, self._url, self._redact_error(error))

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

    def _update_key_aliases(self, spool: Spool) -> None:
        is_first = not spool.record.topic.role_keys and not self._renamed_keys
        if update_key_aliases(spool, self._options, self._renamed_keys):
            # An id under a key that was not read has escaped the erasures so far.
            if not is_first and spool.record.parts and (erasures := self._load_erasures(spool)):
                erase_rows(spool, self._id_reader, erasures)
            spool.commit()

    def _update_spool(self, spool: Spool) -> None:
        state, started_at = spool.record.topic, time.time()
        latest_times: dict[int, int] = {}
        with closing(Consumer(self._properties)) as consumer:
            log = TopicLog(consumer, self._topic, _TIMEOUT)
            self._follow_log(log, spool)
            if state.provisional_erasures:
                self._load_erasures(spool)
            self._replace_damaged_parts(log, spool)
            for messages in log.iter_batches(_find_unread_ranges(log, spool), _PART_RECORD_COUNT):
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

    def _follow_log(self, log: TopicLog, spool: Spool) -> None:
        """Move the offsets of `spool` to its first unread records, if `log` is another one."""
        if difference := find_log_difference(log, spool):
            spool.commit()
            restart_log(log, spool)

        def has_row(message: Any) -> bool:
            decoded = decode_messages([message], int(1000 * time.time()))
            return len(self._remove_erased_rows(decoded, spool)) > 0

        expiry_time = 1000 * ((spool.record.topic.watermark or 0) - self._window)
        if conflict := skip_spooled_records(log, spool, expiry_time, has_row):
            raise InputError(
                f"{self._url}: the topic was created again or truncated, and {conflict}. If it "
                f"has all records that you need, delete {spool.directory} to read it anew."
            )
        if difference:
            logger.warning("Reading %s after its spooled records: %s", self._url, difference)

    def _replace_damaged_parts(self, log: TopicLog, spool: Spool) -> None:
        """Write each damaged part again, if `log` still has all its records."""
        for name in spool.list_damaged_names():
            if not (offsets := spool.record.topic.part_offsets.get(name)):
                continue
            ranges = offsets.unpack_ranges()
            if any(start < log.ranges[index][0] for index, (start, _) in ranges.items()):
                continue
            own = [*chain.from_iterable(log.iter_batches(ranges, _PART_RECORD_COUNT))]
            if len(own) == offsets.record_count:
                decoded = decode_messages(own, spool.record.parts[name].max_cursor)
                spool.write_part(name, self._remove_erased_rows(decoded, spool))
                message = "%s is damaged, so it was read again from %s"
                logger.warning(message, spool.directory / name, self._url)

    def _match_erasures(self, spool: Spool, erasures: Sequence[Erasure]) -> None:
        """Set the `erasure_matches` of `spool` that `erasures` lack, unless its log has changed."""
        matches = spool.record.topic.erasure_matches
        ends = {e.erasure_id: end for e in erasures if (end := get_topic_end(e, spool.record))}
        if names := ends.keys() - matches.keys():
            with closing(Consumer(self._properties)) as consumer:
                log = TopicLog(consumer, self._topic, _TIMEOUT)
                if not find_log_difference(log, spool):
                    found = log.match_ends({ends[name] for name in names})
                    matches.update((name, found[ends[name]]) for name in names)

    def _load_erasures(self, spool: Spool, latest_time: float = 0.0) -> tuple[Erasure, ...]:
        """Return the erasures as of the records up to the Unix time `latest_time`.

        An erasure is recorded before it waits for the spool's lock, so none misses a batch. One
        from a clock that seems to have been ahead has a provisional cutoff. If the present clock
        proves to be the wrong one instead, the rows that this has spared are erased.
        """
        if not (root := self._url.spool_directory or self._url.copied_directory):
            return ()
        recorded, state = load_erasures(root.parent), spool.record.topic
        self._match_erasures(spool, recorded)
        for name in state.erasure_matches.keys() - {each.erasure_id for each in recorded}:
            del state.erasure_matches[name]
        spooled_times = (part.max_cursor / 1000 for part in spool.record.parts.values())
        erasures = correct_erasure_times(root.parent, recorded, max([latest_time, *spooled_times]))
        provisional = {each.erasure_id for each in {*erasures} - {*recorded}}
        if ended := state.provisional_erasures - provisional:
            refuted = [e for e in erasures if not e.corrected_at and e.erasure_id in ended]
            if refuted and erase_rows(spool, self._id_reader, refuted)[1]:
                provisional |= ended  # A damaged part can be restored.
        state.provisional_erasures = provisional
        return erasures

    def _remove_erased_rows(self, decoded: DecodedMessages, spool: Spool) -> pl.DataFrame:
        """Return the rows of `decoded` that no erasure covers."""
        rows, times = decoded.rows, decoded.written_times
        if not len(rows):
            return rows
        erasures = self._load_erasures(spool, times.to_numpy().max() / 1000)
        erased = ErasureFilter(erasures, spool.record, self._id_reader)
        return rows.filter(~erased.find_rows(rows, times, decoded.offsets))

    def _spool_messages(self, messages: list[Any], spool: Spool) -> dict[int, int]:
        """Add `messages` as a part. Return each partition's latest time in Unix milliseconds."""
        now_ms = int(1000 * time.time())
        state, decoded = spool.record.topic, decode_messages(messages, now_ms)
        if len(decoded.rows):
            times = decoded.rows[POSITION_COLUMNS[2]]
            # The replacement of a future timestamp can be too early, so it must not expire a part.
            max_time = max(times[-1], min(int(decoded.written_times.to_numpy().max()), now_ms))
            name = spool.add_part(self._remove_erased_rows(decoded, spool), times[0], max_time)
            state.part_offsets[name] = decoded.offsets
            remove_conflicting_keys(spool, [name])
        malformed = decoded.positions.filter(~pl.col("is_object"))["partition", "offset"]
        state.malformed_count += len(malformed)
        for partition, offset in malformed.tail(_REPORTED_OFFSET_COUNT).rows():
            state.malformed_offsets.append(f"partition {partition} offset {offset}")
        del state.malformed_offsets[:-_REPORTED_OFFSET_COUNT]
        latest = decoded.positions.group_by("partition").agg(pl.max("index", "offset", "time"))
        for partition, index, offset, _ in latest.rows():
            state.offsets[partition] = offset + 1
            state.last_records[partition] = describe_message(messages[index])
        return dict(latest.select("partition", "time").rows())


def _find_unread_ranges(log: TopicLog, spool: Spool) -> OffsetRanges:
    """Return the offsets of `log` after those of `spool`, and count any that `log` has deleted."""
    state, ranges = spool.record.topic, {}
    is_first_read = not state.offsets
    for index, (low, high) in log.ranges.items():
        offset = state.offsets.get(index, low if is_first_read else 0)
        state.missed_count += max(low - offset, 0)
        state.offsets[index] = max(offset, low)
        ranges[index] = state.offsets[index], high
    return ranges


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
