"""Computing the version of a sealed round from the stored updates."""

import asyncio
import functools

import numpy as np
from numpy.typing import NDArray

from fedspectra import weighting
from fedspectra.coordinator.pipeline import aggregation
from fedspectra.coordinator.pipeline.publication import (
    Publication,
    VersionContent,
    create_publication,
)
from fedspectra.coordinator.pipeline.validation import decode_metadata
from fedspectra.coordinator.rounds.records import Batch, Seal, StoredUpdate
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.chain import LatestVersion
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.protocol.base import ClientId, Digest
from fedspectra.protocol.errors import StorageError
from fedspectra.protocol.manifest import Contribution
from fedspectra.protocol.tensors import TensorLayout
from fedspectra.protocol.wire import UpdateMetadata, format_update_id

_LOAD_CONCURRENCY = 4


class DamagedSegmentError(StorageError):
    """This replica's copy of a segment is missing or damaged."""


class Aggregator:
    """Holds nothing but a cache, so any replica can redo a round at any time."""

    def __init__(self, store: ReplicatedStore) -> None:
        self._store = store
        self._round = 0
        self._metadata: dict[Digest, UpdateMetadata] = {}
        self._loaded_segments: set[str] = set()
        self._load_lock = asyncio.Lock()

    async def load_batches(
        self, state: RoundState, layout: TensorLayout
    ) -> dict[Digest, UpdateMetadata]:
        """Fetch the round's missing segments, and return the metadata of its updates.

        The aggregating replica also calls this while the round is open, so that little is left
        to do after the seal.
        """
        async with self._load_lock:
            if state.round != self._round:
                self._round, self._metadata, self._loaded_segments = state.round, {}, set()
            batches = [
                batch for batch in state.batches if batch.segment not in self._loaded_segments
            ]
            for start in range(0, len(batches), _LOAD_CONCURRENCY):
                group = batches[start : start + _LOAD_CONCURRENCY]
                await asyncio.gather(*(self._load_batch(batch, layout) for batch in group))
            return self._metadata

    async def aggregate_round(
        self, state: RoundState, seal: Seal, parent: LatestVersion
    ) -> Publication:
        """Return the version that follows `parent`, from the updates of the sealed `state`."""
        layout, header = parent.layout, parent.header
        detector_state, optimizer_state, metadata = await asyncio.gather(
            self._store.read_blob(header.detector_state_digest),
            self._read_optimizer_state(header.optimizer_state_digest),
            self.load_batches(state, layout),
        )
        contributions = [
            _create_contribution(stored, metadata[stored.digest], seal)
            for _, stored in (state.updates[client_id] for client_id in sorted(state.updates))
        ]
        weights = await asyncio.to_thread(
            weighting.weigh_round,
            contributions,
            detector_state,
            parent.policy,
            header.version,
            seal.accepted_baselines,
            seal.revoked_clients,
        )
        read_delta = functools.partial(self._read_delta, state, layout)
        try:
            step = await asyncio.to_thread(
                aggregation.sum_updates, weights.contributors, read_delta, layout.value_count
            )
        except DamagedSegmentError:
            self._loaded_segments.clear()  # The next attempt verifies and repairs them again.
            raise

        def publish_result() -> Publication:
            model, next_optimizer_state = aggregation.apply_step(
                parent.model, optimizer_state, step, parent.policy.training
            )
            content = VersionContent(
                version=header.version + 1,
                round=state.round,
                origin="training",
                policy=parent.policy,
                model=model,
                detector_state=weights.state,
                optimizer_state=next_optimizer_state,
                seal=seal,
                contributors=weights.contributors,
            )
            return create_publication(content, state.head)

        return await asyncio.to_thread(publish_result)

    async def _read_optimizer_state(self, digest: Digest | None) -> bytes | None:
        return await self._store.read_blob(digest) if digest else None

    async def _load_batch(self, batch: Batch, layout: TensorLayout) -> None:
        try:
            metadata = await asyncio.to_thread(self._read_metadata, batch, layout)
        except DamagedSegmentError:
            await self._store.repair_segment(batch)
            metadata = await asyncio.to_thread(self._read_metadata, batch, layout)
        self._metadata |= metadata
        self._loaded_segments.add(batch.segment)

    def _read_metadata(self, batch: Batch, layout: TensorLayout) -> dict[Digest, UpdateMetadata]:
        return {
            stored.digest: decode_metadata(self._read_body(batch, stored), layout)
            for stored in batch.updates
        }

    def _read_delta(
        self, state: RoundState, layout: TensorLayout, client_id: ClientId
    ) -> NDArray[np.float32]:
        return layout.get_values(self._read_body(*state.updates[client_id]))

    def _read_body(self, batch: Batch, stored: StoredUpdate) -> bytes:
        if (body := self._store.disk.read_update(batch.segment, stored)) is None:
            raise DamagedSegmentError(
                f"segment {batch.segment} lacks an intact update of {stored.client_id}"
            )
        return body


def _create_contribution(
    stored: StoredUpdate, metadata: UpdateMetadata, seal: Seal
) -> Contribution:
    return Contribution(
        client_id=stored.client_id,
        update_id=format_update_id(stored.client_id, stored.base_version),
        update_digest=stored.digest,
        base_version=stored.base_version,
        graph_version=metadata.graph_version,
        account_count=seal.account_counts[stored.client_id],
        snapshot=metadata.report.snapshot,
        snapshot_id=metadata.report.snapshot_id,
        scores=metadata.report.scores,
        repaired_scores=metadata.report.repaired_scores,
        update_norm=stored.norm,
        validation=metadata.validation,
    )
