"""Banks whose real `CounterpartyWorker` exchanges synthetic items: `banks DIRECTORY INDEX...`."""

import asyncio
import functools
import json
import sys
from collections.abc import Awaitable, Callable, Container
from pathlib import Path
from types import SimpleNamespace
from typing import NoReturn

import uvloop

from benchmarks.consortium import client_process
from benchmarks.consortium.trace import TraceWriter
from benchmarks.consortium.workload import Workload, format_client_id
from fedspectra.client.counterparties import CounterpartyWorker
from fedspectra.protocol.mailbox import BulkItem, Item, MailboxReply
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.reconciliation.session import Round

START_VERSION = 2
"""The base of the round in which every bank sends a history to every other."""
SETTINGS_FILE = "mailbox.json"


@functools.cache
def _create_content(base_version: int, byte_count: int) -> bytes:
    return bytes([base_version]) * byte_count


def _get_weight(index: int) -> float:
    """Return a factor from 0.3 to 3.5 with a mean of 1."""
    return 12 ** (index * 0.618034 % 1) ** 2 / 3.17


class SyntheticBank(client_process.RecordingParticipant):
    """Records when it has processed all `histories`, and all `live` items of a round."""

    def __init__(self, directory: Path, index: int, trace: TraceWriter) -> None:
        super().__init__(directory, index, trace)
        self._bank_count = Workload.read(directory).client_count
        settings = json.loads((directory / SETTINGS_FILE).read_text())
        self._history_bytes, self._item_bytes = settings["history_bytes"], settings["item_bytes"]
        self._senders: dict[tuple[str, int], set[str]] = {}
        config = SimpleNamespace(
            kit_directory=directory / "banks" / self.client_id,
            state_directory=directory / "state" / self.client_id,
            matching=True,
        )

        async def run_step(name: str, function: Callable[[], list[Item]]) -> list[Item]:
            return function()

        self._worker = CounterpartyWorker(config, SimpleNamespace(run_step=run_step))
        self._worker._exchange_items = self._exchange_items

    async def run(
        self,
        produce_update: Callable[[ModelVersion], Awaitable[Update]],
        observe_version: Callable,
        _: object,
    ) -> NoReturn:
        async def exchange_and_train(base: ModelVersion) -> Update:
            """Without `prepare_round`, the items compete with the updates."""
            graph = SimpleNamespace(transfer_parts=())
            self._worker.start_round(Round(graph, None, base.version, None))
            update = await produce_update(base)
            await self._worker.wait_for_exchange(0)
            return update

        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._worker.run(self))
            await super().run(exchange_and_train, observe_version)

    def _exchange_items(
        self, pinned: Round, replies: list[MailboxReply], is_final: bool, waiting: Container[str]
    ) -> list[Item]:
        for item in (item for reply in replies for item in reply.items):
            key = "live" if len(item.content) == self._item_bytes else "histories", item.content[0]
            if item.bank not in (senders := self._senders.setdefault(key, set())):
                senders.add(item.bank)
                if len(senders) == self._bank_count - 1:
                    self._trace.record_event(*key, self._index)
        version, items = int(pinned.time), []
        for index in range(self._bank_count if version and not is_final else 0):
            if index == self._index or (name := format_client_id(index)) in waiting:
                continue
            if version == START_VERSION:
                size = self._history_bytes * _get_weight(index) * _get_weight(self._index)
                items.append(BulkItem(name, _create_content(version, 256 * round(size / 256 + 1))))
            else:
                items.append(Item(name, _create_content(version, self._item_bytes)))
        return items


if __name__ == "__main__":
    client_process.RecordingParticipant = SyntheticBank
    uvloop.run(client_process.main(Path(sys.argv[1]), list(map(int, sys.argv[2:]))))
