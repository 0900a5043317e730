"""Faults while replicas move old versions into packs, which have four versions here."""

import zipfile
from random import Random

from fedspectra.protocol.pack_format import is_intact_pack
from tests.faults.cluster import ClusterSettings, run_cluster, verify_versions
from tests.faults.injection.catalog import inject_fault
from tests.faults.injection.crashes import reach_failpoint
from tests.faults.load import Workload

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
