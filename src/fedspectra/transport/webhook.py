"""Delivers notifications to a webhook, at least once each."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from typing import Literal, NoReturn

import aiohttp
import msgspec
from yarl import URL

from fedspectra.protocol.errors import ConfigurationError
from fedspectra.protocol.notification import Notification
from fedspectra.transport.proxy import find_proxy

logger = logging.getLogger(__name__)

CONFIRMATION_PERIOD = 30.0
"""A stall or an outage is reported once it has lasted this long, so that a restart is not."""
_RECOVERY_POLL_COUNT = 30
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=10)
_MIN_RETRY_DELAY, _MAX_RETRY_DELAY = 0.5, 60.0
_MAX_REJECTION_COUNT = 3


def parse_webhook_url(text: str, setting: str) -> URL:
    """Return the URL in `text`, or raise `ConfigurationError` with the name `setting`."""
    with contextlib.suppress(ValueError):
        if (url := URL(text)).host and url.scheme in ("http", "https"):
            return url
    # The value is left out because it usually has a secret token.
    raise ConfigurationError(f"{setting} is not a URL. Use one such as https://HOST/PATH.")


async def deliver_notification(url: URL, notification: Notification) -> None:
    """Post `notification` as JSON until `url` answers with a status from 200 to 299."""
    delay = _MIN_RETRY_DELAY
    while await _post_notification(url, notification, delay) != "accepted":
        await asyncio.sleep(delay)
        delay = min(2 * delay, _MAX_RETRY_DELAY)


class OrderedDelivery:
    """Posts events in their order, except that one which the receiver rejects blocks no other.

    An event is given up only if the receiver keeps rejecting it after it has accepted a later one.
    """

    def __init__(self, url: URL) -> None:
        self._url = url
        self._rejection_counts: Counter[str] = Counter()
        self._final_counts: dict[str, int] = {}
        """For each event that a later one has passed: the rejection count that ends it."""
        self._delay, self._retry_at = _MIN_RETRY_DELAY, 0.0

    async def deliver_events(self, events: Sequence[Notification]) -> AsyncIterator[Notification]:
        """Make one attempt if that is due, and yield each event that needs no further one.

        The caller repeats the call with the remaining events and any new ones.
        """
        counts, rejected_ids = self._rejection_counts, list[str]()
        if any(event.id not in counts for event in events):
            self._delay, self._retry_at = _MIN_RETRY_DELAY, 0.0
        if time.monotonic() < self._retry_at:
            return
        counts.update(dict.fromkeys((event.id for event in events), 0))
        for event in events:
            outcome = await _post_notification(self._url, event, self._delay)
            counts[event.id] += outcome == "rejected"
            if outcome == "accepted":
                for key in rejected_ids:
                    self._final_counts.setdefault(key, counts[key] + _MAX_REJECTION_COUNT)
            elif counts[event.id] >= self._final_counts.get(event.id, math.inf):
                logger.error("giving up %s, which the webhook rejects: %s", event.id, event.text)
            elif outcome == "rejected" and counts[event.id] >= _MAX_REJECTION_COUNT:
                rejected_ids.append(event.id)
                continue
            else:
                break
            del counts[event.id]
            self._final_counts.pop(event.id, None)
            self._delay = _MIN_RETRY_DELAY
            yield event
        self._retry_at = time.monotonic() + self._delay
        self._delay = min(2 * self._delay, _MAX_RETRY_DELAY)


async def _post_notification(
    url: URL, notification: Notification, retry_delay: float
) -> Literal["accepted", "rejected", "failed"]:
    """Return "rejected" for a status that may depend on the content of `notification`."""
    is_rejected = False
    try:
        proxy = find_proxy(url.host or "") if url.scheme == "https" else None
        async with (
            aiohttp.ClientSession(timeout=_REQUEST_TIMEOUT) as session,
            session.post(
                url, json=msgspec.to_builtins(notification), proxy=proxy, allow_redirects=False
            ) as reply,
        ):
            if 200 <= reply.status < 300:
                return "accepted"
            is_rejected = 400 <= reply.status <= 500 and reply.status not in (408, 429)
            cause = f"status {reply.status}"
    except ConfigurationError as error:
        cause = str(error)
    except (aiohttp.ClientError, OSError, ValueError) as error:
        # The message may have a secret. A ValueError is from a host or user name that cannot be
        # encoded.
        cause = type(error).__name__
    logger.warning(
        "the webhook at %s did not take %s (%s); retrying in %g s",
        *(url.host, notification.id, cause, retry_delay),
    )
    return "rejected" if is_rejected else "failed"


async def report_conditions(
    url: URL,
    list_conditions: Callable[[], Awaitable[Iterable[Notification]]],
    has_recovered: Callable[[str], Awaitable[bool]],
) -> NoReturn:
    """Deliver each notification that `list_conditions` returns for `CONFIRMATION_PERIOD`.

    Between two listings, `has_recovered` is polled with the id of each unconfirmed notification,
    so that separate short outages do not count as one.
    """
    due_times: dict[str, float] = {}

    async def poll_recovery(key: str, deadline: float) -> None:
        while time.monotonic() < deadline:
            if await has_recovered(key):
                del due_times[key]
                return
            await asyncio.sleep(CONFIRMATION_PERIOD / _RECOVERY_POLL_COUNT)

    async with asyncio.TaskGroup() as deliveries:
        while True:
            conditions, now = {each.id: each for each in await list_conditions()}, time.monotonic()
            due_times = {key: due_times.get(key, now + CONFIRMATION_PERIOD) for key in conditions}
            for key, notification in conditions.items():
                if due_times[key] <= now:
                    due_times[key] = float("inf")
                    deliveries.create_task(deliver_notification(url, notification))
            keys = [key for key, due_time in due_times.items() if due_time < float("inf")]
            deadline = time.monotonic() + CONFIRMATION_PERIOD / 2
            async with asyncio.TaskGroup() as polls:
                for key in keys:
                    polls.create_task(poll_recovery(key, deadline))
                await asyncio.sleep(CONFIRMATION_PERIOD / 2)
