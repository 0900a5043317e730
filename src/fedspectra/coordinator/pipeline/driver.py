"""Sealing and committing rounds.

Every replica runs this loop. The first healthy one acts as soon as a step is due, and each of
the others a little later, so a takeover needs no election and no lease. If two act at once, the
compare-and-swap on the head lets one win.
"""

import asyncio
import logging
import time
from dataclasses import dataclass

import msgspec

from fedspectra.coordinator.health import HealthMonitor
from fedspectra.coordinator.pipeline.aggregator import Aggregator
from fedspectra.coordinator.pipeline.amender import Amender, is_switch_due
from fedspectra.coordinator.pipeline.clock import RoundClock
from fedspectra.coordinator.pipeline.publication import (
    Publication,
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.pipeline.references import ReferenceReader
from fedspectra.coordinator.rounds import sealing
from fedspectra.coordinator.rounds.records import Seal
from fedspectra.coordinator.rounds.sealing import SealDecision
from fedspectra.coordinator.rounds.state import (
    RoundState,
    create_committed_head,
    create_reopened_head,
    create_sealed_head,
)
from fedspectra.coordinator.status import LOST_SEGMENT_ADVICE
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.lineages import read_lineage
from fedspectra.coordinator.storage.metadata import MetadataStore, StateView
from fedspectra.coordinator.storage.replication import LostSegmentError, ReplicatedStore
from fedspectra.protocol.errors import StorageError, UnavailableError

logger = logging.getLogger(__name__)

_TAKEOVER_DELAY = 1.0
_TAKEOVER_BYTES_PER_SECOND = 500 << 20
"""A takeover waits longer for a round with more data, because the aggregation does."""
_BUSY_TAKEOVER_DELAY = 30.0
"""Applies while another replica says that it aggregates. A takeover would fetch every segment over
the links, or write them to the disks, that already delay it."""
_POLL_INTERVAL = 0.1
"""A change of the replicas' health is noticed within this time."""
_RETRY_DELAY = 0.2


@dataclass
class _RoundResult:
    """The aggregation of the round that was sealed at `head_revision`, until its commit."""

    head_revision: int
    content: VersionContent
    unstored_publication: Publication | None = None
    """The latest publication, while a majority lacks its files."""
    was_sent: bool = False


class RoundDriver:
    """Moves the current round from open to sealed to committed."""

    def __init__(
        self,
        name: str,
        metadata: MetadataStore,
        store: ReplicatedStore,
        chain: VersionChain,
        health: HealthMonitor,
    ) -> None:
        self.clock = RoundClock(chain, health.get_max_commit_age)
        self.amender = Amender(metadata, store, chain, self.clock)
        self.lost_segment: str | None = None
        """The segment that no replica had, if that is why the latest aggregation failed."""
        self._active_round: int | None = None
        self._has_failed = False
        self._result: _RoundResult | None = None
        self._name = name
        self._metadata = metadata
        self._store = store
        self._chain = chain
        self._health = health
        self._aggregator = Aggregator(
            store, lambda: metadata.view.state.round, ReferenceReader(chain)
        )

    @property
    def is_aggregating(self) -> bool:
        """Whether the other replicas should wait for this one to commit the current round."""
        can_commit = self._health.has_majority and not self._has_failed
        return can_commit and self._active_round == self._metadata.view.state.round

    def decide_step(self, state: RoundState) -> SealDecision:
        """Return what the round waits for, and when the first replica takes its next step."""
        self.clock.observe_state(state)
        if self.clock.sealed_at is not None:
            return SealDecision("aggregating", self.clock.sealed_at)
        latest, clock = self._chain.latest, self.clock
        return sealing.decide_seal(
            state,
            latest.policy.rounds,
            latest.punctual_clients,
            clock.arrivals,
            clock.late_durations,
        )

    async def run(self) -> None:
        """Drive rounds, until cancelled."""
        async with self._aggregator.process, asyncio.TaskGroup() as tasks:
            tasks.create_task(self._preload_updates())
            while True:
                version = self._metadata.view.state.version
                try:
                    await self._take_step()
                except (StorageError, UnavailableError) as error:
                    # If another replica has committed the round, its segments may have expired.
                    await self._metadata.write_barrier()
                    if self._metadata.view.state.version == version:
                        self._record_failure(error)
                        await asyncio.sleep(_RETRY_DELAY)

    def _record_failure(self, error: Exception) -> None:
        self._has_failed = True
        self.lost_segment = error.segment if isinstance(error, LostSegmentError) else None
        advice = f". {LOST_SEGMENT_ADVICE}" if self.lost_segment else ""
        logger.warning("the aggregation will be repeated: %s%s", error, advice)

    async def _take_step(self) -> None:
        basis = self._metadata.view
        state = basis.state
        self._health.load.bank_count = len(state.enrollments)
        if self._result and self._result.head_revision != basis.head_revision:
            self._result = None
        if self._chain.versions[-1] != state.version:
            await self._chain.advanced.wait()
            return
        if state.awaits_switch:
            if rank := self._health.rank_replicas().index(self._name):
                await self._metadata.changed.wait(rank * _TAKEOVER_DELAY)
            if (view := self._metadata.view).head_revision == basis.head_revision:
                await self.amender.switch_model(view)
            return
        due = self.decide_step(state).due
        if rank := self._health.rank_replicas().index(self._name):
            byte_count = len(state.updates) * len(self._chain.latest.model)
            delay = _TAKEOVER_DELAY + byte_count / _TAKEOVER_BYTES_PER_SECOND
            if any(map(self._is_aggregating, self._health.rank_replicas()[:rank])):
                delay += _BUSY_TAKEOVER_DELAY
            due = max(due, self.clock.arrivals.latest) + rank * delay
        if (remaining := due - self.clock.get_elapsed()) > 0:
            await self._metadata.changed.wait(min(remaining, _POLL_INTERVAL))
            return
        self._active_round = state.round
        try:
            if state.head.seal is None:
                await self._metadata.seal_round(basis, create_sealed_head(state))
                basis = self._metadata.view
            if basis.state.round == state.round and (seal := basis.state.head.seal):
                await self._commit_round(basis, seal)
        finally:
            self._active_round = None

    def _is_aggregating(self, peer: str) -> bool:
        link = self._health.load.links.get(peer)  # An added replica has none at first.
        return bool(link and link.report and link.report.is_aggregating)

    async def _commit_round(self, basis: StateView, seal: Seal) -> None:
        state, parent, started_at = basis.state, self._chain.latest, time.monotonic()
        if parent.header.version != state.version:
            return
        if not sealing.can_seal(state, parent.policy.rounds):
            # An earlier release has sealed it, or a sole trained update has raced with the seal.
            logger.info("reopening round %d, whose updates do not suffice", state.round)
            await self._metadata.seal_round(basis, create_reopened_head(state.head))
            return
        self.clock.observe_state(state)
        round_started_at = started_at - self.clock.get_elapsed()
        if not (result := self._result) or result.head_revision != basis.head_revision:
            lineage = await read_lineage(self._chain, state.version)
            content = await self._aggregator.aggregate_round(state, seal, parent, lineage)
            result = self._result = _RoundResult(basis.head_revision, content)
            self.lost_segment = None
        if result.unstored_publication:
            # Each new `committed_at` makes new files, so a stalled round repeats the old ones.
            await self._store_files(result.unstored_publication, result)
        publication = await asyncio.to_thread(create_publication, result.content, state.head)
        # Only a replica that starts from here on can lose files that it has acknowledged.
        if (basis := self._metadata.view).head_revision != result.head_revision:
            return
        result.unstored_publication = publication
        await self._store_files(publication, result)
        result.unstored_publication, self._has_failed = None, False
        next_start = round_started_at + parent.policy.rounds.round_interval
        head = create_committed_head(
            state,
            publication.header,
            publication.header_digest,
            start_delay=max(next_start - time.monotonic(), 0.0),
        )
        is_due = is_switch_due(parent.policy, state, result.content.contributors.ready_proposals)
        await self._metadata.commit_version(
            basis, msgspec.structs.replace(head, is_switch_due=is_due)
        )
        if self._metadata.view.state.head.header_digest == head.header_digest:
            logger.info(
                "committed version %d with %d contributors, %d flagged, %.0f ms after the seal",
                head.header.version,
                head.header.contributor_count,
                head.header.flagged_count,
                1000 * (time.monotonic() - started_at),
            )
        elif self._metadata.view.head_revision == basis.head_revision:
            logger.info("storing round %d again, because a replica has started", state.round)

    async def _store_files(self, publication: Publication, result: _RoundResult) -> None:
        is_repeat, result.was_sent = result.was_sent, True
        await self._store.store_blobs(publication.blobs, is_repeat)

    async def _preload_updates(self) -> None:
        while True:
            state = self._metadata.view.state
            rank = self._health.rank_replicas().index(self._name)
            self._metadata.follows_records = rank == 0
            # Between paced rounds, the next replica prepares too, which shortens a takeover.
            if state.head.seal is None and rank <= (state.head.start_delay > 0):
                basis = RoundState(state.head, state.enrollments) if rank else state
                try:
                    await self._chain.wait_for_version(state.version)
                    if (parent := self._chain.latest).header.version == state.version:
                        await self._aggregator.preload_updates(basis, parent)
                except (StorageError, UnavailableError) as error:
                    logger.debug("preloading failed; the aggregation repeats it: %s", error)
            if self._metadata.view.state is state:
                await self._metadata.changed.wait()
