"""The versions that an operator publishes between two rounds: a rollback or a new policy."""

from collections.abc import Callable

import msgspec

from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.genesis import create_empty_seal
from fedspectra.coordinator.pipeline.publication import VersionContent, create_publication
from fedspectra.coordinator.replica import Replica
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.policy import Policy, list_policy_changes

MIN_QUORUM_PERCENT = 60


def check_policy_change(current: Policy, new: Policy) -> None:
    """Raise `InputError` unless a running consortium can change from `current` to `new`."""
    if changes := [text for text in list_policy_changes(current, new) if text.startswith("model.")]:
        raise InputError(
            f"the model of a running consortium cannot change: {', '.join(changes)}. "
            "Keep the [model] section as it is."
        )
    percent = new.rounds.quorum_percent
    if percent != current.rounds.quorum_percent and percent < MIN_QUORUM_PERCENT:
        raise InputError(f"quorum_percent is {percent}; use {MIN_QUORUM_PERCENT} to 100.")


async def publish_amendment(
    replica: Replica,
    create_audit_entry: Callable[[int], Put],
    *,
    model: bytes | None = None,
    policy: Policy | None = None,
) -> int:
    """Publish a version without contributors that has `model` or `policy`; return its number.

    If the latest version already is such a version, or has `policy`, that one is returned. The open
    round keeps its accepted updates, which then count as one version staler.
    """
    metadata, store, chain = replica.metadata, replica.store, replica.chain
    while True:
        await metadata.changed.wait_until(lambda: replica.state.head.seal is None)
        basis = metadata.view
        parent = basis.state.head
        await chain.wait_for_version(parent.header.version)
        latest = chain.latest
        if policy == latest.policy or (
            latest.header.origin == "rollback" and model == latest.model
        ):
            return latest.header.version
        # The momentum belongs to the model that a rollback replaces.
        optimizer_digest = None if model else parent.header.optimizer_state_digest
        content = VersionContent(
            version=parent.header.version + 1,
            round=parent.header.round,
            origin="rollback",
            policy=policy or latest.policy,
            model=model or latest.model,
            detector_state=await store.read_blob(parent.header.detector_state_digest),
            optimizer_state=await store.read_blob(optimizer_digest) if optimizer_digest else None,
            seal=create_empty_seal(basis.state.enrollments),
        )
        publication = create_publication(content, parent)
        await store.store_blobs(publication.blobs)
        head = msgspec.structs.replace(
            parent, header=publication.header, header_digest=publication.header_digest
        )
        await metadata.commit_version(basis, head, [create_audit_entry(content.version)])
        await chain.wait_for_version(replica.state.version)
        if chain.find_header_digest(content.version) == publication.header_digest:
            return content.version
