"""Command registration and error reporting.

Command modules import their implementation inside the command function, so that `--help` and
the coordinator start without loading PyTorch.
"""

import sys

import typer

from fedspectra.cli import dashboard, datasets, evaluation
from fedspectra.protocol.errors import FedspectraError

app = typer.Typer(
    help="Federated GNN training that detects and downweights silently corrupted graphs.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("generate")(datasets.generate_dataset)
app.command("partition")(datasets.partition_graph)
app.command("evaluate")(evaluation.evaluate_simulation)
app.command("verify")(evaluation.verify_versions)
app.command("dashboard")(dashboard.open_dashboard)


def main() -> None:
    """Run the command line; print an expected error as one message and exit with status 1."""
    try:
        app(prog_name="fedspectra")
    except (FedspectraError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
