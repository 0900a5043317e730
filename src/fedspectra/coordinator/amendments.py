"""The versions that an operator publishes between two rounds: a rollback or a new policy."""

from collections.abc import Callable

import msgspec

from fedspectra.coordinator import audit
from fedspectra.coordinator.genesis import create_empty_seal
from fedspectra.coordinator.pipeline.publication import VersionContent, create_publication
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.rounds.deferral import check_round_change
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.operator import AuditRecord
from fedspectra.protocol.policy import Policy, list_policy_changes, validate_policy


def check_policy_change(current: Policy, new: Policy) -> None:
    """Raise `InputError` unless a running consortium can change from `current` to `new`."""
    if changes := [text for text in list_policy_changes(current, new) if text.startswith("model.")]:
        raise InputError(
            f"the model of a running consortium cannot change: {', '.join(changes)}. "
            "Keep the [model] section as it is."
        )
    validate_policy(new)


async def publish_amendment(
    replica: Replica,
    operation_id: str,
    create_record: Callable[[str], AuditRecord],
    *,
    model: bytes | None = None,
    policy: Policy | None = None,
) -> int:
    """Publish a version without contributors that has `model` or `policy`; return its number.

    `create_record` returns the audit record for a subject. If `operation_id` was applied before, or
    the latest version already is such a version or has `policy`, nothing is published. The open
    round keeps its accepted updates, which then count as one version staler.
    """
    metadata, store, chain = replica.metadata, replica.store, replica.chain
    gateway = replica.member.gateway
    while True:
        await metadata.changed.wait_until(lambda: replica.state.head.seal is None)
        basis = metadata.view
        parent = basis.state.head
        await chain.wait_for_version(parent.header.version)
        latest = chain.latest
        # Another replica may apply a retry at any time. If it does so later, `basis` is outdated.
        if (version := await _find_result(replica, operation_id, model, policy)) is not None:
            return version
        if policy == latest.policy or (latest.is_rollback and model == latest.model):
            # Otherwise a delayed copy of this request could undo a later change.
            await audit.record_unchanged_version(gateway, operation_id, latest.header.version)
            version = await _find_result(replica, operation_id, model, policy)
            return latest.header.version if version is None else version
        old_rules, new_rules = latest.policy.rounds, (policy or latest.policy).rounds
        conditions = []
        if (
            new_rules.quorum_percent > old_rules.quorum_percent
            or new_rules.min_contributors > old_rules.min_contributors
        ):
            check_round_change(basis.state, old_rules, basis.state, new_rules)
            conditions.append(basis.compare_untrained_batches())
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
        replica.driver.clock.observe_state(replica.state)
        start_delay = max(-replica.driver.clock.get_elapsed(), 0.0)
        head = msgspec.structs.replace(
            parent,
            header=publication.header,
            header_digest=publication.header_digest,
            start_delay=min(start_delay, content.policy.rounds.round_interval),
        )
        entry = audit.create_audit_entry(
            operation_id, [create_record(f"version {content.version}")]
        )
        await metadata.commit_version(basis, head, [entry], conditions)
        await chain.wait_for_version(replica.state.version)
        if chain.find_header_digest(content.version) == publication.header_digest:
            return content.version


async def _find_result(
    replica: Replica, operation_id: str, model: bytes | None, policy: Policy | None
) -> int | None:
    """Return the version with which `operation_id` was answered, or None if it is not applied.

    A restore keeps only the id, and the answer is then the latest version with `model` or `policy`.
    """
    gateway, chain = replica.member.gateway, replica.chain
    records = await audit.find_operation(gateway, operation_id, replica.metadata.write_barrier)
    if records is None:
        return None
    if records:
        return int(records[0].subject.split()[1])
    if (version := await audit.find_unchanged_version(gateway, operation_id)) is not None:
        return version
    model_digest = compute_digest(model) if model else None
    for version in reversed(chain.versions[:]):
        if (await chain.read_header(version)).model_digest == model_digest or (
            policy and await chain.read_policy(version) == policy
        ):
            return version
    raise InputError(
        f"operation {operation_id} was applied, but no version has its result. Use a new "
        "operation_id."
    )
