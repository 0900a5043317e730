"""The endpoints that serve and replace the signed configuration."""

import logging

from fedspectra.coordinator import audit
from fedspectra.coordinator.api.context import ALL_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.api.operator import create_audit_record
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.protocol.configuration import CONFIGURATION_PATH, SignedConfiguration
from fedspectra.protocol.operator import ConfigurationChange
from fedspectra.protocol.wire import RejectedError, decode_message

logger = logging.getLogger(__name__)

ROUTES = RouteTable()


@ROUTES.add_route("GET", CONFIGURATION_PATH, *ALL_ROLES)
async def get_known_configuration(context: ApiContext, request: Request) -> Response:
    return create_json_response(context.replica.config.configuration.signed)


@ROUTES.add_route("PUT", CONFIGURATION_PATH, *ALL_ROLES)
async def put_known_configuration(context: ApiContext, request: Request) -> Response:
    """Adopt a configuration that a client has from another replica, or from before a restore."""
    signed = decode_message(await request.read_body(), SignedConfiguration)
    context.replica.config.configuration.adopt_record(signed)
    return Response(status=204)


@ROUTES.add_route("GET", "/v1/latest-configuration", *ALL_ROLES)
async def get_latest_configuration(context: ApiContext, request: Request) -> Response:
    await context.replica.metadata.write_barrier()
    return await get_known_configuration(context, request)


@ROUTES.add_route("PUT", "/v1/latest-configuration", "operator")
async def put_configuration(context: ApiContext, request: Request) -> Response:
    metadata, store = context.replica.metadata, context.replica.config.configuration
    change = decode_message(await request.read_body(), ConfigurationChange)
    configuration = store.verify_signature(change.signed)
    sequence = configuration.sequence
    # A sealed round may be waiting for a copy on the replica whose addition this abandons.
    needs_fewer_copies = configuration.copy_count < store.current.copy_count
    gateway = context.replica.member.gateway
    # A change of the keys restarts etcd, so the reply must not wait for another request to it.
    while store.signed != change.signed and not await audit.find_operation(
        gateway, change.operation_id, metadata.write_barrier
    ):
        await metadata.changed.wait_until(
            lambda: needs_fewer_copies or metadata.view.state.head.seal is None
        )
        if store.signed == change.signed:
            break
        if sequence <= store.current.sequence:
            raise RejectedError(
                "conflict",
                f"another command has published configuration {store.current.sequence}. "
                "Repeat this one when that one has ended.",
            )
        detail = f"{change.detail}, after version {metadata.view.state.version}"
        record = create_audit_record(request, change.action, change.subject, detail)
        entry = audit.create_audit_entry(change.operation_id, [record])
        await metadata.publish_configuration(metadata.view, change.signed, entry)
    logger.info("%s %s: %s", change.action, change.subject, change.detail)
    return create_json_response(sequence)
