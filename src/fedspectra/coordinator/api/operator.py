"""The operator's endpoints. Each change is idempotent, and is audited in its own transaction."""

import dataclasses
import logging
import textwrap
import time
from collections.abc import Mapping
from datetime import UTC, datetime
from functools import partial

import msgspec
from cryptography import x509

from fedspectra.coordinator import audit
from fedspectra.coordinator.amendments import publish_amendment
from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.certificates import read_bank_certificates, store_bank_certificates
from fedspectra.coordinator.enrollment import (
    check_change_order,
    describe_change,
    find_revoked_keys,
    validate_enrollments,
)
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.kit_revocations import OBSERVER_REVOCATION_DETAIL
from fedspectra.coordinator.rounds.deferral import check_round_change
from fedspectra.coordinator.storage.checkpoint import create_restore_point
from fedspectra.pki.authority import read_authority_digest
from fedspectra.pki.identity import Identity, get_identity
from fedspectra.protocol.base import ClientId, compute_digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment, validate_name
from fedspectra.protocol.limits import MAX_MODEL_BYTES
from fedspectra.protocol.operator import (
    BACKUP_FORMAT_VERSION,
    BACKUP_PATH,
    WITHDRAWN_ROLLBACK_DETAIL,
    AuditAction,
    AuditRecord,
    Backup,
    BankRenewals,
    EnrollmentChange,
    EnrollmentChanges,
    PolicyChange,
    RenewalReport,
    RollbackRequest,
)
from fedspectra.protocol.policy import list_policy_changes, validate_policy
from fedspectra.protocol.wire import decode_message

logger = logging.getLogger(__name__)

ROUTES = RouteTable()

_MAX_DETAIL_LENGTH = 1 << 14
"""A model can have 20,000 features."""


@ROUTES.add_route("GET", "/v1/enrollments", "operator")
async def get_enrollments(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    await replica.metadata.write_barrier()
    return create_json_response(replica.state.enrollments)


@ROUTES.add_route("PUT", "/v1/enrollments/(?P<client_id>[^/]+)", "operator")
async def put_enrollment(context: ApiContext, request: Request) -> Response:
    change = decode_message(await request.read_body(), EnrollmentChange)
    changes = {request.path_parameters["client_id"]: change.enrollment}
    await _change_enrollments(context, request, change.operation_id, changes)
    return create_json_response(change.enrollment)


@ROUTES.add_route("POST", "/v1/enrollments", "operator")
async def post_enrollments(context: ApiContext, request: Request) -> Response:
    change = decode_message(await request.read_body(), EnrollmentChanges)
    await _change_enrollments(context, request, change.operation_id, change.enrollments)
    return create_json_response(len(change.enrollments))


async def _change_enrollments(
    context: ApiContext, request: Request, operation_id: str, changes: dict[ClientId, Enrollment]
) -> None:
    replica = context.replica
    gateway, verify_member = replica.member.gateway, replica.metadata.write_barrier
    if await audit.find_operation(gateway, operation_id, verify_member) is not None:
        return
    await replica.audit_log.refresh()
    revoked_keys = find_revoked_keys(replica.audit_log.records)

    def check_changes(current: Mapping[ClientId, Enrollment]) -> dict[ClientId, Enrollment]:
        pending = {name: new for name, new in changes.items() if current.get(name) != new}
        for name, new in pending.items():
            check_change_order(name, current.get(name), new)
        validate_enrollments(pending, current, revoked_keys)
        if resized := {
            name: new
            for name, new in pending.items()
            if name in current and current[name].account_count != new.account_count
        }:
            state, rules = replica.state, replica.chain.latest.policy.rounds
            changed = dataclasses.replace(state, enrollments={**state.enrollments, **resized})
            check_round_change(state, rules, changed, rules)
        return pending

    await replica.metadata.write_barrier()
    records = []
    for name, new in changes.items():
        action, detail = describe_change(replica.state.enrollments.get(name), new)
        records.append(create_audit_record(request, action, name, detail))
    entry = audit.create_audit_entry(operation_id, records)
    await replica.metadata.change_enrollments(check_changes, [entry])
    for record in records:
        _log_record(record)


@ROUTES.add_route("POST", "/v1/rollbacks", "operator")
async def post_rollback(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    rollback = decode_message(await request.read_body(), RollbackRequest)
    await replica.synchronize()
    detail = f"the model of version {rollback.source_version}"
    create_record = partial(create_audit_record, request, "rollback", detail=detail)
    version = await publish_amendment(
        replica, rollback.operation_id, create_record, source_version=rollback.source_version
    )
    _log_record(create_record(f"version {version}"))
    return create_json_response(version)


@ROUTES.add_route("PUT", "/v1/policy", "operator")
async def put_policy(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    change = decode_message(await request.read_body(2 * MAX_MODEL_BYTES), PolicyChange)
    await replica.synchronize()
    validate_policy(change.policy)
    current, policy = replica.chain.latest.policy, change.policy
    changes = list_policy_changes(current, policy)
    if (
        (pending := current.proposal)
        and pending != policy.proposal
        and pending.model != policy.model
    ):
        is_rollback = pending.rollback_version is not None
        changes.insert(
            0, WITHDRAWN_ROLLBACK_DETAIL if is_rollback else "withdrew the proposed model"
        )
    detail = textwrap.shorten(", ".join(changes), _MAX_DETAIL_LENGTH)
    create_record = partial(create_audit_record, request, "set-policy", detail=detail)
    version = await publish_amendment(
        replica,
        change.operation_id,
        create_record,
        policy=change.policy,
        initialization=change.initialization,
    )
    _log_record(create_record(f"version {version}"))
    return create_json_response(version)


@ROUTES.add_route("POST", "/v1/renewals", "operator")
async def post_renewal(context: ApiContext, request: Request) -> Response:
    report = decode_message(await request.read_body(), RenewalReport)
    record = _describe_renewal(request, _parse_certificate(report.certificate))
    await audit.record_operation(context.replica.member.gateway, report.operation_id, record)
    _log_record(record)
    return create_json_response(record)


@ROUTES.add_route("GET", "/v1/bank-certificates", "operator")
async def get_bank_certificates(context: ApiContext, request: Request) -> Response:
    """Return the latest PEM certificate of each enrolled key whose client has asked for one."""
    replica = context.replica
    await replica.metadata.write_barrier()
    stored = await read_bank_certificates(replica.member.gateway)
    return create_json_response(
        {
            name: stored[each.key_digest]
            for name, each in replica.state.enrollments.items()
            if each.key_digest in stored and not each.revoked
        }
    )


@ROUTES.add_route("POST", "/v1/bank-certificates", "operator")
async def post_bank_certificates(context: ApiContext, request: Request) -> Response:
    renewals = decode_message(await request.read_body(), BankRenewals)
    identities = [*map(_parse_certificate, renewals.certificates)]
    records = [_describe_renewal(request, each) for each in identities]
    gateway = context.replica.member.gateway
    await store_bank_certificates(gateway, identities)
    await audit.record_operation(gateway, renewals.operation_id, *records)
    return create_json_response(len(records))


def _parse_certificate(pem_certificate: str) -> Identity:
    try:
        return get_identity(x509.load_pem_x509_certificate(pem_certificate.encode()))
    except ValueError as error:
        raise InputError(f"the field certificate is not a kit's certificate: {error}") from error


def _describe_renewal(request: Request, identity: Identity) -> AuditRecord:
    expiry = datetime.fromtimestamp(identity.expires_at, UTC)
    detail = f"{identity.role} certificate valid until {expiry:%Y-%m-%d}"
    return create_audit_record(request, "renew", identity.name, detail)


@ROUTES.add_route("POST", "/v1/observers/(?P<name>[^/]+)/revocation", "operator")
async def post_observer_revocation(context: ApiContext, request: Request) -> Response:
    validate_name(name := request.path_parameters["name"])
    record = create_audit_record(request, "revoke-observer", name, OBSERVER_REVOCATION_DETAIL)
    operation_id = compute_digest(f"{record.action} {name}".encode())[:32]
    await audit.record_operation(context.replica.member.gateway, operation_id, record)
    _log_record(record)
    return create_json_response(record)


@ROUTES.add_route("GET", "/v1/audit", "operator")
async def get_audit_log(context: ApiContext, request: Request) -> Response:
    await context.replica.metadata.write_barrier()
    return create_json_response(await audit.read_audit_log(context.replica.member.gateway))


@ROUTES.add_route("GET", BACKUP_PATH, "operator")
async def get_backup(context: ApiContext, request: Request) -> Response:
    """Return all replicated state that is in no file, at one etcd revision."""
    replica = context.replica
    await replica.metadata.write_barrier()
    head, state = await replica.checkpoints.read_state()
    point = create_restore_point(head)
    backup = Backup(
        format_version=3 if state.directives is msgspec.UNSET else BACKUP_FORMAT_VERSION,
        authority_digest=read_authority_digest(replica.config.kit_directory),
        **msgspec.structs.asdict(state),
        **msgspec.structs.asdict(point),
    )
    return create_json_response(msgspec.structs.replace(backup, checksum=backup.compute_checksum()))


def create_audit_record(
    request: Request, action: AuditAction, subject: str, detail: str
) -> AuditRecord:
    """Return the record of an `action` that the sender of `request` takes now."""
    operator = request.identity.name
    return AuditRecord(
        recorded_at=time.time(), operator=operator, action=action, subject=subject, detail=detail
    )


def _log_record(record: AuditRecord) -> None:
    fields = {"action": record.action, "subject": record.subject}
    logger.info("%s %s: %s", record.action, record.subject, record.detail, extra=fields)
