"""`init` and `set-policy`: create a consortium, and change its policy."""

import math
import tomllib
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli.addresses import DEFAULT_PORT, parse_replicas
from fedspectra.cli.operator import (
    DEFAULT_TIMEOUT,
    OperatorKitArgument,
    TimeoutOption,
    call_operator,
    describe_model_change,
)
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.protocol.policy import RETIRED_SETTINGS, Policy, validate_policy

if TYPE_CHECKING:
    from fedspectra.operator import OperatorClient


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
    peer: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NAME=HOST:PORT",
            help="The address at which the other replicas reach the replica NAME, such as behind "
            "its load balancer; etcd uses the next port.",
            show_default="that of --replica",
        ),
    ] = None,
    seed: Annotated[int, typer.Option(min=0, max=2**63 - 1, help="Seed of the initial model.")] = 0,
) -> None:
    """Create a consortium: its authority, its initial model and a start-up kit per replica."""
    addresses = parse_replicas(replica, peer or ())
    policy = read_policy(policy_path)

    from fedspectra.coordinator.consortium import create_consortium
    from fedspectra.learning import create_initial_parameters

    create_consortium(directory, policy, create_initial_parameters(policy.model, seed), addresses)
    print(f"{directory / 'operator'}: the operator's kit. It holds the authority's key.")
    for address in addresses:
        host, port = address.peer_endpoint
        print(
            f"{directory / 'replicas' / address.name}: copy to {host} "
            f"(ports {port} and {address.peer_port})."
        )
    print("Start every replica with `fedspectra coordinator KIT_DIRECTORY`.")


def set_policy(
    kit_directory: OperatorKitArgument,
    policy_path: Annotated[Path, typer.Argument(help="The whole policy, as for `init`.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Change the settings of a running consortium, and its model once the banks are ready."""
    policy = read_policy(policy_path)

    async def apply_policy(operator: "OperatorClient") -> str:
        version = await operator.set_policy(policy)
        if proposal := (await operator.get_policy(version)).proposal:
            return await describe_model_change(operator, proposal, timeout)
        return f"Version {version} has this policy. `fedspectra audit` lists the changed settings."

    print(call_operator(kit_directory, timeout, apply_policy))


def read_policy(path: Path) -> Policy:
    """Return the policy in a TOML file."""
    try:
        settings = tomllib.loads(path.read_text("utf-8-sig"), parse_float=_parse_finite_float)
        policy = msgspec.convert(settings, Policy)
        for name in RETIRED_SETTINGS:
            if name in settings.get("weighting", {}):
                raise ValueError(f"{name} no longer exists; remove it, or set false_incident_rate")
        if policy.proposal:
            raise ValueError("[proposal] is no setting; change [model]")
        validate_policy(policy)
        return policy
    except (ValueError, ConfigurationError, InputError) as error:
        raise ConfigurationError(
            f"{path}: {error}. docs/operator-guide.md lists the settings."
        ) from error


def _parse_finite_float(text: str) -> float:
    if not math.isfinite(value := float(text)):
        raise ValueError(f"{text} is not a finite number")
    return value
