"""The dashboard's pages. Links are relative, so a proxy may serve them under any prefix."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import urlencode

import msgspec

from fedspectra.coordinator.api.context import MONITORING_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.dashboard import views
from fedspectra.coordinator.dashboard.summaries import (
    LOW_TRUST,
    BankState,
    BankSummary,
    VersionSummary,
    classify_entry,
)
from fedspectra.coordinator.dashboard.version_range import VersionRange, select_versions
from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.incidents.log import apply_acknowledgements
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.storage.chain import Entry
from fedspectra.detection.incident_reports import create_reports
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.notification import IncidentReport
from fedspectra.protocol.status import ClientStatus, ClusterStatus
from fedspectra.protocol.wire import RejectedError, VersionHeader, decode_message

ROUTES = RouteTable()

_MAX_LISTED_BANK_COUNT = 1000
_HEADER_SAMPLE_COUNT = 120
_MANIFEST_SAMPLE_COUNT = 48
_MAX_SAMPLED_ENTRY_COUNT = 80_000
"""A bank's page reads whole manifests, so it samples fewer of a large consortium."""
_OPENING_VERSION_COUNT = 16
_CONCURRENT_READ_COUNT = 4
_REPORT_TIMEOUT = 15.0
_REFRESH_TIMEOUT = 2.0
_READ_ERRORS = (StorageError, UnavailableError)


@ROUTES.add_route("GET", "/dashboard", *MONITORING_ROLES)
async def redirect_to_overview(context: ApiContext, request: Request) -> Response:
    location = f"dashboard/?{urlencode(request.query)}".removesuffix("?")
    return Response([], "text/plain", status=308, headers={"Location": location})


@ROUTES.add_route("GET", "/dashboard/", *MONITORING_ROLES)
async def get_overview(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    version_range = select_versions(replica.chain.versions, request.query, _HEADER_SAMPLE_COUNT)
    async with context.dashboard_budget.spend_time():
        status, headers = replica.get_status(), await _read_headers(replica, version_range)
        history = _summarize_versions(headers)
        banks = _summarize_banks(replica, status)
        incidents = await _read_incidents(replica, banks)
        return _render_page(
            replica,
            status,
            "dashboard.html",
            content=await asyncio.to_thread(
                views.render_overview,
                history,
                banks,
                incidents,
                _get_bank_url,
                _MAX_LISTED_BANK_COUNT,
            ),
            version_range=version_range,
            unread_count=len(version_range.versions) - len(history),
            client_id=None,
            banks=banks,
            incidents=incidents,
            get_bank_url=_get_bank_url,
        )


@ROUTES.add_route("GET", "/dashboard/bank", *MONITORING_ROLES)
async def get_bank(context: ApiContext, request: Request) -> Response:
    replica, client_id = context.replica, request.query.get("id", "")
    if client_id not in replica.state.enrollments:
        raise RejectedError("not_found", f"bank {client_id[:64]!r} is not enrolled")
    versions, bank_count = replica.chain.versions, len(replica.state.enrollments)
    sample_count = min(_MANIFEST_SAMPLE_COUNT, _MAX_SAMPLED_ENTRY_COUNT // bank_count)
    version_range = select_versions(versions, request.query, sample_count)
    async with context.dashboard_budget.spend_time():
        status = replica.get_status()
        history, entries = await _read_entries(replica, version_range, client_id)
        [bank] = _summarize_banks(replica, status, lambda each: each.client_id == client_id)
        incidents = await _read_incidents(replica, [bank])
        opening = None
        if own := [each for each in incidents if each.bank_id == client_id]:
            last = own[-1].opened_version + _OPENING_VERSION_COUNT // 4
            query = {"last": str(last), "count": str(_OPENING_VERSION_COUNT)}
            opening_range = select_versions(versions, query, sample_count)
            opening = await _read_entries(replica, opening_range, client_id)
        return _render_page(
            replica,
            status,
            "dashboard.html",
            content=await asyncio.to_thread(
                views.render_bank, bank, history, entries, incidents, opening
            ),
            version_range=version_range,
            unread_count=len(version_range.versions) - len(history),
            client_id=client_id,
        )


@ROUTES.add_route("GET", "/dashboard/incidents", *MONITORING_ROLES)
async def get_incidents(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    async with context.dashboard_budget.spend_time():
        status = replica.get_status()
        banks = _summarize_banks(replica, status)
        incidents = await _read_incidents(replica, banks)
        return _render_page(
            replica, status, "incidents.html", incidents=incidents, get_bank_url=_get_bank_url
        )


@ROUTES.add_route("GET", "/dashboard/round", *MONITORING_ROLES)
async def get_round(context: ApiContext, request: Request) -> Response:
    return _render_page(context.replica, context.replica.get_status(), "round.html")


async def _check_readable(replica: Replica, digest: Digest | None) -> None:
    """Without a majority, raise `UnavailableError` for a missing blob instead of asking peers."""
    if replica.is_ready or digest is None:
        return
    if await asyncio.to_thread(replica.store.disk.read_blob, digest) is None:
        raise UnavailableError(f"{replica.config.name} lacks blob {digest}")


async def _read_headers(replica: Replica, version_range: VersionRange) -> list[VersionHeader]:
    """Return the headers of `version_range` that are readable."""
    headers = []
    for version in version_range.versions:
        with contextlib.suppress(*_READ_ERRORS):
            await _check_readable(replica, replica.chain.find_header_digest(version))
            headers.append(await replica.read_header(version))
    return headers


async def _read_entries(
    replica: Replica, version_range: VersionRange, client_id: ClientId
) -> tuple[list[VersionSummary], dict[int, Contributor | None]]:
    """Return the versions of `version_range` with a readable manifest, and the bank's entries."""
    headers, entries = await _read_headers(replica, version_range), {}
    reads = asyncio.Semaphore(_CONCURRENT_READ_COUNT)

    async def read_entry(header: VersionHeader) -> None:
        with contextlib.suppress(*_READ_ERRORS):
            async with reads:
                await _check_readable(replica, header.manifest_digest)
                entry = await replica.chain.read_entry(header.version, client_id)
            entries[header.version] = _decode_entry(entry)

    await asyncio.gather(*map(read_entry, headers))
    entries = dict(sorted(entries.items()))
    return _summarize_versions([each for each in headers if each.version in entries]), entries


def _summarize_versions(headers: Sequence[VersionHeader]) -> list[VersionSummary]:
    return [
        VersionSummary(*(getattr(header, name) for name in VersionSummary._fields))
        for header in headers
    ]


async def _read_incidents(replica: Replica, banks: Sequence[BankSummary]) -> list[IncidentReport]:
    """Return the incident log as last known, with the latest entries of `banks` if it is behind."""
    with contextlib.suppress(EtcdError, UnavailableError, TimeoutError):
        async with asyncio.timeout(_REFRESH_TIMEOUT):
            if replica.is_ready:
                return await replica.read_incidents()
    log, time = replica.incidents, replica.chain.latest.header.committed_at
    reports = {report.incident_id: report for report in log.list_reports()}
    for bank in banks:
        if bank.entry and (bank.version or 0) > log.version and bank.state != "revoked":
            reports |= {each.incident_id: each for each in create_reports(bank.entry, time)}
    return apply_acknowledgements(reports, replica.audit_log.records)


def _find_awaited_banks(replica: Replica, status: ClusterStatus) -> tuple[ClientId, ...]:
    """Return the banks whose absence keeps the round from its quorum.

    Without a majority of the replicas, a running bank cannot report either.
    """
    timeout = min(replica.chain.latest.policy.rounds.round_deadline, _REPORT_TIMEOUT)
    is_stalled = status.round.phase == "quorum" and status.round.elapsed_seconds > timeout
    return status.round.missing_clients if is_stalled and status.has_majority else ()


def _summarize_banks(
    replica: Replica, status: ClusterStatus, select: Callable[[ClientStatus], bool] | None = None
) -> list[BankSummary]:
    latest, awaited_banks = replica.chain.latest, set(_find_awaited_banks(replica, status))
    oldest_recent_version = replica.chain.versions[-latest.policy.rounds.staleness_limit - 1 :][0]
    clients, banks = [*filter(select, status.clients)], []
    largest = sorted(clients, key=lambda each: -each.account_count)[:_MAX_LISTED_BANK_COUNT]
    entries = replica.chain.entries
    latest_counted_version = max((each.version for each in entries.values()), default=0)
    largest_ids = {each.client_id for each in largest}
    for bank in clients:
        stored = entries.get(bank.client_id)
        is_healthy = stored and not stored.flagged and stored.trust >= LOW_TRUST
        entry = None if is_healthy and bank.client_id not in largest_ids else _decode_entry(stored)
        state: BankState = "inactive"
        if bank.revoked or bank.flagged:
            state = "revoked" if bank.revoked else "flagged"
        elif bank.suspended:
            state = "suspended"
        elif bank.client_id in awaited_banks:
            state = "not reported"
        elif stored and stored.version >= oldest_recent_version:
            state = classify_entry(entry) if entry else "healthy"
            if state == "healthy" and stored.version < latest_counted_version:
                state = "absent"
        version = stored.version if stored else None
        weight = entry.weight if entry and version == latest.header.version else None
        is_awaited = bank.client_id in awaited_banks
        summary = bank.client_id, bank.account_count, version, entry, state, weight, is_awaited
        banks.append(BankSummary(*summary, is_suspended=bank.suspended and not bank.revoked))
    return banks


def _decode_entry(entry: Entry | None) -> Contributor | None:
    return decode_message(entry.content, Contributor) if entry else None


def _get_bank_url(client_id: ClientId) -> str:
    return f"bank?{urlencode({'id': client_id})}"


def _render_page(
    replica: Replica, status: ClusterStatus, template: str, **context: Any
) -> Response:
    state = (
        status.head.version,
        status.has_majority,
        status.clients,
        len(replica.audit_log.records),
        _find_awaited_banks(replica, status),
    )
    page = views.render_template(
        template,
        status=status,
        policy=replica.chain.latest.policy,
        state_key=compute_digest(msgspec.json.encode(state)),
        **context,
    )
    return Response(
        [page.encode()],
        "text/html; charset=utf-8",
        headers={"Content-Security-Policy": views.SECURITY_POLICY, "Cache-Control": "no-store"},
    )
