"""The address options of `init`, `coordinator` and the changes of the replicas."""

import ipaddress
import re
from collections.abc import Sequence

import msgspec

from fedspectra.coordinator.listening import Endpoint
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import ReplicaAddress

DEFAULT_PORT = 8443
_ADDRESS_PATTERN = re.compile(
    r"(?:(?P<name>[^=]+)=)?(?:\[(?P<ipv6>[0-9A-Fa-f:]+)\]|(?P<host>[A-Za-z0-9.-]+))"
    r"(?::(?P<port>[0-9]{1,5}))?"
)


def parse_replicas(replicas: Sequence[str], peers: Sequence[str]) -> list[ReplicaAddress]:
    """Return the addresses in the values of `--replica` and `--peer`."""
    addresses = [
        _parse_address("--replica", text, f"replica-{index + 1}")
        for index, text in enumerate(replicas)
    ]
    indices = {address.name: index for index, address in enumerate(addresses)}
    for text in peers:
        peer = _parse_address("--peer", text, "")
        if (index := indices.pop(peer.name, None)) is None:
            raise ConfigurationError(
                f"--peer {text!r} names no replica, or repeats one. Write it as NAME=HOST:PORT, "
                f"at most once for each of {', '.join(address.name for address in addresses)}."
            )
        addresses[index] = msgspec.structs.replace(
            addresses[index], peer_host=peer.host, peer_api_port=peer.port, peer_port=peer.peer_port
        )
    return addresses


def parse_named_replica(replica: str, peer: str | None) -> ReplicaAddress:
    """Return the address in `replica`, which is NAME=HOST:PORT, and in the value of `--peer`."""
    name, separator, _ = replica.partition("=")
    if not separator:
        raise ConfigurationError(
            f"{replica!r} has no name. Write it as east=east.example.org:8443."
        )
    peers = [peer if "=" in peer else f"{name}={peer}"] if peer else []
    return parse_replicas([replica], peers)[0]


def parse_listen_address(option: str, text: str | None) -> Endpoint | None:
    """Return the local address in the value `text` of `option`, or None if it was not given."""
    if text is None:
        return None
    host, _, port = text.rpartition(":")
    try:
        if 0 < int(port) < 65_536:
            return Endpoint(str(ipaddress.ip_address(host.strip("[]"))), int(port))
    except ValueError:
        pass
    raise ConfigurationError(
        f"{option} {text!r} is not an IP address and a port. Write it as 10.0.0.5:8443."
    )


def _parse_address(option: str, text: str, default_name: str) -> ReplicaAddress:
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or (host := (match["ipv6"] or match["host"]).lower()) in ("0.0.0.0", "::"):
        raise ConfigurationError(
            f"{option} {text!r} is not an address that other machines can connect to. "
            "Write it as east=east.example.org:8443."
        )
    port = int(match["port"] or DEFAULT_PORT)
    return ReplicaAddress(match["name"] or default_name, host, port, port + 1)
