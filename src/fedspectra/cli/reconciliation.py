"""The bank's private view of reconciliation."""

import asyncio
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli.operator import DEFAULT_TIMEOUT, JsonOption, TimeoutOption

if TYPE_CHECKING:
    from fedspectra.protocol.totals import Disagreement


def print_disagreements(
    kit_directory: Annotated[Path, typer.Argument(help="Directory of the bank's start-up kit.")],
    as_json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Print the counterparties, directions and hours in which a flagged bank's counts disagree."""
    from fedspectra.client.downloads import VersionClient
    from fedspectra.transport import Transport

    async def fetch_disagreements() -> tuple["Disagreement", ...]:
        transport = Transport(kit_directory)
        try:
            return await VersionClient(transport).fetch_disagreements(timeout)
        finally:
            await transport.close()

    disagreements = asyncio.run(fetch_disagreements())
    if as_json:
        print(msgspec.json.encode(disagreements).decode())
        return
    for each in disagreements:
        start, end = (
            datetime.fromtimestamp(time, UTC) for time in (each.start_time, each.end_time)
        )
        rows = "debits to" if each.direction == "debit" else "credits from"
        print(f"{start:%F %R} to {end:%F %R}  {each.kind} {rows} {each.counterparty}")
    if not disagreements:
        print("No disagreements. They are listed only while the bank is flagged.")
