"""Tells the bank's webhook about its incidents, invalid files, stalls and unreachable replicas."""

import asyncio
import contextlib
import itertools
import time
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
from msgspec.structs import replace
from yarl import URL

from fedspectra.client.feature_monitor import FeatureMonitor
from fedspectra.client.health import Health
from fedspectra.detection.incident_reports import list_notifications
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.kit import ReplicaAddress, read_kit
from fedspectra.protocol.notification import IncidentReport, Notification
from fedspectra.protocol.signature import TableName
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import write_atomically
from fedspectra.tables.settings import append_toml_lines
from fedspectra.transport import Transport
from fedspectra.transport.configuration import ConfigurationStore
from fedspectra.transport.webhook import OrderedDelivery, report_conditions

PROBE_TIMEOUT = 5.0
_POLL_INTERVAL = 0.5


class _Deliveries(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    ids: set[str] = set()
    receiver: Digest | None = None
    """The digest of the webhook's URL, which may hold a secret. Release 0.2 did not write it."""
    open_reports: dict[str, IncidentReport] = {}
    """The incidents that are open at the webhook, by incident id."""

    def list_pending_events(
        self, reports: list[IncidentReport], version: int
    ) -> list[Notification]:
        """Return the events that bring the webhook to the `reports` of `version`.

        A restore can drop the version that closed an incident, which then opens with other event
        ids, or the version that opened it, which then closes as lost.
        """
        lost_ids = self.open_reports.keys() - {report.incident_id for report in reports}
        lost = [_close_lost_report(self.open_reports[each], version) for each in sorted(lost_ids)]
        events: list[Notification] = []
        for report in (*lost, *reports):
            suffixes = itertools.chain([""], (f"-again-{count}" for count in itertools.count(1)))
            suffix = next(s for s in suffixes if f"{report.incident_id}-closed{s}" not in self.ids)
            if not suffix or report.ended_at is None or report.incident_id in self.open_reports:
                events += (replace(e, id=e.id + suffix) for _, e in list_notifications(report))
        return [event for event in events if event.id not in self.ids]

    def add_announced_reports(self, reports: list[IncidentReport]) -> bool:
        """Record the open `reports` that an earlier release announced. Return whether any were."""
        announced = {
            report.incident_id: report
            for report in reports
            if report.ended_at is None and report.incident_id not in self.open_reports
            if f"{report.incident_id}-opened" in self.ids
            if f"{report.incident_id}-closed" not in self.ids
        }
        self.open_reports |= announced
        return bool(announced)

    def add_event(self, event: Notification) -> None:
        """Record that the webhook has confirmed the incident event `event`."""
        assert event.incident is not None
        self.ids.add(event.id)
        if event.event == "incident_opened":
            self.open_reports[event.incident.incident_id] = event.incident
        else:
            self.open_reports.pop(event.incident.incident_id, None)


def _close_lost_report(report: IncidentReport, version: int) -> IncidentReport:
    return replace(
        report,
        ended_at=time.time(),
        closed_version=version,
        resolution="lost",
        commit_times=(*report.commit_times, "ended_at"),
    )


class Notifier:
    """Sends what `observe_version` and `health` reveal. No round waits for it."""

    def __init__(self, kit_directory: Path, state_directory: Path, health: Health) -> None:
        self._kit_directory, self._health = kit_directory, health
        self._path = state_directory / "notifications.json"
        self._reports: list[IncidentReport] = []
        self._version = 0
        self._has_events = asyncio.Event()
        self._outage_times: dict[str, int] = {}
        self._refusal_times: dict[TableName, int] = {}
        self._unreachable_replicas: dict[str, ReplicaAddress] = {}
        """By the id of their notification."""

    def observe_version(self, model_version: ModelVersion) -> None:
        """Queue the events of the bank's recent incidents. Delivered ones are skipped."""
        if model_version.entry:
            self._reports = FeatureMonitor(self._path.parent).create_reports(model_version.entry)
            self._version = model_version.version
            self._has_events.set()

    async def run(self, url: URL) -> NoReturn:
        """Send notifications to `url` until cancelled."""
        deliveries = _Deliveries()
        # Without the file, the recent events are only delivered again.
        with contextlib.suppress(OSError, msgspec.DecodeError):
            deliveries = msgspec.json.decode(self._path.read_bytes(), type=_Deliveries)
        receiver = compute_digest(str(url).encode())
        if deliveries.ids and deliveries.receiver is None:
            deliveries.receiver = receiver
            await self._save_deliveries(deliveries)
        elif deliveries.receiver != receiver:
            deliveries = _Deliveries(receiver=receiver)
        delivery = OrderedDelivery(url)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(report_conditions(url, self._list_conditions, self._has_recovered))
            while True:
                await self._has_events.wait()
                self._has_events.clear()
                if deliveries.add_announced_reports(self._reports):
                    await self._save_deliveries(deliveries)
                events = deliveries.list_pending_events(self._reports, self._version)
                async for event in delivery.deliver_events(events):
                    deliveries.add_event(event)
                    await self._save_deliveries(deliveries)
                if not deliveries.ids.issuperset(event.id for event in events):
                    await asyncio.sleep(_POLL_INTERVAL)
                    self._has_events.set()

    async def _save_deliveries(self, deliveries: _Deliveries) -> None:
        with contextlib.suppress(OSError):
            await asyncio.to_thread(write_atomically, self._path, msgspec.json.encode(deliveries))

    async def _list_conditions(self) -> list[Notification]:
        kit, health, conditions = read_kit(self._kit_directory), self._health, []
        delay = time.time() - health.version_received_at
        if delay > health.rounds.round_interval + health.rounds.round_deadline:
            conditions.append(
                Notification(
                    id=f"{kit.name}-stalled-since-{health.version_received_at:.0f}",
                    event="round_stalled",
                    text=f"{kit.name} has received no model version for {delay:,.0f} s.",
                )
            )
        if hold := health.hold:
            notification_id, text = (
                f"{kit.name}-held-since-{hold.first_version}",
                f"{kit.name}: {hold.message}",
            )
            conditions.append(Notification(id=notification_id, event="version_held", text=text))
        if problem := health.model_problem:
            notification_id = f"{kit.name}-unready-{compute_digest(problem.encode())[:16]}"
            text = f"{kit.name}: {problem}"
            conditions.append(Notification(id=notification_id, event="model_unready", text=text))
        refusals = health.refusals
        self._refusal_times = {t: self._refusal_times.get(t, int(time.time())) for t in refusals}
        conditions += (
            Notification(
                id=f"{kit.name}-{table}-set-aside-since-{since}",
                event="input_set_aside",
                text=f"{kit.name} has set aside files of its {table} table: "
                + append_toml_lines(refusals[table]),
            )
            for table, since in self._refusal_times.items()
        )
        self._unreachable_replicas = {}
        for replica in ConfigurationStore(self._kit_directory, self._path.parent).current.replicas:
            try:
                await self._probe_replica(replica)
            except (FedspectraError, OSError) as error:
                since = self._outage_times.setdefault(replica.name, int(time.time()))
                text = f"{kit.name} cannot reach replica {replica.name} at {replica.url}."
                if isinstance(error, OSError):  # The kit is unusable, as after its expiry.
                    text += f" {error}"
                notification_id = f"{replica.name}-down-since-{since}"
                self._unreachable_replicas[notification_id] = replica
                conditions.append(Notification(id=notification_id, event="replica_down", text=text))
        return conditions

    async def _has_recovered(self, notification_id: str) -> bool:
        if replica := self._unreachable_replicas.get(notification_id):
            with contextlib.suppress(FedspectraError, OSError):
                await self._probe_replica(replica)
                return True
        return False

    async def _probe_replica(self, replica: ReplicaAddress) -> None:
        """End the outage of `replica` if it answers within `PROBE_TIMEOUT`, or else raise."""
        async with Transport(self._kit_directory, replica.url, self._path.parent) as transport:
            await transport.request("GET", "/healthz", timeout=PROBE_TIMEOUT)
        self._outage_times.pop(replica.name, None)
