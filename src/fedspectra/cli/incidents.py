"""`incidents` and `acknowledge`: the incident log."""

import asyncio
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli.operator import (
    DEFAULT_TIMEOUT,
    JsonOption,
    OperatorKitArgument,
    TimeoutOption,
    call_operator,
)
from fedspectra.protocol.errors import InputError

if TYPE_CHECKING:
    from fedspectra.protocol.notification import IncidentReport


def print_incidents(
    kit: Annotated[
        Path, typer.Argument(help="The operator's start-up kit, or a bank's TOML file for its own.")
    ],
    incident_id: Annotated[
        str | None, typer.Argument(help="Print this incident as text to send to its bank.")
    ] = None,
    only_open: Annotated[bool, typer.Option("--open", help="Omit the ended incidents.")] = False,
    as_json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """List every incident, oldest first, or print one for its bank."""
    from fedspectra.detection.incident_reports import format_report

    reports = asyncio.run(_fetch_incidents(kit, timeout))
    if incident_id is None:
        reports = [report for report in reports if not only_open or report.ended_at is None]
        print(msgspec.json.encode(reports).decode() if as_json else format_incidents(reports))
    elif report := next((each for each in reports if each.incident_id == incident_id), None):
        print(msgspec.json.encode(report).decode() if as_json else format_report(report))
    else:
        raise InputError(f"there is no incident {incident_id!r}. Omit the id to list them.")


def acknowledge_incident(
    kit_directory: OperatorKitArgument,
    incident_id: Annotated[str, typer.Argument(help="An id that `incidents` lists.")],
    note: Annotated[str, typer.Option(help="Replaces the incident's note.")] = "",
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Record that an incident is being handled. That does not end it."""
    call_operator(
        kit_directory, timeout, lambda client: client.acknowledge_incident(incident_id, note)
    )
    print(f"Acknowledged {incident_id}.")


def find_kit_directories(path: Path) -> tuple[Path, Path | None]:
    """Return the kit `path`, or the kit and the state directory of the bank's TOML file `path`."""
    if not path.is_file():
        return path, None
    from fedspectra.client.config import load_client_config

    config = load_client_config(path)
    return config.kit_directory, config.state_directory


async def _fetch_incidents(kit: Path, timeout: float) -> "list[IncidentReport]":
    from fedspectra.protocol.notification import IncidentReport
    from fedspectra.protocol.wire import decode_reply
    from fedspectra.transport import Transport

    kit_directory, state_directory = find_kit_directories(kit)
    async with Transport(kit_directory, state_directory=state_directory) as transport:
        response = await transport.request("GET", "/v1/incidents", timeout=timeout)
    return decode_reply(response.body, list[IncidentReport])


def format_incidents(reports: "list[IncidentReport]") -> str:
    """Return `reports` as a table."""
    from fedspectra.detection.incident_reports import format_incident_time

    rows = [("Incident", "Kind", "Rate", "Started", "Detected", "Ended", "Acknowledged")] + [
        (
            each.incident_id,
            each.kind,
            f"{each.rate:.0%}",
            format_incident_time(each, "started_at"),
            format_incident_time(each, "detected_at"),
            "OPEN" if each.ended_at is None else format_incident_time(each, "ended_at"),
            repr(each.note) if each.note else "yes" if each.acknowledged_at else "no",
        )
        for each in reports
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    lines = ["  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]
    return "\n".join(lines) if reports else "No incidents."
