"""Computing the version of a sealed round from the stored updates."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict, replace
from numpy.typing import NDArray

from fedspectra.coordinator.pipeline import aggregation
from fedspectra.coordinator.pipeline.publication import VersionContent
from fedspectra.coordinator.pipeline.references import ReferenceReader
from fedspectra.coordinator.rounds.records import Seal
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.chain import LatestVersion
from fedspectra.coordinator.storage.disk import SegmentReader
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.coordinator.weighting.messages import PendingUpdate, StartRound
from fedspectra.coordinator.weighting.process import WeightingProcess
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.errors import StorageError, UnavailableError, unwrap_exception_group
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.policy import MAX_POLICY_INTEGER, Policy

logger = logging.getLogger(__name__)

_RECOVERY_CONCURRENCY = 12
_MAX_ADDED_COUNT = 4000
"""Updates per request to the weighting process, so that the largest ones fit its timeout."""


class DamagedSegmentError(StorageError):
    """This replica's copy of a segment is missing or damaged."""


class _RoundKey(NamedTuple):
    """All that a `StartRound` depends on."""

    parent_header_digest: Digest
    revoked_clients: tuple[ClientId, ...]


class Aggregator:
    """Holds nothing but a cache, so any replica can redo a round at any time."""

    def __init__(
        self,
        store: ReplicatedStore,
        get_current_round: Callable[[], int],
        references: ReferenceReader,
    ) -> None:
        self._references, self._sent_bases = references, set[int]()
        self._get_current_round = get_current_round
        self.process = WeightingProcess(store.disk.segment_directory)
        self._store = store
        self._started_round: _RoundKey | None = None
        self._added_count = 0
        self._lock = asyncio.Lock()

    async def preload_updates(self, state: RoundState, parent: LatestVersion) -> None:
        """Read and score the open round's new updates, so that little is left after the seal."""
        async with self._lock:
            await self._add_updates(state, parent, revoked_clients=())

    async def aggregate_round(
        self, state: RoundState, seal: Seal, parent: LatestVersion, parent_lineage: Lineage
    ) -> VersionContent:
        """Return the version after `parent`, from the sealed `state`."""
        digest = parent.header.optimizer_state_digest
        optimizer_state = await self._store.read_blob(digest) if digest else None
        async with self._lock:
            await self._add_updates(state, parent, seal.revoked_clients)
            # The next attempt starts over, and so finds and replaces any file that is damaged now.
            self._started_round = None
            coefficients = await self.process.weigh_updates(seal, parent_lineage.rollback_version)
            with unwrap_exception_group():
                async with asyncio.TaskGroup() as tasks:
                    encoding = tasks.create_task(self.process.encode_weights())
                    model, optimizer_state = await asyncio.to_thread(
                        self._compute_model, state, parent, coefficients, optimizer_state
                    )
        return VersionContent(
            version=parent.header.version + 1,
            round=state.round,
            origin="training",
            policy=parent.policy,
            model=model,
            detector_state=encoding.result().detector_state,
            optimizer_state=optimizer_state,
            lineage=parent_lineage.add_round(parent.header.version + 1),
            seal=seal,
            contributors=encoding.result().contributors,
        )

    async def _add_updates(
        self, state: RoundState, parent: LatestVersion, revoked_clients: tuple[ClientId, ...]
    ) -> None:
        """Give the process the updates of `state` that it lacks."""
        key, previous_key = (
            _RoundKey(state.head.header_digest, revoked_clients),
            self._started_round,
        )
        self._started_round = None  # After a failure, the process may be a new one.
        if key != previous_key:
            start = StartRound(
                parent_state=await self._store.read_blob(parent.header.detector_state_digest),
                parent_version=parent.header.version,
                policy=_clamp_integers(parent.policy),
                revoked_clients=revoked_clients,
            )
            await self.process.start_round(start)
            self._added_count, self._sent_bases = 0, set()
        # A round's updates only grow, in the order of their records.
        updates = [
            PendingUpdate(
                batch.segment,
                stored,
                state.account_counts[stored.client_id],
            )
            for batch, stored in itertools.islice(state.updates.values(), self._added_count, None)
        ]
        bases = {each.stored.base_version for each in updates} - self._sent_bases
        references = {
            key: each for key in bases if (each := await self._references.read_reference(key))
        }
        self._sent_bases |= bases
        for index in range(0, len(updates), _MAX_ADDED_COUNT):
            group = updates[index : index + _MAX_ADDED_COUNT]
            if damaged_segments := await self.process.add_updates(group, references):
                await self._recover_segments(state, damaged_segments)
                if damaged_segments := await self.process.add_updates(group, references):
                    raise DamagedSegmentError(f"segment {min(damaged_segments)} is damaged again")
        self._added_count += len(updates)
        self._started_round = key

    async def _recover_segments(self, state: RoundState, segments: set[str]) -> None:
        batches = [batch for batch in state.batches if batch.segment in segments]
        for start in range(0, len(batches), _RECOVERY_CONCURRENCY):
            if self._get_current_round() != state.round:
                raise UnavailableError(f"another replica has committed round {state.round}")
            group = batches[start : start + _RECOVERY_CONCURRENCY]
            await asyncio.gather(*map(self._store.recover_segment, group))

    def _compute_model(
        self,
        state: RoundState,
        parent: LatestVersion,
        coefficients: dict[ClientId, float],
        optimizer_state: bytes | None,
    ) -> tuple[bytes, bytes | None]:
        def read_delta(client_id: ClientId) -> NDArray[np.float32] | None:
            batch, stored = state.updates[client_id]
            if stored.norm == 0:
                return None
            if (body := reader.read_update(batch.segment, stored)) is None:
                raise DamagedSegmentError(
                    f"segment {batch.segment} lacks an intact update of {client_id}"
                )
            return parent.layout.select_precision(body).get_values(body)

        segments = (batch.segment for batch in state.batches)
        reader = SegmentReader(self._store.disk.segment_directory, segments)
        with contextlib.closing(reader):
            step = aggregation.sum_updates(coefficients, read_delta, parent.layout.value_count)
        return aggregation.apply_step(parent.model, optimizer_state, step, parent.policy.training)


def _clamp_integers(policy: Policy) -> Policy:
    """Return `policy` within MessagePack's range, which earlier releases did not enforce."""
    settings = asdict(policy.rounds).items()
    changes = {
        name: MAX_POLICY_INTEGER
        for name, value in settings
        if isinstance(value, int) and value > MAX_POLICY_INTEGER
    }
    return replace(policy, rounds=replace(policy.rounds, **changes))
