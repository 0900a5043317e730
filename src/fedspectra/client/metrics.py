"""The bank's Prometheus metrics."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from prometheus_client import CollectorRegistry, Counter, Gauge, start_http_server

from fedspectra.pki.authority import read_certificate
from fedspectra.pki.layout import CERTIFICATE
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.update import ModelVersion


class ClientMetrics:
    """One bank's metrics, in a registry of their own so that banks can share a process."""

    def __init__(self, kit_directory: Path) -> None:
        self.registry = CollectorRegistry()
        self.step_seconds = self._create_gauge("step_seconds", "Latest duration", "step")
        self.step_failures = Counter(
            "fedspectra_client_step_failures",
            "Failed ingests, repairs and compactions",
            ["step"],
            registry=self.registry,
        )
        self._version = self._create_gauge("model_version", "Latest model version received")
        self._snapshot = self._create_gauge("snapshot", "Snapshot of the latest counted update")
        self._flagged = self._create_gauge("flagged", "1 while the bank is flagged")
        self._trust = self._create_gauge("trust", "Trust of the latest counted update")
        self._weight = self._create_gauge("weight", "Weight of the latest counted update")
        self._fault_rate = self._create_gauge("fault_rate", "Estimated fault rate", "kind")
        self._evidence = self._create_gauge("evidence", "Deviation behind the flag", "statistic")
        certificate_path = kit_directory / CERTIFICATE
        Gauge(
            "fedspectra_certificate_expiry_timestamp_seconds",
            "Unix time at which the certificate expires",
            registry=self.registry,
        ).set_function(lambda: read_certificate(certificate_path).not_valid_after_utc.timestamp())

    def record_version(self, model_version: ModelVersion) -> None:
        """Record `model_version` and the decision about the bank's latest counted update."""
        self._version.set(model_version.version)
        if (entry := model_version.entry) is None:
            return
        self._snapshot.set(entry.snapshot)
        self._flagged.set(entry.flagged)
        self._trust.set(entry.trust)
        self._weight.set(entry.weight)
        self._fault_rate.clear()
        self._evidence.clear()
        if entry.diagnosis:
            self._fault_rate.labels(entry.diagnosis.kind).set(entry.diagnosis.rate)
            for statistic, deviation in entry.diagnosis.evidence.items():
                self._evidence.labels(statistic).set(deviation)

    @contextmanager
    def serve_metrics(self, port: int) -> Iterator[None]:
        """Serve the metrics on loopback, because the endpoint has no authentication."""
        try:
            server, _ = start_http_server(port, "127.0.0.1", self.registry)
        except OSError as error:
            raise ConfigurationError(f"cannot listen on metrics_port {port}: {error}") from error
        try:
            yield
        finally:
            server.shutdown()
            server.server_close()

    def _create_gauge(self, name: str, description: str, *labels: str) -> Gauge:
        return Gauge(f"fedspectra_client_{name}", description, labels, registry=self.registry)
