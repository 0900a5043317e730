"""A restore gives a topic's spool each record once, and in the order of its partition."""

import json
import random
from typing import NamedTuple

import polars as pl
import pytest

from fedspectra.tables import TableOptions
from fedspectra.tables.sources.kafka_records import decode_messages
from fedspectra.tables.sources.key_aliases import update_key_aliases
from fedspectra.tables.sources.spool import POSITION_COLUMNS, Spool
from fedspectra.tables.sources.spool_merge import merge_spools


class Message(NamedTuple):
    position: tuple[int, int]
    time_ms: int
    record: dict

    def partition(self):
        return self.position[0]

    def offset(self):
        return self.position[1]

    def timestamp(self):
        return 1, self.time_ms

    def value(self):
        return json.dumps(self.record).encode()


def write_spool(directory, batches, is_release_0_4=False):
    directory.mkdir()
    spool = Spool(directory)
    for messages in batches:
        rows, _, _, offsets = decode_messages(messages, 10**9)
        times = rows[POSITION_COLUMNS[2]]
        if is_release_0_4:
            values = {each.position: each.value() for each in messages}
            lines = b"\n".join(map(values.get, rows.select(POSITION_COLUMNS[:2]).rows()))
            keys = [key for each in messages for key in each.record]
            rows = pl.read_ndjson(lines, schema=dict.fromkeys(keys, pl.String))
        name = spool.add_part(rows, times[0], times[-1])
        if not is_release_0_4:
            spool.record.topic.part_offsets[name] = offsets
        spool.record.topic.offsets |= {each.partition(): each.offset() + 1 for each in messages}
    spool.commit()
    return spool


def read_numbers(directory):
    spool = Spool(directory)
    return [int(each) for name in spool.record.parts for each in spool.read_part(name)["number"]]


def create_messages(generator, max_delay=0):
    counts, messages = [0, 0, 0], []
    for number in range(60):
        index = generator.randrange(3)
        fee = generator.choices([0, 1.5, "none", {"a": [1, 2]}, True], [20, 2, 1, 1, 1])[0]
        time_ms = 1000 + number - generator.randint(0, max_delay)
        messages.append(Message((index, counts[index]), time_ms, {"number": number, "fee": fee}))
        counts[index] += 1
    return messages


def split_randomly(messages, generator):
    stops = sorted({*generator.choices(range(1, len(messages)), k=generator.randrange(4))})
    return [messages[a:b] for a, b in zip([0, *stops], [*stops, len(messages)], strict=True)]


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("is_backup_newer", [False, True])
@pytest.mark.parametrize("kind", ["retention", "compaction", "event times", "mirror", "0.4"])
def test_merge_has_each_record_once_in_its_order(tmp_path, kind, is_backup_newer, seed):
    generator = random.Random(seed)
    messages = create_messages(generator, 100 if kind == "event times" else 0)
    older, starts = messages[:45], [generator.randrange(12), 0, generator.randrange(12)]
    newer = [each for each in messages if each.offset() >= starts[each.partition()]]
    if kind in ("compaction", "event times"):
        newer = [each for each in newer if each not in older or generator.random() < 0.5]
    if kind == "mirror":
        newer = [each._replace(position=(each.partition(), i)) for i, each in enumerate(newer)]
    spools = [
        write_spool(tmp_path / "older", split_randomly(older, generator), kind == "0.4"),
        write_spool(tmp_path / "newer", split_randomly(newer, generator)),
    ]
    present, saved = spools if is_backup_newer else spools[::-1]

    merge_spools(present, saved)

    numbers = read_numbers(present.directory)
    assert sorted(numbers) == sorted({each.record["number"] for each in older + newer})
    assert len(present.record.parts) <= 8
    if kind == "event times":
        numbers = sorted(numbers, key=lambda number: messages[number].partition())
        assert numbers == sorted(numbers, key=lambda n: messages[n].position)
    else:
        assert numbers == sorted(numbers)


@pytest.mark.parametrize("is_release_0_4", [False, True])
def test_later_record_with_a_deleted_ones_value_stays_last(tmp_path, is_release_0_4):
    messages = [Message((0, i), 1000 + i, {"number": n}) for i, n in enumerate([1, 0, 1])]
    present = write_spool(tmp_path / "present", [messages[2:]])
    merge_spools(present, write_spool(tmp_path / "saved", [messages[:2]], is_release_0_4))
    assert read_numbers(present.directory) == [1, 0, 1]


def test_records_of_a_topic_that_was_created_again_follow_the_backups(tmp_path):
    old, new = ([Message((0, i), n + i, {"number": n + i}) for i in range(3)] for n in (10, 20))
    present = write_spool(tmp_path / "present", [new])
    merge_spools(present, write_spool(tmp_path / "saved", [old]))
    assert read_numbers(present.directory) == [10, 11, 12, 20, 21, 22]


def test_backup_with_other_parts_replaces_a_damaged_part(tmp_path):
    messages = create_messages(random.Random(0))
    present = write_spool(tmp_path / "present", [messages[:20], messages[20:40], messages[40:]])
    (present.directory / [*present.record.parts][1]).write_bytes(b"damaged")
    merge_spools(present, write_spool(tmp_path / "saved", [messages[:30], messages[30:50]]))
    assert read_numbers(present.directory) == [*range(60)]
    offsets = Spool(present.directory).record.topic.part_offsets.values()
    assert sum(each.record_count for each in offsets) == 60


def test_records_of_the_backup_keep_the_earlier_key_of_their_role(tmp_path):
    old, new = (Message((0, i), i, {key: 1}) for i, key in enumerate(("amount", "value")))
    present = write_spool(tmp_path / "present", [[new]])
    saved = write_spool(tmp_path / "saved", [[old], [new]])
    options = TableOptions(columns={"amount": "value"})
    for spool, each in ((saved, TableOptions()), (saved, options), (present, options)):
        update_key_aliases(spool, each, {})
    merge_spools(present, saved)
    update_key_aliases(present := Spool(present.directory), options, {})
    assert present.record.topic.key_aliases == {"amount": "value"}


def test_backup_brings_back_no_key_that_a_later_record_has_refuted(tmp_path):
    old, new = Message((0, 0), 0, {"amount": 1}), Message((0, 1), 1, {"amount": 150, "euros": 1})
    present = write_spool(tmp_path / "present", [[new]])
    saved = write_spool(tmp_path / "saved", [[old]])
    options = TableOptions(columns={"amount": "euros"})
    for spool, each in ((saved, TableOptions()), (saved, options), (present, options)):
        update_key_aliases(spool, each, {})
    merge_spools(present, saved)
    update_key_aliases(present := Spool(present.directory), options, {})
    assert present.record.topic.key_aliases == {}
