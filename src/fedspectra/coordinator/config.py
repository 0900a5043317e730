"""What a replica reads from its start-up kit."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from yarl import URL

from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.listening import (
    Endpoint,
    find_peer_interface,
    get_public_interface,
    is_loopback,
)
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.kit import Enrollment, ReplicaAddress, read_kit, read_kit_file
from fedspectra.protocol.policy import Policy
from fedspectra.transport import ConnectionPool

GENESIS_FILE = "genesis.json"


class Genesis(Message, frozen=True, kw_only=True):
    """Version 0 and the first enrollments. A replica uses it only if etcd has no version yet."""

    format_version: Literal[2] = 2
    policy: Policy
    model: bytes
    enrollments: dict[ClientId, Enrollment]
    restored_header_digest: Digest | None = None
    """After a restore: the header that the first new version has as its parent."""
    version_floor: int = 0
    """After a restore: the first new version is this plus 1."""


@dataclass(frozen=True, kw_only=True)
class ReplicaConfig:
    """The identity, peers and directories of one replica."""

    kit_directory: Path
    data_directory: Path
    etcd_binary: Path
    name: str
    replicas: tuple[ReplicaAddress, ...]
    listen_address: Endpoint | None = None
    etcd_listen_address: Endpoint | None = None
    webhook_url: URL | None = None

    @property
    def address(self) -> ReplicaAddress:
        return next(replica for replica in self.replicas if replica.name == self.name)

    @property
    def peers(self) -> tuple[ReplicaAddress, ...]:
        return tuple(replica for replica in self.replicas if replica.name != self.name)

    @property
    def majority(self) -> int:
        return len(self.replicas) // 2 + 1

    def get_listen_address(self) -> Endpoint:
        """Return the address that the HTTPS server binds, for banks and peers alike."""
        host, port = self.address.peer_endpoint
        return self.listen_address or Endpoint(get_public_interface(host), port)

    def find_etcd_listen_address(self) -> Endpoint:
        """Return the address that etcd binds: by default, only the interface to the peers."""
        return self.etcd_listen_address or Endpoint(
            find_peer_interface(
                self.address.peer_endpoint[0], (peer.peer_endpoint[0] for peer in self.peers)
            ),
            self.address.peer_port,
        )

    def create_peer_pools(self) -> dict[str, ConnectionPool]:
        """Return a connection pool for each other replica, by name. Peers use no proxy."""
        context = create_client_context(self.kit_directory)
        return {peer.name: ConnectionPool(*peer.peer_endpoint, context) for peer in self.peers}


def load_replica_config(
    kit_directory: Path, data_directory: Path | None = None, etcd_binary: Path | None = None
) -> ReplicaConfig:
    """Return the configuration of the replica whose kit is `kit_directory`.

    `data_directory` defaults to `data` inside the kit. The production minimum of the etcd version
    applies unless every replica is on loopback.
    """
    kit = read_kit(kit_directory, "replica")
    is_local = all(is_loopback(replica.host) for replica in kit.replicas)
    return ReplicaConfig(
        kit_directory=kit_directory.absolute(),
        data_directory=(data_directory or kit_directory / "data").absolute(),
        etcd_binary=find_etcd_binary(etcd_binary, allow_install=False, is_local=is_local),
        name=kit.name,
        replicas=kit.replicas,
    )


def read_genesis(kit_directory: Path) -> Genesis:
    """Return the genesis record in a replica's kit."""
    return read_kit_file(kit_directory / GENESIS_FILE, Genesis)
