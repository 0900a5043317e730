"""The first version of an empty etcd cluster: the initial one, or a restore."""

import contextlib
from collections.abc import Mapping
from pathlib import Path

from fedspectra.coordinator.config import Genesis, read_genesis
from fedspectra.coordinator.pipeline.publication import (
    Publication,
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.restore.publication import continue_restored_head
from fedspectra.coordinator.restore.record import RestoredGenesis
from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.pki import layout
from fedspectra.protocol.base import ClientId, compute_digest
from fedspectra.protocol.errors import ConfigurationError, StorageError, UnavailableError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.policy import list_policy_changes
from fedspectra.protocol.tensors import TensorLayout
from fedspectra.protocol.wire import VersionHeader, decode_message
from fedspectra.weighting import create_initial_state


async def initialize_cluster(
    genesis: Genesis, metadata: MetadataStore, store: ReplicatedStore
) -> None:
    """Try to publish the first version of an empty etcd cluster. Every replica may try."""
    guard = metadata.create_initialization_guard()
    publication = await _create_first_version(genesis, store)
    await store.store_blobs(publication.blobs)
    head = Head(
        header=publication.header,
        header_digest=publication.header_digest,
        baseline_acceptance_counts={
            client_id: enrollment.baseline_acceptance_count
            for client_id, enrollment in genesis.enrollments.items()
            if enrollment.baseline_acceptance_count
        },
    )
    if isinstance(genesis, RestoredGenesis):
        seal = create_empty_seal(genesis.enrollments)
        head = await continue_restored_head(head, genesis.record, seal, store)
    await metadata.initialize(guard, head, genesis.enrollments)


async def check_genesis(kit_directory: Path, chain: VersionChain, store: ReplicatedStore) -> None:
    """Raise `ConfigurationError` if the kit's genesis record differs from version 0."""
    genesis, changes = read_genesis(kit_directory), []
    if genesis.restored_header_digest or chain.find_header_digest(0) is None:
        return  # The record does not describe version 0, or that version is lost.
    # An unreadable version 0 must not keep the replica from starting.
    with contextlib.suppress(StorageError, UnavailableError):
        header = await chain.read_header(0)
        manifest = decode_message(await store.read_blob(header.manifest_digest), Manifest)
        changes = list_policy_changes(manifest.policy, genesis.policy)
        if compute_digest(genesis.model) != header.model_digest:
            changes.append("the initial model")
        account_counts = create_empty_seal(genesis.enrollments).account_counts
        if sum(account_counts.values()) != manifest.enrolled_account_count:
            changes.append("the enrollments")
    if changes:
        raise ConfigurationError(
            f"{kit_directory / layout.GENESIS} was edited, which cannot change a running "
            f"consortium: {', '.join(changes)}. Undo the edit, and use `fedspectra set-policy` "
            "or `fedspectra enroll`."
        )


async def _create_first_version(genesis: Genesis, store: ReplicatedStore) -> Publication:
    seal = create_empty_seal(genesis.enrollments)
    if (digest := genesis.restored_header_digest) is None:
        TensorLayout.from_model(genesis.model)
        content = VersionContent(
            version=0,
            round=0,
            origin="initial",
            policy=genesis.policy,
            model=genesis.model,
            detector_state=create_initial_state(),
            lineage=Lineage(),
            seal=seal,
        )
        return create_publication(content, None)
    parent = decode_message(await store.read_blob(digest), VersionHeader)
    version = max(genesis.version_floor, parent.version) + 1
    optimizer_digest = parent.optimizer_state_digest
    content = VersionContent(
        version=version,
        round=version,
        origin="restore",
        begins_cluster=True,
        new_bridges=genesis.record.bridges if isinstance(genesis, RestoredGenesis) else None,
        policy=decode_message(await store.read_blob(parent.manifest_digest), Manifest).policy,
        model=await store.read_blob(parent.model_digest),
        detector_state=await store.read_blob(parent.detector_state_digest),
        optimizer_state=await store.read_blob(optimizer_digest) if optimizer_digest else None,
        lineage=parent.lineage and parent.lineage.add_restore(parent.version, version),
        seal=seal,
    )
    return create_publication(content, Head(header=parent, header_digest=digest))


def create_empty_seal(enrollments: Mapping[ClientId, Enrollment]) -> Seal:
    """Return the seal of a version without contributors."""
    account_counts = {
        client_id: enrollment.account_count
        for client_id, enrollment in enrollments.items()
        if enrollment.is_active
    }
    suspended_clients = (
        key for key, each in enrollments.items() if each.suspended and not each.revoked
    )
    return Seal(
        account_counts=account_counts,
        accepted_baselines=(),
        revoked_clients=(),
        suspended_clients=tuple(sorted(suspended_clients)),
    )
