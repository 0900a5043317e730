"""The dashboard's pages. Links are relative, so a proxy may serve them under any prefix."""

import asyncio
from typing import Any
from urllib.parse import urlencode

from fedspectra.coordinator.api.context import MONITORING_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.dashboard import views
from fedspectra.coordinator.dashboard.version_range import select_versions
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.coordinator.replica import Replica
from fedspectra.coordinator.storage.chain import Entry
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.wire import RejectedError, decode_message
from fedspectra.weighting import describe_baselines

ROUTES = RouteTable()

_HEADER_SAMPLE_COUNT = 120
_MANIFEST_SAMPLE_COUNT = 48


@ROUTES.add_route("GET", "/dashboard/", *MONITORING_ROLES)
async def get_overview(context: ApiContext, request: Request) -> Response:
    replica = context.replica
    version_range = select_versions(replica.chain.versions, request.query, _HEADER_SAMPLE_COUNT)
    async with context.dashboard_budget.spend_time():
        headers = [await replica.read_header(version) for version in version_range.versions]
        history = [
            views.VersionSummary(
                each.version, each.contributor_count, each.flagged_count, each.validation
            )
            for each in headers
        ]
        banks = list(_summarize_banks(replica).values())
        content = await asyncio.to_thread(
            views.render_overview, history, banks, replica.chain.latest.policy, _get_bank_url
        )
        return _render_page(
            replica, "dashboard.html", content=content, version_range=version_range, client_id=None
        )


@ROUTES.add_route("GET", "/dashboard/bank", *MONITORING_ROLES)
async def get_bank(context: ApiContext, request: Request) -> Response:
    replica, client_id = context.replica, request.query.get("id", "")
    if client_id not in replica.state.enrollments:
        raise RejectedError("not_found", f"bank {client_id[:64]!r} is not enrolled")
    version_range = select_versions(replica.chain.versions, request.query, _MANIFEST_SAMPLE_COUNT)
    async with context.dashboard_budget.spend_time():
        history = [
            (version, _decode_entry(await replica.chain.read_entry(version, client_id)))
            for version in version_range.versions
        ]
        latest, banks = replica.chain.latest, _summarize_banks(replica)
        state = await replica.read_blob(latest.header.detector_state_digest)

        def render_bank() -> str:
            peers = [each.entry for each in banks.values() if each.entry and not each.revoked]
            baseline = describe_baselines(state).get(client_id, {})
            bands = views.compute_peer_bands(peers)
            return views.render_bank(banks[client_id], history, baseline, bands, latest.policy)

        content = await asyncio.to_thread(render_bank)
        return _render_page(
            replica,
            "dashboard.html",
            content=content,
            version_range=version_range,
            client_id=client_id,
        )


@ROUTES.add_route("GET", "/dashboard/round", *MONITORING_ROLES)
async def get_round(context: ApiContext, request: Request) -> Response:
    return _render_page(context.replica, "round.html", client_id=None)


def _summarize_banks(replica: Replica) -> dict[ClientId, views.BankSummary]:
    latest = replica.chain.latest
    oldest_recent_version = latest.header.version - latest.policy.rounds.staleness_limit
    return {
        client_id: views.BankSummary(
            client_id,
            enrollment.account_count,
            entry.version if entry else None,
            _decode_entry(entry),
            revoked=enrollment.revoked,
            is_active=entry is not None and entry.version >= oldest_recent_version,
        )
        for client_id, enrollment in sorted(replica.state.enrollments.items())
        for entry in [replica.chain.entries.get(client_id)]
    }


def _decode_entry(entry: Entry | None) -> Contributor | None:
    return decode_message(entry.content, Contributor) if entry else None


def _get_bank_url(client_id: ClientId) -> str:
    return f"bank?{urlencode({'id': client_id})}"


def _render_page(replica: Replica, template: str, **context: Any) -> Response:
    policy = replica.chain.latest.policy
    page = views.render_template(template, status=replica.get_status(), policy=policy, **context)
    return Response(
        [page.encode()],
        "text/html; charset=utf-8",
        headers={"Content-Security-Policy": views.SECURITY_POLICY, "Cache-Control": "no-store"},
    )
