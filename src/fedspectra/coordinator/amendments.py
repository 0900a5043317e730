"""The versions that an operator publishes between two rounds: a rollback or a new policy."""

from collections.abc import Callable

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from fedspectra.coordinator import audit
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.rounds.deferral import check_round_change
from fedspectra.coordinator.storage.chain import LatestVersion
from fedspectra.coordinator.storage.lineages import read_lineage
from fedspectra.coordinator.upgrade import is_earlier_release
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.model import ModelProposal, ModelSpec
from fedspectra.protocol.model_change import Initialization
from fedspectra.protocol.operator import AuditRecord
from fedspectra.protocol.policy import Policy
from fedspectra.protocol.tensors import TensorLayout
from fedspectra.protocol.wire import RELEASE

_NAMED_CLIENT_COUNT = 10


async def publish_amendment(
    replica: Replica,
    operation_id: str,
    create_record: Callable[[str], AuditRecord],
    *,
    source_version: int | None = None,
    policy: Policy | None = None,
    initialization: Initialization | UnsetType = UNSET,
) -> int:
    """Publish a version with the model of `source_version`, or with `policy`; return its number.

    If that is another `[model]`, the version only proposes it. `create_record` returns the audit
    record for a subject. If `operation_id` was applied before, or the latest version already is
    such a version, nothing is published. The open round keeps its accepted updates, which then
    count as one version staler.
    """
    metadata, chain, gateway = replica.metadata, replica.chain, replica.member.gateway
    model = None if source_version is None else await chain.read_model(source_version)
    while True:
        await metadata.changed.wait_until(lambda: replica.state.head.seal is None)
        basis = metadata.view
        await chain.wait_for_version(basis.state.version)
        latest = chain.latest
        # Another replica may apply a retry at any time. If it does so later, `basis` is outdated.
        if (version := await _find_result(replica, operation_id, model, policy)) is not None:
            return version
        if source_version is None:
            assert policy is not None
            new_policy, new_model = _plan_policy(replica, latest, policy, initialization), None
        else:
            source = (await chain.read_policy(source_version)).model
            new_policy = _plan_rollback(latest, source, source_version)
            new_model = model if source == latest.policy.model else None
        if new_policy == latest.policy and (
            not new_model or (latest.is_rollback and model == latest.model)
        ):
            # Otherwise a delayed copy of this request could undo a later change.
            await audit.record_unchanged_version(gateway, operation_id, latest.header.version)
            version = await _find_result(replica, operation_id, model, policy)
            return latest.header.version if version is None else version
        old_rules, new_rules = latest.policy.rounds, new_policy.rounds
        conditions = []
        if (
            new_rules.quorum_percent > old_rules.quorum_percent
            or new_rules.min_contributors > old_rules.min_contributors
        ):
            check_round_change(basis.state, old_rules, basis.state, new_rules)
            conditions.append(basis.compare_untrained_batches())
        if not (basis.losses.lost_headers or basis.losses.can_commit(basis.state)):
            await replica.losses.skip_to_floor(basis)
            continue
        version = basis.state.version + 1
        if source_version is not None and new_model:
            lineage = (await read_lineage(chain, source_version)).republish_as(version)
        else:
            lineage = await read_lineage(chain, basis.state.version)
        is_proposed = new_policy.proposal and new_policy.proposal.version == version
        if await replica.driver.amender.commit_amendment(
            basis,
            latest,
            new_policy,
            new_model,
            lineage,
            initialization=initialization if is_proposed else UNSET,
            audit_entries=[
                audit.create_audit_entry(operation_id, [create_record(f"version {version}")])
            ],
            conditions=conditions,
        ):
            return version


def _plan_policy(
    replica: Replica,
    latest: LatestVersion,
    policy: Policy,
    initialization: Initialization | UnsetType,
) -> Policy:
    """Return the policy that follows `latest` if `policy` is requested, or raise `InputError`.

    The present model withdraws a pending proposal, unless `policy` repeats that.
    """
    current, pending = latest.policy.model, latest.policy.proposal
    if policy.model == current:
        return replace(policy, proposal=pending if policy.proposal == pending else UNSET)
    if pending and pending.model == policy.model:
        return replace(policy, model=current, proposal=pending)
    if not initialization or initialization.source != current:
        raise InputError("the request has no initialization from the latest model. Repeat it.")
    TensorLayout.from_model(initialization.convert_model(latest.model, policy.model))
    banks = replica.get_status().list_active_clients()
    if names := [each.client_id for each in banks if is_earlier_release(each.release)]:
        raise InputError(
            f"the model cannot change while {len(names)} of the banks run release 0.3, which would "
            f"delete their stored examples: {', '.join(names[:_NAMED_CLIENT_COUNT])}. Have them "
            f"install release {RELEASE}, or suspend them."
        )
    proposal = ModelProposal(model=policy.model, version=latest.header.version + 1)
    return replace(policy, model=current, proposal=proposal)


def _plan_rollback(latest: LatestVersion, source: ModelSpec, source_version: int) -> Policy:
    """Return the policy that follows `latest` in a rollback to `source_version` of `source`."""
    pending = latest.policy.proposal
    if source == latest.policy.model:
        if pending and pending.rollback_version is not None:
            raise InputError(
                f"the rollback to version {pending.rollback_version} is pending. Withdraw it "
                "first, with `fedspectra set-policy` and the present [model]."
            )
        return latest.policy
    if pending and pending.rollback_version == source_version:
        return latest.policy
    version = latest.header.version + 1
    proposal = ModelProposal(model=source, version=version, rollback_version=source_version)
    return replace(latest.policy, proposal=proposal)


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
