"""The operator's commands, and the bank's certificate request."""

import asyncio
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from fedspectra.protocol.errors import InputError, UnavailableError

if TYPE_CHECKING:
    from fedspectra.operator import OperatorClient
    from fedspectra.protocol.model import ModelProposal

Result = TypeVar("Result")

OperatorKitArgument = Annotated[Path, typer.Argument(help="The operator's start-up kit.")]
BankArgument = Annotated[str, typer.Argument(help="The bank's id.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]
TimeoutOption = Annotated[
    float, typer.Option(min=0.1, metavar="SECONDS", help="How long to retry each request.")
]
DEFAULT_TIMEOUT = 15.0


def call_operator(
    kit_directory: Path, timeout: float, call: Callable[["OperatorClient"], Awaitable[Result]]
) -> Result:
    """Return the result of `call` on a new operator client."""
    from fedspectra.operator import OperatorClient

    async def run_call() -> Result:
        async with OperatorClient(kit_directory, timeout) as operator:
            return await call(operator)

    return asyncio.run(run_call())


def request_certificate(
    kit_directory: Annotated[Path, typer.Argument(help="Directory of the new start-up kit.")],
    new_key: Annotated[
        bool, typer.Option("--new-key", help="Replace the kit's key, as after a revocation.")
    ] = False,
) -> None:
    """Create a bank's or a replica's private key, and the request to send to the operator."""
    from fedspectra.operator.certificates import write_request
    from fedspectra.pki import layout

    key_digest = write_request(kit_directory, new_key=new_key)
    print(f"Send {kit_directory / layout.REQUEST} to the operator. Key digest: {key_digest}")
    print(f"Copy the files that the operator returns into {kit_directory}.")


def enroll_bank(
    kit_directory: OperatorKitArgument,
    bank_id: BankArgument,
    request: Annotated[Path, typer.Argument(help="The bank's certificate request.")],
    account_count: Annotated[int, typer.Option(min=1, help="Accounts that the bank holds.")],
    output: Annotated[Path, typer.Option(help="Directory for the files to return to the bank.")],
    bank_codes: Annotated[
        list[str] | None,
        typer.Option(
            "--bank-code",
            help="A BIC or routing number by which other banks' files name it. Repeat for several; "
            "they replace the bank's earlier codes.",
        ),
    ] = None,
    suspended: Annotated[
        bool, typer.Option("--suspended", help="Leave the bank out of the quorum until `resume`.")
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Sign a bank's certificate request and record its account count. Repeat to change it."""
    from fedspectra.operator import certificates

    key_digest = call_operator(
        kit_directory,
        timeout,
        lambda client: certificates.enroll_bank(
            client, bank_id, request, account_count, output, bank_codes, is_suspended=suspended
        ),
    )
    print(f"Enrolled {bank_id} with {account_count:,} accounts. Key digest: {key_digest}")
    print(f"Send the files in {output} to the bank.")


def enroll_directory(
    kit_directory: OperatorKitArgument,
    directory: Annotated[Path, typer.Argument(help="Has banks.csv, and ID.pem for each row.")],
    output: Annotated[Path, typer.Option(help="Gets a directory of files for each bank.")],
    suspended: Annotated[
        bool, typer.Option("--suspended", help="Leave new banks out of the quorum until `resume`.")
    ] = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Enroll many banks, and print the id and the key digest of each. Repeating it is safe."""
    from fedspectra.operator.applications import read_applications
    from fedspectra.operator.certificates import enroll_banks

    applications = read_applications(directory, output, is_suspended=suspended)
    digests = call_operator(kit_directory, timeout, lambda each: enroll_banks(each, applications))
    print("\n".join(f"{name} {digest}" for name, digest in digests.items()))
    typer.echo(f"Enrolled {len(digests):,} banks. Send each its directory in {output}.", err=True)


def renew_banks(
    kit_directory: OperatorKitArgument, timeout: TimeoutOption = DEFAULT_TIMEOUT
) -> None:
    """Extend the banks' certificates. Each running client installs its own."""
    from fedspectra.operator.certificates import renew_bank_certificates

    count, other_ids = call_operator(kit_directory, timeout, renew_bank_certificates)
    print(f"Renewed the certificates of {count:,} banks.")
    if other_ids:
        print(
            f"{len(other_ids):,} banks have an expired certificate, or have not run a client of "
            f"this release yet, such as {', '.join(other_ids[:10])}. Use `renew` for them."
        )


def revoke_bank(
    kit_directory: OperatorKitArgument,
    bank_id: BankArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Refuse a bank's requests at every replica, and remove it from the quorum."""
    call_operator(kit_directory, timeout, lambda operator: operator.revoke(bank_id))
    print(f"Revoked {bank_id}.")


def suspend_bank(
    kit_directory: OperatorKitArgument,
    bank_id: BankArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Leave a bank out of the rounds and the quorum. It keeps its key and still gets the models."""
    call_operator(
        kit_directory, timeout, lambda operator: operator.set_suspension(bank_id, is_suspended=True)
    )
    print(f"Suspended {bank_id}.")


def resume_bank(
    kit_directory: OperatorKitArgument,
    bank_id: BankArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Return a suspended bank to the rounds and the quorum."""
    call_operator(
        kit_directory,
        timeout,
        lambda operator: operator.set_suspension(bank_id, is_suspended=False),
    )
    print(f"Resumed {bank_id}.")


def accept_baseline(
    kit_directory: OperatorKitArgument,
    bank_id: BankArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Accept a flagged bank's current graph as healthy."""
    call_operator(kit_directory, timeout, lambda operator: operator.accept_baseline(bank_id))
    print(f"The current signature of {bank_id} becomes its baseline in the next version.")


def renew_certificates(
    kit_directory: OperatorKitArgument,
    certificates: Annotated[list[Path], typer.Argument(help="Certificate files to replace.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Extend certificates in place. A running process loads the new file by itself."""
    from fedspectra.operator.certificates import renew_certificate

    # All are renewed before the first request, which an expired certificate would make fail.
    for path in certificates:
        certificate = renew_certificate(kit_directory, path)
        print(f"{path}: valid until {certificate.not_valid_after_utc:%Y-%m-%d}.")

    async def report_renewals(operator: "OperatorClient") -> None:
        for path in certificates:
            await operator.report_renewal(path.read_bytes())

    try:
        call_operator(kit_directory, timeout, report_renewals)
    except UnavailableError as error:
        raise UnavailableError(
            "the certificates are renewed, but the audit log lacks them. Install them, then "
            f"repeat the command. Cause: {error}"
        ) from error


def create_observer(
    kit_directory: OperatorKitArgument,
    name: Annotated[str, typer.Argument(help="Who will use the kit, such as prometheus.")],
    output: Annotated[Path, typer.Option(help="New directory for the kit.")],
) -> None:
    """Create a read-only kit for the dashboard, the metrics, `status`, `incidents` and `verify`."""
    from fedspectra.operator.certificates import check_observer_name, create_observer_kit

    asyncio.run(check_observer_name(kit_directory, name))
    create_observer_kit(kit_directory, name, output)
    print(f"{output}: the read-only kit of {name}.")


def revoke_observer(
    kit_directory: OperatorKitArgument,
    name: Annotated[str, typer.Argument(help="The name that `create-observer` was given.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Refuse every read-only kit with NAME, for good."""
    call_operator(kit_directory, timeout, lambda operator: operator.revoke_observer(name))
    print(f"Revoked observer {name}.")


def roll_back_model(
    kit_directory: OperatorKitArgument,
    version: Annotated[int, typer.Argument(min=0, help="The version whose model to publish.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Publish an earlier model as a new version."""

    async def roll_back(operator: "OperatorClient") -> str:
        new_version = await operator.roll_back(version)
        policy = await operator.get_policy(new_version)
        if policy.proposal and policy.proposal.rollback_version == version:
            return await describe_model_change(operator, policy.proposal, timeout)
        return f"Published the model of version {version} as version {new_version}."

    print(call_operator(kit_directory, timeout, roll_back))


async def describe_model_change(
    operator: "OperatorClient", proposal: "ModelProposal", timeout: float
) -> str:
    """Return the state of `proposal` once it is applied, or else after `timeout` seconds.

    Raise `InputError` if another command has withdrawn or replaced it.
    """
    status = await operator.wait_for_model_change(timeout)
    if status.proposal == proposal and (reason := status.describe_proposal()):
        return f"Pending: {reason}. The change then applies by itself; see `fedspectra status`."
    if (await operator.get_policy(status.head.version)).model != proposal.model:
        raise InputError(
            "the model has not changed, because another command has withdrawn the change. Check "
            "`fedspectra audit`, and repeat this command."
        )
    return f"The model has changed. The latest version is {status.head.version}."


def back_up_cluster(
    kit_directory: OperatorKitArgument,
    directory: Annotated[Path, typer.Argument(help="New directory, or an earlier backup.")],
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Copy every version, the enrollments and the audit log from the running cluster."""
    from fedspectra.operator.backup import write_backup

    backup, missing_names = call_operator(
        kit_directory, timeout, lambda client: write_backup(client, directory)
    )
    if missing_names:
        print(
            f"{directory} can restore version {backup.version}, but is incomplete: it lacks "
            f"{len(missing_names)} of its files, such as {missing_names[0]}, which no replica has. "
            "If an earlier backup has them, repeat the command with its directory."
        )
    else:
        print(f"{directory} holds everything up to version {backup.version}.")


def print_audit_log(
    kit_directory: OperatorKitArgument,
    as_json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Print every operator change, oldest first."""
    records = call_operator(kit_directory, timeout, lambda operator: operator.get_audit_log())
    if as_json:
        print(msgspec.json.encode(records).decode())
        return
    for record in records:
        time = f"{datetime.fromtimestamp(record.recorded_at, UTC):%Y-%m-%dT%H:%M:%SZ}"
        print(
            f"{time if record.recorded_at else 'unknown time':20}  {record.operator}  "
            f"{record.action}  {record.subject}: {record.detail}"
        )
