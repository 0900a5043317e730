import pickle
import socket

import pytest

from fedspectra.coordinator.http import channel as channel_module
from fedspectra.coordinator.http import dispatcher
from fedspectra.coordinator.http.channel import Channel, Kind
from fedspectra.coordinator.http.messages import Response
from tests.support.polling import wait_until

POLL = "/v1/versions/next/bundle"


class RecordingChannel(list):
    def send_message(self, *message):
        self.append(message)


async def run_requests(paths, disconnected_ids=()):
    """Return the ids of the answered requests in order. All arrive in one iteration."""

    async def handle_request(_):
        return Response()

    target = dispatcher.Dispatcher(channel := RecordingChannel(), handle_request)
    for request_id, path in enumerate(paths):
        fields = pickle.dumps("identity"), "GET", path, [], [], 0, b""
        target.apply_message(Kind.REQUEST, request_id, fields)
    for request_id in disconnected_ids:
        target.apply_message(Kind.DISCONNECT, request_id, None)
    await wait_until(lambda: len(channel) >= len(paths) - len(disconnected_ids))
    return [request_id for _, request_id, _ in channel]


@pytest.mark.parametrize(("delay_share", "expected"), [(1000, [1, 3, 0, 2]), (-1, [0, 2, 1, 3])])
async def test_other_requests_pass_a_long_poll_until_it_is_due(monkeypatch, delay_share, expected):
    monkeypatch.setattr(dispatcher, "_MAX_POLL_DELAY_SHARE", delay_share)
    assert await run_requests([POLL, "/v1/updates"] * 2) == expected


async def test_burst_is_answered_in_order_without_the_disconnected_requests():
    assert await run_requests(["/v1/updates"] * 100, range(0, 100, 2)) == [*range(1, 100, 2)]


async def test_channel_delivers_frames_of_any_size_in_order(monkeypatch):
    monkeypatch.setattr(channel_module, "_BUFFER_BYTES", 256)
    monkeypatch.setattr(channel_module, "_MAX_FRAME_LENGTH", 1)
    received, sender, receiver = [], Channel(), Channel()
    for channel, end in zip((sender, receiver), socket.socketpair(), strict=True):
        await channel.connect(end, lambda *message: received.append(message))
    lengths = [*range(600), 100_000, *range(600, 0, -7)]
    messages = [(Kind.BODY, length, bytes([length % 256]) * length) for length in lengths]
    for message in messages:
        sender.send_message(*message)
    await wait_until(lambda: len(received) == len(messages))
    sender.close()
    await receiver.wait_closed()
    assert received == messages
