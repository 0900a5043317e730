"""`init` and `set-policy`: create a consortium, and change its policy."""

import math
import re
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedspectra.cli.operator import (
    DEFAULT_TIMEOUT,
    OperatorKitArgument,
    TimeoutOption,
    call_operator,
)
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.policy import Policy

DEFAULT_PORT = 8443
_ADDRESS_PATTERN = re.compile(
    r"(?:(?P<name>[^=]+)=)?(?:\[(?P<ipv6>[0-9A-Fa-f:]+)\]|(?P<host>[A-Za-z0-9.-]+))"
    r"(?::(?P<port>[0-9]{1,5}))?"
)


def init_consortium(
    directory: Annotated[Path, typer.Argument(help="New directory for the kits.")],
    policy_path: Annotated[
        Path, typer.Option("--policy", help="TOML file with the feature names and the policy.")
    ],
    replica: Annotated[
        list[str],
        typer.Option(
            metavar="NAME=HOST:PORT",
            help=f"Once per replica. NAME= and :PORT ({DEFAULT_PORT}) are optional; "
            "etcd uses the next port.",
        ),
    ],
    seed: Annotated[int, typer.Option(min=0, help="Seed of the initial model.")] = 0,
) -> None:
    """Create a consortium: its authority, its initial model and a start-up kit per replica."""
    addresses = [parse_address(text, index) for index, text in enumerate(replica)]
    policy = read_policy(policy_path)

    from fedspectra.coordinator.consortium import create_consortium
    from fedspectra.learning import create_initial_parameters

    create_consortium(directory, policy, create_initial_parameters(policy.model, seed), addresses)
    print(f"{directory / 'operator'}: the operator's kit. It holds the authority's key.")
    for address in addresses:
        print(
            f"{directory / 'replicas' / address.name}: copy to {address.host} "
            f"(ports {address.port} and {address.peer_port})."
        )
    print("Start every replica with `fedspectra coordinator KIT_DIRECTORY`.")


def set_policy(
    kit_directory: OperatorKitArgument,
    policy_path: Annotated[Path, typer.Argument(help="The whole policy, as for `init`.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Change the round, weighting and training settings of a running consortium."""
    policy = read_policy(policy_path)
    version = call_operator(kit_directory, timeout, lambda operator: operator.set_policy(policy))
    print(f"Version {version} has this policy. `fedspectra audit` lists the changed settings.")


def parse_address(text: str, index: int) -> ReplicaAddress:
    """Return the address in the `--replica` option number `index`, counted from 0."""
    match = _ADDRESS_PATTERN.fullmatch(text)
    if match is None or (match["ipv6"] or match["host"]) in ("0.0.0.0", "::"):
        raise ConfigurationError(
            f"--replica {text!r} is not an address that banks can connect to. "
            "Write it as east=east.example.org:8443."
        )
    port = int(match["port"] or DEFAULT_PORT)
    name = match["name"] or f"replica-{index + 1}"
    return ReplicaAddress(name, (match["ipv6"] or match["host"]).lower(), port, port + 1)


def read_policy(path: Path) -> Policy:
    """Return the policy in a TOML file."""
    try:
        settings = tomllib.loads(path.read_text("utf-8-sig"), parse_float=_parse_finite_float)
        return msgspec.convert(settings, Policy)
    except (ValueError, ConfigurationError) as error:
        raise ConfigurationError(
            f"{path}: {error}. docs/operator-guide.md lists the settings."
        ) from error


def _parse_finite_float(text: str) -> float:
    if not math.isfinite(value := float(text)):
        raise ValueError(f"{text} is not a finite number")
    return value
