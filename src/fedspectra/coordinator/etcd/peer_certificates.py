"""The certificates with which etcd members authenticate each other."""

from collections.abc import Mapping
from pathlib import Path

from fedspectra.pki import layout
from fedspectra.pki.keys import read_private_key
from fedspectra.pki.pinning import create_pinned_anchors, create_pinned_certificate
from fedspectra.protocol.kit import ReplicaAddress


def prepare_peer_certificates(
    kit_directory: Path,
    address: ReplicaAddress,
    replica_keys: Mapping[str, bytes],
    output_directory: Path,
) -> tuple[Path, Path]:
    """Return the paths of the certificate and of the trust anchors of the member at `address`.

    They are the kit's, unless `replica_keys` lists the only PEM public keys to accept.
    """
    if not replica_keys:
        return kit_directory / layout.CERTIFICATE, kit_directory / layout.AUTHORITY_CERTIFICATE
    key = read_private_key(kit_directory / layout.PRIVATE_KEY)
    certificate_path, anchors_path = output_directory / "peer.pem", output_directory / "peers.pem"
    certificate_path.write_bytes(
        create_pinned_certificate(key, address.name, [address.peer_endpoint[0]])
    )
    anchors_path.write_bytes(create_pinned_anchors(key, replica_keys.values()))
    return certificate_path, anchors_path
