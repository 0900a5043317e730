"""A replica is ready only once it has verified every file, and deletes only its own files."""

import asyncio

from fedspectra.coordinator.storage.disk import DiskStore
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until


async def test_file_that_nobody_holds_is_reported_and_blocks_no_later_start(tmp_path, caplog):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=5, staleness_limit=1) as cluster:
        for version in range(4):
            await cluster.run_round(version, "a")
        header = await cluster.replicas[0].read_header(1)
        paths = [cluster.get_data_directory(index) / "blobs" for index in range(5)]
        await wait_until(lambda: all((path / header.manifest_digest).exists() for path in paths))
        await cluster.stop_replicas(*range(5))
        for path in paths:
            (path / header.manifest_digest).unlink()
        (paths[0] / header.model_digest).unlink(missing_ok=True)
        await cluster.start_replicas(*range(5))
        assert f"{header.manifest_digest}: no replica has an intact copy" in caplog.text
        assert (paths[0] / header.model_digest).exists()

        await cluster.stop_replicas(0, 1)
        await cluster.start_replicas(0)


async def test_start_waits_for_the_only_peer_that_may_hold_a_file(tmp_path, caplog):
    async with run_cluster(tmp_path, {"a": 1}, replica_count=5, staleness_limit=1) as cluster:
        for version in range(4):
            await cluster.run_round(version, "a")
        digest = (await cluster.replicas[0].read_header(1)).manifest_digest
        paths = [cluster.get_data_directory(index) / "blobs" / digest for index in range(5)]
        await wait_until(lambda: all(path.exists() for path in paths))
        await cluster.stop_replicas(0, 1)
        for index in (0, 2, 3, 4):
            paths[index].unlink()
        start = asyncio.create_task(cluster.start_replicas(0))
        await wait_until(lambda: "still catching up" in caplog.text or start.done())
        assert not start.done()
        await cluster.start_replicas(1)
        await start
        assert paths[0].exists()


async def test_start_deletes_no_file_of_the_user(tmp_path):
    names = (
        "staging/2026/transfers.csv",
        "staging/" + "a" * 32,
        "segments/1-a.csv",
        "totals/1-a.csv",
    )
    paths = [tmp_path / "data" / "0" / name for name in names]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("src,dst\n")
    (abandoned_path := paths[1].with_suffix(".fedspectra-staged")).touch()
    disk = DiskStore(tmp_path / "data" / "0")
    assert abandoned_path.exists(), "the directory is not locked yet"
    disk.delete_abandoned_files()
    disk.delete_segments(10)
    disk.delete_totals_files()
    assert all(path.exists() for path in paths)
    assert not abandoned_path.exists()
