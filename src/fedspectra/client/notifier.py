"""Tells the bank's webhook about its incidents, stalled rounds and unreachable replicas."""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
from yarl import URL

from fedspectra.client.health import Health
from fedspectra.detection.incident_reports import create_reports, list_notifications
from fedspectra.protocol.base import Digest, compute_digest
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.kit import read_kit
from fedspectra.protocol.notification import Notification
from fedspectra.protocol.update import ModelVersion
from fedspectra.system.files import write_atomically
from fedspectra.transport import Transport
from fedspectra.transport.configuration import ConfigurationStore
from fedspectra.transport.webhook import deliver_notification, report_conditions

PROBE_TIMEOUT = 5.0


class _Deliveries(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    ids: set[str] = set()
    receiver: Digest | None = None
    """The digest of the webhook's URL, which may hold a secret. Release 0.2 did not write it."""


class Notifier:
    """Sends what `observe_version` and `health` reveal. No round waits for it."""

    def __init__(self, kit_directory: Path, state_directory: Path, health: Health) -> None:
        self._kit_directory, self._health = kit_directory, health
        self._path = state_directory / "notifications.json"
        self._events: list[Notification] = []
        self._has_events = asyncio.Event()
        self._outage_times: dict[str, int] = {}

    def observe_version(self, model_version: ModelVersion) -> None:
        """Queue the events of the bank's recent incidents. Delivered ones are skipped."""
        if model_version.entry and model_version.entry.incidents:
            reports = create_reports(model_version.entry, time.time())
            self._events = [event for report in reports for _, event in list_notifications(report)]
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
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(report_conditions(url, self._list_conditions))
            while True:
                await self._has_events.wait()
                self._has_events.clear()
                for event in [each for each in self._events if each.id not in deliveries.ids]:
                    await deliver_notification(url, event)
                    deliveries.ids.add(event.id)
                    await self._save_deliveries(deliveries)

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
        state_directory = self._path.parent
        for replica in ConfigurationStore(self._kit_directory, state_directory).current.replicas:
            try:
                async with Transport(
                    self._kit_directory, replica.url, state_directory
                ) as transport:
                    await transport.request("GET", "/healthz", timeout=PROBE_TIMEOUT)
                self._outage_times.pop(replica.name, None)
            except (FedspectraError, OSError) as error:
                since = self._outage_times.setdefault(replica.name, int(time.time()))
                text = f"{kit.name} cannot reach replica {replica.name} at {replica.url}."
                if isinstance(error, OSError):  # The kit is unusable, as after its expiry.
                    text += f" {error}"
                conditions.append(
                    Notification(
                        id=f"{replica.name}-down-since-{since}", event="replica_down", text=text
                    )
                )
        return conditions
