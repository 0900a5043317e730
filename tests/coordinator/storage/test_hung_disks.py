"""Every wait on a peer's disk ends, and a disk that refuses writes ends no process."""

import asyncio
import errno
import threading
from pathlib import Path

import pytest

from fedspectra.coordinator.api import peers
from fedspectra.coordinator.storage.disk import DiskStore, create_segment_name
from fedspectra.protocol.errors import StorageError, UnavailableError
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import TIMEOUT


@pytest.fixture
def hang():
    """Return a function that blocks its thread until its `release` is called."""
    released = threading.Event()

    def block_thread(*_):
        released.wait()

    block_thread.release = released.set
    yield block_thread
    released.set()


async def test_peer_that_failed_once_is_asked_again_beside_a_hung_disk(tmp_path, monkeypatch, hang):
    monkeypatch.setattr(peers, "_DISK_TIMEOUT", 3600, raising=False)
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        disk, name = cluster.replicas[1].store.disk, create_segment_name(1)

        def fail_once(*_):
            del disk.write_segment
            raise StorageError("input/output error")

        disk.write_segment, cluster.replicas[2].store.disk.write_segment = fail_once, hang
        try:
            async with asyncio.timeout(TIMEOUT):
                await cluster.replicas[0].store.store_segment(name, [b"update"])
        finally:
            hang.release()
        assert disk.read_segment(name) == b"update"


async def test_search_for_a_missing_blob_ends_beside_a_hung_disk(tmp_path, monkeypatch, hang):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        for name in ("_DISK_TIMEOUT", "_DISK_BOUND_TIMEOUT"):
            monkeypatch.setattr(peers, name, 1.0, raising=False)
        cluster.replicas[2].store.disk.read_blob = hang
        try:
            with pytest.raises(UnavailableError, match=r"no answer from .*replica-3"):
                await asyncio.wait_for(cluster.replicas[0].read_blob("0" * 64), TIMEOUT)
        finally:
            hang.release()


def test_read_only_file_system_raises_only_storage_errors(tmp_path, monkeypatch):
    disk, name = DiskStore(tmp_path), create_segment_name(1)
    disk.write_segment(name, [b"update"])
    (tmp_path / "totals").mkdir()
    (tmp_path / "totals" / name).touch()
    disk.write_checkpoint([b"checkpoint"])

    def refuse_change(*_, **__):
        raise OSError(errno.EROFS, "Read-only file system")

    for method in ("open", "unlink"):
        monkeypatch.setattr(Path, method, refuse_change)
    for change in (
        lambda: disk.write_blob("0" * 64, [b"blob"]),
        lambda: disk.write_segment(name, [b"update"]),
        lambda: disk.record_loss(name),
        lambda: disk.delete_segments(1),
        disk.delete_totals_files,
        lambda: disk.write_checkpoint([b"checkpoint"]),
    ):
        with pytest.raises(StorageError, match="Read-only"):
            change()
