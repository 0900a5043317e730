"""The commands that apply the model to a bank's accounts."""

import logging
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedspectra.cli.bank import ConfigArgument
from fedspectra.cli.logs import LogFormat, configure_logging
from fedspectra.cli.signals import unwind_on_signal
from fedspectra.system.allocator import freeze_imported_objects
from fedspectra.system.locks import keep_state_owner

if TYPE_CHECKING:
    from fedspectra.client.config import ClientConfig
    from fedspectra.client.health import Health
    from fedspectra.client.scored_graphs import ScoredGraph
    from fedspectra.protocol.update import ModelVersion

logger = logging.getLogger(__name__)

STALE_DATA_EXIT_STATUS = 3

VersionOption = Annotated[
    int | None, typer.Option(min=0, help="Model version. Default: the latest.")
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
    with freeze_imported_objects():
        from fedspectra.client import prediction
        from fedspectra.client.config import load_client_config
        from fedspectra.client.health import format_age
        from fedspectra.client.scoring.scorer import AccountScorer

    prediction.check_output_path(output)
    client_config = load_client_config(config)
    client_config.check_outside_input(output, "--output")
    if accounts_file:
        lines = accounts_file.read_text("utf-8-sig", errors="replace").splitlines()
        account_ids = [*(account_ids or ()), *filter(str.strip, lines)]
    directory = client_config.state_directory
    with _open_bank(client_config, version, requested_at) as (current, model_version, health):
        is_stale = health.is_overdue("ingest")
        scorer = AccountScorer(current.graph, model_version, current.derived.examples, directory)
        scores = prediction.compute_scores(scorer, directory, account_ids)
    prediction.write_scores(scores, output)
    print(
        f"Wrote {scores.height:,} scores to {output} "
        f"(model version {model_version.version}, snapshot {current.graph.snapshot})."
    )
    if health.delivery_times:
        print(f"The newest transfer file is {format_age(health.delivery_times[-1])} old.")
    if is_stale:
        raise typer.Exit(STALE_DATA_EXIT_STATUS)


@contextmanager
def _open_bank(
    config: "ClientConfig", version: int | None, requested_at: float
) -> Iterator[tuple["ScoredGraph", "ModelVersion", "Health"]]:
    """Yield the graph of the files delivered before `requested_at`, `version` and the health."""
    from fedspectra.client import current_state

    configure_logging(LogFormat.TEXT)
    unwind_on_signal()
    with keep_state_owner(config.state_directory, config.kit_directory):
        model_version = current_state.select_model(config, version)
        current, health = current_state.load_current_graph(config, model_version, requested_at)
        for problem in health.list_problems():
            logger.warning("%s", problem)
        yield current, model_version, health
