"""Runs a bank's `PeerSession` beside its rounds, and connects it to the mailbox."""

import asyncio
import logging
import random
import time
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial
from pathlib import Path
from typing import NoReturn

import msgspec

from fedspectra.client.config import ClientConfig
from fedspectra.client.disagreements import encrypt_disagreements
from fedspectra.client.evidence_queue import EvidenceQueue
from fedspectra.client.mailbox import MailboxClient
from fedspectra.client.participant import Participant
from fedspectra.client.steps import StepRunner
from fedspectra.graph.matched_rows import MatchedRows
from fedspectra.graph.transfers import TransferPart
from fedspectra.graph.version import Graph
from fedspectra.matching.keys import BankKey
from fedspectra.matching.parameters import PARAMETERS
from fedspectra.protocol.disagreement import Disagreement
from fedspectra.protocol.errors import FedspectraError
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.protocol.mailbox import Item, MailboxReply
from fedspectra.protocol.manifest import Contributor
from fedspectra.protocol.update import Update
from fedspectra.reconciliation.daily_scorer import DailyMemory
from fedspectra.reconciliation.session import PeerSession, Round
from fedspectra.system.files import write_atomically

logger = logging.getLogger(__name__)

_MEMORY_FILE = "reconciliation.json"
_MAX_FAILED_ROUND_COUNT = 3
"""After so many rounds in a row without a complete exchange, the bank reports a problem."""
_EXCHANGE_TIMEOUT = 120.0
"""Seconds for which short rounds tolerate a running exchange, which may compile its kernels."""
_FIRST_POLL_DELAY, _POLLING_BANK_COUNT = 2.0, 400
"""Seconds from a round's exchange to the next poll, in a consortium of up to so many banks."""


class CounterpartyWorker:
    """Posts the bank's items at `start_round`, and compares the peers' at `wait_for_exchange`.

    While pairs start, it goes on between the rounds. The comparison is the step "reconciliation".
    Its evidence waits in `queue`, so that of a slow exchange goes with the next update.
    """

    def __init__(self, config: ClientConfig, steps: StepRunner) -> None:
        self._config, self._steps = config, steps
        self._rounds: asyncio.Queue[tuple[Round, asyncio.Event]] = asyncio.Queue()
        self._is_trained = asyncio.Event()
        self._has_next_round = asyncio.Event()
        self._is_between_rounds = False
        self._mailbox: MailboxClient | None = None
        self.queue = EvidenceQueue()
        self._parts: tuple[TransferPart, ...] = ()
        """Those of the latest round."""
        self._mailbox_error: str | None = None
        """Why the latest request has failed."""
        self._incomplete_round_count = 0
        """The rounds that have started since the last one with a complete exchange."""
        self._completed_at = time.monotonic()
        self._counterparty_counts: tuple[int, int] | None = None
        self.disagreements: tuple[Disagreement, ...] = ()
        self.matched_rows: MatchedRows | None = None
        """See `MatchingSession.matched_rows`."""
        self._takeover_id: str | None = None
        self._must_restart = False
        self._noted: tuple[str, tuple[Disagreement, ...]] | None = None
        """The mailbox that has the bank's note, and the disagreements in it."""
        self._saved_memory = DailyMemory()

    @cached_property
    def _key(self) -> BankKey:
        return BankKey(self._config.kit_directory, self._config.state_directory / "peer-keys")

    @cached_property
    def _session(self) -> PeerSession:
        self._saved_memory = _read_memory(self._config.state_directory / _MEMORY_FILE)
        parameters = PARAMETERS if self._config.matching else None
        return PeerSession(self._key, parameters, self._saved_memory)

    def observe_takeover(self, update_id: str) -> None:
        """Start the next round from the histories, as the bank's other client has sent `update_id`.

        The counterparties have followed that client, and this one's verdicts are outdated.
        """
        self._must_restart |= update_id != self._takeover_id
        self._takeover_id = update_id
        if self._must_restart:
            self._has_next_round.set()
            if self._mailbox:  # It would take the other client's items, and post outdated ones.
                self._mailbox.close()

    def observe_round(self, graph: Graph, entry: Contributor | None) -> None:
        """Make `add_evidence` serve an update of `graph`, after the decision `entry`."""
        self._parts = graph.transfer_parts
        self.queue.observe_entry(entry)

    def start_round(self, pinned: Round) -> None:
        """Make `run` process `pinned` in place of any round that still waits, if it takes part."""
        if not self._rounds.empty():
            self._rounds.get_nowait()
            self._rounds.task_done()
        self._is_trained.set()  # An earlier round may have ended without an update.
        self._is_trained = asyncio.Event()
        self.observe_round(pinned.graph, pinned.entry)
        if pinned.timeline or self._config.matching:
            self._incomplete_round_count += 1
            self._rounds.put_nowait((pinned, self._is_trained))
            self._has_next_round.set()
        else:
            self._incomplete_round_count, self._counterparty_counts = 0, None

    @property
    def problem(self) -> str | None:
        """Why the comparison gives no evidence, if it has not for several rounds."""
        is_overdue = time.monotonic() - self._completed_at >= _EXCHANGE_TIMEOUT
        cause = self._mailbox_error or (is_overdue and "the exchange does not finish")
        if not cause or self._incomplete_round_count <= _MAX_FAILED_ROUND_COUNT:
            return None
        return f"no rows were compared with the counterparties in the last rounds: {cause}"

    async def wait_for_exchange(self, timeout: float | None = None) -> None:
        """Let the started rounds finish, and wait for that for at most `timeout` seconds."""
        self._is_trained.set()
        with suppress(TimeoutError):
            # Python 3.11's `wait_for` can swallow a cancellation, so the client would keep running.
            async with asyncio.timeout(timeout):
                await self._rounds.join()

    async def add_evidence(self, update: Update, timeout: float | None) -> Update:
        """Return the latest round's `update` with all evidence that is ready in `timeout` s."""
        await self.wait_for_exchange(timeout)
        update = self.queue.attach_evidence(update, self._parts)
        counts = self._counterparty_counts
        return replace(
            update, report=msgspec.structs.replace(update.report, counterparty_counts=counts)
        )

    async def run(self, participant: Participant) -> NoReturn:
        """Run each started round, and reach the mailbox through `participant`."""
        async with asyncio.TaskGroup() as tasks:
            mailbox = self._mailbox = MailboxClient(participant, tasks)
            while True:
                pinned, is_trained = await self._rounds.get()
                self._has_next_round.clear()
                self._is_between_rounds = False
                if self._must_restart:
                    self.__dict__.pop("_session", None)
                    mailbox = self._mailbox = MailboxClient(participant, tasks)
                    self._must_restart = False
                    self.matched_rows = self._noted = None
                was_starting, mailbox.is_starting = mailbox.is_starting, False
                try:
                    await self._run_round(mailbox, pinned, is_trained)
                finally:
                    self._rounds.task_done()
                # A counterparty may see a request only in the round after it.
                if was_starting or mailbox.is_starting or mailbox.list_waiting_recipients():
                    self._is_between_rounds = True
                    await self._follow_mailbox(mailbox, pinned)
                del pinned  # An old graph keeps its deleted files on the disk.

    async def _run_round(
        self, mailbox: MailboxClient, pinned: Round, is_trained: asyncio.Event
    ) -> None:
        is_active = False
        for is_final in (False, True):
            # A small bank has nothing to send or receive in most rounds, and asks only once.
            if is_active or not is_final:
                await self._post_items(mailbox, [])
            is_active |= mailbox.has_replies or mailbox.is_reading
            items = await self._run_exchange(mailbox, pinned, is_final)
            is_active |= bool(items or mailbox.list_waiting_recipients())
            await is_trained.wait()
        if items is not None and self._mailbox_error is None:
            self._incomplete_round_count, self._completed_at = 0, time.monotonic()

    async def _follow_mailbox(self, mailbox: MailboxClient, pinned: Round) -> None:
        """Poll at doubling intervals until the next round, and exchange after each burst of items.

        The intervals grow with the consortium, which keeps the replicas' request rate constant.
        """
        first_delay = _FIRST_POLL_DELAY * max(mailbox.cursor.member_count / _POLLING_BANK_COUNT, 1)
        delay, event_count, has_news = first_delay, mailbox.event_count, False
        deadline = time.monotonic() + SLOT_SECONDS  # `pinned.time` dates the arriving rows.
        while time.monotonic() + delay < deadline and not self._must_restart:
            with suppress(TimeoutError):
                async with asyncio.timeout(random.uniform(0.5, 1) * delay):
                    await self._has_next_round.wait()
                    return
            await self._post_items(mailbox, [])
            if mailbox.event_count != event_count or mailbox.is_reading:
                delay, event_count, has_news = first_delay, mailbox.event_count, True
            elif has_news or mailbox.has_replies:
                if await self._run_exchange(mailbox, pinned, is_final=True):
                    delay = first_delay
                has_news = False
            else:
                delay *= 2

    async def _run_exchange(
        self, mailbox: MailboxClient, pinned: Round, is_final: bool
    ) -> list[Item] | None:
        """Process the replies of `mailbox`. Post and return the new items, or None on an error."""
        arguments = pinned, mailbox.take_replies(), is_final, mailbox.list_waiting_recipients()
        items = await self._steps.run_step(
            "reconciliation", partial(self._exchange_items, *arguments)
        )
        if items or self._noted != (mailbox.cursor.mailbox_id, self.disagreements):
            await self._post_items(mailbox, items or [])
        return items

    def _exchange_items(
        self, pinned: Round, replies: list[MailboxReply], is_final: bool, waiting_names: set[str]
    ) -> list[Item]:
        basis = self.queue.create_basis(pinned.graph.transfer_parts)
        pinned = pinned._replace(entry=basis.entry)
        items, findings = self._session.exchange_items(pinned, replies, is_final, waiting_names)
        if findings and not self._must_restart:
            self.queue.add_evidence(findings.evidence, basis)
            self._counterparty_counts = findings.counterparty_counts
            self.disagreements = findings.disagreements
            matching = self._session.matching
            self.matched_rows = matching.matched_rows if matching else None
        if (memory := self._session.reconciler.memory) != self._saved_memory:
            try:
                path = self._config.state_directory / _MEMORY_FILE
                write_atomically(path, msgspec.json.encode(memory))
            except (FedspectraError, OSError) as error:
                logger.warning("%s: cannot write %s: %s", self._key.name, path, error)
            self._saved_memory = memory
        return items

    async def _post_items(self, mailbox: MailboxClient, items: list[Item]) -> None:
        """Exchange `items` through `mailbox`, with the bank's note unless its replica has that."""
        note, disagreements = None, self.disagreements
        if self._noted != (mailbox.cursor.mailbox_id, disagreements):
            note = encrypt_disagreements(self._key, disagreements)
        await mailbox.exchange_items(items, note, self._is_between_rounds)
        self._mailbox_error = mailbox.error
        if note and not mailbox.error:
            self._noted = mailbox.cursor.mailbox_id, disagreements


def _read_memory(path: Path) -> DailyMemory:
    """Return the memory in `path`, or an empty one if the file is missing or damaged."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=DailyMemory)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        logger.warning("%s is unreadable (%s); it is learned again", path, error)
    return DailyMemory()
