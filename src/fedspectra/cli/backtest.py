"""`backtest`: what the detector would have found in a bank's files, and what it would miss."""

import textwrap
from concurrent.futures import BrokenExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli.bank import ConfigArgument, JsonOption
from fedspectra.cli.incidents import format_incidents
from fedspectra.cli.logs import LogFormat, configure_logging
from fedspectra.cli.signals import unwind_on_signal
from fedspectra.protocol.errors import ConfigurationError, FedspectraError, InputError

if TYPE_CHECKING:
    from fedspectra.backtest.run import Backtest


def backtest_bank(
    config: ConfigArgument,
    output: Annotated[Path, typer.Option(help="The HTML report.", dir_okay=False)] = Path(
        "backtest.html"
    ),
    faults: Annotated[
        list[str] | None,
        typer.Option("--fault", help="Inject only this fault, such as random_drop. Repeatable."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Replay one bank's files offline: its past incidents, and the faults that would be caught."""
    from rich.console import Console
    from rich.progress import Progress, TaskID

    from fedspectra.backtest.faults import FAULTS
    from fedspectra.backtest.report import render_report
    from fedspectra.backtest.run import run_backtest
    from fedspectra.client.config import load_client_config
    from fedspectra.tables.settings import append_toml_lines

    configure_logging(LogFormat.TEXT)
    settings = load_client_config(config)
    settings.check_outside_input(output, "--output")
    if not output.parent.is_dir():
        raise ConfigurationError(f"--output {output}: the directory {output.parent} is missing.")
    if unknown := {*(faults or ())} - FAULTS.keys():
        raise ConfigurationError(f"--fault {min(unknown)} is not one of {', '.join(FAULTS)}.")
    unwind_on_signal()
    tasks: dict[str, TaskID] = {}
    with Progress(console=Console(stderr=True), refresh_per_second=2) as progress:

        def report_progress(stage: str, count: int, total: int) -> None:
            if stage not in tasks:
                tasks[stage] = progress.add_task(stage)
            progress.update(tasks[stage], completed=count, total=total)

        try:
            backtest, steps = run_backtest(settings, faults or [*FAULTS], report_progress)
        except BrokenExecutor as error:
            raise FedspectraError(
                "A trial process was killed, probably for lack of memory. NUMBA_NUM_THREADS=1 "
                "runs one at a time."
            ) from error
        except InputError as error:
            raise InputError(append_toml_lines(str(error))) from error
    print(msgspec.json.encode(backtest).decode() if as_json else _format_backtest(backtest, output))
    output.write_text(render_report(backtest, steps), "utf-8")


def _format_backtest(backtest: "Backtest", output: Path) -> str:
    from fedspectra.backtest.report import (
        NO_TRIALS,
        describe_replay,
        describe_sensitivity,
        list_advice,
    )

    lines = [
        textwrap.fill(describe_replay(backtest), 100),
        "",
        format_incidents(backtest.incidents),
        "",
        f"{'Injected fault':<44}Caught" if backtest.sensitivity else NO_TRIALS,
        *(f"{each.description:<44}{describe_sensitivity(each)}" for each in backtest.sensitivity),
        "",
    ]
    for advice, faults in list_advice(backtest).items():
        text = f"{advice} For: {', '.join(faults)}."
        lines.append(textwrap.fill(text, 100, initial_indent="- ", subsequent_indent="  "))
    return "\n".join([*lines, "", f"Report: {output}"])
