"""Replicas with real sockets, disks and etcd members, in the test's own event loop."""

import asyncio
import contextlib

import msgspec
import numpy as np
import psutil

from fedspectra.coordinator.config import load_replica_config
from fedspectra.coordinator.consortium import allocate_local_addresses, create_consortium
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.server import serve_https
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol import wire
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.model import ModelSpec, TrainingSpec, ValidationMetrics
from fedspectra.protocol.policy import Policy, RoundPolicy, WeightingPolicy
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.status import ClusterStatus
from fedspectra.protocol.update import Update
from fedspectra.protocol.wire import Receipt, decode_message
from fedspectra.transport import ConnectionPool, Transport
from tests.support.polling import TIMEOUT, wait_until

INITIAL_PARAMETERS = {"bias": np.zeros(3, np.float32), "weight": np.zeros((4, 5), np.float32)}
TRAINING = TrainingSpec(server_learning_rate=1.0, server_momentum=0.0)


def create_update(value=1.0, graph_version="graph-1"):
    return Update(
        graph_version=graph_version,
        delta={name: np.full_like(tensor, value) for name, tensor in INITIAL_PARAMETERS.items()},
        report=ScoreReport(
            graph_version="graph-1",
            snapshot=1,
            snapshot_id="graph-1",
            scores={"degree_laplacian": 1.0},
        ),
        validation=ValidationMetrics(),
    )


def encode_update(client_id, base_version, update=None):
    return wire.encode_update(client_id, base_version, update or create_update())


class Cluster:
    def __init__(
        self,
        directory,
        banks,
        replica_count,
        round_options,
        parameters=INITIAL_PARAMETERS,
        policy=None,
    ):
        self.directory = directory
        self.addresses = allocate_local_addresses(replica_count)
        self.replicas = {}
        self.tasks = {}
        self._transports = {}
        rounds = RoundPolicy(**{"round_interval": 0.0, "min_contributors": 1, **round_options})
        policy = policy or Policy(
            model=ModelSpec(feature_names=("x",)),
            training=TRAINING,
            rounds=rounds,
            weighting=WeightingPolicy(max_size_share=1.0),
        )
        create_consortium(directory, policy, parameters, self.addresses, banks)

    def get_kit_directory(self, name):
        return self.directory / name if name == "operator" else self.directory / "banks" / name

    def get_data_directory(self, index):
        return self.directory / "data" / str(index)

    def load_config(self, index):
        kit_directory = self.directory / "replicas" / self.addresses[index].name
        return load_replica_config(kit_directory, self.get_data_directory(index))

    async def start_replicas(self, *indices):
        for index in indices:
            replica = Replica(self.load_config(index))
            self.replicas[index], self.tasks[index] = (
                replica,
                asyncio.create_task(serve_https(replica)),
            )
        await wait_until(lambda: all(self._is_ready(index) for index in indices))

    async def stop_replicas(self, *indices):
        for index in indices:
            del self.replicas[index]
            (task := self.tasks.pop(index)).cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def close(self):
        for transport in self._transports.values():
            await transport.close()
        await self.stop_replicas(*self.tasks)
        # A client that was closing gracefully keeps its socket until it reads the server's FIN.
        ports = {address.port for address in self.addresses}
        for _ in range(20):
            connections = psutil.Process().net_connections("tcp4")
            if not any(each.raddr and each.raddr.port in ports for each in connections):
                break
            await asyncio.sleep(0.01)

    async def request(self, name, method, path, body=b"", headers=None, timeout=TIMEOUT):
        if name not in self._transports:
            self._transports[name] = Transport(self.get_kit_directory(name))
        return await self._transports[name].request(method, path, body, timeout, headers)

    async def request_replica(self, index, name, method, path, body=b""):
        address = self.addresses[index]
        context = create_client_context(self.get_kit_directory(name))
        async with ConnectionPool(address.host, address.port, context) as pool:
            return await pool.send_request(method, path, [body], inactivity_timeout=TIMEOUT)

    async def revoke(self, client_id):
        await next(iter(self.replicas.values())).metadata.change_enrollment(
            client_id, lambda enrollment: msgspec.structs.replace(enrollment, revoked=True)
        )

    async def submit(self, client_id, base_version, update=None):
        body = encode_update(client_id, base_version, update)
        response = await self.request(client_id, "POST", "/v1/updates", body)
        return decode_message(response.body, Receipt)

    async def run_round(self, base_version, *client_ids):
        await asyncio.gather(*(self.submit(client_id, base_version) for client_id in client_ids))
        return await self.wait_for_manifest(base_version + 1)

    async def wait_for_manifest(self, version):
        await self.request("operator", "GET", f"/v1/versions/next/header?after={version - 1}")
        response = await self.request("operator", "GET", f"/v1/versions/{version}/manifest")
        return decode_message(response.body, Manifest)

    async def get_status(self):
        await asyncio.gather(*(replica.synchronize() for replica in self.replicas.values()))
        response = await self.request("operator", "GET", "/v1/status")
        return decode_message(response.body, ClusterStatus)

    def _is_ready(self, index):
        if self.tasks[index].done():
            self.tasks[index].result()
        return self.replicas[index].is_ready


@contextlib.asynccontextmanager
async def run_cluster(directory, banks, replica_count=1, **round_options):
    cluster = Cluster(directory, banks, replica_count, round_options)
    try:
        await cluster.start_replicas(*range(replica_count))
        yield cluster
    finally:
        await cluster.close()
