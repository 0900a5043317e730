"""A client and a standby of release 0.4 stop posting once they have the same orders."""

import time
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from fedspectra.client.standby import exchange as exchange_module
from fedspectra.client.standby.directives import Directives, Pin
from fedspectra.client.standby.exchange import DirectiveExchange
from fedspectra.tables.erasures import Erasure, TopicEnd

RELEASED_ERASURE = Erasure(time.time(), bytes(32), bytes(32))
"""Release 0.4 records each key four times."""
ENDED_PIN = Pin(1.0, None, 5)


def create_released_copy(directives):
    """Return what release 0.4 posts after it has merged `directives` with `RELEASED_ERASURE`."""
    content = msgspec.to_builtins(directives)
    erasures = [*content["erasures"], msgspec.to_builtins(RELEASED_ERASURE)]
    content |= {"erasures": [each[:3] for each in erasures], "pin": content["pin"][:2]}
    return msgspec.convert(content, Directives)


@pytest.mark.parametrize(
    ("pin", "topic_ends"), [(ENDED_PIN, ()), (Pin(), (TopicEnd("spool", (7,), ()),))]
)
async def test_only_a_record_that_lacks_an_order_is_posted_again(machine, pin, topic_ends):
    posts = []

    async def request_record(method, path, body):
        posts.append(body)

    participant = SimpleNamespace(request_record=request_record)
    exchange = DirectiveExchange(machine.config, participant, None)
    erasure = Erasure(time.time(), bytes(range(8)), b"", topic_ends=topic_ends)
    remote = Directives(erasures=(RELEASED_ERASURE,), is_shared=True)
    local = remote.merge_directives(Directives(erasures=(erasure,), pin=pin))

    await exchange._share_directives(local, remote)
    for _ in range(3):
        await exchange._share_directives(local, create_released_copy(local))
    assert len(posts) == 1

    await exchange._share_directives(local, create_released_copy(replace(local, erasures=())))
    assert len(posts) == 2


async def test_record_that_loses_an_erasure_after_every_post_is_posted_at_growing_intervals(
    machine, monkeypatch
):
    """Release 0.4 drops the oldest erasures if their uncompacted size exceeds the limit."""
    post_times, now = [], 0

    async def request_record(method, path, body):
        post_times.append(now)

    monkeypatch.setattr(exchange_module, "time", SimpleNamespace(monotonic=lambda: now))
    participant = SimpleNamespace(request_record=request_record)
    exchange = DirectiveExchange(machine.config, participant, None)
    remote = Directives(erasures=(RELEASED_ERASURE,), is_shared=True)
    local = remote.merge_directives(Directives(erasures=(Erasure(1.0, bytes(8), b""),)))

    for now in range(0, 3 * 3600, 2):  # noqa: B007
        await exchange._share_directives(local, remote)
    assert post_times[:2] == [0, 2]
    assert len(post_times) <= 10
    assert post_times[-1] >= now - 3600

    post_times.clear()
    await exchange._share_directives(replace(local, pin=ENDED_PIN), remote)
    assert post_times == [now]


def test_merging_keeps_the_accepted_version_in_either_order():
    complete = Directives(pin=ENDED_PIN)
    released = create_released_copy(complete)

    assert released.merge_directives(complete).pin == ENDED_PIN
    assert complete.merge_directives(released).pin == ENDED_PIN
