"""Prometheus metrics. All but the response counts are read from the replica's state per scrape."""

import shutil
import typing
from collections.abc import Iterable, Iterator

import prometheus_client
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from fedspectra.coordinator.api.context import MONITORING_ROLES, ApiContext, RouteTable
from fedspectra.coordinator.http.messages import Request, Response
from fedspectra.pki import layout
from fedspectra.pki.authority import read_certificate
from fedspectra.protocol.status import ClusterStatus, RoundPhase

ROUTES = RouteTable()


@ROUTES.add_route("GET", "/metrics", "replica", *MONITORING_ROLES)
async def get_metrics(context: ApiContext, request: Request) -> Response:
    registry = prometheus_client.CollectorRegistry()
    registry.register(_ReplicaCollector(context))
    prometheus_client.ProcessCollector(registry=registry)
    content = prometheus_client.generate_latest(registry)
    return Response([content], prometheus_client.CONTENT_TYPE_PLAIN_0_0_4)


class _ReplicaCollector(Collector):
    def __init__(self, context: ApiContext) -> None:
        self._replica = context.replica
        self._response_counts = context.response_counts

    def collect(self) -> Iterator[Metric]:
        status = self._replica.get_status()
        for name, description, value in self._list_scalars(status):
            if value is not None:
                yield GaugeMetricFamily(f"fedspectra_{name}", description, value)
        yield from _collect_labelled_gauges(status)
        responses = CounterMetricFamily(
            "fedspectra_http_responses", "HTTP responses by status code.", labels=["code"]
        )
        for code, count in sorted(self._response_counts.items()):
            responses.add_metric([str(code)], count)
        yield responses

    def _list_scalars(self, status: ClusterStatus) -> list[tuple[str, str, float | None]]:
        head, current, policy = status.head, status.round, self._replica.chain.latest.policy.rounds
        free_bytes = shutil.disk_usage(self._replica.config.data_directory).free
        certificate = read_certificate(self._replica.config.kit_directory / layout.CERTIFICATE)
        saturated_time = self._replica.load.saturation.get_longest_duration()
        expiry = certificate.not_valid_after_utc.timestamp()
        holding_count = sum(each.holds_version for each in status.list_active_clients())
        return [
            ("certificate_expiry_timestamp_seconds", "Of this replica's certificate.", expiry),
            ("has_majority", "1 if this replica can reach a majority.", status.has_majority),
            ("link_saturated_seconds", "Longest recent period of a full link.", saturated_time),
            ("disk_free_bytes", "Free space for this replica's data.", free_bytes),
            ("version", "Number of the latest model version.", head.version),
            ("version_timestamp_seconds", "Unix time of its commit.", head.committed_at),
            ("version_contributors", "Its number of contributors.", head.contributor_count),
            ("validation_auprc", "Mean over its unflagged contributors.", head.validation.auprc),
            ("validation_loss", "Mean over its unflagged contributors.", head.validation.loss),
            ("holding_banks", "Banks whose gate holds versions back.", holding_count),
            ("round_elapsed_seconds", "Time since the round's start.", current.elapsed_seconds),
            ("round_deadline_seconds", "The policy's round_deadline.", policy.round_deadline),
            ("round_reported_banks", "Banks in the round.", len(current.reported_clients)),
            ("round_reported_accounts", "Their accounts.", current.reported_account_count),
            ("round_missing_quorum_ratio", "Share still needed.", current.missing_quorum_share),
            ("enrolled_accounts", "Accounts of all banks.", current.enrolled_account_count),
        ]


def _collect_labelled_gauges(status: ClusterStatus) -> Iterator[Metric]:
    phases = ((phase, phase == status.round.phase) for phase in typing.get_args(RoundPhase))
    yield _create_gauge("round_phase", "1 for what the round waits for.", "phase", phases)
    # Without a majority the heartbeats are unknown, and 0 would raise an alert for every replica.
    replicas = ((each.name, each.is_healthy) for each in status.replicas if status.has_majority)
    yield _create_gauge("replica_healthy", "1 if the replica is healthy.", "replica", replicas)
    banks = [each for each in status.clients if not each.revoked]
    for name, description, values in (
        ("flagged", "1 if the bank is flagged.", [each.flagged for each in banks]),
        ("trust", "The bank's trust, from 0 to 1.", [each.trust for each in banks]),
        (
            "last_version",
            "Latest version that counted the bank; 0 if no recent one did.",
            [each.last_version or 0 for each in banks],
        ),
        (
            "certificate_expiry_timestamp_seconds",
            "Unix time at which the certificate that the bank uses expires.",
            [each.certificate_expires_at for each in banks],
        ),
    ):
        samples = zip((each.client_id for each in banks), values, strict=True)
        yield _create_gauge(f"bank_{name}", description, "bank", samples)


def _create_gauge(
    name: str, description: str, label: str, samples: Iterable[tuple[str, float | None]]
) -> Metric:
    gauge = GaugeMetricFamily(f"fedspectra_{name}", description, labels=[label])
    for label_value, value in samples:
        if value is not None:
            gauge.add_metric([label_value], value)
    return gauge
