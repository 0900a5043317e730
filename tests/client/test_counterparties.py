"""A failing mailbox neither stops nor delays a bank's rounds, and a slow one loses no evidence."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from benchmarks.matching.network import create_bank_key
from fedspectra.client import counterparties
from fedspectra.graph.transfers import TransferPart
from fedspectra.pki.authority import Authority
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.evidence import Evidence, Interval
from fedspectra.protocol.mailbox import (
    UNREACHABLE_NOTE,
    BulkItem,
    Item,
    MailboxCursor,
    MailboxReply,
)
from fedspectra.protocol.wire import RejectedError
from fedspectra.reconciliation.daily_scorer import DailyMemory
from fedspectra.reconciliation.reconciler import Findings
from fedspectra.reconciliation.session import Round
from tests.support.coordinator.cluster import create_update

EVIDENCE = {"matching": Evidence(intervals=(Interval(token="1", snapshot=1),))}
REPLY = MailboxReply(cursor=MailboxCursor("mailbox"))


@asynccontextmanager
async def run_worker(directory, monkeypatch, post_to_mailbox):
    async def run_step(name, function):
        return function()

    session = SimpleNamespace(
        exchange_items=lambda pinned, replies, is_final, waiting_names: (
            [Item("b", b"rows")],
            Findings(EVIDENCE) if is_final else None,
        ),
        reconciler=SimpleNamespace(memory=DailyMemory()),
        matching=None,
    )
    key = create_bank_key(Authority.create(), "a")
    monkeypatch.setattr(counterparties, "BankKey", lambda *directories: key)
    monkeypatch.setattr(counterparties, "PeerSession", lambda *_: session)
    config = SimpleNamespace(kit_directory=directory, state_directory=directory, matching=True)
    worker = counterparties.CounterpartyWorker(config, SimpleNamespace(run_step=run_step))
    participant = SimpleNamespace(
        client_id="a",
        list_replicas=lambda bank: ["replica"],
        post_to_mailbox=post_to_mailbox,
        post_in_background=lambda replica, request: post_to_mailbox(request),
    )
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(worker.run(participant))
        yield worker
        task.cancel()


async def run_round(worker, part_count, timeout):
    """Return the evidence of an update whose graph has `part_count` parts."""
    parts = tuple(TransferPart(str(i), str(i), i, i + 1) for i in range(part_count))
    worker.start_round(Round(SimpleNamespace(transfer_parts=parts), None, 0.0, None))
    update = create_update(graph_version=f"graph-{part_count}")
    return (await worker.add_evidence(update, timeout)).report.evidence


@pytest.mark.parametrize(
    ("error", "expected", "cause"),
    [
        (None, {}, "does not finish"),
        (UnavailableError("no replica answers"), EVIDENCE, "no replica answers"),
        (RejectedError("not_found", "there is no endpoint"), EVIDENCE, "no endpoint"),
        (MailboxReply(cursor=MailboxCursor(), note=UNREACHABLE_NOTE), EVIDENCE, "does not answer"),
    ],
    ids=["hung", "unavailable", "unknown_endpoint", "not_forwarded"],
)
async def test_update_is_returned_and_the_problem_reported_if_the_mailbox_fails(
    tmp_path, monkeypatch, error, expected, cause
):
    is_recovered = asyncio.Event()

    async def post_to_mailbox(request):
        if error is None or is_recovered.is_set():
            await is_recovered.wait()
            return REPLY
        if isinstance(error, MailboxReply):
            return error
        raise error

    monkeypatch.setattr(counterparties, "_EXCHANGE_TIMEOUT", 0)
    async with run_worker(tmp_path, monkeypatch, post_to_mailbox) as worker:
        for part_count in range(1, 5):
            assert worker.problem is None
            assert await run_round(worker, part_count, None if error else 0.01) == expected
        assert cause in worker.problem
        is_recovered.set()
        await run_round(worker, 5, None)
        assert worker.problem is None


async def test_evidence_of_a_slow_exchange_goes_with_the_next_update(tmp_path, monkeypatch):
    is_answering = asyncio.Event()

    async def post_to_mailbox(request):
        await is_answering.wait()
        return REPLY

    async with run_worker(tmp_path, monkeypatch, post_to_mailbox) as worker:
        assert await run_round(worker, 1, 0.01) == {}
        is_answering.set()
        await worker.wait_for_exchange()
        is_answering.clear()
        assert await run_round(worker, 2, 0.01) == EVIDENCE


async def test_takeover_by_the_other_client_starts_one_new_session(tmp_path, monkeypatch):
    cursors = []

    async def post_to_mailbox(request):
        cursors.append(request.cursor)
        return REPLY

    async with run_worker(tmp_path, monkeypatch, post_to_mailbox) as worker:
        sessions, create_session = [], counterparties.PeerSession
        monkeypatch.setattr(
            counterparties, "PeerSession", lambda *_: sessions.append(1) or create_session()
        )
        for part_count in range(1, 4):
            await run_round(worker, part_count, None)
            worker.observe_takeover("a:7")
    assert len(sessions) == cursors.count(MailboxCursor()) == 2


async def test_start_of_a_pair_goes_on_between_rounds_and_polling_ends(tmp_path, monkeypatch):
    replies, processed_items = [], []

    async def post_to_mailbox(request):
        return replies.pop() if replies else REPLY

    def exchange_items(pinned, replies, is_final, waiting_names):
        processed_items.extend(item for reply in replies for item in reply.items)
        return [] if is_final else [BulkItem("b", b"key")], None

    monkeypatch.setattr(counterparties, "_FIRST_POLL_DELAY", 0.02)
    monkeypatch.setattr(counterparties, "SLOT_SECONDS", 2)
    async with run_worker(tmp_path, monkeypatch, post_to_mailbox) as worker:
        worker._session.exchange_items = exchange_items
        follow_mailbox, is_idle = worker._follow_mailbox, asyncio.Event()

        async def follow_late_item(*arguments):
            replies.append(MailboxReply(cursor=REPLY.cursor, items=[Item("b", b"late")]))
            await follow_mailbox(*arguments)
            is_idle.set()

        worker._follow_mailbox = follow_late_item
        await run_round(worker, 1, None)
        await asyncio.wait_for(is_idle.wait(), 30)
    assert processed_items == [Item("b", b"late")]


async def test_takeover_by_the_other_client_ends_the_polls_and_the_bulk_lane(tmp_path, monkeypatch):
    is_posting, is_cancelled, is_idle = (asyncio.Event() for _ in range(3))

    async def post_to_mailbox(request):
        if request.reads == "bulk":
            is_posting.set()
            try:
                await asyncio.Event().wait()
            finally:
                is_cancelled.set()
        return MailboxReply(cursor=REPLY.cursor, has_bulk=True)

    async with run_worker(tmp_path, monkeypatch, post_to_mailbox) as worker, asyncio.timeout(30):
        follow_mailbox = worker._follow_mailbox

        async def follow_until_idle(*arguments):
            await follow_mailbox(*arguments)
            is_idle.set()

        worker._follow_mailbox = follow_until_idle
        await run_round(worker, 1, None)
        await is_posting.wait()
        worker.observe_takeover("a:7")
        await asyncio.gather(is_cancelled.wait(), is_idle.wait())
