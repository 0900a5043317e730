"""`status`: the latest version, the open round, the replicas and the flagged banks."""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedspectra.cli.bank_status import print_bank_status
from fedspectra.cli.operator import (
    DEFAULT_TIMEOUT,
    JsonOption,
    TimeoutOption,
    call_operator,
)
from fedspectra.protocol.errors import UnavailableError

if TYPE_CHECKING:
    from fedspectra.protocol.status import ClusterStatus

MAX_LISTED_BANKS = 10
RENEWAL_PERIOD = timedelta(days=30)


def print_status(
    kit: Annotated[
        Path, typer.Argument(help="The operator's start-up kit, or a bank's TOML file for its own.")
    ],
    as_json: JsonOption = False,
    timeout: TimeoutOption = DEFAULT_TIMEOUT,
) -> None:
    """Show the latest version, what the open round waits for, the replicas and flagged banks."""
    if kit.is_file():
        print_bank_status(kit, as_json)
        return
    try:
        status = call_operator(kit, timeout, lambda operator: operator.get_status())
    except UnavailableError as error:
        raise UnavailableError(separate_next_step(str(error))) from None
    print(msgspec.json.encode(status).decode() if as_json else format_status(status))


def separate_next_step(reasons: str) -> str:
    """Return the replicas' `reasons`, with their most frequent next step on a line of its own."""
    from fedspectra.protocol.status import NEXT_STEP_LABEL

    pattern = re.compile(rf"\. ({NEXT_STEP_LABEL} [^;]+)")
    steps = pattern.findall(reasons)
    return f"{pattern.sub('', reasons)}\n{max(steps, key=steps.count)}." if steps else reasons


def format_status(status: "ClusterStatus") -> str:
    """Return `status` as aligned lines of text."""
    head, open_round = status.head, status.round
    committed_at = datetime.fromtimestamp(head.committed_at, UTC)
    auprc = "" if head.validation.auprc is None else f", AUPRC {head.validation.auprc:.3f}"
    banks = [client for client in status.clients if not client.revoked]
    suspended_ids = [bank.client_id for bank in banks if bank.suspended]
    active_ids = {*open_round.reported_clients, *(b.client_id for b in banks if not b.suspended)}
    flagged = [
        bank.client_id
        + (" (inactive)" if bank.trust is None else f" (trust {bank.trust:.2g})")
        + (f": {bank.diagnosis.cause}" if bank.diagnosis else "")
        for bank in banks
        if bank.flagged
    ]
    rows = [
        (
            "Version",
            f"{head.version}, committed {committed_at:%Y-%m-%d %H:%M:%S} UTC, "
            f"{head.contributor_count} contributors{auprc}",
        ),
        ("Round", f"{open_round.number}: {open_round.reason}"),
        (
            "Reported",
            f"{len(open_round.reported_clients)} of {len(active_ids)} banks, "
            f"{open_round.reported_account_count:,} of "
            f"{open_round.enrolled_account_count:,} accounts",
        ),
        ("Missing", _format_banks(open_round.missing_clients)),
        ("Flagged", _format_banks(flagged)),
    ]
    if proposal := status.proposal:
        rows.append(("Model", status.describe_proposal() or ""))
        if proposal.rollback_version is None:
            unready = (
                each
                for each in status.list_active_clients()
                if each.ready_proposal != proposal.version
            )
            rows.append(
                ("Banks", f"not ready: {_format_banks([each.client_id for each in unready])}")
            )
    if holding_ids := [
        each.client_id for each in status.list_active_clients() if each.holds_version
    ]:
        rows.append(("Banks", f"hold the latest version back: {_format_banks(holding_ids)}"))
    if suspended_ids:
        rows.append(("Banks", f"suspended: {_format_banks(suspended_ids)}"))
    for limit in sorted({bank.monitoring_limit for bank in banks if bank.monitoring_limit}):
        names = _format_banks([bank.client_id for bank in banks if bank.monitoring_limit == limit])
        rows.append(("Banks", f"limited monitoring ({limit}): {names}"))
    for release in sorted({bank.release for bank in banks if bank.release}):
        names = _format_banks([bank.client_id for bank in banks if bank.release == release])
        note = ", without reconciliation until they upgrade" if release.startswith("0.3.") else ""
        rows.append(("Banks", f"release {release}: {names}{note}"))
    if expiries := sorted(
        (bank.certificate_expires_at, bank.client_id)
        for bank in banks
        if bank.certificate_expires_at
    ):
        dates = [f"{name} {datetime.fromtimestamp(at, UTC):%Y-%m-%d}" for at, name in expiries]
        rows.append(("Banks", f"certificates expire: {_format_banks(dates)}"))
        deadline = (datetime.now(UTC) + RENEWAL_PERIOD).timestamp()
        if expiring := [name for expires_at, name in expiries if expires_at < deadline]:
            rows.insert(0, ("WARNING", f"renew the certificate of {_format_banks(expiring)}"))
    for replica in status.replicas:
        role = "ready, aggregates" if replica.is_aggregator else "ready"
        health = role if replica.is_healthy else "NOT READY (down, catching up, or disk full)"
        if replica.is_demoted:
            health = "DEMOTED (silent): start it, because the loss of another disk needs a restore"
        elif replica.slow_cause:
            health = f"SLOW ({replica.slow_cause}): the other replicas serve its banks"
        release = f", release {replica.release}" if replica.release else ""
        rows.append(("Replica", f"{replica.name} {replica.url} {health}{release}"))
    if sizes := [
        f"{bank.client_id} (about {bank.reported_account_count:,}, not {bank.account_count:,})"
        for bank in banks
        if bank.has_other_size
    ]:
        rows.insert(0, ("WARNING", f"check the enrolled --account-count of {_format_banks(sizes)}"))
    if status.duplicate_clients:
        names = _format_banks(status.duplicate_clients)
        rows.insert(0, ("WARNING", f"more than one client uses the kit of {names}"))
    if change := status.replica_change:
        warning = (
            f"{change.action} of {change.name} is not complete; repeat it unless it is running"
        )
        rows.insert(0, ("WARNING", warning))
    if status.has_quota_alarm:
        rows.insert(0, ("WARNING", "etcd refuses every write: nothing commits"))
    elif status.has_lost_version:
        rows.insert(0, ("WARNING", "a committed version is missing: nothing commits"))
    elif not status.has_majority:
        warning = f"{status.replica} cannot reach a majority: nothing commits, and this may be old"
        reason = f"\n{separate_next_step(status.halt_reason)}" if status.halt_reason else ""
        rows.insert(0, ("WARNING", warning + reason))
    return "\n".join(f"{label:<10}{text}" for label, text in rows)


def _format_banks(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_LISTED_BANKS
    suffix = f" and {omitted_count} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_LISTED_BANKS]) + suffix or "none"
