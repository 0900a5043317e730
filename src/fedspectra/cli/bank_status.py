"""`status BANK_TOML`: a bank's own client, trust and input problems."""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

if TYPE_CHECKING:
    from fedspectra.client.status import BankStatus

_LISTED_PROBLEM_COUNT = 5


def print_bank_status(config: Path, as_json: bool) -> None:
    """Print the status of the bank whose TOML file is `config`."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.status import read_bank_status

    status = read_bank_status(load_client_config(config))
    print(msgspec.json.encode(status).decode() if as_json else _format_status(status))


def _format_status(status: "BankStatus") -> str:
    from fedspectra.client.health import format_age

    client = "running" if status.is_running else "NOT RUNNING, so the rest may be old"
    rows = [("Bank", status.bank_id), ("Client", client)]
    if status.version_received_at is not None:
        text = f"{status.model_version}, received {format_age(status.version_received_at)} ago"
        if status.scoring_version is not None:
            text += f"; scores use {status.scoring_version}"
        rows.append(("Version", text))
    if status.last_ingest_at is not None:
        rows.append(("Files", f"checked {format_age(status.last_ingest_at)} ago"))
    if status.trust is None:
        rows.append(("Trust", "no update has counted yet"))
    else:
        limit = f"; limited monitoring ({text})" if (text := status.monitoring_limit or "") else ""
        rows.append(("Trust", f"{status.trust:.2g}, weight {status.weight:.2g}{limit}"))
    if incident := status.incident:
        rows += [
            ("FLAGGED", f"{incident.incident_id}: {incident.summary}"),
            ("Advice", incident.advice),
        ]
    elif status.flagged is not None:
        rows.append(("Flagged", "no"))
    groups = [*_group_problems(status.problems)]
    rows += [("PROBLEM", text) for text in groups[:_LISTED_PROBLEM_COUNT]]
    if (count := len(groups) - _LISTED_PROBLEM_COUNT) > 0:
        rows.append(("PROBLEM", f"{count:,} more, which --json lists"))
    rows += [("WARNING", text) for text in status.model_warnings]
    return "\n".join(f"{label:<10}{text}" for label, text in rows)


def _group_problems(problems: list[str]) -> Iterator[str]:
    """Yield one text for all of `problems` that differ only in the file that they start with."""
    from fedspectra.tables.settings import append_toml_lines

    groups: dict[str, list[str]] = {}
    for text in problems:
        groups.setdefault(text.partition(": ")[2] or text, []).append(text)
    for first, *others in groups.values():
        suffix = f" (and {len(others):,} more)" if others else ""
        yield append_toml_lines(first.replace(": ", f"{suffix}: ", 1))
