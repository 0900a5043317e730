import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from fedspectra.coordinator import mailbox as mailbox_module
from fedspectra.coordinator.api.context import ApiContext
from fedspectra.coordinator.api.mailbox import post_forwarded_items
from fedspectra.coordinator.mailbox import EXPIRY_SECONDS, Mailbox
from fedspectra.coordinator.mailbox_forwarding import (
    PEER_MAILBOX_PATH,
    PEER_MEMBERS_PATH,
    MailboxRouter,
)
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import (
    MAILBOX_PATH,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)
from tests.support.coordinator.cluster import run_cluster
from tests.support.polling import wait_until


class Banks:
    """The members a, b and c of one mailbox, and the enrolled bank d."""

    def __init__(self):
        self.mailbox, self.enrollments = Mailbox(), dict.fromkeys("abcd", Enrollment(1, ""))
        for name in "abc":
            self.send_request(name)

    def send_request(self, name, *items, cursor=None, now=0, **fields):
        request = MailboxRequest(cursor=cursor or MailboxCursor(), items=list(items), **fields)
        return self.mailbox.handle_request(name, request, self.enrollments, now)


def test_only_the_recipient_reads_an_item_until_it_acknowledges_it():
    banks = Banks()
    reply = banks.send_request("a", Item("b", b"1"), Item("d", b"2"), Item("unknown", b"3"))
    assert reply.refused == ["d"]
    for name in "acd":
        assert banks.send_request(name).items == []
    reply = banks.send_request("b")
    assert reply.items == [Item("a", b"1")]
    assert banks.send_request("b", cursor=MailboxCursor("another mailbox", 9, 9)) == reply
    later = banks.send_request("b", cursor=reply.cursor)
    assert (later.items, later.members, banks.mailbox.byte_count) == ([], {}, 0)


def test_each_bank_learns_every_member_once_and_only_it_reads_its_note(monkeypatch):
    monkeypatch.setattr(mailbox_module, "MEMBER_CHUNK_LENGTH", 2)
    banks = Banks()
    reply = banks.send_request("a")
    assert (len(reply.member_chunks), [*reply.decode_members()]) == (1, ["a", "b", "c"])
    banks.mailbox.handle_request("d", MailboxRequest(note=b"list"), banks.enrollments, 0)
    reply = banks.send_request("a", cursor=reply.cursor)
    assert reply.decode_members()["d"] == ("D",)
    assert banks.send_request("a", cursor=reply.cursor).decode_members() == {}
    request = MailboxRequest(reads_note=True)
    notes = [banks.mailbox.handle_request(i, request, banks.enrollments, 0).note for i in "ad"]
    assert notes == [None, b"list"]


def test_revoked_bank_neither_gets_nor_sends_an_item():
    banks = Banks()
    banks.send_request("a", Item("b", b"before"))
    banks.send_request("b", Item("a", b"before"))
    banks.enrollments["b"] = Enrollment(1, "", revoked=True)
    byte_count = banks.mailbox.byte_count
    assert banks.send_request("b", Item("a", b"after")).items == []
    assert banks.send_request("a", Item("b", b"after")).items == []
    assert banks.mailbox.byte_count == byte_count - Item("a", b"before").byte_count


def test_members_are_listed_again_only_when_their_codes_change():
    banks = Banks()
    reply = banks.send_request("a")
    assert list(reply.members) == ["a", "b", "c"]
    banks.enrollments["c"] = Enrollment(1, "", bank_codes=("8307",))
    banks.send_request("b")
    banks.send_request("c")
    assert banks.send_request("a", cursor=reply.cursor).members == {"c": ("8307", "C")}


@pytest.mark.parametrize(
    ("enrollment", "expected_codes"),
    [(Enrollment(1, "", revoked=True), ()), (Enrollment(1, ""), ("C",))],
    ids=["revoked", "enrolled_again_while_offline"],
)
def test_reused_code_leaves_its_former_owner_in_the_same_reply(enrollment, expected_codes):
    banks = Banks()
    banks.enrollments["c"] = Enrollment(1, "", bank_codes=("8307",))
    cursor = banks.send_request("c").cursor
    banks.enrollments |= {"c": enrollment, "d": Enrollment(1, "", bank_codes=("8307",))}
    banks.send_request("d")
    members = banks.send_request("a", cursor=cursor).members
    assert members == {"c": expected_codes, "d": ("8307", "D")}


def test_revoked_bank_keeps_the_codes_that_no_other_bank_takes():
    banks = Banks()
    cursor = banks.send_request("c", Item("a", b"1")).cursor
    banks.enrollments["c"] = Enrollment(1, "", revoked=True)
    assert banks.send_request("a", cursor=cursor, now=60).members == {}


def test_items_of_a_revoked_key_are_not_delivered_after_readmission():
    banks = Banks()
    banks.send_request("b", Item("a", b"old key"))
    banks.send_request("a", Item("b", b"for the old key"))
    banks.enrollments["b"] = Enrollment(1, "new key")
    assert banks.send_request("b", Item("a", b"new key")).items == []
    assert banks.send_request("a").items == [Item("b", b"new key")]


def create_crowded_banks(monkeypatch, capacity):
    monkeypatch.setattr(mailbox_module, "BULK_CAPACITY_BYTES", capacity)
    banks, names = Banks(), [f"bank-{index}" for index in range(60)]
    banks.enrollments |= dict.fromkeys(names, Enrollment(1, ""))
    banks.mailbox.add_members([*names, "not enrolled yet"], banks.enrollments)
    return banks, names


@pytest.mark.parametrize("sender_count", [1, 60])
@pytest.mark.parametrize("recipient_count", [1, 60])
def test_flood_for_absent_recipients_is_refused_and_blocks_no_other_pair(
    monkeypatch, sender_count, recipient_count
):
    banks, names = create_crowded_banks(monkeypatch, capacity := 4 << 20)
    accepted_count, previous_count, content = 0, None, bytes(1000)
    while accepted_count != previous_count:
        previous_count = accepted_count
        for sender in names[:sender_count]:
            items = [Item(name, content) for name in names[:recipient_count]]
            reply = banks.send_request(sender, *items, reads="nothing", is_bulk=True)
            accepted_count += len(items) - len(reply.refused)
    assert banks.mailbox.byte_count == accepted_count * items[0].byte_count < capacity
    assert banks.send_request(names[0], next_recipients=names[:1]).refused == names[:1]
    pairs = [("a", "b")] + [("a", names[0])] * (sender_count == 1)
    pairs += [(names[0], "b")] * (sender_count > 1 or recipient_count == 1)
    for sender, recipient in pairs:
        assert not banks.send_request(sender, Item(recipient, content), is_bulk=True).refused
    banks.mailbox.expire_items(EXPIRY_SECONDS)
    assert banks.mailbox.byte_count == 0


def test_prompt_item_overtakes_all_histories_but_that_of_its_pair():
    banks = Banks()
    banks.send_request("a", Item("b", b"history"), is_bulk=True)
    for sender in "ac":
        banks.send_request(sender, Item("b", b"live"))
    prompt = banks.send_request("b", reads="prompt")
    assert (prompt.items, prompt.has_bulk, prompt.has_more) == ([Item("c", b"live")], True, False)
    bulk = banks.send_request("b", reads="bulk")
    assert bulk.items == [Item("a", b"history"), Item("a", b"live")]
    assert not banks.send_request("b", reads="bulk", cursor=bulk.cursor).has_more
    assert banks.send_request("b", reads="prompt").items == prompt.items


@pytest.mark.parametrize("position_count", [1 << 31, 8])
def test_one_cursor_reads_both_lanes_in_batches(monkeypatch, position_count):
    monkeypatch.setattr(mailbox_module, "_POSITION_COUNT", position_count)
    banks, cursor = Banks(), None
    for _ in range(4):
        sent = [Item("b", bytes([index]) * (600 << 10)) for index in range(6)]
        banks.send_request("a", *sent[:3])
        banks.send_request("a", *sent[3:], is_bulk=True)
        batches, has_more = [], True
        while has_more:
            reply = banks.send_request("b", cursor=cursor)
            batches.append([item.content[0] for item in reply.items])
            cursor, has_more = reply.cursor, reply.has_more
        assert (batches, banks.mailbox.byte_count) == ([[0, 1], [2, 3], [4], [5], []], 0)


async def test_every_replica_reaches_every_queue_and_note_also_after_a_failure(tmp_path):
    names = [f"bank-{index}" for index in range(12)]
    async with run_cluster(tmp_path, dict.fromkeys(names, 100), replica_count=3) as cluster:

        async def send_request(index, name, **fields):
            body = msgspec.msgpack.encode(MailboxRequest(**fields))
            response = await cluster.request_replica(index, name, "POST", MAILBOX_PATH, body)
            assert response.status == 200
            # Release 0.4 refuses further fields.
            assert not {"refused", "has_bulk"} & {*msgspec.msgpack.decode(response.body)}
            return msgspec.msgpack.decode(response.body, type=MailboxReply)

        async def deliver_items(content, indices):
            await wait_until(
                lambda: all(
                    cluster.replicas[index].is_ready
                    and cluster.replicas[index].health.is_healthy(each.name) == (other in indices)
                    for index in indices
                    for other, each in enumerate(cluster.addresses)
                )
            )
            items = [Item(name, content) for name in [*names, "unknown"]]
            await asyncio.gather(*(send_request(indices[0], i, note=content) for i in names))
            await asyncio.gather(*(send_request(indices[1], i, items=items) for i in names))
            replies = await asyncio.gather(*(send_request(indices[-1], i) for i in names))
            for name, reply in zip(names, replies, strict=True):
                assert sorted(i.bank for i in reply.items if i.content == content) == sorted(names)
                assert {*reply.members} == {*names}
                assert (await send_request(indices[1], name, reads_note=True)).note == content
            return len({reply.cursor.mailbox_id for reply in replies})

        assert await deliver_items(b"first", [0, 1, 2]) == 3
        for name, path, status in (
            (names[0], MAILBOX_PATH, 400),
            ("operator", MAILBOX_PATH, 403),
            (names[0], PEER_MAILBOX_PATH, 403),
            (names[0], PEER_MEMBERS_PATH, 403),
        ):
            assert (await cluster.request_replica(2, name, "POST", path, b"\xc1")).status == status
        await cluster.stop_replicas(2)
        assert await deliver_items(b"second", [0, 1]) == 2
        await cluster.start_replicas(2)
        mailbox = cluster.replicas[2].mailbox_router.mailbox
        await wait_until(lambda: all(name in mailbox for name in names))
        await cluster.revoke(names[0])
        await cluster.replicas[1].synchronize()
        assert (await cluster.request_replica(1, names[0], "POST", MAILBOX_PATH, b"")).status == 403


async def test_starting_replica_refuses_a_forwarded_request(tmp_path, monkeypatch):
    async with run_cluster(tmp_path, {"a": 1}) as cluster:
        replica = cluster.replicas[0]
        body = msgspec.msgpack.encode([("a", msgspec.msgpack.encode(MailboxRequest()))])
        with monkeypatch.context() as patch:
            patch.setattr(replica, "is_caught_up", False)
            with pytest.raises(UnavailableError):
                await post_forwarded_items(
                    ApiContext(replica), SimpleNamespace(read_body=AsyncMock(return_value=body))
                )
        assert "a" not in replica.mailbox_router.mailbox


async def test_substitute_keeps_the_items_until_their_host_knows_the_recipient():
    async def forward_request(_, sender, request):
        return host.handle_request(sender, request, banks.enrollments, 0)

    async def return_items():
        await router._return_items("host", "b", *substitute.peek_prompt_items("b", enrollments))

    banks, host, router = Banks(), Mailbox(), MailboxRouter("substitute", None, None, dict)
    substitute, enrollments = banks.mailbox, banks.enrollments
    router.mailbox, router._forward_request = substitute, forward_request
    banks.send_request("a", Item("b", b"1"))

    await return_items()
    host.add_members("abc", enrollments)
    await return_items()

    assert host.peek_prompt_items("b", enrollments)[0] == [Item("a", b"1")]
    assert substitute.peek_prompt_items("b", enrollments)[0] == []
