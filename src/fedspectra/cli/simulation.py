"""The commands that run a cluster on this machine."""

import logging
import signal
import sys
import time
from pathlib import Path
from typing import Annotated

import typer

from fedspectra.protocol.policy import Aggregation
from fedspectra.simulation.settings import CONVERGENCE_ROUND_COUNT, SimulationSettings

SeedOption = Annotated[int, typer.Option(min=0, max=2**63 - 1, help="Seed of every random choice.")]


def simulate_dataset(
    dataset: Annotated[Path, typer.Argument(help="Directory that contains banks/.")],
    output: Annotated[Path, typer.Option(help="Directory for the results.", file_okay=False)],
    rounds_per_snapshot: Annotated[
        int | None,
        typer.Option(
            min=1,
            help=f"Default: 1 with appends, else enough for {CONVERGENCE_ROUND_COUNT} rounds.",
        ),
    ] = None,
    aggregation: Annotated[Aggregation, typer.Option(help="How to weight the banks.")] = "fidelity",
    repair: Annotated[bool, typer.Option(help="Repair the graphs of flagged banks.")] = True,
    seed: SeedOption = 0,
    clients_per_process: Annotated[
        int | None, typer.Option(min=1, help="Default: 1, or more if the memory is short.")
    ] = None,
    straggler_share: Annotated[
        float, typer.Option(min=0, max=1, help="Share of the banks to slow down.")
    ] = 0.0,
    straggler_slowdown: Annotated[
        float, typer.Option(min=1, help="Factor on a straggler's time per round.")
    ] = 10.0,
    round_interval: Annotated[
        float, typer.Option(min=0, help="Seconds between round starts; 0 is back to back.")
    ] = 0.0,
    window_days: Annotated[
        float | None, typer.Option(min=1, help="Age at which appended rows expire. Default: never.")
    ] = None,
) -> None:
    """Train on DATASET with 3 replicas and one client per bank, all on this machine."""
    from fedspectra.simulation.dataset import has_ground_truth
    from fedspectra.simulation.results.evaluation import evaluate_run
    from fedspectra.simulation.results.report import write_report

    settings = SimulationSettings(
        rounds_per_snapshot=rounds_per_snapshot,
        aggregation=aggregation,
        repair=repair,
        seed=seed,
        clients_per_process=clients_per_process,
        straggler_share=straggler_share,
        straggler_slowdown=straggler_slowdown,
        round_interval=round_interval,
        window_days=window_days,
    )
    _run_with_progress(dataset, output, settings)
    evaluation = None
    if has_ground_truth(dataset):
        evaluation = evaluate_run(dataset, output, checks_digest=False)
    print(f"Report: {write_report(output, evaluation)}")


def run_demo(
    output: Annotated[
        Path | None,
        typer.Option(
            help="Directory for the dataset and the results. Default: a new one.", file_okay=False
        ),
    ] = None,
    rounds: Annotated[int, typer.Option(min=1, help="Rounds in total.")] = CONVERGENCE_ROUND_COUNT,
    seed: SeedOption = 0,
) -> None:
    """Generate a consortium with broken ingest jobs, train on it, and show who was caught."""
    from fedspectra.cli.evaluation import print_evaluation
    from fedspectra.simulation.cluster.run import check_output_directory
    from fedspectra.simulation.dataset import write_dataset
    from fedspectra.simulation.demo import plan_demo
    from fedspectra.simulation.generation import generate_consortium
    from fedspectra.simulation.results.evaluation import evaluate_run
    from fedspectra.simulation.results.report import write_report

    output = output or Path("fedspectra-demo", time.strftime("%Y%m%d-%H%M%S"))
    check_output_directory(output)
    dataset = output / "dataset"
    generation_settings, settings = plan_demo(rounds, seed)
    print(f"Generating {generation_settings.bank_count} banks in {dataset}", flush=True)
    write_dataset(generate_consortium(generation_settings), dataset)
    _run_with_progress(dataset, output, settings)
    evaluation = evaluate_run(dataset, output, checks_digest=False)
    print_evaluation(evaluation)
    print(f"Report: {write_report(output, evaluation)}")


def _run_with_progress(dataset: Path, output: Path, settings: SimulationSettings) -> None:
    from fedspectra.simulation.cluster.run import run_simulation

    logger = logging.getLogger("fedspectra.simulation")
    logger.addHandler(logging.StreamHandler(sys.stdout))
    logger.setLevel(logging.INFO)
    # Both signals unwind the stack, which stops the cluster, also in a background job.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    run_simulation(dataset, output, settings)
