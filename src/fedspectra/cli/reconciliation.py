"""The bank's private view of reconciliation."""

import asyncio
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedspectra.cli.incidents import find_kit_directories
from fedspectra.cli.operator import DEFAULT_TIMEOUT, JsonOption, TimeoutOption


def print_disagreements(
    kit: Annotated[Path, typer.Argument(help="The bank's TOML file, or its start-up kit.")],
    as_json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Print the counterparties, directions and hours in which a flagged bank's counts disagree."""
    from fedspectra.client.disagreements import fetch_disagreements

    kit_directory, state_directory = find_kit_directories(kit)
    disagreements = asyncio.run(fetch_disagreements(kit_directory, timeout, state_directory))
    if as_json:
        print(msgspec.json.encode(disagreements or ()).decode())
        return
    for each in disagreements or ():
        start, end = (
            datetime.fromtimestamp(time, UTC) for time in (each.start_time, each.end_time)
        )
        rows = "debits to" if each.direction == "debit" else "credits from"
        print(f"{start:%F %R} to {end:%F %R}  {each.kind} {rows} {each.counterparty}")
    if disagreements is None:
        print(
            "The replicas have no list from this bank. A client that maps src_bank and dst_bank "
            "sends it in its next round."
        )
    elif not disagreements:
        print(
            "No disagreements. They are listed only while the bank is flagged, and with dates only "
            "once their day is complete."
        )
