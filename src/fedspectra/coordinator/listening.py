"""The local addresses that a replica and its etcd member bind."""

import contextlib
import socket
from collections.abc import Iterable
from typing import NamedTuple

from fedspectra.protocol.addresses import is_loopback
from fedspectra.protocol.errors import ConfigurationError

_DISCARD_PORT = 9


class Endpoint(NamedTuple):
    """A host name or IP address, and a TCP port."""

    host: str
    port: int


def get_public_interface(host: str) -> str:
    """Return the IP address to bind for `host`: loopback for a loopback host, or else all."""
    if is_loopback(host):
        return "127.0.0.1" if host == "localhost" else host
    return "::" if ":" in host else "0.0.0.0"


def find_peer_interface(host: str, other_hosts: Iterable[str]) -> str:
    """Return the local IP address at which the replicas on `other_hosts` reach `host`.

    That is the address of `host` if this machine has it. Behind NAT, it is the source address of
    the route to another replica. No packet is sent.
    """
    if is_loopback(host):
        return get_public_interface(host)
    attempts = [(socket.socket.bind, host, 0)]
    attempts += [(socket.socket.connect, other, _DISCARD_PORT) for other in other_hosts]
    if len(attempts) == 1:
        return "127.0.0.1"
    for assign_address, name, port in attempts:
        family = socket.AF_INET6 if ":" in name else socket.AF_INET
        with contextlib.suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
            assign_address(probe, (name, port))
            # Debian resolves the machine's own name to a loopback address.
            if not is_loopback(address := str(probe.getsockname()[0])):
                return address
    raise ConfigurationError(
        f"{host} is not an address of this machine, and there is no route to another replica. "
        "Check the network, or pass the IP address for etcd as --etcd-listen."
    )
