"""The commands that check a run: `evaluate` and `verify`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from fedspectra.simulation.results.evaluation import Evaluation

_RESULT_STYLES = {"caught": "green", "missed": "red", "false flag": "yellow"}


def evaluate_simulation(
    dataset: Annotated[Path, typer.Argument(help="Dataset with ground truth.")],
    directory: Annotated[Path, typer.Argument(help="The --output of `simulate`.")],
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Score a run against the ground truth."""
    import msgspec

    from fedspectra.simulation.results.evaluation import evaluate_run

    evaluation = evaluate_run(dataset, directory)
    if as_json:
        print(msgspec.json.encode(evaluation).decode())
    else:
        print_evaluation(evaluation)


def print_evaluation(evaluation: "Evaluation") -> None:
    """Print the flagged banks beside the corrupted ones, then the summary figures."""
    from rich import box
    from rich.console import Console
    from rich.table import Table
    from rich.text import Text

    from fedspectra.simulation.results.evaluation_text import (
        OUTCOME_HEADINGS,
        format_figures,
        format_outcome,
    )

    console = Console(markup=False, highlight=False)
    if evaluation.outcomes:
        table = Table(*OUTCOME_HEADINGS, box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True)
        for outcome in evaluation.outcomes:
            *cells, result = format_outcome(outcome)
            table.add_row(*cells, Text(result, _RESULT_STYLES[result]))
        console.print(table)
    else:
        console.print("No bank was corrupted, and none was flagged.")
    figures = Table.grid(padding=(0, 2))
    for name, value, detail in format_figures(evaluation):
        figures.add_row(name, Text(value, "bold"), Text(detail, "dim"))
    console.print(figures)


def verify_versions(
    target: Annotated[
        str, typer.Argument(metavar="DIR_OR_URL", help="A run directory, or a replica's URL.")
    ],
    kit: Annotated[
        Path | None, typer.Option(help="An operator's or observer's kit, for a URL.")
    ] = None,
    from_version: Annotated[
        int, typer.Option(min=0, help="Trust this version, and check only the later ones.")
    ] = 0,
) -> None:
    """Check the signature, hash chain, model digests, quorum and weights of every version."""
    if kit is None and "://" not in target:
        from fedspectra.operator.run_verification import verify_run

        verifier = verify_run(Path(target), from_version)
    elif kit is None:
        raise typer.BadParameter("a URL needs --kit, the operator directory that `init` wrote.")
    else:
        import asyncio

        from fedspectra.operator.verification import verify_replica

        verifier = asyncio.run(verify_replica(target, kit, from_version))
    print(
        f"Verified {verifier.version_count:,} versions and {verifier.weight_count:,} weights: "
        "signature, hash chain, model digests, quorum, exactly-once, flags and weights."
    )
    for version in verifier.gap_ends:
        print(
            f"A restore has recorded that the parent of version {version} is lost. Neither that "
            "version's weights nor its link to the earlier versions could be verified."
        )
    if earlier := verifier.earlier_versions:
        from fedspectra.weighting.earlier_rules import EARLIER_RULES_COMMITS

        commits = " or ".join(
            EARLIER_RULES_COMMITS[each] for each in sorted(verifier.earlier_rules)
        )
        print(
            f"Versions {earlier[0]} to {earlier[-1]} were weighed by earlier rules, and were "
            f"checked from their recorded suspicions onward. Commit {commits} "
            "recomputes those suspicions."
        )
    print(f"Head manifest digest: {verifier.head_digest}")
