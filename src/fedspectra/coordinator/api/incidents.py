"""The endpoints of the incident log."""

from msgspec.structs import replace

from fedspectra.coordinator import audit
from fedspectra.coordinator.api.context import MONITORING_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.api.operator import create_audit_record
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.work import charge_tokens
from fedspectra.protocol.limits import ENTRIES_PER_TOKEN
from fedspectra.protocol.notification import Acknowledgement
from fedspectra.protocol.wire import RejectedError, decode_message

ROUTES = RouteTable()


@ROUTES.add_route("GET", "/v1/incidents", "bank", *MONITORING_ROLES)
async def get_incidents(context: ApiContext, request: Request) -> Response:
    await context.replica.synchronize()
    reports, identity = await context.replica.read_incidents(), request.identity
    if identity.role == "bank":
        charge_tokens(len(reports) / ENTRIES_PER_TOKEN)
        reports = [replace(each, note=None) for each in reports if each.bank_id == identity.name]
    return create_json_response(reports)


@ROUTES.add_route("POST", "/v1/incidents/(?P<incident_id>[^/]+)/acknowledgements", "operator")
async def post_acknowledgement(context: ApiContext, request: Request) -> Response:
    replica, incident_id = context.replica, request.path_parameters["incident_id"]
    acknowledgement = decode_message(await request.read_body(), Acknowledgement)
    await replica.synchronize()
    if all(report.incident_id != incident_id for report in await replica.read_incidents()):
        raise RejectedError(
            "not_found", f"there is no incident {incident_id!r}. `fedspectra incidents` lists them."
        )
    record = create_audit_record(request, "acknowledge", incident_id, acknowledgement.note)
    await audit.record_operation(replica.member.gateway, acknowledgement.operation_id, record)
    return create_json_response(record)
