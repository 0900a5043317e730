"""Each confirmation follows the fsyncs that it needs."""

import contextlib

import pytest

from fedspectra.client.outbox import Outbox, OutboxRecord
from fedspectra.coordinator.etcd.status import MemberState
from fedspectra.coordinator.etcd.storage import open_member_storage
from fedspectra.coordinator.restore import restore_replica
from fedspectra.coordinator.storage.disk import DiskStore, create_segment_name
from fedspectra.operator import OperatorClient
from fedspectra.operator.backup import write_backup
from fedspectra.protocol.wire import SignedHeader
from fedspectra.system.files import create_directory, write_atomically
from tests.support.coordinator.cluster import Cluster, encode_update, run_cluster
from tests.support.polling import TIMEOUT
from tests.support.power_loss import PowerLossModel


@pytest.fixture
def model(tmp_path, monkeypatch):
    with contextlib.closing(PowerLossModel(tmp_path, monkeypatch)) as model:
        yield model


def test_model_loses_what_was_not_synced(tmp_path, model):
    (tmp_path / "unsynced").mkdir()
    write_atomically(tmp_path / "unsynced" / "file", b"content")
    assert model.read_durable(tmp_path / "unsynced" / "file") is None
    (tmp_path / "source").write_bytes(b"content")
    (tmp_path / "source").replace(tmp_path / "target")
    assert model.unsynced_renames == [tmp_path / "target"]


def test_atomic_write_into_new_directories_is_durable(tmp_path, model):
    create_directory(directory := tmp_path / "first" / "second" / "third")
    for content in (b"old", b"new"):
        write_atomically(directory / "file", content)
        assert model.read_durable(directory / "file") == content
    assert model.unsynced_renames == []


@pytest.mark.parametrize(
    ("method", "directory", "name"),
    [
        ("write_blob", "blobs", "0" * 64),
        ("write_pack", "packs", "0" * 64),
        ("write_segment", "segments", create_segment_name(1)),
    ],
    ids=["blob", "pack", "segment"],
)
def test_stored_file_is_durable(tmp_path, model, method, directory, name):
    disk = DiskStore(data_directory := tmp_path / "new" / "data")
    for content in (b"old", b"new"):
        getattr(disk, method)(name, [content, b" content"])
        assert model.read_durable(data_directory / directory / name) == content + b" content"
    assert model.unsynced_renames == []


def test_pack_that_a_crash_left_unsynced_is_durable_after_the_start(tmp_path, model):
    DiskStore(tmp_path)
    write_atomically(tmp_path / "staged", b"pack")
    (tmp_path / "staged").replace(path := tmp_path / "packs" / ("0" * 64))
    assert model.read_durable(path) is None
    DiskStore(tmp_path)
    assert model.read_durable(path) == b"pack"


async def test_receipt_and_commit_follow_the_fsyncs_of_a_majority(tmp_path, model):
    def count_durable_copies(directory, name, content):
        paths = (cluster.get_data_directory(index) / directory / name for index in range(3))
        return sum(content in (model.read_durable(path) or b"") for path in paths)

    async with run_cluster(tmp_path, {"a": 1, "b": 1}, replica_count=3) as cluster:
        replica = cluster.replicas[0]
        await cluster.submit("a", 0)
        await replica.synchronize()
        [batch] = replica.state.batches
        assert count_durable_copies("segments", batch.segment, encode_update("a", 0)) >= 2

        await cluster.run_round(0, "b")
        await replica.synchronize()
        for digest in (replica.state.head.header_digest, *replica.state.head.header.blob_digests):
            assert count_durable_copies("blobs", digest, await replica.read_blob(digest)) >= 2
    assert model.unsynced_renames == []


async def test_backup_in_a_new_directory_is_durable(tmp_path, model):
    async with (
        run_cluster(tmp_path / "cluster", {"a": 1}) as cluster,
        OperatorClient(cluster.get_kit_directory("operator"), TIMEOUT) as operator,
    ):
        await cluster.run_round(0, "a")
        await write_backup(operator, directory := tmp_path / "backups" / "daily")
    assert model.list_volatile_files(directory) in ([], [directory / ".lock"])


def test_saved_update_in_a_new_state_directory_is_durable(tmp_path, model):
    header = SignedHeader(header="{}", signature=b"")
    Outbox(tmp_path / "bank" / "state").save(OutboxRecord(signed_header=header, body=b"update"))
    assert model.list_volatile_files(tmp_path / "bank") == []


def test_operator_and_replica_kits_are_durable(tmp_path, model):
    Cluster(tmp_path / "new" / "kits", {}, 3, {})
    assert model.list_volatile_files(tmp_path / "new") == []


async def test_member_state_is_durable(tmp_path, model):
    create_directory(tmp_path / "data")
    async with open_member_storage(tmp_path / "data") as storage:
        storage.write_state(MemberState(epoch=1))
        assert model.list_volatile_files(tmp_path / "data") == []


async def test_restore_is_durable(tmp_path, model):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        config = cluster.replicas[0].config
    await restore_replica(config, 100, None)
    [retired_path] = config.data_directory.glob("retired/*/checkpoint")
    state_paths = list(config.data_directory.glob("etcd/current/state*"))
    assert len(state_paths) == 2
    for path in (retired_path, config.data_directory / "checkpoint", *state_paths):
        assert model.read_durable(path) == path.read_bytes()


async def test_ready_replica_has_a_durable_etcd_directory_and_markers(tmp_path, model):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        config = cluster.replicas[0].config
        member_directory = config.data_directory / "etcd" / "current" / "data" / "member"
        assert model.list_durable_names(member_directory) >= {"wal", "snap"}
        assert "started" in model.list_durable_names(config.kit_directory)
        assert model.read_durable(config.data_directory / "checkpoint")
