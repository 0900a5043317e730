"""A WAL with an invalid frame length may hold changes that a restore lacks."""

import pytest

from fedspectra.coordinator.etcd.restore_rule import has_later_data
from fedspectra.coordinator.etcd.status import MemberData, MemberState
from fedspectra.coordinator.etcd.wal import DamagedLogError, LogReader
from fedspectra.coordinator.etcd.wal_segment import Segment
from tests.coordinator.etcd.member_cluster import MemberCluster
from tests.coordinator.etcd.test_later_data import create_status, restore_and_confirm

TRUNCATED_SUMMARY = pytest.mark.xfail(
    reason="restore_ignores_damaged_log: the frames before the damage count as the whole log",
    raises=AssertionError,
    strict=True,
)


def read_member_data(wal_directory):
    try:
        return MemberData(MemberState(), LogReader(wal_directory).read_summary())
    except DamagedLogError:
        return MemberData(MemberState(), is_damaged=True)


def flip_length_bit(path, text):
    """Add 2**32 to the length of the first frame of the segment `path` that contains `text`."""
    segment = Segment(path)
    offset = segment.offsets[segment.find_frames(text)[0]] + 4
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes([segment.content[offset] ^ 1]))


@pytest.mark.parametrize("is_damaged", [False, pytest.param(True, marks=TRUNCATED_SUMMARY)])
async def test_log_is_later_than_the_restore_of_a_lagging_replica(tmp_path, is_damaged):
    async with MemberCluster(tmp_path, 1) as cluster:
        [wal_directory] = tmp_path.glob("**/member/wal")
        await cluster.write_key(0, "/fedspectra/audit/1", b"")
        restored = restore_and_confirm(read_member_data(wal_directory))
        for sequence in range(2, 7):
            await cluster.write_key(0, f"/fedspectra/audit/{sequence}", b"x" * 4096)
    if is_damaged:
        [path] = wal_directory.glob("*.wal")
        flip_length_bit(path, b"/fedspectra/audit/2")
    status = create_status(read_member_data(wal_directory))
    assert has_later_data(status, create_status(restored))
