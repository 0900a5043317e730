"""Changes of the replicas, on real sockets, disks and etcd members."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.coordinator.etcd.membership import list_members
from fedspectra.coordinator.replica_changes import advance_change
from fedspectra.coordinator.storage.recovery import Recovery
from fedspectra.operator.certificates import write_request
from fedspectra.operator.replica_changes import add_replica, move_replica, remove_replica
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.configuration import Configuration
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.transport import ConnectionPool, failover
from tests.faults.network import Network
from tests.support.coordinator.cluster import encode_update
from tests.support.coordinator.restore.steps import launch_replicas
from tests.support.operator.replica_changes import (
    run_consortium,
    wait_until_healthy,
)
from tests.support.polling import TIMEOUT, wait_until


async def move_in_place(cluster, operator, index, address):
    """Give replica `index` another address, with the same key and disk."""
    kit_directory = cluster.load_config(index).kit_directory
    output_directory = cluster.directory / f"output-{index}"
    write_request(kit_directory)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(
            move_replica(operator, address, kit_directory / "request.pem", output_directory)
        )
        await wait_until((output_directory / "kit.json").exists)
        await cluster.stop_replicas(index)
        shutil.copytree(output_directory, kit_directory, dirs_exist_ok=True)
        await cluster.start_replicas(index)
    await wait_until_healthy(cluster)


async def wipe_replica(cluster, index):
    await cluster.stop_replicas(index)
    shutil.rmtree(cluster.get_data_directory(index))
    await cluster.start_replicas(index)
    await wait_until_healthy(cluster)


async def test_accepted_update_outlives_the_removal_of_its_replicas(tmp_path, monkeypatch):
    monkeypatch.setattr(Recovery, "run", lambda _: asyncio.Event().wait())
    async with run_consortium(tmp_path, "ab", 5) as (cluster, operator):
        await cluster.request_replica(3, "a", "POST", "/v1/updates", encode_update("a", 0))
        disks = {index: replica.store.disk for index, replica in cluster.replicas.items()}
        holders = [index for index, disk in disks.items() if any(disk.segment_directory.iterdir())]
        await remove_replica(operator, cluster.addresses[holders[0]].name)
        await wipe_replica(cluster, holders[1])  # One of 4 rejoins through the placeholder.
        await remove_replica(operator, cluster.addresses[holders[1]].name)

        survivor = cluster.replicas[min(disks.keys() - holders[:3])]
        await cluster.stop_replicas(holders[2])
        manifest = await cluster.run_round(0, "b")
        assert [each.client_id for each in manifest.contributors] == ["a", "b"]
        # A delayed request of an earlier phase, which lacks a current replica, removes nobody.
        delayed = Configuration(sequence=1, replicas=(survivor.config.address,))
        assert (await advance_change(survivor, delayed)).waiting_reason
        members = await list_members(survivor.member.gateway)
        assert {m.peer_url for m in members} == {r.peer_url for r in survivor.config.replicas}

        removed = cluster.replicas[holders[0]]
        async with failover.Transport(
            cluster.get_kit_directory("a"), removed.config.address.url
        ) as bank:
            request = asyncio.create_task(bank.request("GET", "/v1/versions/latest/header"))
            await wait_until(lambda: bank.configuration.current.sequence > 0)
            assert request.cancel()
        context = create_client_context(removed.config.kit_directory)
        async with ConnectionPool(*survivor.config.address.peer_endpoint, context) as pool:
            path = "/etcd/add-learner?revision=0"
            assert (await pool.send_request("POST", path, inactivity_timeout=TIMEOUT)).status == 403


async def test_banks_and_an_empty_replica_find_replicas_that_have_all_moved(tmp_path, monkeypatch):
    monkeypatch.setattr(failover, "_PROBE_INTERVAL", 0.2)
    async with run_consortium(tmp_path, ["copy", "relay"]) as (cluster, operator):
        addresses = allocate_local_addresses(3)
        for index, address in enumerate(addresses):
            await move_in_place(cluster, operator, index, address)
        await wipe_replica(cluster, 0)  # Its kit has the old addresses of the other two.

        request = asyncio.create_task(cluster.submit("copy", 0))
        await asyncio.sleep(0)  # The bank is running before the file arrives.
        shutil.copy(
            operator.kit_directory / "configuration.json", cluster.get_kit_directory("copy")
        )
        await request

        old, new = cluster.addresses[0], addresses[1]
        network = Network(old.host)
        await network.add_proxy(new.name, (new.host, new.port), lambda _: "relay", old.port)
        try:
            assert len((await cluster.run_round(0, "relay")).contributors) == 2
        finally:
            await cluster.close()
            await network.close()


async def test_refused_and_abandoned_changes_leave_the_replicas_as_they_were(tmp_path, caplog):
    async with run_consortium(tmp_path, "a") as (cluster, operator):
        initial = await operator.get_configuration()
        address = replace(allocate_local_addresses(1)[0], name="new")
        write_request(kit_directory := tmp_path / "replicas" / "new")
        arguments = (kit_directory / "request.pem", kit_directory)
        with pytest.raises(InputError, match="2 replicas would survive no failure"):
            await remove_replica(operator, "replica-1")
        with pytest.raises(ConfigurationError, match="is used twice"):
            await add_replica(operator, replace(cluster.addresses[0], name="new"), *arguments)
        with pytest.raises(InputError, match="replace-replica-key"):
            await move_replica(operator, cluster.addresses[0], *arguments)
        addition = asyncio.create_task(add_replica(operator, address, *arguments))
        await wait_until((kit_directory / "kit.json").exists)
        assert await operator.get_configuration() == initial
        assert await operator.get_audit_log() == ()

        cluster.addresses += (address,)
        # The new replica's etcd cannot bind its port, so it never finishes joining.
        async with await asyncio.start_server(
            lambda _, writer: writer.close(), address.host, address.peer_port
        ):
            start = asyncio.create_task(cluster.start_replicas(3))
            await wait_until(lambda: addition.done() or "etcd exited" in caplog.text)
            assert not addition.done(), addition.exception()
            start.cancel(), addition.cancel()
            assert (await operator.get_status()).replica_change.name == "new"
            await cluster.run_round(0, "a")
            await remove_replica(operator, "new")
        assert (await operator.get_configuration()).replicas == initial.replicas
        await cluster.run_round(1, "a")


async def test_replica_restarts_during_a_move_that_keeps_the_machine(tmp_path):
    async with run_consortium(tmp_path, "a") as (cluster, operator):
        kit, output = cluster.load_config(2).kit_directory, tmp_path / "output"
        write_request(kit)
        [address] = allocate_local_addresses(1)
        address = replace(address, name=cluster.addresses[2].name)
        move = asyncio.create_task(move_replica(operator, address, kit / "request.pem", output))
        await wait_until((output / "kit.json").exists)
        move.cancel()
        await asyncio.gather(move, return_exceptions=True)
        await cluster.stop_replicas(2)
        await cluster.run_round(0, "a")
        await cluster.stop_replicas(1)
        shutil.copytree(output, kit, dirs_exist_ok=True)

        await launch_replicas(cluster, 2, 1)

        await wait_until(lambda: cluster.replicas[1].is_ready)
        await cluster.run_round(1, "a")
        await move_replica(operator, address, kit / "request.pem", output)
        await wait_until_healthy(cluster)
