import json
import os

import polars as pl
import pytest

from fedspectra.tables.sources.spool import Spool
from fedspectra.tables.sources.spool_merge import merge_spools
from tests.support.file_damage import DAMAGES


def add_part(directory, amount):
    spool = Spool(directory)
    spool.add_part(pl.DataFrame({"amount": [amount]}))
    spool.record.topic.offsets = {0: amount + 1}
    spool.commit()


def read_amounts(directory):
    spool = Spool(directory)
    return [spool.read_part(name).item() for name in spool.record.parts]


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("name", ["spool.json", "spool.json.copy"])
def test_damage_to_one_file_of_the_record_costs_nothing(tmp_path, name, damage):
    add_part(tmp_path, 0)
    with damage(tmp_path / name):
        assert Spool(tmp_path).record.topic.offsets == {0: 1}
        add_part(tmp_path, 1)
    assert read_amounts(tmp_path) == [0, 1]
    assert (tmp_path / "spool.json").read_bytes() == (tmp_path / "spool.json.copy").read_bytes()


@pytest.mark.parametrize("name", ["spool.json", "part-000000001.parquet"])
def test_no_flipped_bit_changes_the_content_unnoticed(tmp_path, name):
    add_part(tmp_path, 7)
    expected, content = Spool(tmp_path).record, (tmp_path / name).read_bytes()
    for index in range(len(content)):
        (tmp_path / name).write_bytes(
            content[:index] + bytes([content[index] ^ 1]) + content[index + 1 :]
        )
        os.utime(tmp_path / name, (index, index))  # A new revision, whatever the clock's tick.
        spool = Spool(tmp_path)
        assert spool.record == expected
        assert spool.list_damaged_names() == [name] or read_amounts(tmp_path) == [7]


def test_parts_without_a_record_are_damage(tmp_path):
    add_part(tmp_path, 0)
    for path in tmp_path.glob("spool.json*"):
        path.unlink()
    assert Spool(tmp_path).record_error == f"{tmp_path / 'spool.json'} is missing"


def test_kill_before_the_first_commit_is_no_damage(tmp_path):
    Spool(tmp_path).add_part(pl.DataFrame({"amount": [9]}))
    add_part(tmp_path, 0)
    assert read_amounts(tmp_path) == [0]


@pytest.mark.parametrize("key", ["parts", "qarts"])
def test_spool_of_format_version_1_opens_unless_a_key_is_damaged(tmp_path, key):
    pl.DataFrame({"amount": [0]}).write_parquet(tmp_path / "part-000000001.parquet")
    record = {"format_version": 1, key: {"part-000000001.parquet": [0, 0, 0]}, "part_count": 1}
    (tmp_path / "spool.json").write_text(json.dumps(record))
    assert Spool(tmp_path).is_damaged == (key != "parts")
    if key == "parts":
        add_part(tmp_path, 1)
        assert read_amounts(tmp_path) == [0, 1]


def test_merge_adds_each_missing_row_once_and_keeps_each_spools_order(tmp_path):
    spools = []
    # The last part begins with another partition's late record.
    for name, parts in {"present": {20: [2, 3], 5: [4, 4]}, "saved": {1: [1, 1, 2]}}.items():
        (directory := tmp_path / name).mkdir()
        spools.append(spool := Spool(directory))
        for time, amounts in parts.items():
            spool.add_part(pl.DataFrame({"amount": amounts}), time, 30)
        spool.record.topic.offsets = {0: 6 if name == "present" else 3}
        spool.commit()
    merge_spools(*spools)
    merged = Spool(tmp_path / "present")
    amounts = [each for name in merged.record.parts for each in merged.read_part(name)["amount"]]
    assert (amounts, merged.record.topic.offsets) == ([1, 1, 2, 3, 4, 4], {0: 6})
