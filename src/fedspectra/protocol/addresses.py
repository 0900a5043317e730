"""Checks of the replicas' addresses."""

import ipaddress
from collections.abc import Sequence

from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import ReplicaAddress, validate_name


def is_loopback(host: str) -> bool:
    """Return whether `host` is `localhost` or a loopback IP address."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def validate_addresses(replicas: Sequence[ReplicaAddress]) -> None:
    """Raise ConfigurationError unless `replicas` can run together and reach each other."""
    hosts = sorted({host for each in replicas for host in (each.host, each.peer_endpoint[0])})
    if len(set(map(is_loopback, hosts))) > 1:
        raise ConfigurationError(
            f"the hosts {hosts} mix loopback and other addresses. "
            "Give each replica a host that the other machines can reach."
        )
    names: set[str] = set()
    endpoints: set[tuple[str, int]] = set()
    for replica in replicas:
        validate_name(replica.name)
        if replica.name in names:
            raise ConfigurationError(f"two replicas are named {replica.name!r}. Rename one.")
        names.add(replica.name)
        api_endpoints = {(replica.host, replica.port), replica.peer_endpoint}
        for host, port in (*api_endpoints, (replica.peer_endpoint[0], replica.peer_port)):
            if not 0 < port < 65_536 or (host, port) in endpoints:
                raise ConfigurationError(
                    f"replica {replica.name!r}: port {port} of {host} is used twice or "
                    "is outside 1-65535. Each replica needs two ports of its own."
                )
            endpoints.add((host, port))
