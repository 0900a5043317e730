"""Committing a version between two rounds, and the switch to a proposed model.

A switch needs an open round without accepted updates. Every record is written under the head that
its replica has seen, and none is while `RoundState.awaits_switch`. So the switch, which compares
the same head, cannot race with the round's first update.
"""

import logging
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import msgspec
from msgspec import UNSET, UnsetType

from fedspectra.coordinator.etcd.operations import Compare, Put
from fedspectra.coordinator.genesis import create_empty_seal
from fedspectra.coordinator.pipeline.clock import RoundClock
from fedspectra.coordinator.pipeline.publication import VersionContent, create_publication
from fedspectra.coordinator.rounds.sealing import can_seal
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.chain import LatestVersion, VersionChain
from fedspectra.coordinator.storage.lineages import read_lineage
from fedspectra.coordinator.storage.metadata import MetadataStore, StateView
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.manifest import Manifest, VersionOrigin
from fedspectra.protocol.model import ModelProposal
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.wire import RejectedError, decode_message

logger = logging.getLogger(__name__)


def is_switch_due(
    policy: Policy, state: RoundState, ready_proposals: Mapping[ClientId, int]
) -> bool:
    """Return whether `policy` proposes a rollback, or a model that enough banks are ready for.

    Those are enough if their updates in `state` alone could seal the round.
    """
    if not (proposal := policy.proposal):
        return False
    updates = {
        client_id: update
        for client_id, update in state.updates.items()
        if ready_proposals.get(client_id) == proposal.version
    }
    return proposal.rollback_version is not None or can_seal(
        replace(state, updates=updates), policy.rounds
    )


@dataclass(frozen=True)
class Amender:
    """Publishes the versions that have no contributors."""

    metadata: MetadataStore
    store: ReplicatedStore
    chain: VersionChain
    clock: RoundClock

    async def commit_amendment(
        self,
        basis: StateView,
        parent: LatestVersion,
        policy: Policy,
        model: bytes | None,
        lineage: Lineage,
        origin: VersionOrigin = "rollback",
        initialization: Initialization | UnsetType = UNSET,
        audit_entries: Sequence[Put] = (),
        conditions: Sequence[Compare] = (),
    ) -> bool:
        """Return whether `policy` and `model`, by default the parent's, are the next version.

        It fails if `basis`, whose head must be `parent`, is outdated.
        """
        store, head = self.store, basis.state.head
        # The momentum belongs to the model that is replaced.
        optimizer_digest = None if model else head.header.optimizer_state_digest
        content = VersionContent(
            version=head.header.version + 1,
            round=head.header.round,
            origin=origin,
            policy=policy,
            model=model or parent.model,
            detector_state=await store.read_blob(head.header.detector_state_digest),
            optimizer_state=await store.read_blob(optimizer_digest) if optimizer_digest else None,
            initialization=initialization,
            lineage=lineage,
            seal=create_empty_seal(basis.state.enrollments),
        )
        publication = create_publication(content, head)
        await store.store_blobs(publication.blobs)
        self.clock.observe_state(self.metadata.view.state)
        replaced_bytes = len(parent.model) if policy.model != parent.policy.model else 0
        head = msgspec.structs.replace(
            head,
            header=publication.header,
            header_digest=publication.header_digest,
            start_delay=min(max(-self.clock.get_elapsed(), 0.0), policy.rounds.round_interval),
            is_switch_due=is_switch_due(policy, basis.state, {}),
            earlier_model_bytes=max(head.earlier_model_bytes, replaced_bytes),
        )
        await self.metadata.commit_version(basis, head, audit_entries, conditions)
        await self.chain.wait_for_version(self.metadata.view.state.version)
        return self.chain.find_header_digest(content.version) == publication.header_digest

    async def switch_model(self, basis: StateView) -> None:
        """Try to publish the proposed model after the head of `basis`, which `awaits_switch`."""
        parent = self.chain.latest
        if parent.header.version != basis.state.version:
            return
        proposal = parent.policy.proposal
        assert proposal
        try:
            model, lineage = await self._create_model(proposal, parent)
        except (BlobNotFoundError, RejectedError) as error:
            logger.error("the model cannot change; withdraw the change and repeat it: %s", error)
            head = msgspec.structs.replace(basis.state.head, is_switch_due=False)
            await self.metadata.seal_round(basis, head)
            return
        policy = msgspec.structs.replace(parent.policy, model=proposal.model, proposal=UNSET)
        origin: VersionOrigin = "model_change" if proposal.rollback_version is None else "rollback"
        if await self.commit_amendment(basis, parent, policy, model, lineage, origin):
            logger.info("version %d has the proposed model", basis.state.version + 1)

    async def _create_model(
        self, proposal: ModelProposal, parent: LatestVersion
    ) -> tuple[bytes, Lineage]:
        version = parent.header.version + 1
        if (source_version := proposal.rollback_version) is not None:
            lineage = await read_lineage(self.chain, source_version)
            return await self.chain.read_model(source_version), lineage.republish_as(version)
        header = await self.chain.read_header(proposal.version)
        manifest = decode_message(await self.store.read_blob(header.manifest_digest), Manifest)
        initialization = manifest.initialization
        assert initialization
        lineage = await read_lineage(self.chain, parent.header.version)
        if initialization.is_new_network or not proposal.model.has_same_network(
            parent.policy.model
        ):
            lineage = lineage.start_network(version)
        return initialization.convert_model(parent.model, proposal.model), lineage
