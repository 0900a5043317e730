import contextlib
import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from fedspectra.coordinator.etcd import wal
from fedspectra.coordinator.etcd.wal import DamagedLogError, LogPosition, LogReader, LogSummary
from fedspectra.coordinator.etcd.wal_segment import ENTRY_RECORD, SNAPSHOT_RECORD, Segment
from tests.support.coordinator.etcd.member_cluster import MemberCluster
from tests.support.coordinator.etcd.wal_records import append_record

MARKER = b"the last entry"


def read_log_summary(wal_directory):
    return LogReader(wal_directory).read_summary()


async def write_log(directory, large_write_count):
    """Return a WAL that etcd wrote, and the summary that etcd reported for it."""
    async with MemberCluster(directory, 1) as cluster:
        for _ in range(large_write_count):
            await cluster.write_key(0, "key", b"x" * 2**19)
        await cluster.write_key(0, "key", MARKER)
        status = await cluster.members[0].gateway.call("maintenance/status", {})
    position = LogPosition(int(status["raftTerm"]), int(status["raftIndex"]))
    [wal_directory] = directory.glob("**/member/wal")
    return wal_directory, LogSummary(int(status["header"]["member_id"]), position)


@pytest.mark.parametrize(("large_write_count", "segment_count"), [(0, 1), (130, 2)])
async def test_summary_equals_what_etcd_reports(tmp_path, large_write_count, segment_count):
    wal_directory, expected = await write_log(tmp_path, large_write_count)
    assert len(list(wal_directory.glob("*.wal"))) == segment_count
    summary = read_log_summary(wal_directory)
    assert (summary.member_id, summary.position) == (expected.member_id, expected.position)
    assert 0 <= expected.position.log_index - summary.commit_index <= 2


async def test_damage_never_advances_the_position(tmp_path):
    wal_directory, intact = await write_log(tmp_path, 0)
    [path] = wal_directory.glob("*.wal")
    content = path.read_bytes().rstrip(b"\0") + bytes(64)
    path.write_bytes(content.replace(MARKER, bytes(len(MARKER))))
    assert read_log_summary(wal_directory).position.log_index == intact.position.log_index - 1
    for offset, bit in itertools.product(range(len(content)), range(8)):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << bit
        path.write_bytes(damaged)
        with contextlib.suppress(DamagedLogError):
            assert read_log_summary(wal_directory).position <= intact.position, offset


async def test_zeroed_sector_ends_the_log(tmp_path):
    wal_directory, intact = await write_log(tmp_path, 1)
    [path] = wal_directory.glob("*.wal")
    with path.open("r+b") as file:
        file.seek(2**18)
        file.write(bytes(512))
    assert read_log_summary(wal_directory).position.log_index == intact.position.log_index - 2


def test_absent_log_has_no_summary(tmp_path):
    assert read_log_summary(tmp_path / "absent") is None


def test_unreadable_directory_is_not_reported_as_absent(tmp_path):
    (tmp_path / "wal").symlink_to(tmp_path / "wal")
    with pytest.raises(OSError, match="symbolic links"):
        read_log_summary(tmp_path / "wal")


async def test_concurrent_and_repeated_reads_parse_an_unchanged_log_once(tmp_path):
    wal_directory, expected = await write_log(tmp_path, 1)
    reader = LogReader(wal_directory)
    with (
        mock.patch.object(wal, "Segment", wraps=wal.Segment) as parse,
        ThreadPoolExecutor() as pool,
    ):
        summaries = list(pool.map(lambda _: reader.read_summary(), range(50)))
    assert {summary.position for summary in summaries} == {expected.position}
    assert parse.call_count == 1


async def test_reader_follows_appended_entries(tmp_path):
    async with MemberCluster(tmp_path, 1) as cluster:
        reader = LogReader(*tmp_path.glob("**/member/wal"))
        await cluster.write_key(0, "/fedspectra/audit/1", b"")
        change = reader.read_summary().position
        for entry_count in range(1, 40):
            await cluster.write_key(0, "key", b"x" * 20 * entry_count)
            summary = reader.read_summary()
            assert summary.position.log_index == change.log_index + entry_count


@pytest.mark.parametrize(
    ("record_type", "term_step", "index_step", "is_replaced"),
    [
        (ENTRY_RECORD, 1, 1, False),
        (ENTRY_RECORD, 1, 0, True),
        (ENTRY_RECORD, 1, -1, True),
        (SNAPSHOT_RECORD, 0, -1, False),
        (SNAPSHOT_RECORD, 1, -1, True),
    ],
)
async def test_replaced_entry_proposes_no_value(
    tmp_path, record_type, term_step, index_step, is_replaced
):
    wal_directory, summary = await write_log(tmp_path, 0)
    [path] = wal_directory.glob("*.wal")
    os.truncate(path, Segment(path).offsets[-1])
    term, log_index = summary.position.term + term_step, summary.position.log_index + index_step

    append_record(path, record_type, {2: term, 3 if record_type == ENTRY_RECORD else 1: log_index})

    values = [each.value for each in wal.list_proposed_values(wal_directory, "key").get("key", [])]
    assert values == ([] if is_replaced else [MARKER])
