"""The commands that apply the model to a bank's accounts."""

import logging
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli import served_commands
from fedspectra.cli.bank import ConfigArgument, JsonOption
from fedspectra.cli.logs import LogFormat, LogFormatOption, configure_logging
from fedspectra.cli.served_commands import ExplainCommand, PredictCommand
from fedspectra.cli.signals import exit_immediately_on_signal, unwind_on_signal
from fedspectra.system.allocator import freeze_imported_objects
from fedspectra.system.files import replace_atomically
from fedspectra.system.locks import keep_state_owner, lock_whole_graph_work
from fedspectra.system.scheduling import shorten_time_slice

if TYPE_CHECKING:
    from fedspectra.client.config import ClientConfig
    from fedspectra.client.health import Health
    from fedspectra.client.scoring.scorer import AccountScorer

logger = logging.getLogger(__name__)

STALE_DATA_EXIT_STATUS = 3
_BATCH_NICENESS = 10
"""Of a pass over all accounts, so that it yields the cores to the live scores."""

VersionOption = Annotated[
    int | None,
    typer.Option(
        min=0, help="Model version. Default: the pinned one, or the latest that passes the gate."
    ),
]


def predict_accounts(
    config: ConfigArgument,
    output: Annotated[Path, typer.Option(help="File to write: NAME.parquet or NAME.csv.")],
    version: VersionOption = None,
    account_ids: Annotated[
        list[str] | None, typer.Option("--account", help="Score only this id. Repeatable.")
    ] = None,
    accounts_file: Annotated[
        Path | None,
        typer.Option(help="Score only the ids in this file, one per line.", exists=True),
    ] = None,
) -> None:
    """Write a fraud score for each of the bank's accounts, or for the chosen ones."""
    requested_at = time.time()
    configure_logging(LogFormat.TEXT)
    if accounts_file:
        lines = accounts_file.read_text("utf-8-sig", errors="replace").splitlines()
        account_ids = [*(account_ids or ()), *filter(str.strip, lines)]
    if account_ids and len(account_ids) <= served_commands.MAX_ID_COUNT and version is None:
        command = PredictCommand(str(config.absolute()), account_ids, str(output.absolute()))
        if answer := served_commands.request_answer(command):
            with replace_atomically(output) as temporary_path:
                temporary_path.write_bytes(answer.content)
            print(f"Wrote {len(account_ids):,} scores to {output} {answer.summary}")
            return
    with freeze_imported_objects():
        from fedspectra.client import prediction
        from fedspectra.client.config import load_client_config

    prediction.check_output_path(output)
    client_config = load_client_config(config)
    client_config.check_outside_input(output, "--output")
    if client_config.scores_directory and account_ids is None:
        os.nice(_BATCH_NICENESS)
    directory = client_config.state_directory
    with _open_scorer(client_config, version, requested_at) as (scorer, health):
        is_stale = health.is_overdue("ingest") or health.checked_at < requested_at
        scores = prediction.compute_scores(scorer, directory, account_ids, client_config.source)
    prediction.write_scores(scores, output)
    summary = served_commands.describe_sources(
        scorer.model_version.version, scorer.graph.snapshot, max(health.delivery_times, default=0)
    )
    print(f"Wrote {scores.height:,} scores to {output} {summary}")
    if is_stale:
        raise typer.Exit(STALE_DATA_EXIT_STATUS)


def explain_account(
    config: ConfigArgument,
    account_id: Annotated[str, typer.Argument(help="An id as in the accounts table.")],
    count: Annotated[int, typer.Option("--top", min=1, help="Reasons of each kind.")] = 5,
    version: VersionOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the transfers, counterparties and features that raise an account's score most."""
    configure_logging(LogFormat.TEXT)
    command = ExplainCommand(str(config.absolute()), account_id, count, as_json)
    if version is None and (answer := served_commands.request_answer(command)):
        print(answer.content.decode())
        return
    with freeze_imported_objects():
        from fedspectra.cli.score_reports import format_explanation
        from fedspectra.client.config import load_client_config
        from fedspectra.client.scoring.explanation import explain_score

    client_config = load_client_config(config)
    with _open_scorer(client_config, version, requested_at=None) as (scorer, _):
        explanation = explain_score(scorer, account_id, count, client_config.source)
    print(msgspec.json.encode(explanation).decode() if as_json else format_explanation(explanation))


def compare_with_own_model(
    config: ConfigArgument,
    day_count: Annotated[
        int | None,
        typer.Option("--days", min=1, help="Test on the labels of these last days. Default: 14."),
    ] = None,
    alert_count: Annotated[
        int | None, typer.Option("--alerts", min=1, help="Top alerts. Default: 1% of the accounts.")
    ] = None,
    version: VersionOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show what joining is worth: the shared model against one trained on this bank alone."""
    from fedspectra.cli.score_reports import format_comparison
    from fedspectra.client.config import load_client_config
    from fedspectra.client.scoring.comparison import compare_models

    directory = (client_config := load_client_config(config)).state_directory
    with (
        _open_scorer(client_config, version, requested_at=None) as (scorer, _),
        lock_whole_graph_work(directory),
    ):
        comparison = compare_models(scorer, day_count, alert_count, directory)
    print(msgspec.json.encode(comparison).decode() if as_json else format_comparison(comparison))


def serve_scores(config: ConfigArgument, log_format: LogFormatOption = LogFormat.TEXT) -> None:
    """Score accounts and payments over HTTP, from the client's state, until stopped."""
    (initialize_process := partial(_initialize_server_process, log_format))()
    with freeze_imported_objects():
        from fedspectra.client.config import load_client_config
        from fedspectra.client.serving.workers import run_workers
        from fedspectra.system.event_loop import run_event_loop

    client_config = load_client_config(config)
    serve_commands = partial(served_commands.serve_commands, client_config.state_directory)
    run_event_loop(run_workers(client_config, initialize_process, serve_commands))


def _initialize_server_process(log_format: LogFormat) -> None:
    exit_immediately_on_signal()
    configure_logging(log_format)
    shorten_time_slice()


def pin_version(
    config: ConfigArgument, version: Annotated[int, typer.Argument(min=0, help="Model version.")]
) -> None:
    """Score the bank's accounts with one model version, until `unpin-version`."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.current_state import pin_model

    configure_logging(LogFormat.TEXT)
    client_config = load_client_config(config)
    with keep_state_owner(client_config.state_directory, client_config.kit_directory):
        pin_model(client_config, version)
    print(f"Pinned model version {version}. Training continues with the latest.")


def unpin_version(config: ConfigArgument) -> None:
    """Score the bank's accounts with the latest model version that passes the gate."""
    from fedspectra.client.config import load_client_config
    from fedspectra.client.scoring.gate import VersionGate

    configure_logging(LogFormat.TEXT)
    client_config = load_client_config(config)
    with keep_state_owner(client_config.state_directory, client_config.kit_directory):
        version = VersionGate(client_config.state_directory).unpin_version()
    print("No version is pinned." if version is None else f"Unpinned model version {version}.")


@contextmanager
def _open_scorer(
    config: "ClientConfig", version: int | None, requested_at: float | None
) -> Iterator[tuple["AccountScorer", "Health"]]:
    """Yield the result of `load_scorer`, after logging the problems of its health."""
    from fedspectra.client.current_state import load_scorer

    configure_logging(LogFormat.TEXT)
    unwind_on_signal()
    with keep_state_owner(config.state_directory, config.kit_directory):
        scorer, health = load_scorer(config, version, requested_at)
        for problem in [*health.list_problems(), *filter(None, [health.model_problem])]:
            logger.warning("%s", problem)
        yield scorer, health
