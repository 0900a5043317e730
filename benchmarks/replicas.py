"""Set-up that the benchmarks with `fedspectra coordinator` processes share."""

import sys
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

from fedspectra.coordinator.config import GENESIS_FILE, read_genesis
from fedspectra.coordinator.etcd.binary import find_etcd_binary
from fedspectra.coordinator.storage.packing import group_blobs
from fedspectra.protocol.pack_format import FRAME_BYTES, encode_frame, encode_pack
from fedspectra.protocol.wire import VersionHeader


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


def write_pack(
    kit_directory: Path, headers: dict[str, VersionHeader], blobs: Mapping[str, bytes]
) -> int:
    """Add a pack of `headers`, with those of their blobs that `blobs` has. Return its size."""
    frames: list[dict[str, bytes]] = []
    for digests in group_blobs(headers):
        frames.append({})
        for digest in filter(blobs.__contains__, digests):
            if sum(map(len, frames[-1].values())) >= FRAME_BYTES:
                frames.append({})
            frames[-1][digest] = blobs[digest]
    with ThreadPoolExecutor() as executor:
        content = encode_pack(headers, list(executor.map(encode_frame, filter(None, frames))))
    (directory := kit_directory / "data" / "packs").mkdir(parents=True, exist_ok=True)
    return (directory / next(reversed(headers))).write_bytes(content)


def set_restored_header(kit_directory: Path, header_digest: str) -> None:
    """Make the replica start as a restore of the chain that ends at `header_digest`."""
    genesis = read_genesis(kit_directory)
    genesis = msgspec.structs.replace(genesis, restored_header_digest=header_digest)
    (kit_directory / GENESIS_FILE).write_bytes(msgspec.json.encode(genesis))
