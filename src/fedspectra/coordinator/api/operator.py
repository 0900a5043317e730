"""The operator's endpoints. Each change is idempotent, and is audited in its own transaction."""

import dataclasses
import logging
import textwrap
import time
from functools import partial

import msgspec
from cryptography import x509

from fedspectra.coordinator import audit
from fedspectra.coordinator.amendments import publish_amendment
from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.enrollment import (
    check_change_order,
    describe_change,
    find_revoked_keys,
    validate_enrollment,
)
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.kit_revocations import OBSERVER_REVOCATION_DETAIL
from fedspectra.coordinator.rounds.deferral import check_round_change
from fedspectra.coordinator.storage.checkpoint import create_restore_point
from fedspectra.pki.authority import read_authority_digest
from fedspectra.pki.identity import get_identity
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import InputError
from fedspectra.protocol.kit import Enrollment, validate_name
from fedspectra.protocol.limits import MAX_MODEL_BYTES
from fedspectra.protocol.operator import (
    BACKUP_PATH,
    AuditAction,
    AuditRecord,
    Backup,
    EnrollmentChange,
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
    replica, client_id = context.replica, request.path_parameters["client_id"]
    change = decode_message(await request.read_body(), EnrollmentChange)
    new = change.enrollment
    gateway, verify_member = replica.member.gateway, replica.metadata.write_barrier
    if await audit.find_operation(gateway, change.operation_id, verify_member) is not None:
        return create_json_response(new)
    revoked_keys = find_revoked_keys(await audit.read_audit_log(gateway))

    def apply_change(current: Enrollment | None) -> Enrollment:
        if current != new:
            check_change_order(client_id, current, new)
            validate_enrollment(client_id, new, replica.state.enrollments, revoked_keys)
        if current and current.account_count != new.account_count:
            state, rules = replica.state, replica.chain.latest.policy.rounds
            changed = dataclasses.replace(state, enrollments={**state.enrollments, client_id: new})
            check_round_change(state, rules, changed, rules)
        return new

    await replica.metadata.write_barrier()
    action, detail = describe_change(replica.state.enrollments.get(client_id), new)
    record = create_audit_record(request, action, client_id, detail)
    entry = audit.create_audit_entry(change.operation_id, [record])
    await replica.metadata.change_enrollment(client_id, apply_change, [entry])
    _log_record(record)
    return create_json_response(new)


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
    changes = ", ".join(list_policy_changes(replica.chain.latest.policy, change.policy))
    detail = textwrap.shorten(changes, _MAX_DETAIL_LENGTH) or "withdrew the proposed model"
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
    try:
        certificate = x509.load_pem_x509_certificate(report.certificate.encode())
        identity = get_identity(certificate)
    except ValueError as error:
        raise InputError(f"the field certificate is not a kit's certificate: {error}") from error
    detail = f"{identity.role} certificate valid until {certificate.not_valid_after_utc:%Y-%m-%d}"
    record = create_audit_record(request, "renew", identity.name, detail)
    gateway = context.replica.member.gateway
    await audit.record_operation(gateway, report.operation_id, record)
    _log_record(record)
    return create_json_response(record)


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
