"""A group of banks without training: `client_process DIRECTORY INDEX...`."""

import asyncio
import contextlib
import functools
import gc
import sys
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.consortium.trace import TraceWriter
from benchmarks.consortium.workload import Workload, format_client_id
from benchmarks.reconciliation.traffic import ITEM_BYTES, MailboxTraffic
from fedspectra.client.participant import Participant
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.mailbox import Item, MailboxCursor, MailboxRequest
from fedspectra.protocol.model import ValidationMetrics
from fedspectra.protocol.signature import ScoreReport
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.protocol.wire import Receipt
from fedspectra.transport import Upload

_METRICS = ValidationMetrics(auprc=0.5, loss=0.1)


class RecordingParticipant(Participant):
    """The real protocol code, which also records each receipt."""

    def __init__(self, directory: Path, index: int, trace: TraceWriter) -> None:
        client_id = format_client_id(index)
        super().__init__(directory / "banks" / client_id, directory / "state" / client_id)
        self._index, self._trace = index, trace
        self._cursor = MailboxCursor()

    async def exchange_items(self, recipients: list[int]) -> bool:
        """Read the mailbox and post to `recipients`, as reconciliation does. Check each item.

        Return whether anything was sent or received, in which case a bank reads once more.
        """
        content, is_active = _create_envelope(self.client_id), bool(recipients)
        items = [Item(format_client_id(each), content) for each in recipients]
        batches = [items, []] if items else [[]]
        while batches:
            with contextlib.suppress(UnavailableError):
                request = MailboxRequest(cursor=self._cursor, items=batches.pop(), reads="prompt")
                reply = await self.post_to_mailbox(request)
                if reply.has_more and not batches:
                    batches.append([])
                assert all(each.content == _create_envelope(each.bank) for each in reply.items)
                self._cursor, is_active = reply.cursor, is_active or reply.items or reply.members
        return bool(is_active)

    async def _send_update(self, body: bytes, upload: Upload) -> Receipt:
        receipt = await super()._send_update(body, upload)
        assert receipt.update_digest == upload.digest
        self._trace.record_event("receipt", receipt.round, self._index, upload.digest)
        if upload.needs_admission:
            self._trace.record_event("admission", receipt.round, self._index)
        return receipt


def _create_envelope(sender: str) -> bytes:
    return sender.encode().ljust(ITEM_BYTES)


class BankGroup:
    """What the banks of one process share."""

    def __init__(self, directory: Path, name: object) -> None:
        self._directory = directory
        self._workload = Workload.read(directory)
        pattern = self._workload.create_pattern()
        self._get_delta = functools.cache(lambda scale: (scale * pattern).astype(np.float16))
        self._trace = TraceWriter(directory, name)
        has_traffic = self._workload.has_mailbox_traffic
        self._traffic = MailboxTraffic(self._workload.client_count) if has_traffic else None
        content = (directory / "reports.json").read_bytes()
        self._reports = msgspec.json.decode(content, type=list[list[ScoreReport]])

    async def run_bank(self, index: int, barrier: asyncio.Barrier) -> None:
        """Take part in every round, once all banks have loaded their kits at `barrier`."""
        reports = self._reports[index % len(self._reports)]

        workload, is_unlabelled = self._workload, self._workload.is_unlabelled(index)

        latest_version, is_prepared = 0, False

        def observe_version(model_version: ModelVersion) -> None:
            nonlocal latest_version
            latest_version = model_version.version
            self._trace.record_event("download", latest_version, index)

        async def exchange_items(pause_seconds: float) -> None:
            """Post, and read again after at least `pause_seconds`, like `CounterpartyWorker`."""
            recipients = self._traffic.list_recipients(index, latest_version)
            _, is_active = await asyncio.gather(
                asyncio.sleep(pause_seconds), participant.exchange_items(recipients)
            )
            if is_active:
                await participant.exchange_items([])

        async def prepare_round(lead_time: float) -> None:
            nonlocal is_prepared
            is_prepared = True
            await exchange_items(lead_time / 3)

        async def produce_update(base: ModelVersion) -> Update:
            nonlocal is_prepared
            self._trace.record_event("start", base.version, index)
            work = exchange_items if self._traffic and not is_prepared else asyncio.sleep
            is_prepared = False
            await work(workload.get_work_seconds(index))
            report = reports[min(base.version, len(reports) - 1)]
            return Update(
                graph_version=report.graph_version,
                delta={
                    "network.values": self._get_delta(
                        workload.get_update_scale(index, base.version)
                    )
                },
                report=report,
                validation=ValidationMetrics() if is_unlabelled else _METRICS,
                has_no_training_data=is_unlabelled,
            )

        participant = RecordingParticipant(self._directory, index, self._trace)
        await barrier.wait()
        await participant.run(produce_update, observe_version, self._traffic and prepare_round)


class InlineExecutor(ThreadPoolExecutor):
    """On one core, and with files in memory, a thread would only add two context switches."""

    def submit(self, function, /, *arguments, **options) -> Future:
        (future := Future()).set_result(function(*arguments, **options))
        return future


async def main(directory: Path, indices: list[int]) -> None:
    # A real bank has its own process, whose collector does not traverse 1,000 banks' objects.
    gc.set_threshold(1_000_000)
    asyncio.get_running_loop().set_default_executor(InlineExecutor())
    group, barrier = BankGroup(directory, indices[0]), asyncio.Barrier(len(indices))
    async with asyncio.TaskGroup() as tasks:
        for index in indices:
            tasks.create_task(group.run_bank(index, barrier))


if __name__ == "__main__":
    uvloop.run(main(Path(sys.argv[1]), list(map(int, sys.argv[2:]))))
