"""Converts a topic's messages to the rows of a spooled part."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import polars as pl
import xxhash

from fedspectra.tables.erasures import MAX_CLOCK_SKEW
from fedspectra.tables.json_records import Record, create_frame, decode_record
from fedspectra.tables.sources.spool import POSITION_COLUMNS, PartOffsets


class DecodedMessages(NamedTuple):
    """The result of `decode_messages`."""

    rows: pl.DataFrame
    """Those of the JSON objects, with `POSITION_COLUMNS`, in the order of their times."""
    written_times: pl.Series
    """Per row, its record's own timestamp."""
    positions: pl.DataFrame
    """The `index`, `partition`, `offset`, `time` and `is_object` of each message."""
    offsets: PartOffsets


def decode_messages(messages: Sequence[Any], max_time: int) -> DecodedMessages:
    """Return the rows of `messages`. No time exceeds `max_time`, in Unix milliseconds."""
    records = [*map(_decode_message, messages)]
    positions = pl.DataFrame(
        {
            "partition": [message.partition() for message in messages],
            "offset": [message.offset() for message in messages],
            "written_time": [message.timestamp()[1] for message in messages],
            "digest": hash_values(messages),
            "is_object": [*map(bool, records)],
        }
    ).with_row_index()
    # The times of `kafka_merge`. Sorting by them keeps the order within each partition.
    written = pl.col("written_time")
    valid = pl.when(written <= max_time + 1000 * MAX_CLOCK_SKEW).then(written)
    next_valid = pl.when(written == valid.cum_max()).then(written).backward_fill()
    times = pl.min_horizontal(written, next_valid).clip(upper_bound=max_time).cum_max()
    positions = positions.with_columns(time=times.over("partition"))
    accepted = positions.filter("is_object").sort("time", "partition", "offset")
    hidden = zip(POSITION_COLUMNS, accepted["partition", "offset", "time", "digest"], strict=True)
    rows = create_frame([records[index] for index in accepted["index"]])
    rows = rows.with_columns(**dict(hidden))
    offsets = PartOffsets.describe_positions(positions)
    return DecodedMessages(rows, accepted["written_time"], positions, offsets)


def hash_values(messages: Sequence[Any]) -> pl.Series:
    """Return the digest of each message's value, which a mirror does not change."""
    digests = [xxhash.xxh3_64_intdigest(message.value() or b"") for message in messages]
    return pl.Series(digests, dtype=pl.UInt64)


def _decode_message(message: Any) -> Record:
    """Return the JSON object in the value of `message`, or else an empty one."""
    try:
        return decode_record(message.value() or b"")
    except ValueError:
        return {}
