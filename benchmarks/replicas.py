"""Set-up that the benchmarks with `fedspectra coordinator` processes share."""

import sys
from collections.abc import Mapping
from pathlib import Path

import msgspec

from fedspectra.coordinator.config import GENESIS_FILE, read_genesis
from fedspectra.coordinator.etcd.binary import find_etcd_binary


def create_replica_command(kit_directory: Path) -> list[str | Path]:
    """Return the command that runs a replica, whose data is in `kit_directory / "data"`."""
    command = [sys.executable, "-m", "fedspectra", "coordinator", kit_directory]
    return [*command, "--etcd-binary", find_etcd_binary(allow_install=True)]


def write_blobs(kit_directory: Path, blobs: Mapping[str, bytes]) -> None:
    """Add `blobs` to the replica's data without the fsyncs of its own store."""
    blob_directory = kit_directory / "data" / "blobs"
    blob_directory.mkdir(parents=True, exist_ok=True)
    for digest, blob in blobs.items():
        (blob_directory / digest).write_bytes(blob)


def set_restored_header(kit_directory: Path, header_digest: str) -> None:
    """Make the replica start as a restore of the chain that ends at `header_digest`."""
    genesis = read_genesis(kit_directory)
    genesis = msgspec.structs.replace(genesis, restored_header_digest=header_digest)
    (kit_directory / GENESIS_FILE).write_bytes(msgspec.json.encode(genesis))
