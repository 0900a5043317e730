"""A long history on the replicas' disks.

A full-size version has the raw and the packed size of a real one of 400 banks. Its detector state
is filler that stands for the manifest too. Older versions are about 3 KB, to save time and disk.
"""

import os
import shutil
from collections.abc import Iterator
from itertools import islice
from pathlib import Path

import numpy as np

from benchmarks.replicas import set_restored_header, write_blobs, write_pack
from fedspectra.coordinator.config import read_genesis
from fedspectra.coordinator.pipeline.publication import (
    Publication,
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.coordinator.storage.packing import (
    MAX_PACK_VERSION_COUNT,
    UNPACKED_VERSION_COUNT,
)
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import encode_tensors
from fedspectra.weighting import create_initial_state

PARAMETER_COUNT = 25_750
_FILLER_BYTES = 1_500_000
_CHANGED_FILLER_BYTES = 24_000


def generate_versions(policy: Policy, count: int, full_size_count: int) -> Iterator[Publication]:
    """Yield a chain of `count` versions, of which the last `full_size_count` have full size."""
    seal = Seal(account_counts={}, accepted_baselines=(), revoked_clients=())
    generator, head = np.random.default_rng(0), None
    template = np.resize(generator.integers(32, 127, 2000, np.uint8), _FILLER_BYTES)
    for version in range(count):
        parameter_count, state = 16, create_initial_state()
        if version >= count - full_size_count:
            parameter_count, filler = PARAMETER_COUNT, template.copy()
            offsets = generator.integers(_FILLER_BYTES, size=_CHANGED_FILLER_BYTES)
            filler[offsets] = generator.integers(48, 58, len(offsets))
            state = filler.tobytes() if version < count - 1 else state
        model, momentum = generator.standard_normal((2, parameter_count), np.float32)
        content = VersionContent(
            version=version,
            round=version,
            origin="training",
            policy=policy,
            model=encode_tensors({"weight": model}),
            optimizer_state=encode_tensors({"weight": momentum}),
            detector_state=state,
            seal=seal,
        )
        yield (publication := create_publication(content, head))
        head = Head(header=publication.header, header_digest=publication.header_digest)


def write_history(kits: list[Path], version_count: int, full_size_count: int) -> int:
    """Make the replicas start as a restore of that history. Return the bytes of its packs."""
    versions = generate_versions(read_genesis(kits[0]).policy, version_count, full_size_count)
    packed_bytes = 0
    for _ in range((version_count - UNPACKED_VERSION_COUNT) // MAX_PACK_VERSION_COUNT):
        publications = list(islice(versions, MAX_PACK_VERSION_COUNT))
        headers = {each.header_digest: each.header for each in publications}
        blobs = {digest: blob for each in publications for digest, blob in each.blobs.items()}
        packed_bytes += write_pack(kits[0], headers, blobs)
    for publication in versions:
        write_blobs(kits[0], publication.blobs)
    for kit in kits:
        set_restored_header(kit, publication.header_digest)
    for kit in kits[1:]:
        shutil.copytree(kits[0] / "data", kit / "data", copy_function=os.link)
    return packed_bytes
