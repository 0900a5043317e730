"""Real etcd members under their supervisors, in the test's event loop."""

import asyncio
import contextlib
import dataclasses
import shutil
import socket
from functools import partial

from fedspectra.coordinator.config import load_replica_config
from fedspectra.coordinator.consortium import allocate_local_addresses
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.etcd.gateway import EtcdGateway, EtcdUnavailableError
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.http.server import serve_requests
from fedspectra.coordinator.restore.sources import read_stored_content
from fedspectra.coordinator.storage.disk import DiskStore
from fedspectra.pki.tls import create_server_context
from fedspectra.protocol.errors import unwrap_exception_group
from tests.support.kits import write_kits
from tests.support.polling import TIMEOUT, wait_until


def create_member(config):
    disk = DiskStore(config.data_directory)
    return EtcdMember(config, partial(read_stored_content, config, disk))


class PausingGateway(EtcdGateway):
    """Forwards to `gateway`, and pauses before its first call of `method` until it is resumed."""

    def __init__(self, gateway, method):
        self.is_paused, self.is_resumed = asyncio.Event(), asyncio.Event()
        self._gateway, self._method = gateway, method

    async def call(self, method, request, **options):
        is_barrier = method == "kv/txn" and not request["compare"]
        if method == self._method and not is_barrier:
            self.is_paused.set()
            await self.is_resumed.wait()
        return await self._gateway.call(method, request, **options)


class MemberCluster:
    """Stopping a member kills its etcd with SIGKILL."""

    def __init__(self, directory, replica_count, **settings):
        addresses = allocate_local_addresses(replica_count)
        write_kits(directory, addresses)
        binary = find_etcd_binary(allow_install=True)
        self.directory = directory
        self.configs = [
            dataclasses.replace(
                load_replica_config(directory / "replicas" / address.name, etcd_binary=binary),
                **settings,
            )
            for address in addresses
        ]
        self.members = {}
        self._tasks = {}

    async def __aenter__(self):
        self.start_members(*range(len(self.configs)))
        await self.wait_until_ready()
        return self

    async def __aexit__(self, *_):
        await self.stop_members(*self.members)

    def start_members(self, *indices):
        for index in indices:
            self.members[index] = create_member(self.configs[index])
            self._tasks[index] = asyncio.create_task(self._serve_member(index))

    async def stop_members(self, *indices):
        tasks = [self._tasks.pop(index) for index in indices]
        for index, task in zip(indices, tasks, strict=True):
            del self.members[index]
            task.cancel()
        for task in tasks:
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def wait_for_exit(self, index):
        del self.members[index]
        await asyncio.wait_for(self._tasks.pop(index), TIMEOUT)

    async def wait_until_ready(self):
        def are_members_ready():
            for task in self._tasks.values():
                if task.done():
                    task.result()
            return all(member.is_ready for member in self.members.values())

        await wait_until(are_members_ready)

    async def write_key(self, index, key, value):
        await self.retry_request(
            lambda: self.members[index].gateway.transact(success=[Put(key, value)])
        )

    async def read_key(self, index, key):
        result = await self.retry_request(lambda: self.members[index].gateway.read_range(key))
        return result.items[0].value if result.items else None

    def save_disk(self, index):
        shutil.copytree(self._get_member_directory(index), self.directory / f"saved-{index}")

    def roll_back_disk(self, index):
        self.wipe_disk(index)
        shutil.move(self.directory / f"saved-{index}", self._get_member_directory(index))

    def wipe_disk(self, index):
        shutil.rmtree(self._get_member_directory(index))

    def _get_member_directory(self, index):
        return self.configs[index].data_directory / "etcd" / "current"

    async def retry_request(self, request):
        async with asyncio.timeout(TIMEOUT):
            while True:
                with contextlib.suppress(EtcdUnavailableError):
                    return await request()
                await asyncio.sleep(0.01)

    async def _serve_member(self, index):
        config, member = self.configs[index], self.members[index]
        context = create_server_context(config.kit_directory)
        with (
            socket.create_server(config.get_listen_address()) as listener,
            unwrap_exception_group(),
        ):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(serve_requests(listener, context, member.handle_peer_request))
                tasks.create_task(member.run())
