"""Writes each request that a client sends to a replica, and its reply, to the history."""

import time

from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import MODEL_LENGTH_HEADER
from fedspectra.transport import ConnectionPool, Response
from tests.faults.history import Exchange, HistoryWriter, Submission

UPDATES_PATH = "/v1/updates"

# Bound at import, because the load replaces the method by one that calls this module.
_send_request = ConnectionPool.send_request


def format_replica(host: str, port: int) -> str:
    return f"{host}:{port}"


async def send_recorded_request(
    history: HistoryWriter,
    client: str,
    pool: ConnectionPool,
    method: str,
    path: str,
    body=(),
    headers=None,
    *,
    inactivity_timeout: float = INACTIVITY_TIMEOUT,
    **options,
) -> Response:
    """Send one request. Without a reply no `Exchange` is written: the outcome is unknown."""
    start = time.monotonic()
    content = b"".join(body)
    request = history.write_content(content) if content else None
    if path == UPDATES_PATH:
        history.write_event(Submission(client, start, request))
    response = await _send_request(
        pool, method, path, body, headers, inactivity_timeout=inactivity_timeout, **options
    )
    end = time.monotonic()
    if path.startswith(f"{UPDATES_PATH}/") and response.status == 200:
        # An admission request was answered with the receipt of the update that it names.
        path, request = UPDATES_PATH, path.partition("?")[0].rpartition("/")[2]
    model_length = int(response.headers.get(MODEL_LENGTH_HEADER.lower(), 0))
    history.write_event(
        Exchange(
            client=client,
            replica=format_replica(pool.host, pool.port),
            start=start,
            end=end,
            path=path,
            request=request,
            status=response.status,
            reply=history.write_content(response.body[model_length:]),
            model=history.write_content(response.body[:model_length]) if model_length else None,
        )
    )
    return response
