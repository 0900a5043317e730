"""A replica's data directory with a long history.

Every version has its own header. The manifests repeat with a period of 53 versions, because a
year of distinct ones is over 40 GB. Only the first pack holds them, and a page still decompresses
and verifies each one that it samples.
"""

from pathlib import Path

import msgspec
import numpy as np

from benchmarks.replicas import set_restored_header, write_blobs, write_pack
from fedspectra.coordinator.config import read_genesis
from fedspectra.coordinator.incidents.log import IncidentIndex
from fedspectra.coordinator.pipeline.publication import (
    VersionContent,
    create_publication,
    encode_contributors,
)
from fedspectra.coordinator.rounds.records import Seal
from fedspectra.coordinator.storage.packing import MAX_PACK_VERSION_COUNT
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.wire import format_update_id
from fedspectra.weighting import create_initial_state, weigh_round

_WEIGHED_ROUND_COUNT = 4
_MANIFEST_COUNT = 53


def write_history(
    kit_directory: Path, reports: dict[str, list[ScoreReport]], version_count: int
) -> int:
    """Make the replica start as a restore of `version_count` versions; return a manifest's size."""
    genesis = read_genesis(kit_directory)
    account_counts = {name: each.account_count for name, each in genesis.enrollments.items()}
    seal = Seal(account_counts=account_counts, accepted_baselines=(), revoked_clients=())
    rng, state, headers = np.random.default_rng(0), create_initial_state(), []
    blobs: dict[str, bytes] = {}
    for version in range(min(_MANIFEST_COUNT, version_count)):
        if version < _WEIGHED_ROUND_COUNT:
            contributions = [
                _create_contribution(name, account_counts[name], version, each[version], rng)
                for name, each in reports.items()
            ]
            weights = weigh_round(contributions, state, genesis.policy, version)
            state, contributors = weights.state, encode_contributors(weights.contributors)
        content = VersionContent(
            version=version + 1,
            round=version + 1,
            origin="training",
            policy=genesis.policy,
            model=genesis.model,
            detector_state=state,
            seal=seal,
            contributors=contributors,
        )
        publication = create_publication(content, None)
        blobs |= publication.blobs
        headers.append(publication.header)

    parent_digest, chain = None, {}
    for version in range(version_count + 1):
        header = msgspec.structs.replace(
            headers[version % len(headers)],
            version=version,
            round=version,
            parent_header_digest=parent_digest,
        )
        blob = msgspec.json.encode(header)
        parent_digest = compute_digest(blob)
        chain[parent_digest], blobs[parent_digest] = header, blob
        if len(chain) == MAX_PACK_VERSION_COUNT:
            write_pack(kit_directory, chain, blobs)
            chain, blobs = {}, {}
    write_blobs(kit_directory, blobs)
    index = IncidentIndex(
        version=version_count,
        header_digest=parent_digest,
        last_versions=dict.fromkeys(reports, version_count),
    )
    (kit_directory / "data" / "incidents").write_bytes(index.encode())
    set_restored_header(kit_directory, parent_digest)
    return len(publication.blobs[publication.header.manifest_digest])


def _create_contribution(
    name: str, account_count: int, version: int, report: ScoreReport, rng: np.random.Generator
) -> Contribution:
    return Contribution(
        **msgspec.structs.asdict(report),
        client_id=name,
        update_id=format_update_id(name, version),
        update_digest=rng.bytes(32).hex(),
        base_version=version,
        account_count=account_count,
        update_norm=1.0,
        validation=ValidationMetrics(auprc=rng.uniform(0.3, 0.5), loss=rng.uniform(0.1, 0.2)),
    )
