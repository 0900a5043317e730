"""What a replica reads from its start-up kit."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from operator import attrgetter
from pathlib import Path
from typing import Literal

from yarl import URL

from fedspectra.coordinator.etcd.binary import (
    Version,
    check_release_line,
    find_etcd_binary,
    read_etcd_version,
)
from fedspectra.coordinator.http.listener import PEER_PROTOCOL
from fedspectra.coordinator.listening import (
    Endpoint,
    find_peer_interface,
    get_public_interface,
)
from fedspectra.coordinator.markers import check_consortium_marker
from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.pki import layout
from fedspectra.pki.authority import read_certificate
from fedspectra.pki.identity import get_identity
from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.addresses import is_loopback
from fedspectra.protocol.base import ClientId, Digest, Message
from fedspectra.protocol.kit import Enrollment, ReplicaAddress, read_kit, read_kit_file
from fedspectra.protocol.policy import Policy
from fedspectra.transport import ConnectionPool
from fedspectra.transport.configuration import ConfigurationStore

GENESIS_FILE = "genesis.json"
_PEER_CONNECTION_COUNT = 10
"""For the segments that share the window, and for the files of a version."""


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
    etcd_version: Version
    address: ReplicaAddress
    """This replica's entry in its own kit."""
    configuration: ConfigurationStore
    listen_address: Endpoint | None = None
    etcd_listen_address: Endpoint | None = None
    probe_address: Endpoint | None = None
    webhook_url: URL | None = None
    demotion_timeout: float = 60.0
    """The seconds for which a peer must be silent to lose its vote."""
    get_endpoint: Callable[[ReplicaAddress], tuple[str, int]] = attrgetter("peer_endpoint")
    """Returns the host and port through which this replica reaches a peer's HTTPS server."""

    @property
    def name(self) -> str:
        return self.address.name

    @property
    def replicas(self) -> tuple[ReplicaAddress, ...]:
        return self.configuration.current.replicas

    @property
    def peers(self) -> tuple[ReplicaAddress, ...]:
        return tuple(replica for replica in self.replicas if replica.name != self.name)

    @property
    def majority(self) -> int:
        return len(self.replicas) // 2 + 1

    def read_key_digest(self) -> Digest:
        """Return the digest of the key in the kit's certificate."""
        return get_identity(read_certificate(self.kit_directory / layout.CERTIFICATE)).key_digest

    def describe_exclusion(self) -> str | None:
        """Return why the configuration keeps this process from serving, or None if it does not."""
        if self.address not in self.replicas:
            return (
                f"{self.name} at {self.address.url} is not a replica in configuration "
                f"{self.configuration.current.sequence}: it was removed or moved, or the "
                "operator's command has not added it yet"
            )
        if self.configuration.current.leaving_name == self.name:
            return f"{self.name} is leaving {self.address.url}"
        return None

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

    def create_peer_pools(
        self, peers: Sequence[ReplicaAddress] = (), *, allows_new_keys: bool = False
    ) -> PeerPools:
        """Return a pool for each of `peers`, by default the other replicas. They use no proxy.

        With `allows_new_keys`, they also accept a key that the configuration does not list yet.
        """
        store = self.configuration
        context = create_client_context(
            self.kit_directory,
            store.get_revoked_digests if allows_new_keys else store.get_refused_server_digests,
        )
        context.set_alpn_protocols([PEER_PROTOCOL, "http/1.1"])
        return PeerPools(
            lambda: peers or self.peers,
            lambda peer: ConnectionPool(
                *self.get_endpoint(peer), context, max_kept_count=_PEER_CONNECTION_COUNT
            ),
        )


def load_replica_config(
    kit_directory: Path, data_directory: Path | None = None, etcd_binary: Path | None = None
) -> ReplicaConfig:
    """Return the configuration of the replica whose kit is `kit_directory`.

    `data_directory` defaults to `data` inside the kit. The production minimum of the etcd version
    applies unless every replica is on loopback.
    """
    kit = read_kit(kit_directory, "replica")
    is_local = all(is_loopback(replica.host) for replica in kit.replicas)
    data_directory = (data_directory or kit_directory / "data").absolute()
    check_consortium_marker(kit_directory, data_directory)
    configuration = ConfigurationStore(kit_directory.absolute(), data_directory)
    etcd_binary = find_etcd_binary(etcd_binary, allow_install=False, is_local=is_local)
    check_release_line(etcd_binary, data_directory / "etcd")
    return ReplicaConfig(
        kit_directory=kit_directory.absolute(),
        data_directory=data_directory,
        etcd_binary=etcd_binary,
        etcd_version=read_etcd_version(etcd_binary),
        address=next(replica for replica in kit.replicas if replica.name == kit.name),
        configuration=configuration,
    )


def read_genesis(kit_directory: Path) -> Genesis:
    """Return the genesis record in a replica's kit."""
    return read_kit_file(kit_directory / GENESIS_FILE, Genesis)
