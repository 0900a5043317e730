"""The bank's Prometheus metrics and its probes."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any
from wsgiref.simple_server import WSGIRequestHandler, make_server
from wsgiref.types import StartResponse, WSGIApplication, WSGIEnvironment

from prometheus_client import CollectorRegistry, Counter, Gauge, make_wsgi_app
from prometheus_client.exposition import ThreadingWSGIServer

from fedspectra.client.health import Health
from fedspectra.pki.authority import read_certificate
from fedspectra.pki.layout import CERTIFICATE
from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.update import ModelVersion

_MONITORED_STEPS = ("ingest", "training", "repair", "compaction", "scoring", "gate")


class _SilentRequestHandler(WSGIRequestHandler):
    def log_message(self, format: str, *arguments: Any) -> None:
        """Keep scrapes and probes out of the client's log."""


class ClientMetrics:
    """One bank's metrics, in a registry of their own so that banks can share a process."""

    def __init__(self, kit_directory: Path, health: Health) -> None:
        self.registry = CollectorRegistry()
        self.step_seconds = self._create_gauge("step_seconds", "Latest duration", "step")
        self.step_failures = Counter(
            "fedspectra_client_step_failures",
            "Failed steps",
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
        self._incident_times = self._create_gauge(
            "incident_timestamp_seconds", "Times of the latest incident", "event"
        )
        self._health = health
        self.last_contact = self._create_time_gauge("last_contact", "a replica last answered")
        self._create_time_gauge("last_version", "a version last arrived").set_function(
            lambda: health.version_received_at
        )
        self._create_time_gauge("last_ingest", "the files were last read").set_function(
            lambda: health.checked_at
        )
        self._create_time_gauge("data", "the newest transfer file was read").set_function(
            lambda: max(health.delivery_times, default=0)
        )
        self._create_gauge("input_problems", "Parts set aside and tables held back").set_function(
            lambda: len(health.input_problems)
        )
        self._create_gauge("scoring_version", "Model version behind the scores").set_function(
            lambda: health.scoring_version or 0
        )
        self._create_gauge("version_pinned", "1 while the bank has pinned a version").set_function(
            lambda: health.is_pinned
        )
        self._create_gauge("version_held", "1 while the latest version is held back").set_function(
            lambda: health.hold is not None
        )
        self._create_gauge(
            "model_unready", "1 while the bank lacks what a model needs"
        ).set_function(lambda: health.model_problem is not None)
        overdue = self._create_gauge("step_overdue", "1 while a step is overdue", "step")
        for step in _MONITORED_STEPS:
            overdue.labels(step).set_function(partial(health.is_overdue, step))
            self.step_failures.labels(step)  # An alert on its increase needs the initial 0.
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
        self._incident_times.clear()
        for event in ("started", "detected", "ended") if entry.incidents else ():
            if (timestamp := getattr(entry.incidents[-1], f"{event}_at")) is not None:
                self._incident_times.labels(event).set(timestamp)
        if entry.diagnosis:
            self._fault_rate.labels(entry.diagnosis.kind).set(entry.diagnosis.rate)
            for statistic, deviation in entry.diagnosis.evidence.items():
                self._evidence.labels(statistic).set(deviation)

    @contextmanager
    def serve_metrics(self, host: str, port: int) -> Iterator[None]:
        """Serve the metrics and the probes on `host`, an IPv4 address or its name."""
        try:
            server = make_server(
                host, port, self._handle_request, ThreadingWSGIServer, _SilentRequestHandler
            )
        except OSError as error:
            raise ConfigurationError(
                f"cannot listen on metrics_port {port} of metrics_host {host}: {error}"
            ) from error
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()
            server.server_close()

    def _handle_request(self, request: WSGIEnvironment, respond: StartResponse) -> Iterable[bytes]:
        if (path := request["PATH_INFO"]) not in ("/healthz", "/readyz"):
            application: WSGIApplication = make_wsgi_app(self.registry)
            return application(request, respond)
        problems = self._health.list_problems() if path == "/readyz" else []
        status = "503 Service Unavailable" if problems else "200 OK"
        respond(status, [("Content-Type", "text/plain; charset=utf-8")])
        return [f"{line}\n".encode(errors="replace") for line in problems or ["ok"]]

    def _create_time_gauge(self, name: str, event: str) -> Gauge:
        return self._create_gauge(f"{name}_timestamp_seconds", f"Unix time at which {event}")

    def _create_gauge(self, name: str, description: str, *labels: str) -> Gauge:
        return Gauge(f"fedspectra_client_{name}", description, labels, registry=self.registry)
