"""Faults while replicas move old versions into packs, which have four versions here."""

import json
import zipfile
from random import Random

from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.operator import OperatorClient
from fedspectra.protocol.bank_records import DIRECTIVES_PATH
from fedspectra.protocol.pack_format import is_intact_pack
from fedspectra.transport import Transport
from tests.faults.cluster import ClusterSettings, run_cluster, verify_versions
from tests.faults.history import compute_digest
from tests.faults.injection.catalog import inject_fault
from tests.faults.injection.crashes import reach_failpoint
from tests.faults.injection.model_changes import change_model
from tests.faults.load import Workload
from tests.faults.observer import TIMEOUT
from tests.faults.workload import create_parameters

MODEL_FRAME = "3.zst"


async def test_promises_hold_through_crashes_in_packing_and_damaged_packs(tmp_path, monkeypatch):
    monkeypatch.setenv("PACK_VERSION_COUNT", "4")
    random = Random(0)
    async with run_cluster(tmp_path, ClusterSettings()) as cluster:
        await cluster.start_load(Workload(is_stream=True))
        for step, moment, call_count in (
            ("write_pack", "before", 1),
            ("write_pack", "after", 1),
            ("delete_packed_blobs", "after", 3),
        ):
            failpoint = {"step": step, "moment": moment, "call_count": call_count}
            replica = random.choice(cluster.replicas)
            await reach_failpoint(cluster, replica, **failpoint, action="crash")
            await inject_fault(cluster, "kill_all_replicas", random)
        await replica.kill()
        assert any(replica.data_directory.glob("packs/*"))
        replica.flip_bits("packs/*", 200, random)
        await cluster.recover_replicas()
        # A restore from one disk shows that it has the old versions, which peers would else supply.
        for name in ("roll_back_disk", "roll_back_model", "wipe_then_destroy", "restore_survivor"):
            await inject_fault(cluster, name, random)
        await verify_versions(tmp_path)
        assert await cluster.check_promises() == []


async def test_damaged_packs_are_replaced_before_ready(tmp_path, monkeypatch):
    """A disk fault ends at readiness, so the other replicas' copies may be lost from then on."""
    monkeypatch.setenv("PACK_VERSION_COUNT", "4")
    async with run_cluster(tmp_path, ClusterSettings()) as cluster:
        await cluster.start_load(Workload())
        replica = cluster.replicas[0]
        directory = replica.data_directory / "packs"
        await cluster.wait_until("6 packs exist", lambda: len([*directory.iterdir()]) >= 6)
        await cluster.stop_load()
        await replica.kill()
        for path in (paths := list(directory.iterdir())):
            content = bytearray(path.read_bytes())
            with zipfile.ZipFile(path) as archive:
                content[archive.getinfo(MODEL_FRAME).header_offset + 100] ^= 1
            path.write_bytes(content)
        await cluster.recover_replicas()
        await replica.kill()
        assert all(is_intact_pack(path.name, path.read_bytes()) for path in paths)


async def list_version_digests(cluster):
    """Return the digests of every blob of every version, by following the headers."""
    async with OperatorClient(cluster.directory / "kits" / "operator", TIMEOUT) as operator:
        digests, digest = (
            set(),
            compute_digest((await operator.get_signed_header()).header.encode()),
        )
        while digest:
            header = json.loads(await operator.get_blob(digest))
            names = ("manifest", "model", "detector_state", "optimizer_state")
            digests.update(filter(None, [digest, *(header[f"{name}_digest"] for name in names)]))
            digest = header["parent_header_digest"]
    return digests


async def test_each_replaced_disk_has_everything_after_the_model_size_has_changed(
    tmp_path, monkeypatch
):
    """Two versions of the first model fill a pack. The second model's packs end by their count."""
    monkeypatch.setenv("PACK_VERSION_COUNT", "6")
    monkeypatch.setenv("PACK_BYTES", str(1 << 20))
    async with run_cluster(
        tmp_path, ClusterSettings(parameters=create_parameters(1 << 16))
    ) as cluster:
        await cluster.start_load(Workload())
        async with Transport(tmp_path / "kits" / "banks" / "bank-0000") as bank:
            await bank.request("POST", DIRECTIVES_PATH, b"erasures", TIMEOUT)
        await cluster.wait_for_commits(6)
        await change_model("crash", "after", cluster, Random(0))
        await cluster.wait_for_commits(8)
        for replica in cluster.replicas:
            expected = await list_version_digests(cluster)
            await replica.destroy()
            await cluster.recover_replicas()
            await replica.kill()

            disk = DiskStore(replica.data_directory)
            assert [each for each in expected if disk.read_blob(each) is None] == []
            paths = replica.data_directory.glob("directives/bank-0000/*")
            assert [path.read_bytes() for path in paths] == [b"erasures"]
            assert (
                len({last - first for first, last in disk.packs.list_intact_packs().values()}) > 1
            )
            await cluster.recover_replicas()
        await verify_versions(tmp_path)
        assert await cluster.check_promises() == []
