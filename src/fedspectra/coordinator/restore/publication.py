"""The head with which a restored cluster continues."""

import msgspec

from fedspectra.coordinator.pipeline.publication import (
    Publication,
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.restore.record import RestoreRecord
from fedspectra.coordinator.rounds.records import Head, Seal
from fedspectra.coordinator.storage.checkpoint import Amendment
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.protocol.manifest import Manifest
from fedspectra.protocol.wire import decode_message


async def continue_restored_head(
    head: Head, record: RestoreRecord, seal: Seal, store: ReplicatedStore
) -> Head:
    """Return `head`, which publishes the restored version, with the rest of `record`.

    Each amendment becomes one more version, whose blobs are then durable on a majority.
    """
    if point := record.point:
        head = msgspec.structs.replace(head, pending_revocations=point.pending_revocations)
        if (counts := point.applied_acceptance_counts) is not None:
            head = msgspec.structs.replace(head, baseline_acceptance_counts=counts)
    for amendment in record.amendments:
        publication = await _create_amended_version(head, amendment, seal, store)
        await store.store_blobs(publication.blobs)
        head = msgspec.structs.replace(
            head, header=publication.header, header_digest=publication.header_digest
        )
    # The restore has dropped the accepted updates for which a rollback to another model waited.
    manifest = decode_message(await store.read_blob(head.header.manifest_digest), Manifest)
    is_due = (proposal := manifest.policy.proposal) and proposal.rollback_version is not None
    return msgspec.structs.replace(head, is_switch_due=bool(is_due))


async def _create_amended_version(
    parent: Head, amendment: Amendment, seal: Seal, store: ReplicatedStore
) -> Publication:
    header = parent.header
    manifest = decode_message(await store.read_blob(header.manifest_digest), Manifest)
    # The momentum belongs to the model that a rollback replaces.
    optimizer_digest = None if amendment.model_digest else header.optimizer_state_digest
    # The `[model]` follows the parameters. The manifest of a later proposal is not restored.
    policy, model = amendment.policy or manifest.policy, amendment.model or manifest.policy.model
    if (policy.model, policy.proposal) != (model, manifest.policy.proposal):
        policy = msgspec.structs.replace(policy, model=model, proposal=msgspec.UNSET)
    lineage = header.lineage
    if amendment.model_digest:
        lineage = amendment.lineage and amendment.lineage.republish_as(header.version + 1)
    content = VersionContent(
        version=header.version + 1,
        round=header.round,
        origin="rollback",
        policy=policy,
        model=await store.read_blob(amendment.model_digest or header.model_digest),
        detector_state=await store.read_blob(header.detector_state_digest),
        optimizer_state=await store.read_blob(optimizer_digest) if optimizer_digest else None,
        lineage=lineage,
        seal=seal,
    )
    return create_publication(content, parent)
