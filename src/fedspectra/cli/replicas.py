"""`add-replica`, `move-replica` and `remove-replica`."""

import asyncio
import logging
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedspectra.cli.addresses import DEFAULT_PORT, parse_named_replica
from fedspectra.cli.operator import (
    DEFAULT_TIMEOUT,
    OperatorKitArgument,
    TimeoutOption,
    call_operator,
)
from fedspectra.protocol.errors import UnavailableError

if TYPE_CHECKING:
    from fedspectra.operator import OperatorClient

AddressArgument = Annotated[
    str,
    typer.Argument(
        metavar="NAME=HOST:PORT",
        help=f"The replica's public address. :PORT ({DEFAULT_PORT}) is optional.",
    ),
]
RequestArgument = Annotated[
    Path, typer.Argument(help="The request that `request-certificate` wrote on its machine.")
]
OutputOption = Annotated[Path, typer.Option(help="Directory for the files to return to it.")]
PeerOption = Annotated[
    str | None,
    typer.Option(
        metavar="HOST:PORT",
        help="The address at which the other replicas reach it; etcd uses the next port.",
        show_default="the public address",
    ),
]
TotalTimeoutOption = Annotated[
    float, typer.Option(min=0.1, metavar="SECONDS", help="How long to wait for the whole change.")
]
DEFAULT_TOTAL_TIMEOUT = 3600.0


def add_replica(
    kit_directory: OperatorKitArgument,
    replica: AddressArgument,
    request: RequestArgument,
    output: OutputOption,
    peer: PeerOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
    total_timeout: TotalTimeoutOption = DEFAULT_TOTAL_TIMEOUT,
) -> None:
    """Write a new replica's kit, wait until it is started, and add it. Repeat to resume."""
    from fedspectra.operator.replica_changes import add_replica

    address = parse_named_replica(replica, peer)
    _run_change(
        kit_directory,
        timeout,
        total_timeout,
        lambda operator: add_replica(operator, address, request, output),
    )


def move_replica(
    kit_directory: OperatorKitArgument,
    replica: AddressArgument,
    request: RequestArgument,
    output: OutputOption,
    peer: PeerOption = None,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
    total_timeout: TotalTimeoutOption = DEFAULT_TOTAL_TIMEOUT,
) -> None:
    """Move a running or dead replica to a new address or machine. Repeat to resume."""
    from fedspectra.operator.replica_changes import move_replica

    address = parse_named_replica(replica, peer)
    _run_change(
        kit_directory,
        timeout,
        total_timeout,
        lambda operator: move_replica(operator, address, request, output),
    )


def remove_replica(
    kit_directory: OperatorKitArgument,
    name: Annotated[str, typer.Argument(help="The replica's name.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
    total_timeout: TotalTimeoutOption = DEFAULT_TOTAL_TIMEOUT,
) -> None:
    """Remove a running or dead replica, and revoke its key. Repeat to resume."""
    from fedspectra.operator.replica_changes import remove_replica

    _run_change(
        kit_directory, timeout, total_timeout, lambda operator: remove_replica(operator, name)
    )


def _run_change(
    kit_directory: Path,
    timeout: float,
    total_timeout: float,
    change_replicas: Callable[["OperatorClient"], Awaitable[None]],
) -> None:
    """Run `change_replicas`, and print its steps and the resulting replicas."""

    async def run_change(operator: "OperatorClient") -> None:
        async with asyncio.timeout(total_timeout):
            await change_replicas(operator)
        for each in (await operator.get_configuration()).replicas:
            print(f"{each.name}: {each.url}")

    logging.basicConfig(stream=sys.stdout, level=logging.INFO, format="%(message)s")
    try:
        call_operator(kit_directory, timeout, run_change)
    except (TimeoutError, UnavailableError) as error:
        cause = str(error) or f"--total-timeout of {total_timeout:g} s has passed"
        raise UnavailableError(f"{cause}. Repeat the command to resume the change.") from error
