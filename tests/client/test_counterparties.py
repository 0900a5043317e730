"""A failing mailbox neither stops nor delays a bank's rounds."""

import asyncio
from types import SimpleNamespace

import pytest

from benchmarks.matching.network import create_bank_key
from fedspectra.client import counterparties
from fedspectra.pki.authority import Authority
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.evidence import Evidence
from fedspectra.protocol.mailbox import Item
from fedspectra.protocol.wire import RejectedError
from fedspectra.reconciliation.daily_scorer import DailyMemory
from fedspectra.reconciliation.reconciler import Findings
from fedspectra.reconciliation.session import Round
from tests.support.coordinator.cluster import create_update

EVIDENCE = {"matching": Evidence()}


@pytest.mark.parametrize(
    ("error", "expected"),
    [
        (None, {}),
        (UnavailableError("no replica answers"), EVIDENCE),
        (RejectedError("not_found", "there is no endpoint"), EVIDENCE),
    ],
    ids=["hung", "unavailable", "unknown_endpoint"],
)
async def test_update_is_returned_although_the_mailbox_fails(
    tmp_path, monkeypatch, error, expected
):
    async def post_to_mailbox(request):
        if error is None:
            await asyncio.Event().wait()
        raise error

    async def run_step(name, function):
        return function()

    session = SimpleNamespace(
        exchange_items=lambda *_: ([Item("b", b"rows")], Findings(EVIDENCE)),
        reconciler=SimpleNamespace(memory=DailyMemory()),
        matching=None,
    )
    key = create_bank_key(Authority.create(), "a")
    monkeypatch.setattr(counterparties, "BankKey", lambda *directories: key)
    monkeypatch.setattr(counterparties, "PeerSession", lambda *_: session)
    config = SimpleNamespace(kit_directory=tmp_path, state_directory=tmp_path, matching=True)
    worker = counterparties.CounterpartyWorker(config, SimpleNamespace(run_step=run_step))
    participant = SimpleNamespace(client_id="a", post_to_mailbox=post_to_mailbox)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(worker.run(participant))
        for version in ("graph-1", "graph-2", "graph-3"):
            worker.start_round(Round(SimpleNamespace(version=version), None, 0.0, None))
            update = create_update(graph_version=version)
            update = await worker.add_evidence(update, None if error else 0.01)
            assert update.report.evidence == expected
        task.cancel()
