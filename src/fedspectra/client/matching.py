"""Runs a bank's `MatchingSession` beside its rounds, and connects it to the mailbox."""

import asyncio
import logging
from collections import deque
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NoReturn

import msgspec

from fedspectra.client.config import ClientConfig
from fedspectra.client.participant import Participant
from fedspectra.client.steps import StepRunner
from fedspectra.graph.version import Graph
from fedspectra.matching.keys import BankKey
from fedspectra.matching.session import MatchingSession
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.evidence import Evidence
from fedspectra.protocol.mailbox import (
    MAX_BATCH_BYTES,
    Item,
    MailboxCursor,
    MailboxReply,
    MailboxRequest,
)
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.update import Update

logger = logging.getLogger(__name__)


class MatchingWorker:
    """While a round trains, posts the bank's items. After that, matches those of the peers.

    The bank's connection is idle then. Matching is the step "matching" of `steps`.
    """

    def __init__(self, config: ClientConfig, steps: StepRunner) -> None:
        key = BankKey(config.kit_directory, config.state_directory / "peer-keys")
        self._session, self._steps = MatchingSession(key), steps
        self._rounds: asyncio.Queue[tuple[Graph, float, Contributor | None, asyncio.Event]] = (
            asyncio.Queue()
        )
        self._is_trained = asyncio.Event()
        self._replies: list[MailboxReply] = []
        self._cursor, self._has_failed = MailboxCursor(), False
        self._evidence: dict[str, dict[str, Evidence]] = {}
        """By graph version: the result of the latest round, until an update takes it."""

    def start_round(self, graph: Graph, time: float, entry: Contributor | None) -> None:
        """Make `run` pass these arguments to the session, in place of any that still wait."""
        if not self._rounds.empty():
            self._rounds.get_nowait()
            self._rounds.task_done()
        self._is_trained.set()  # An earlier round may have ended without an update.
        self._is_trained = asyncio.Event()
        self._rounds.put_nowait((graph, time, entry, self._is_trained))

    async def add_evidence(self, update: Update, timeout: float | None) -> Update:
        """Return `update` with the evidence about its graph, if that is ready in `timeout` s."""
        self._is_trained.set()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._rounds.join(), timeout)
        evidence = update.report.evidence | self._evidence.pop(update.graph_version, {})
        return replace(update, report=msgspec.structs.replace(update.report, evidence=evidence))

    async def run(self, participant: Participant) -> NoReturn:
        """Run each started round, and reach the mailbox through `participant`."""
        while True:
            arguments = await self._rounds.get()
            try:
                await self._run_round(participant, *arguments)
            finally:
                del arguments  # An old graph keeps its deleted files on the disk.
                self._rounds.task_done()

    async def _run_round(
        self,
        participant: Participant,
        graph: Graph,
        time: float,
        entry: Contributor | None,
        is_trained: asyncio.Event,
    ) -> None:
        def match_rows(is_final: bool) -> list[Item]:
            replies, self._replies = self._replies, []
            items = self._session.exchange_rows(graph, time, replies, entry)
            if is_final:
                self._evidence = {graph.version: self._session.assess_rows(graph, entry)}
            return items

        for is_final in (False, True):
            await self._exchange_items(participant, [])
            if items := await self._steps.run_step("matching", partial(match_rows, is_final)):
                await self._exchange_items(participant, items)
            await is_trained.wait()

    async def _exchange_items(self, participant: Participant, items: list[Item]) -> None:
        """Post `items`, and keep all that the mailbox has. After a failure the rest is lost."""
        remaining, has_more = deque(items), True
        while has_more or remaining:
            batch, byte_count = [], 0
            while remaining and byte_count < MAX_BATCH_BYTES:
                batch.append(remaining.popleft())
                byte_count += batch[-1].byte_count
            request = MailboxRequest(cursor=self._cursor, items=batch)
            try:
                reply = await participant.post_to_mailbox(request)
            except (FedspectraError, msgspec.DecodeError) as error:
                if not self._has_failed:
                    logger.warning("%s: the mailbox failed: %s", participant.client_id, error)
                self._has_failed = True
                return
            self._cursor, has_more, self._has_failed = reply.cursor, reply.has_more, False
            self._replies.append(reply)
