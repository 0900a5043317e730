"""Incident events arrive in order, and one that the receiver rejects blocks no other."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from fedspectra.protocol.notification import Notification
from fedspectra.transport import webhook

ATTEMPT_COUNT = 20


@pytest.mark.parametrize(
    ("statuses", "expected_accepted", "expected_pending"),
    [
        pytest.param({"a": 400}, ["b", "c"], [], id="one event is rejected"),
        pytest.param({"c": 400}, ["a", "b"], ["c"], id="the last event is kept"),
        pytest.param(dict.fromkeys("abc", 401), [], [*"abc"], id="all are rejected"),
        pytest.param({"a": 503}, [], [*"abc"], id="the receiver is unavailable"),
    ],
)
async def test_only_a_rejection_of_one_event_lets_later_ones_pass(
    monkeypatch, statuses, expected_accepted, expected_pending
):
    monkeypatch.setattr(webhook, "_MIN_RETRY_DELAY", 0.0)
    accepted, pending = (
        [],
        {key: Notification(id=key, event="incident_opened", text="") for key in "abc"},
    )

    async def receive_event(request):
        if (key := (await request.json())["id"]) not in statuses:
            accepted.append(key)
        return web.Response(status=statuses.get(key, 204))

    async with RawTestServer(receive_event) as server:
        delivery = webhook.OrderedDelivery(server.make_url("/"))
        for _ in range(ATTEMPT_COUNT):
            async for event in delivery.deliver_events([*pending.values()]):
                del pending[event.id]
    assert (accepted, [*pending]) == (expected_accepted, expected_pending)
