"""A file is reported as lost only if it is needed and no replica has it."""

import pytest

from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until

LOSS_MESSAGE = "no replica has an intact copy"


async def test_segment_that_expires_during_its_recover_is_not_reported_as_lost(tmp_path, caplog):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}, payload_retention=0) as cluster:
        await cluster.submit("a", 0)
        replica = cluster.replicas[0]
        recover_segment = replica.store.recover_segment

        async def recover_after_the_commit(batch):
            await cluster.run_round(0, "b")
            await wait_until(lambda: not any(replica.store.disk.segment_directory.iterdir()))
            await recover_segment(batch)

        replica.store.recover_segment = recover_after_the_commit
        await replica._recovery.catch_up()
        assert replica.state.version == 1
    assert LOSS_MESSAGE not in caplog.text


async def test_lost_segment_of_the_open_round_is_reported(tmp_path, caplog):
    async with run_cluster(tmp_path, {"a": 1, "b": 1}) as cluster:
        await cluster.submit("a", 0)
        cluster.replicas[0].store.disk.delete_segments(1)
        await cluster.replicas[0]._recovery.catch_up()
    assert LOSS_MESSAGE in caplog.text


async def test_unreadable_copy_does_not_count_as_a_missing_one(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}, 3) as cluster:
        digest = compute_digest(b"blob")
        with pytest.raises(BlobNotFoundError):
            await cluster.replicas[0].read_blob(digest)
        (cluster.get_data_directory(0) / "blobs" / digest).mkdir()
        with pytest.raises(StorageError, match="cannot read"):
            await cluster.replicas[0].read_blob(digest)
        with pytest.raises(UnavailableError, match="no answer from replica-1"):
            await cluster.replicas[1].read_blob(digest)


async def test_status_names_the_versions_with_a_lost_file_until_it_returns(tmp_path):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        for version in range(6):
            await cluster.run_round(version, "a")
        headers = [await cluster.replicas[0].chain.read_header(each) for each in (1, 2, 4)]
        await cluster.stop_replicas(0)
        paths = [cluster.get_data_directory(0) / "blobs" / each.model_digest for each in headers]
        contents = [path.read_bytes() for path in paths]
        for path in paths:
            path.unlink()
        for _ in range(2):  # The second start finds the losses recorded.
            await cluster.start_replicas(0)
            assert "file of version 1-2, 4." in (await cluster.get_status()).round.reason
            await cluster.stop_replicas(0)

        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content)
        await cluster.start_replicas(0)
        assert "file of version" not in (await cluster.get_status()).round.reason
