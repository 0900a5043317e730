"""The commands that a bank runs."""

import itertools
import logging
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from fedspectra.cli import table_options
from fedspectra.cli.logs import LogFormat, LogFormatOption, configure_logging
from fedspectra.cli.signals import exit_immediately_on_signal, unwind_on_signal
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.system.allocator import freeze_imported_objects, share_malloc_arena

if TYPE_CHECKING:
    from fedspectra.client.inspection import Inspection

ConfigArgument = Annotated[
    Path, typer.Argument(help="The bank's TOML file.", exists=True, dir_okay=False)
]

_LISTED_PERIOD_COUNT = 20

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object.")]


@table_options.add_table_options
def inspect_files(
    accounts: Annotated[
        str | None, typer.Argument(help="Accounts table: a file or a directory of part files.")
    ] = None,
    transfers: Annotated[str | None, typer.Argument(help="Transfers table, likewise.")] = None,
    config: Annotated[
        Path | None, typer.Option(help="Take the tables and their options from this TOML file.")
    ] = None,
    as_json: JsonOption = False,
    *,
    options: dict[str, Any],
) -> None:
    """Check one bank's files offline, and show their signature and suspect rows."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.inspection import inspect_source
    from fedspectra.client.model_features import find_feature_names
    from fedspectra.tables import BankSource, parse_url
    from fedspectra.tables.settings import append_toml_lines

    configure_logging(LogFormat.TEXT)
    logging.getLogger("fedspectra.tables.listing").setLevel(logging.WARNING)  # The report has them.
    state_directory = None
    if accounts and transfers and not config:
        source = BankSource(
            accounts=parse_url(accounts) or Path(accounts),
            transfers=parse_url(transfers) or Path(transfers),
            **options,
        )
    elif config and not accounts and not options:
        settings = load_client_config(config)
        source, state_directory = settings.source, settings.state_directory
        if (features := find_feature_names(settings)) is not None:
            source = msgspec.structs.replace(source, features=features)
    else:
        raise ConfigurationError(
            "Pass either ACCOUNTS and TRANSFERS with their options, or only --config FILE."
        )
    unwind_on_signal()
    try:
        inspection = inspect_source(source, state_directory)
    except InputError as error:
        raise InputError(append_toml_lines(str(error))) from error
    print(msgspec.json.encode(inspection).decode() if as_json else _format_inspection(inspection))


def start_client(config: ConfigArgument, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Take part in every round as one bank, until stopped."""
    # The client's state is safe at every instant, so a signal need not wait for a long ingest.
    exit_immediately_on_signal()
    # Threads that the imports start would each leave an arena behind, 0.1 GiB in all.
    share_malloc_arena()
    with freeze_imported_objects():
        from fedspectra.client.bank import run_client
        from fedspectra.client.config import load_client_config

    configure_logging(log_format)
    run_client(load_client_config(config))


def confirm_input(config: ConfigArgument) -> None:
    """Confirm that a table which has mostly vanished is right, so that the client reads it."""
    from fedspectra.client.config import load_client_config
    from fedspectra.graph.store import GraphStore

    directory = load_client_config(config).state_directory / "graphs"
    tables = (
        [p.table for p in GraphStore(directory).confirm_shrinkage()] if directory.exists() else []
    )
    if not tables:
        raise ConfigurationError(f"{directory}: no table is waiting for a confirmation.")
    print(f"The next ingest accepts the smaller {' and '.join(tables)} table.")


def _format_inspection(inspection: "Inspection") -> str:
    lines = [
        f"Accounts   {inspection.account_count:,} ({inspection.labelled_account_count:,} labelled, "
        f"{inspection.positive_account_count:,} with a label above 0)",
        f"Transfers  {inspection.transfer_count:,} "
        f"({inspection.external_node_count:,} counterparties at other banks)",
        f"Features   {', '.join(inspection.feature_names) or 'none'}",
        f"Columns    {', '.join(['src', 'dst', *inspection.optional_columns])}",
        *(f"Conflict   {message}" for message in inspection.conflicts),
        *(f"Skipped    {name}: {reason}" for name, reason in inspection.skipped_files.items()),
        *(f"Consider   {line}" for line in inspection.suggestions),
        "",
        "Signature",
        *(f"  {name:<28}{value:>14.6g}" for name, value in inspection.scores.items()),
        "",
        "Suspect rows" if inspection.suspect_rows else "No suspect rows",
    ]
    for reason, rows in inspection.suspect_rows.items():
        suffix = ", starting with" if rows.count > len(rows.first_rows) else ""
        lines.append(f"  {reason}: {rows.count:,}{suffix}")
        for name, locations in itertools.groupby(rows.first_locations, lambda each: each[0]):
            lines.append(f"    {name}: data rows {', '.join(str(row) for _, row in locations)}")
    if totals := inspection.control_totals:
        lines.append(
            f"\nControl totals: {len(totals.differences):,} of "
            f"{totals.compared_period_count:,} periods in the window differ"
        )
        lines += [
            f"  {datetime.fromtimestamp(each.period_start, UTC):%F %T} for "
            f"{each.period_end - each.period_start:,} s: {each.observed_rows:,} of "
            f"{each.expected_rows:,} rows, amounts {each.amount_difference:+,.2f}"
            for each in totals.differences[-_LISTED_PERIOD_COUNT:]
        ]
    return "\n".join(lines)
