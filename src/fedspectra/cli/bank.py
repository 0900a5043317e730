"""The commands that a bank runs."""

import logging
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from fedspectra.cli import table_options
from fedspectra.cli.inspection_text import format_inspection
from fedspectra.cli.logs import LogFormat, LogFormatOption, configure_logging
from fedspectra.cli.signals import exit_immediately_on_signal, unwind_on_signal
from fedspectra.protocol.errors import ConfigurationError, InputError
from fedspectra.system.allocator import freeze_imported_objects, share_malloc_arena

ConfigArgument = Annotated[
    Path, typer.Argument(help="The bank's TOML file.", exists=True, dir_okay=False)
]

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
    statistics: Annotated[
        bool, typer.Option("--statistics", help="Add the signature and the suspect rows.")
    ] = False,
    as_json: JsonOption = False,
    *,
    options: dict[str, Any],
) -> None:
    """Check one bank's files offline, and say whether they would be flagged."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.inspection import inspect_source
    from fedspectra.client.model_features import apply_model_policy
    from fedspectra.tables import BankSource, parse_url
    from fedspectra.tables.settings import append_toml_lines

    configure_logging(LogFormat.TEXT)
    logging.getLogger("fedspectra.tables.listing").setLevel(logging.WARNING)  # The report has them.
    if accounts and transfers and not config:
        source = BankSource(
            accounts=parse_url(accounts) or Path(accounts),
            transfers=parse_url(transfers) or Path(transfers),
            **options,
        )
        inspect = partial(inspect_source, source)
    elif config and not accounts and not options:
        settings = load_client_config(config)
        source, policy = apply_model_policy(settings)
        arguments = settings.state_directory, settings.feed, settings.matching, policy
        inspect = partial(inspect_source, source, *arguments)
    else:
        raise ConfigurationError(
            "Pass either ACCOUNTS and TRANSFERS with their options, or only --config FILE."
        )
    unwind_on_signal()
    try:
        inspection = inspect()
    except InputError as error:
        raise InputError(append_toml_lines(str(error))) from error
    if as_json:
        print(msgspec.json.encode(inspection).decode())
    else:
        print(format_inspection(inspection, statistics))


def start_client(
    config: ConfigArgument,
    log_format: LogFormatOption = LogFormat.TEXT,
    standby: Annotated[
        bool, typer.Option("--standby", help="Send updates only while the other client does not.")
    ] = False,
) -> None:
    """Take part in every round as one bank, until stopped."""
    # The client's state is safe at every instant, so a signal need not wait for a long ingest.
    exit_immediately_on_signal()
    # Threads that the imports start would each leave an arena behind, 0.1 GiB in all.
    share_malloc_arena()
    with freeze_imported_objects():
        from fedspectra.client.bank import run_client
        from fedspectra.client.config import load_client_config

    configure_logging(log_format)
    run_client(load_client_config(config), is_standby=standby)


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
