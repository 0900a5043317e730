import asyncio

import msgspec
import pytest

from fedspectra.coordinator import mailbox as mailbox_module
from fedspectra.coordinator.mailbox import EXPIRY_SECONDS, Mailbox
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.mailbox import (
    MAILBOX_PATH,
    MAX_ITEM_BYTES,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)
from tests.support.coordinator.cluster import run_cluster


class Banks:
    """The members a, b and c of one mailbox, and the enrolled bank d."""

    def __init__(self):
        self.mailbox, self.enrollments = Mailbox(), dict.fromkeys("abcd", Enrollment(1, ""))
        for name in "abc":
            self.send_request(name)

    def send_request(self, name, *items, cursor=None, now=0):
        request = MailboxRequest(cursor=cursor or MailboxCursor(), items=list(items))
        return self.mailbox.handle_request(name, request, self.enrollments, now)


def test_only_the_recipient_reads_an_item_until_it_acknowledges_it():
    banks = Banks()
    banks.send_request("a", Item("b", b"1"), Item("d", b"2"), Item("unknown", b"3"))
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


def test_quota_capacity_and_expiry_bound_the_memory(monkeypatch):
    banks, item = Banks(), Item("c", bytes(1000))
    monkeypatch.setattr(mailbox_module, "SENDER_QUOTA_BYTES", 3 * item.byte_count)
    monkeypatch.setattr(mailbox_module, "CAPACITY_BYTES", 5 * item.byte_count)
    for name in "ab":
        banks.send_request(name, *[item] * 9)
    assert [each.bank for each in banks.send_request("c").items] == list("aaabb")
    banks.send_request("a", item, now=EXPIRY_SECONDS)
    assert banks.mailbox.byte_count == item.byte_count


def test_long_queue_is_read_in_batches():
    banks = Banks()
    banks.send_request("a", *[Item("b", bytes(MAX_ITEM_BYTES))] * 3)
    first = banks.send_request("b")
    second = banks.send_request("b", cursor=first.cursor)
    assert [(len(each.items), each.has_more) for each in (first, second)] == [(2, True), (1, False)]


async def test_replicas_share_one_mailbox_and_replace_it_after_a_failure(tmp_path):
    async with run_cluster(tmp_path, dict.fromkeys("abc", 100), replica_count=3) as cluster:

        async def post_items(index, name, *items):
            body = msgspec.msgpack.encode(MailboxRequest(items=list(items)))
            response = await cluster.request_replica(index, name, "POST", MAILBOX_PATH, body)
            if response.status != 200:
                return response.status
            return msgspec.msgpack.decode(response.body, type=MailboxReply).items

        async def deliver_item(content):
            async with asyncio.timeout(60):
                while True:
                    items = await post_items(1, "b")
                    if items != 503 and Item("a", content) in items:
                        return
                    await post_items(0, "a", Item("b", content))
                    await asyncio.sleep(0.05)

        await deliver_item(b"first")
        assert await post_items(2, "c") == []
        assert await post_items(0, "operator") == 403
        for path, body, status in ((MAILBOX_PATH, b"\xc1", 400), ("/peer/mailbox", b"\x80", 403)):
            assert (await cluster.request_replica(2, "c", "POST", path, body)).status == status
        await cluster.stop_replicas(2)
        await deliver_item(b"second")
        await cluster.revoke("b")
        await cluster.replicas[1].synchronize()
        assert await post_items(1, "b") == 403


async def test_concurrent_requests_are_forwarded_in_batches_and_get_their_own_replies(
    tmp_path, monkeypatch
):
    names = [f"bank-{index}" for index in range(12)]
    # The replies of one batch exceed this limit, so the host answers only some of its requests.
    monkeypatch.setattr("fedspectra.coordinator.api.mailbox.MAX_BATCH_BYTES", 1000)
    async with run_cluster(tmp_path, dict.fromkeys(names, 100), replica_count=3) as cluster:
        replica, host = cluster.replicas[0], cluster.addresses[2].name
        send_batch, batch_lengths = replica.mailbox_forwarder._send_batch, []
        replica.mailbox_forwarder._send_batch = lambda host, batch: (
            batch_lengths.append(len(batch)) or send_batch(host, batch)
        )

        async def post_to_self(name):
            body = msgspec.msgpack.encode(MailboxRequest(items=[Item(name, 40 * name.encode())]))
            reply = await replica.mailbox_forwarder.forward_request(host, name, body)
            return reply and msgspec.msgpack.decode(reply, type=MailboxReply).items

        replies = await asyncio.gather(*map(post_to_self, names))
        assert replies == [[Item(name, 40 * name.encode())] for name in names]
        assert batch_lengths[0] == len(names) > len(batch_lengths) > 1
        await cluster.stop_replicas(2)
        assert await asyncio.gather(*map(post_to_self, names)) == len(names) * [None]
