"""The endpoints through which the operator's command drives a change of the replicas."""

import contextlib

from fedspectra.coordinator.api.context import ApiContext, RouteTable
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.http.messages import Request, Response, create_json_response
from fedspectra.coordinator.replica_changes import advance_change, list_ready_replicas
from fedspectra.protocol.configuration import PROGRESS_PATH, ChangeProgress
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.wire import RejectedError, decode_message
from fedspectra.transport.progress import fetch_progress

ROUTES = RouteTable()


@ROUTES.add_route("GET", PROGRESS_PATH, "replica", "operator")
async def get_progress(context: ApiContext, request: Request) -> Response:
    return create_json_response(context.replica.describe_progress())


@ROUTES.add_route("GET", "/v1/ready-replicas", "operator")
async def get_ready_replicas(context: ApiContext, request: Request) -> Response:
    return create_json_response(await list_ready_replicas(context.replica))


@ROUTES.add_route("POST", "/v1/replica-probes", "operator")
async def post_replica_probe(context: ApiContext, request: Request) -> Response:
    """Reply with the reason why the peer address in the body does not work, or with no text."""
    address = decode_message(await request.read_body(), ReplicaAddress)
    pools = context.replica.config.create_peer_pools([address], allows_new_keys=True)
    async with contextlib.aclosing(pools):
        try:
            found = (await fetch_progress(pools[address.name])).address
        except UnavailableError as error:
            return create_json_response(str(error))
    return create_json_response("" if found == address else f"{found.url} answers there")


@ROUTES.add_route("POST", "/v1/replica-changes/(?P<sequence>[0-9]{1,18})", "operator")
async def post_replica_change(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    await replica.metadata.write_barrier()
    configuration = replica.config.configuration.current
    if configuration.sequence != int(request.path_parameters["sequence"]):
        raise RejectedError(
            "conflict",
            f"another command has published configuration {configuration.sequence}. "
            "Repeat this one when that one has ended.",
        )
    if not replica.is_ready:
        raise UnavailableError(replica.describe_unreadiness())
    try:
        return create_json_response(await advance_change(replica, configuration))
    except EtcdError as error:
        return create_json_response(ChangeProgress(waiting_reason=str(error)))
