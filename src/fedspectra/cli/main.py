"""Command registration and error reporting.

Command modules import their implementation inside the command function, so that `--help` and
the coordinator start without loading PyTorch.
"""

import functools
import os
import sys
from typing import Annotated

import typer

from fedspectra.cli import (
    backtest,
    bank,
    bank_backup,
    consortium,
    coordinator,
    dashboard,
    datasets,
    erasure,
    evaluation,
    incidents,
    keys,
    operator,
    reconciliation,
    replicas,
    scores,
    simulation,
    status,
    upload,
)
from fedspectra.protocol.errors import FedspectraError

app = typer.Typer(
    help="Federated GNN training that detects and downweights silently corrupted graphs.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("demo")(simulation.run_demo)
app.command("simulate")(simulation.simulate_dataset)
app.command("inspect")(bank.inspect_files)
app.command("backtest")(backtest.backtest_bank)
app.command("client")(bank.start_client)
app.command("predict")(scores.predict_accounts)
# An account id may be negative.
app.command("explain", context_settings={"ignore_unknown_options": True})(scores.explain_account)
app.command("compare")(scores.compare_with_own_model)
app.command("serve")(scores.serve_scores)
app.command("pin-version")(scores.pin_version)
app.command("unpin-version")(scores.unpin_version)
app.command("confirm-input")(bank.confirm_input)
app.command("erase")(erasure.erase_accounts)
app.command("backup-bank")(bank_backup.back_up_bank)
app.command("restore-bank")(bank_backup.restore_bank)
app.command("disagreements")(reconciliation.print_disagreements)
app.command("show-upload")(upload.show_upload)
app.command("generate")(datasets.generate_dataset)
app.command("partition")(datasets.partition_graph)
app.command("evaluate")(evaluation.evaluate_simulation)
app.command("verify")(evaluation.verify_versions)
app.command("dashboard")(dashboard.open_dashboard)
app.command("request-certificate")(operator.request_certificate)

_add_operator_command = functools.partial(app.command, rich_help_panel="Operator commands")
_add_operator_command("init")(consortium.init_consortium)
_add_operator_command("coordinator")(coordinator.run_coordinator)
_add_operator_command("status")(status.print_status)
_add_operator_command("incidents")(incidents.print_incidents)
_add_operator_command("acknowledge")(incidents.acknowledge_incident)
_add_operator_command("create-observer")(operator.create_observer)
_add_operator_command("revoke-observer")(operator.revoke_observer)
_add_operator_command("enroll")(operator.enroll_bank)
_add_operator_command("enroll-all")(operator.enroll_directory)
_add_operator_command("revoke")(operator.revoke_bank)
_add_operator_command("suspend")(operator.suspend_bank)
_add_operator_command("resume")(operator.resume_bank)
_add_operator_command("renew")(operator.renew_certificates)
_add_operator_command("renew-banks")(operator.renew_banks)
_add_operator_command("replace-replica-key")(keys.replace_replica_key)
_add_operator_command("replace-signing-key")(keys.replace_signing_key)
_add_operator_command("replace-operator-key")(keys.replace_operator_key)
_add_operator_command("accept-baseline")(operator.accept_baseline)
_add_operator_command("set-policy")(consortium.set_policy)
_add_operator_command("add-replica")(replicas.add_replica)
_add_operator_command("move-replica")(replicas.move_replica)
_add_operator_command("remove-replica")(replicas.remove_replica)
_add_operator_command("rollback")(operator.roll_back_model)
_add_operator_command("audit")(operator.print_audit_log)
_add_operator_command("backup")(operator.back_up_cluster)
_add_operator_command("restore")(coordinator.restore_cluster)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from fedspectra.protocol.wire import PROTOCOL_VERSION, RELEASE

        print(f"fedspectra {RELEASE}, protocol version {PROTOCOL_VERSION}")
        raise typer.Exit


@app.callback()
def _declare_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the release and exit.")
    ] = False,
) -> None:
    pass


def main() -> None:
    """Run the command line; print an expected error as one message and exit with status 1."""
    # Importing NumPy otherwise starts a thread per core, which costs 2.5 CPU-seconds on 32 cores
    # in this process and in each of its children.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    try:
        app(prog_name="fedspectra")
    except (FedspectraError, OSError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(1)
