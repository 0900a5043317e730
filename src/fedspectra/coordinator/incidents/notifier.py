"""Tells the operator's webhook about incidents, bad models, stalled rounds and lost replicas."""

import asyncio
import logging
import time
from typing import NoReturn

from yarl import URL

from fedspectra.coordinator.etcd.gateway import EtcdError
from fedspectra.coordinator.etcd.operations import Put
from fedspectra.coordinator.incidents.events import list_events, list_restore_events
from fedspectra.coordinator.incidents.model_alerts import ModelAlerts
from fedspectra.coordinator.replica import Replica
from fedspectra.protocol.base import compute_digest
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.notification import Notification
from fedspectra.transport.webhook import OrderedDelivery, report_conditions

logger = logging.getLogger(__name__)

_KEY_PREFIX = "/fedspectra/notifications/"
_CURSOR_KEY = f"{_KEY_PREFIX}version"
"""The webhook has confirmed every incident event up to this version."""
_RECEIVER_KEY = f"{_KEY_PREFIX}receiver"
"""The digest of that webhook's URL, which may hold a secret. Release 0.2 did not write it."""
_RECEIVER_CURSOR_PREFIX = f"{_KEY_PREFIX}version-"
"""Followed by such a digest: that webhook's own cursor, since replicas can have different URLs."""
_POLL_INTERVAL = 0.5
_ETCD_TIMEOUT = 10.0


class Notifier:
    """Every replica runs one. The aggregating replica sends, and another continues after it."""

    def __init__(self, replica: Replica, url: URL) -> None:
        self._replica, self._url = replica, url
        self._model_alerts = ModelAlerts(replica.chain)
        self._delivered_version = -1
        self._delivery = OrderedDelivery(url)
        self._delivered_ids: set[str] = set()
        """The events after the cursor that need no further attempt."""
        self._unwritten_cursor: tuple[int, Notification] | None = None
        """A new cursor, and the event that must be delivered before it is written."""
        self._receiver = compute_digest(str(url).encode()).encode()
        self._own_cursor_key = _RECEIVER_CURSOR_PREFIX + self._receiver.decode()
        self._started_at = time.time()
        self._outage_versions: dict[str, int | None] = {}
        """The version of each unhealthy replica when its outage was first seen."""

    async def run(self) -> NoReturn:
        """Send notifications until cancelled. No round waits for them."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                report_conditions(self._url, self._list_conditions, self._has_recovered)
            )
            while True:
                await asyncio.sleep(_POLL_INTERVAL)
                if self._is_sender() and self._replica.incidents.version > self._delivered_version:
                    try:
                        await self._deliver_incidents()
                    except (EtcdError, UnavailableError, TimeoutError) as error:
                        logger.debug("repeating the notifications: %s", error)

    def _is_sender(self) -> bool:
        replica = self._replica
        return replica.is_ready and replica.health.rank_replicas()[0] == replica.config.name

    async def _deliver_incidents(self) -> None:
        """Deliver the events after the cursor. A new one precedes the oldest open incident."""
        log = self._replica.incidents
        await log.wait_until_current()
        version, reports, versions = log.version, log.list_reports(), self._replica.chain.versions
        cursor, receiver = await self._read_cursor()
        events: list[Notification] = []
        if cursor is not None and receiver is None:
            await self._write_cursor(cursor)
        elif cursor is None and self._unwritten_cursor:
            cursor, events = self._unwritten_cursor[0], [self._unwritten_cursor[1]]
        elif cursor is None or receiver != self._receiver:
            open_versions = [each.opened_version for each in reports if each.closed_version is None]
            # What the previous webhook has not confirmed goes to the new one.
            first_version = version + 1 if cursor is None else cursor + 1
            new_cursor = min([*open_versions, first_version]) - 1
            # A backup without a cursor does not prove that the webhook is new.
            restores = list_restore_events(versions)
            if cursor is None and restores and max(restores) <= new_cursor:
                events = [restores[max(restores)]]
                self._unwritten_cursor = new_cursor, events[0]
            else:
                await self._write_cursor(new_cursor)
            cursor = new_cursor
        events += list_events(reports, versions, cursor, version)
        pending = [each for each in events if each.id not in self._delivered_ids]
        async for event in self._delivery.deliver_events(pending):
            self._delivered_ids.add(event.id)
        if self._delivered_ids.issuperset(each.id for each in events):
            if events:
                await self._write_cursor(version)
            self._delivered_version, self._delivered_ids = version, set()

    async def _read_cursor(self) -> tuple[int | None, bytes | None]:
        """Return the cursor, and the digest of the URL that it belongs to."""
        async with asyncio.timeout(_ETCD_TIMEOUT):
            result = await self._replica.member.gateway.read_range(_KEY_PREFIX, prefix=True)
        values = {item.key: item.value for item in result.items}
        if own_cursor := values.get(self._own_cursor_key):
            return int(own_cursor), self._receiver
        cursor = values.get(_CURSOR_KEY)
        return None if cursor is None else int(cursor), values.get(_RECEIVER_KEY)

    async def _write_cursor(self, version: int) -> None:
        """A delayed write can move the cursor back, which only repeats deliveries."""
        writes = [Put(key, str(version).encode()) for key in (_CURSOR_KEY, self._own_cursor_key)]
        async with asyncio.timeout(_ETCD_TIMEOUT):
            await self._replica.member.gateway.transact(
                [], [*writes, Put(_RECEIVER_KEY, self._receiver)]
            )

    async def _has_recovered(self, notification_id: str) -> bool:
        for name, version in self._outage_versions.items():
            is_match = _format_outage_id(name, version) == notification_id
            if is_match and self._replica.health.is_healthy(name):
                del self._outage_versions[name]
                return True
        return False

    async def _list_conditions(self) -> list[Notification]:
        replica, conditions = self._replica, []
        outage_versions, self._outage_versions = self._outage_versions, {}
        if replica.config.describe_exclusion():
            return []
        if not replica.health.has_majority or replica.is_halted:
            # A replica that starts into an outage has not loaded its versions.
            unknown = f"unknown-to-{replica.config.name}-since-{self._started_at:.3f}"
            version = replica.chain.versions[-1] if replica.chain.versions else unknown
            text = f"No round can commit at this replica: {replica.describe_unreadiness()}."
            cause = "halted" if replica.health.has_majority else "no-majority"
            return [
                Notification(id=f"{cause}-at-version-{version}", event="round_stalled", text=text)
            ]
        if not self._is_sender():
            return []
        status, deadline = replica.get_status(), replica.chain.latest.policy.rounds.round_deadline
        if status.round.elapsed_seconds > deadline:
            text = f"Round {status.round.number} is past its deadline. {status.round.reason}"
            conditions.append(
                Notification(
                    id=f"round-{status.round.number}-stalled", event="round_stalled", text=text
                )
            )
        # A replica that cannot write still follows the head, and a new id would restart the wait.
        self._outage_versions = {
            each.name: outage_versions.get(each.name, each.version)
            for each in status.replicas
            if not each.is_healthy
        }
        conditions += await self._model_alerts.list_alerts(status)
        return conditions + [
            Notification(
                id=_format_outage_id(name, version),
                event="replica_down",
                text=f"Replica {name} is down, catching up, or cannot write to its disk.",
            )
            for name, version in self._outage_versions.items()
        ]


def _format_outage_id(replica_name: str, version: int | None) -> str:
    return f"{replica_name}-down-at-version-{version}"
