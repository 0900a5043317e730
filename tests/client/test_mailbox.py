"""The bank's end of the mailbox, against three replicas."""

import asyncio
import contextlib
from collections import Counter
from functools import partial
from unittest.mock import Mock

import msgspec
import pytest

from fedspectra.client import mailbox as client_module
from fedspectra.client.mailbox import MailboxClient
from fedspectra.client.participant import Participant
from fedspectra.coordinator import mailbox as mailbox_module
from fedspectra.coordinator import mailbox_forwarding
from fedspectra.coordinator.load import background
from fedspectra.coordinator.mailbox_forwarding import MailboxRouter
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.protocol.mailbox import MAILBOX_PATH, BulkItem, Item, MailboxRequest
from fedspectra.transport import ConnectionPool
from fedspectra.transport.failover import order_replicas
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until

NAMES = [f"bank-{index}" for index in range(8)]
HISTORY = bytes(20_000)


@contextlib.asynccontextmanager
async def run_clients(directory, monkeypatch):
    monkeypatch.setattr(client_module, "_MIN_RETRY_DELAY", 0.05)
    monkeypatch.setattr(client_module, "_MAX_RETRY_DELAY", 0.2)
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(
            run_cluster(directory, dict.fromkeys(NAMES, 100), replica_count=3)
        )
        for replica in cluster.replicas.values():  # A busy machine must not move a queue.
            monkeypatch.setattr(replica.health, "is_healthy", lambda name: True)
        tasks, clients = await stack.enter_async_context(asyncio.TaskGroup()), {}
        for name in NAMES:
            participant = Participant(cluster.get_kit_directory(name), directory / "state" / name)
            clients[name] = MailboxClient(await stack.enter_async_context(participant), tasks)
            stack.callback(clients[name].close)
            await clients[name].exchange_items([])
        yield cluster, clients


async def receive_items(client, item_count):
    items = []
    async with asyncio.timeout(60):
        while len(items) < item_count:
            await client.exchange_items([])
            items += [item for reply in client.take_replies() for item in reply.items]
            await asyncio.sleep(0.02)
    return items


@pytest.mark.parametrize("is_replica_reachable", [True, False])
async def test_histories_are_forwarded_only_if_their_replica_is_unreachable(
    tmp_path, monkeypatch, is_replica_reachable
):
    forwarded_items, forward_request = [], MailboxRouter._forward_request
    monkeypatch.setattr(
        MailboxRouter,
        "_forward_request",
        lambda *each: forwarded_items.extend(each[-1].items) or forward_request(*each),
    )
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        send_request = ConnectionPool.send_request

        async def send_to_reachable(pool, method, path, *arguments, **options):
            if path.startswith("/v1/") and pool.port == cluster.addresses[1].port:
                raise ConnectionError("injected partition")
            return await send_request(pool, method, path, *arguments, **options)

        if not is_replica_reachable:
            monkeypatch.setattr(ConnectionPool, "send_request", send_to_reachable)
        for client in clients.values():
            await client.exchange_items([BulkItem(name, HISTORY) for name in NAMES])
        for client in clients.values():
            assert {item.bank for item in await receive_items(client, len(NAMES))} == {*NAMES}
        assert bool(forwarded_items) != is_replica_reachable


async def test_bulk_lane_tries_an_unreachable_replica_once(tmp_path, monkeypatch):
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        name, client = NAMES[0], clients[NAMES[0]]
        host_port = order_replicas(cluster.addresses, name)[0].port
        send_request, failed_requests = ConnectionPool.send_request, []

        async def send_to_reachable(pool, method, path, *arguments, **options):
            if not (path.startswith("/v1/") or path == "/readyz") or pool.port != host_port:
                return await send_request(pool, method, path, *arguments, **options)
            if path == MAILBOX_PATH:
                body = b"".join(arguments[0])
                failed_requests.append(msgspec.msgpack.decode(body, type=MailboxRequest))
            raise TimeoutError("injected partition")

        monkeypatch.setattr(ConnectionPool, "send_request", send_to_reachable)
        for prefix in (b"1", b"2", b"3"):
            await client.exchange_items([BulkItem(name, prefix + 2 * HISTORY)])
            assert await receive_items(client, 1) == [Item(name, prefix + 2 * HISTORY)]
        assert [each.reads for each in failed_requests if each.reads != "prompt"] == ["nothing"]


@pytest.mark.parametrize("is_known_earlier", [True, False])
async def test_histories_do_not_wait_for_an_unhealthy_replica(
    tmp_path, monkeypatch, is_known_earlier
):
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        hosts = {name: order_replicas(cluster.addresses, name)[0] for name in NAMES}
        silent = hosts[recipient := NAMES[0]]
        client = clients[sender := next(name for name in NAMES if hosts[name] != silent)]
        post_request, silent_requests = Participant.post_in_background, []

        async def post_or_hang(participant, replica, request):
            if replica == silent:
                silent_requests.append(request)
                await asyncio.Future()
            return await post_request(participant, replica, request)

        async def report_outage():
            for replica in cluster.replicas.values():
                replica.health.is_healthy = lambda name: name != silent.name
            await client.exchange_items([])

        monkeypatch.setattr(Participant, "post_in_background", post_or_hang)
        if is_known_earlier:
            await report_outage()
        await client.exchange_items([BulkItem(recipient, 2 * HISTORY)])
        if not is_known_earlier:
            await wait_until(lambda: silent_requests)
            await report_outage()
        assert await receive_items(clients[recipient], 1) == [Item(sender, 2 * HISTORY)]
        assert len(silent_requests) == (not is_known_earlier)


async def test_replicas_that_cannot_reach_each_other_pass_items_on(tmp_path, monkeypatch):
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):

        async def refuse_request(*_, **__):
            raise ConnectionError("injected partition")

        for index, other_index in ((1, 2), (2, 1)):
            replica, name = cluster.replicas[index], cluster.addresses[other_index].name
            for pools in (replica.mailbox_router._pools, replica.load._pools):
                monkeypatch.setattr(pools[name], "send_request", refuse_request)
            await wait_until(partial(replica.load.is_silent, name, 1.0))
        for client in clients.values():
            await client.exchange_items([Item(name, b"counts") for name in NAMES])
            assert not client.list_waiting_recipients()
        for client in clients.values():
            assert sorted(item.bank for item in await receive_items(client, len(NAMES))) == NAMES


BULK_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a substitute passes on only its prompt lane"
)


@pytest.mark.parametrize("is_bulk", [False, pytest.param(True, marks=BULK_FAILURE)])
async def test_item_at_a_substitute_is_delivered_after_the_host_has_returned(
    tmp_path, monkeypatch, is_bulk
):
    monkeypatch.setattr(mailbox_forwarding, "_MEMBER_INTERVAL", 0.05)
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        sender, recipient, other = NAMES[:3]
        host, substitute, _ = order_replicas(cluster.addresses, recipient)
        replica = cluster.replicas[cluster.addresses.index(substitute)]
        mailbox = replica.mailbox_router.mailbox
        with monkeypatch.context() as patch:
            for each in cluster.replicas.values():
                patch.setattr(each.health, "is_healthy", lambda name: name != host.name)
            item = BulkItem(recipient, 2 * HISTORY) if is_bulk else Item(recipient, b"first")
            await clients[sender].exchange_items([item])
            await wait_until(lambda: not clients[sender].list_waiting_recipients())
            await clients[other].exchange_items([Item(recipient, b"other")])
            assert mailbox.byte_count
        await wait_until(lambda: not mailbox.list_prompt_recipients())
        remaining_bytes = mailbox.byte_count
        items = await receive_items(clients[recipient], 1)
    assert not remaining_bytes
    assert items == [Item(sender, item.content), Item(other, b"other")]


async def test_items_stay_in_the_mailbox_of_release_0_4_until_the_takeover(tmp_path, monkeypatch):
    monkeypatch.setattr(mailbox_forwarding, "_MEMBER_INTERVAL", 0.05)
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        sender, recipient = NAMES[:2]
        index = cluster.addresses.index(order_replicas(cluster.addresses, recipient)[-1])
        router = cluster.replicas[index].mailbox_router
        with monkeypatch.context() as patch:
            patch.setattr(RoundState, "is_upgraded", False)
            patch.setattr(router.mailbox, "expire_items", expire_items := Mock())
            router.apply_request(sender, MailboxRequest(items=[Item(recipient, b"counts")]))
            await wait_until(lambda: expire_items.call_count > 20)  # One call per interval.
            waiting_recipients = router.mailbox.list_prompt_recipients()
        items = await receive_items(clients[recipient], 1)
    assert waiting_recipients == [recipient]
    assert items == [Item(sender, b"counts")]


async def post_as_release_0_4(cluster, sender, *items):
    body = msgspec.msgpack.encode(MailboxRequest(items=[*items]))
    return (await cluster.request_replica(0, sender, "POST", MAILBOX_PATH, body)).status


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="release 0.4 cannot post a refused item again, so a full queue drops it",
)
async def test_full_queue_keeps_the_item_of_release_0_4(tmp_path, monkeypatch):
    monkeypatch.setattr(mailbox_module, "PROMPT_CAPACITY_BYTES", 25 * len(HISTORY))
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        (sender, recipient), contents = NAMES[:2], [HISTORY, b"later"]
        statuses = [
            await post_as_release_0_4(cluster, sender, Item(recipient, i)) for i in contents
        ]
        items = await receive_items(clients[recipient], 1)
    assert len(items) == statuses.count(200)


async def test_refused_items_wait_in_order_and_are_not_uploaded_in_vain(tmp_path, monkeypatch):
    monkeypatch.setattr(mailbox_module, "BULK_CAPACITY_BYTES", 25 * len(HISTORY))
    monkeypatch.setattr(client_module, "_MIN_BULK_BYTES", 0)
    uploads, refusals, post_request = Counter(), [], Participant.post_in_background

    async def post_and_count(participant, replica, request):
        uploads.update(item.content for item in request.items)
        refusals.extend((reply := await post_request(participant, replica, request)).refused)
        return reply

    monkeypatch.setattr(Participant, "post_in_background", post_and_count)
    async with run_clients(tmp_path, monkeypatch) as (_, clients):
        (sender, absent, *others), contents = NAMES, [HISTORY, b"2" + HISTORY, b"live"]
        client = clients[sender]
        await client.exchange_items([BulkItem(absent, contents[0])])
        await wait_until(lambda: not client.list_waiting_recipients())
        await client.exchange_items([BulkItem(absent, contents[1]), Item(absent, contents[2])])
        await client.exchange_items([BulkItem(name, b"other") for name in others])
        await wait_until(lambda: len(refusals) > 2 and client.list_waiting_recipients() == {absent})
        assert await receive_items(clients[absent], 3) == [Item(sender, i) for i in contents]
        assert [uploads[each] for each in contents] == [1, 1, 1]


async def test_bulk_lane_waits_for_a_round_and_the_prompt_lane_does_not(tmp_path, monkeypatch):
    monkeypatch.setattr(background, "_MAX_DELAY", 600)
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        loads, (sender, other, recipient) = [i.load for i in cluster.replicas.values()], NAMES[:3]
        for load in loads:
            load.is_busy = lambda: True
        await clients[sender].exchange_items([BulkItem(recipient, 2 * HISTORY)])
        await wait_until(lambda: any(each.bulk_uploads.waiters for each in loads))
        await clients[other].exchange_items([Item(recipient, b"live")])
        assert await receive_items(clients[recipient], 1) == [Item(other, b"live")]
        assert clients[sender].list_waiting_recipients() == {recipient}
        for load in loads:
            del load.is_busy
        assert await receive_items(clients[recipient], 1) == [Item(sender, 2 * HISTORY)]


@contextlib.asynccontextmanager
async def fill_windows(windows):
    """Leave no room in `windows` during the block."""
    transfers = [(window, name) for window in windows for name in ("first", "second")]
    for window, name in transfers:
        await window.start_transfer(name, 1 << 40, timeout=3600)
    yield
    for window, name in transfers:
        window.finish_transfer(name)


@pytest.mark.parametrize("is_background", [False, True])
async def test_only_large_prompt_posts_and_replies_wait_for_the_link(
    tmp_path, monkeypatch, is_background
):
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        replicas, (sender, recipient, other) = cluster.replicas.values(), NAMES[:3]
        uploads = [each.load.prompt_uploads for each in replicas]
        downloads = [each.load.prompt_downloads for each in replicas]
        for window in (*uploads, *downloads):  # A probe must not end an unconfirmed transfer.
            monkeypatch.setattr(window, "observe_link", lambda *_, **__: None)

        def start_exchange(name, *items):
            return asyncio.create_task(clients[name].exchange_items([*items], None, is_background))

        async with fill_windows(downloads):
            async with fill_windows(uploads):
                post = start_exchange(sender, Item(recipient, HISTORY))
                await wait_until(lambda: post.done() or any(each.waiters for each in uploads))
                assert not any(each.mailbox_router.mailbox.byte_count for each in replicas)
                await start_exchange(other, Item(other, b"small"))
                assert await receive_items(clients[other], 1) == [Item(other, b"small")]
            await post
            read = start_exchange(recipient)
            await wait_until(lambda: read.done() or any(each.waiters for each in downloads))
            assert not clients[recipient].take_replies()[-1].items
        await read
        assert not any(each.active_bytes for each in (*uploads, *downloads))
        assert await receive_items(clients[recipient], 1) == [Item(sender, HISTORY)]


async def test_large_prompt_post_is_repeated_only_after_another_admission(tmp_path, monkeypatch):
    async with run_clients(tmp_path, monkeypatch) as (_, clients):
        requests, send_request = [], ConnectionPool.send_request

        async def fail_first_post(pool, method, path, *arguments, **options):
            if path.startswith(MAILBOX_PATH):
                requests.append((method, pool.port))
                if [each[0] for each in requests] in (["POST"], ["GET", "POST"]):
                    raise TimeoutError("injected timeout")
            return await send_request(pool, method, path, *arguments, **options)

        monkeypatch.setattr(ConnectionPool, "send_request", fail_first_post)
        await clients[NAMES[0]].exchange_items([Item(NAMES[1], HISTORY)])
        post_indices = [index for index, each in enumerate(requests) if each[0] == "POST"]
        assert len(post_indices) >= 2
        assert all(requests[index - 1] == ("GET", requests[index][1]) for index in post_indices)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="such posts ignore the link's other traffic, so a burst of them can cause an election",
)
@pytest.mark.parametrize("burst", ["release_0_4", "beside_updates"])
async def test_large_prompt_post_waits_for_a_full_link(tmp_path, monkeypatch, burst):
    async with run_clients(tmp_path, monkeypatch) as (cluster, clients):
        replicas, item = cluster.replicas.values(), Item(NAMES[1], HISTORY)
        windows = [window for i in replicas for window in (i.load.prompt_uploads, i.load.uploads)]
        for window in windows:  # A probe must not end an unconfirmed transfer.
            monkeypatch.setattr(window, "observe_link", lambda *_, **__: None)
        is_release_0_4 = burst == "release_0_4"
        async with fill_windows(windows if is_release_0_4 else windows[1::2]):
            post = asyncio.create_task(
                post_as_release_0_4(cluster, NAMES[0], item)
                if is_release_0_4
                else clients[NAMES[0]].exchange_items([item])
            )
            await wait_until(lambda: post.done() or any(each.waiters for each in windows))
            is_waiting = not post.done()
        await post
    assert is_waiting
