"""Creation of a consortium: its authority and the first start-up kits."""

import contextlib
import random
import socket
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec

from fedspectra.coordinator.config import GENESIS_FILE, Genesis
from fedspectra.pki import layout
from fedspectra.pki.authority import Authority, encode_certificate
from fedspectra.pki.keys import compute_key_digest, create_private_key, encode_private_key
from fedspectra.pki.signing import create_signing_keys
from fedspectra.protocol.addresses import validate_addresses
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import (
    KIT_FILE,
    Enrollment,
    Kit,
    ReplicaAddress,
    encode_kit,
    list_public_addresses,
    validate_name,
)
from fedspectra.protocol.policy import Policy, validate_policy
from fedspectra.protocol.tensors import TensorLayout, Tensors, encode_tensors
from fedspectra.system.files import create_directory, write_atomically

REPLICA_COUNTS = (1, 3, 5)
# Below Linux's ephemeral range, so no outgoing connection takes a restarting replica's port.
LOCAL_PORTS = range(10_000, 32_768)


def create_consortium(
    directory: Path,
    policy: Policy,
    initial_parameters: Tensors,
    replica_addresses: Sequence[ReplicaAddress],
    banks: Mapping[ClientId, int] = {},
) -> None:
    """Write the kits `operator/`, `replicas/<name>/` and `banks/<id>/` under `directory`.

    `banks` maps an id to its account count. Those banks are enrolled in version 0, with keys that
    are generated here, which suits a local cluster only.
    """
    replicas = tuple(replica_addresses)
    if len(replicas) not in REPLICA_COUNTS:
        raise ConfigurationError(
            f"{len(replicas)} replicas were given. Use 3 or 5, or 1 without fault tolerance."
        )
    validate_addresses(replicas)
    validate_policy(policy)
    public_addresses = list_public_addresses(replicas)
    for client_id in banks:
        validate_name(client_id)
    for name in ("operator", "replicas", "banks"):
        if (directory / name).exists():
            raise ConfigurationError(
                f"{directory / name} exists and may hold another consortium's keys. "
                "Pass a new directory."
            )
    model = encode_tensors(initial_parameters)
    TensorLayout.from_model(model)  # Refuses a model that the replicas would refuse.
    authority = Authority.create()
    signing_key, verification_key = create_signing_keys()

    def write_kit(
        path: Path, kit: Kit, extra_files: Mapping[str, bytes], hosts: Sequence[str] = ()
    ) -> Digest:
        key = create_private_key()
        certificate = authority.issue_certificate(key.public_key(), kit.role, kit.name, hosts)
        files = {
            KIT_FILE: encode_kit(kit),
            layout.AUTHORITY_CERTIFICATE: encode_certificate(authority.certificate),
            layout.VERIFICATION_KEY: verification_key,
            layout.CERTIFICATE: encode_certificate(certificate),
            layout.PRIVATE_KEY: encode_private_key(key),
            **extra_files,
        }
        create_directory(path, 0o700)
        for file_name, content in files.items():
            if kit.role == "bank":  # Throwaway kits, and too many to sync.
                (path / file_name).write_bytes(content)
            else:
                write_atomically(path / file_name, content)
        return compute_key_digest(key.public_key())

    write_kit(
        directory / "operator",
        Kit(role="operator", name="operator", replicas=public_addresses),
        {layout.AUTHORITY_KEY: encode_private_key(authority.key)},
    )
    enrollments = {}
    for client_id, account_count in banks.items():
        kit = Kit(role="bank", name=client_id, replicas=public_addresses)
        key_digest = write_kit(directory / "banks" / client_id, kit, {})
        enrollments[client_id] = Enrollment(account_count, key_digest)
    genesis = Genesis(policy=policy, model=model, enrollments=enrollments)
    for replica in replicas:
        write_kit(
            directory / "replicas" / replica.name,
            Kit(role="replica", name=replica.name, replicas=replicas),
            {layout.SIGNING_KEY: signing_key, GENESIS_FILE: msgspec.json.encode(genesis)},
            (replica.host, replica.peer_endpoint[0]),
        )


def allocate_local_addresses(replica_count: int) -> tuple[ReplicaAddress, ...]:
    """Return addresses `replica-1`, `replica-2`, ... on ports that are free now.

    They share a random host in 127.0.0.0/8, so that a second local cluster cannot take a port
    while its replica is down.
    """
    generator = random.SystemRandom()  # Processes with equal seeds must not draw equal addresses.
    host = ".".join(["127", *(str(generator.randint(1, 254)) for _ in range(3))])
    ports: list[int] = []
    for port in generator.sample(LOCAL_PORTS, 200):
        with contextlib.suppress(OSError), socket.socket() as probe:
            probe.bind(("", port))
            ports.append(port)
    return tuple(
        ReplicaAddress(f"replica-{index + 1}", host, ports.pop(), ports.pop())
        for index in range(replica_count)
    )
