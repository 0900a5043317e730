"""A consortium of real processes on this machine, with its load, network and history."""

import asyncio
import contextlib
import functools
import shlex
import shutil
import signal
import time
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.operator.verification import verify_replica
from fedspectra.protocol.kit import ReplicaAddress, read_kit
from fedspectra.protocol.model import ModelSpec, TrainingSpec
from fedspectra.protocol.policy import Policy, RoundPolicy
from fedspectra.protocol.tensors import Tensors, encode_tensors
from fedspectra.transport.configuration import ConfigurationStore
from tests.faults.checker import check_history
from tests.faults.checker.record import Record, Violation
from tests.faults.history import Genesis, HistoryWriter, Outage, SigningKey, StoredFiles
from tests.faults.load import LoadProcess, Workload
from tests.faults.network import Address, Network, find_socket_owner
from tests.faults.observer import Observer, wait_until
from tests.faults.processes import REPOSITORY_DIRECTORY, ControlledProcess
from tests.faults.replica import Replica
from tests.faults.stored_files import list_stored_digests
from tests.faults.workload import create_parameters

BASE_PORT, BASE_PEER_PORT = 8443, 2380


def create_account_counts(client_count: int) -> dict[str, int]:
    """Return banks whose sizes span a factor of 40."""
    return {
        f"bank-{index:04d}": int(1_000_000 * 40 ** ((index * 0.618) % 1) ** 2)
        for index in range(client_count)
    }


def create_policy(**round_settings) -> Policy:
    """Return a policy with back-to-back rounds, and momentum so that a version has state."""
    return Policy(
        model=ModelSpec(feature_names=("feature",)),
        training=TrainingSpec(server_learning_rate=0.9, server_momentum=0.5),
        rounds=RoundPolicy(**{"round_interval": 0.0, **round_settings}),
    )


@dataclass(frozen=True, kw_only=True)
class ClusterSettings:
    replica_count: int = 3
    account_counts: Mapping[str, int] = field(default_factory=lambda: create_account_counts(10))
    policy: Policy = field(default_factory=lambda: create_policy(round_deadline=0.3))
    """The short deadline makes seals race with updates."""
    parameters: Tensors = field(default_factory=lambda: create_parameters(64))
    uses_proxies: bool = False
    """Whether replicas reach each other through `Cluster.network`, which partitions need."""
    seeded_bug: str | None = None
    source_tree: Path = REPOSITORY_DIRECTORY
    """The working directory of the replicas, which selects their release."""


def write_consortium(
    directory: Path, settings: ClusterSettings, addresses: Sequence[ReplicaAddress]
) -> None:
    """Write the kits, and start the history with the inputs of version 0."""
    create_consortium(
        directory / "kits", settings.policy, settings.parameters, addresses, settings.account_counts
    )
    with contextlib.closing(HistoryWriter(directory / "history")) as history:
        model = history.write_content(encode_tensors(settings.parameters))
        history.write_event(Genesis(model, dict(settings.account_counts)))
        key = (directory / "kits" / "operator" / "signing.pem").read_text().splitlines()[1]
        history.write_event(SigningKey(key, -1, 0, 0))


def write_remote_consortium(
    directory: Path, settings: ClusterSettings, hosts: Sequence[str]
) -> None:
    """Write a consortium with one replica on each of `hosts`, which may repeat."""
    addresses = [
        ReplicaAddress(f"replica-{index}", host, BASE_PORT + index, BASE_PEER_PORT + index)
        for index, host in enumerate(hosts, start=1)
    ]
    write_consortium(directory, settings, addresses)


async def verify_versions(directory: Path) -> None:
    """Run the product's own audit."""
    kit_directory = directory / "kits" / "operator"
    url = ConfigurationStore(kit_directory).current.replicas[0].url
    await verify_replica(url, kit_directory)


class Cluster:
    """The consortium that `write_consortium` wrote. Its replicas may run on other machines."""

    def __init__(self, directory: Path, settings: ClusterSettings) -> None:
        self.directory = directory
        self.settings = settings
        self.addresses = read_kit(directory / "kits" / "operator").replicas
        self.network = Network(self.addresses[0].host)
        self.history = HistoryWriter(directory / "history")
        self.observer = Observer(directory / "kits" / "operator", self.history)
        self.replicas: list[Replica] = []
        self.machines: dict[ReplicaAddress, Replica] = {}
        """Also the replicas that are about to join, or have left."""
        self.loads: list[ControlledProcess] = []
        self.resources = contextlib.AsyncExitStack()

    async def start_replicas(self) -> None:
        for address in self.addresses:
            self.replicas.append(await self.add_machine(address, address.name))
            self.replicas[-1].source_tree = self.settings.source_tree
        await self.recover_replicas()

    async def add_machine(self, address: ReplicaAddress, machine_name: str) -> Replica:
        """Return a stopped replica for `address`, with its links to the other machines."""
        etcd_binary = find_etcd_binary(None, allow_install=True)
        if self.settings.uses_proxies:
            etcd_binary = await self._proxy_etcd(address, etcd_binary)
            for peer in self.machines:
                await self._proxy_https(address, peer)
                await self._proxy_https(peer, address)
        bug = self.settings.seeded_bug
        replica = Replica(self.directory, address.name, etcd_binary, machine_name, bug)
        return self.machines.setdefault(address, replica)

    def select_replicas(self, addresses: Sequence[ReplicaAddress]) -> None:
        """Note that the operator has changed the replicas to the machines at `addresses`."""
        self.addresses, self.replicas = addresses, [self.machines[each] for each in addresses]
        self.observer.configuration.read_files()

    async def start_load(self, workload: Workload, process_count: int = 2) -> None:
        """Start every bank, and wait for the first commit."""
        clients = list(self.settings.account_counts)
        for index in range(process_count):
            self.loads.append(LoadProcess(self.directory, clients[index::process_count], workload))
            await self.loads[-1].start()
        await self.wait_for_commits(1)

    async def start_standbys(self, workload: Workload) -> None:
        """Start one process with a second client of every bank."""
        workload = msgspec.structs.replace(workload, is_standby=True)
        self.loads.append(LoadProcess(self.directory, [*self.settings.account_counts], workload))
        await self.loads[-1].start()

    async def recover_replicas(self) -> None:
        """Heal the network, start the processes, and wait until all replicas are ready."""
        self.network.unblock_links()
        await self.start_processes()
        for replica in self.replicas:
            await self.wait_until_ready(replica)

    async def start_processes(self) -> None:
        """Start every killed process and resume every paused one."""
        for process in (*self.replicas, *self.loads):
            process.send_signal(signal.SIGCONT)
            if not process.is_running and not process.has_failed:
                await process.kill()
                await process.start()

    def assert_no_process_failed(self) -> None:
        for process in (*self.machines.values(), *self.loads):
            assert not process.has_failed, process.log_path.read_text()[-3000:]

    async def wait_until(self, description: str, condition):
        """Like `observer.wait_until`, but fail at once if a process exits by itself."""

        def evaluate_condition():
            self.assert_no_process_failed()
            return condition()

        return await wait_until(description, evaluate_condition)

    async def wait_until_ready(self, replica: Replica) -> None:
        await self.wait_until(
            f"{replica.name} is ready", lambda: self.observer.try_request(replica.name, "/readyz")
        )

    async def wait_for_commits(self, count: int = 2) -> None:
        """Wait for `count` rounds after a version that is the latest during this call."""
        self.observer.latest_version = -1
        await self.wait_until("a replica answers", lambda: self.observer.latest_version >= 0)
        version = self.observer.latest_version
        await self.wait_until(
            f"{count} rounds commit after version {version}",
            lambda: self.observer.count_commits(version) >= count,
        )

    async def wait_for_contributions(self) -> None:
        """Wait until every enrolled bank has an update in a later version than the latest."""
        name = self.addresses[0].name
        version = await self.observer.read_latest_version(name)

        async def have_all_contributed() -> bool:
            clients = (await self.observer.read_json(name, "/v1/status"))["clients"]
            return all(each["revoked"] or (each["last_version"] or 0) > version for each in clients)

        await self.wait_until("every bank contributes", have_all_contributed)

    @contextlib.contextmanager
    def expect_outage(self) -> Iterator[None]:
        """Record that nothing may be accepted or confirmed as the latest during the block."""
        start = time.monotonic()
        yield
        self.history.write_event(Outage(start, time.monotonic()))

    async def stop_load(self) -> None:
        for load in self.loads:
            assert not load.has_failed, load.log_path.read_text()[-3000:]
            await load.kill()

    async def check_promises(self) -> list[Violation]:
        """Stop the load, read every version from every running replica, and check the history."""
        await self.stop_load()
        if self.machines:  # The disks of remote replicas cannot be read.
            start, directories = time.monotonic(), [each.data_directory for each in self.replicas]
            digests = await asyncio.to_thread(lambda: [*map(list_stored_digests, directories)])
            self.history.write_event(StoredFiles(start, digests))
        killed = [replica.name for replica in self.replicas if not replica.is_running]
        await self.observer.read_all_versions(
            [a.name for a in self.addresses if a.name not in killed]
        )
        await self.stop()
        self.record = await asyncio.to_thread(Record, self.directory / "history")
        return await asyncio.to_thread(check_history, self.record)

    async def stop(self) -> None:
        await self.resources.aclose()
        for process in (*self.loads, *self.machines.values()):
            await process.kill()
        await self.network.close()

    async def _proxy_https(self, source: ReplicaAddress, target: ReplicaAddress) -> None:
        port = await self.network.add_proxy(
            target.name, target.peer_endpoint, lambda _: source.name
        )
        (self.directory / "proxy-ports").mkdir(exist_ok=True)
        (self.directory / "proxy-ports" / f"{source.port}-{target.port}").write_text(str(port))

    async def _proxy_etcd(self, address: ReplicaAddress, etcd_binary: Path) -> Path:
        """Put a proxy on the advertised peer port; return an etcd that listens behind it."""
        (hidden,) = allocate_local_addresses(1)
        find_source = functools.partial(self._find_etcd_source, (address.host, address.peer_port))
        await self.network.add_proxy(
            address.name, (hidden.host, hidden.peer_port), find_source, address.peer_port
        )
        script = self.directory / f"etcd-{address.port}"
        flag = f"--listen-peer-urls={hidden.peer_url}"
        script.write_text(f'#!/bin/sh\nexec {shlex.quote(str(etcd_binary))} "$@" {flag}\n')
        script.chmod(0o700)
        return script

    def _find_etcd_source(self, target: Address, source: Address) -> str | None:
        members = {
            child: r.name for r in self.machines.values() for child in r.list_children("etcd")
        }
        return find_socket_owner(source, target, members)


@contextlib.asynccontextmanager
async def observe_cluster(directory: Path, settings: ClusterSettings) -> AsyncIterator[Cluster]:
    """Yield the cluster in `directory` with its observer running. No process outlives the block."""
    cluster = Cluster(directory, settings)
    observation = asyncio.create_task(cluster.observer.run())
    cluster.resources.push_async_callback(cluster.observer.aclose)
    cluster.resources.push_async_callback(asyncio.wait, [observation])
    cluster.resources.callback(observation.cancel)
    try:
        yield cluster
    finally:
        await cluster.stop()
        cluster.history.close()


@contextlib.asynccontextmanager
async def run_cluster(directory: Path, settings: ClusterSettings) -> AsyncIterator[Cluster]:
    """Yield a new, ready cluster on this machine, without load."""
    write_consortium(directory, settings, allocate_local_addresses(settings.replica_count))
    async with observe_cluster(directory, settings) as cluster:
        await cluster.start_replicas()
        yield cluster
    # etcd preallocates over 100 MB per member. After a failure the disks stay, for inspection.
    shutil.rmtree(directory / "data")
