"""Limits on connections, so that no single party can use up a replica's descriptors or CPU."""

import contextlib
import socket
import time
from collections import OrderedDict, defaultdict

from fedspectra.pki.identity import Identity
from fedspectra.protocol.limits import MAX_BANK_COUNT

HANDSHAKE_BURST = 2 * MAX_BANK_COUNT
"""Behind a load balancer, all banks share one address and may connect at once."""
HANDSHAKE_RATE = 200.0
"""Incomplete handshakes per second and address. One takes about 2 ms of the event loop."""
MAX_HANDSHAKE_COUNT = 2 * MAX_BANK_COUNT
"""Handshakes in progress from all addresses. All banks may connect to one replica at once."""
MAX_CONNECTIONS_PER_KEY = 128
_MAX_ADDRESS_COUNT = 4096


class HandshakeLimiter:
    """A token bucket per address. A handshake that completes gets its token back."""

    def __init__(self) -> None:
        self._full_times: OrderedDict[str, float] = OrderedDict()
        """When each bucket is full again. The least recently used address is first."""

    def start_handshake(self, address: str) -> bool:
        """Return whether a connection from `address` may begin its handshake."""
        now = time.monotonic()
        full_time = max(self._full_times.pop(address, now), now)
        is_admitted = (full_time - now) * HANDSHAKE_RATE <= HANDSHAKE_BURST - 1
        self._full_times[address] = full_time + is_admitted / HANDSHAKE_RATE
        if len(self._full_times) > _MAX_ADDRESS_COUNT:
            self._full_times.popitem(last=False)
        return is_admitted

    def complete_handshake(self, address: str) -> None:
        """Return the token of a connection from `address` that has proved its certificate."""
        if address in self._full_times:
            self._full_times[address] -= 1 / HANDSHAKE_RATE


class ConnectionLimiter:
    """Keeps the latest `MAX_CONNECTIONS_PER_KEY` connections of each bank and observer.

    The oldest gives way, because a connection that a partition has ended stays open for an hour.
    """

    def __init__(self) -> None:
        self._connections: defaultdict[str, list[socket.socket]] = defaultdict(list)

    def add_connection(self, connection: socket.socket, identity: Identity) -> None:
        """Count `connection`, whose handshake has proved `identity`."""
        if identity.role in ("bank", "observer"):
            connections = self._connections[identity.key_digest]
            connections[:] = [*(each for each in connections if each.fileno() >= 0), connection]
            if len(connections) > MAX_CONNECTIONS_PER_KEY:
                shut_down_connection(connections.pop(0))


def shut_down_connection(connection: socket.socket) -> None:
    """End `connection` in any state. The event loop, which owns it, then closes it."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
