"""Asking one replica how far it is in a change of the replicas."""

from fedspectra.protocol.configuration import PROGRESS_PATH, ReplicaProgress
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.wire import decode_reply
from fedspectra.transport.pool import ConnectionPool


async def fetch_progress(pool: ConnectionPool) -> ReplicaProgress:
    """Return the progress of the replica behind `pool`, or raise UnavailableError."""
    try:
        response = await pool.send_request(
            "GET", PROGRESS_PATH, inactivity_timeout=2 * INACTIVITY_TIMEOUT
        )
    except OSError as error:
        raise UnavailableError(f"{pool.url}: {error}") from error
    if response.status != 200:
        raise UnavailableError(f"{pool.url}: status {response.status}")
    return decode_reply(response.body, ReplicaProgress)
