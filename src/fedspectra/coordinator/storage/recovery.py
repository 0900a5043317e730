"""Catching up after a start, background recovery, and the deletion of expired files."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Iterable
from itertools import filterfalse
from typing import TypeVar

from fedspectra.coordinator.bank_directives import DirectiveStore
from fedspectra.coordinator.health import HealthMonitor
from fedspectra.coordinator.rounds.records import Batch
from fedspectra.coordinator.storage import packing
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.detector_states import recover_detector_state
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.coordinator.storage.packing import list_unpacked_indices, locate_packs
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.wire import VersionHeader, decode_message

logger = logging.getLogger(__name__)

Item = TypeVar("Item")

_RECOVERY_INTERVAL = 0.5
_CONCURRENCY = 16
_CHECK_BATCH_SIZE = 256
_MIN_MISSING_SHARE = 0.125
"""From this share of missing versions, their pack is about as small as their single files."""
_SCRUB_BYTES = 2 << 20
_SCRUB_VERSION_COUNT = 4
_SEGMENT_COPY_DELAY = 10.0
"""Seconds without a new segment, so that extra copies do not compete with the uploads."""
_SEGMENT_CHECK_INTERVAL = 60.0


class Recovery:
    """Brings every version, the banks' directives and a lasting round's segments to this disk."""

    def __init__(
        self,
        store: ReplicatedStore,
        metadata: MetadataStore,
        chain: VersionChain,
        health: HealthMonitor,
        directives: DirectiveStore,
    ) -> None:
        self._store = store
        self._metadata = metadata
        self._chain = chain
        self._health = health
        self._directives = directives
        self._recovered_version_count = 0
        self._loss_lock = asyncio.Lock()
        """Keeps one version from recording the loss of a state that another has recomputed."""
        self._verified_packs: set[Digest] = set()
        self._scrubbed_bytes = 0
        """Falls by `_SCRUB_BYTES` per step, so that large versions are scrubbed less often."""
        self._scrub_index = 0
        self._lost_files: set[tuple[int, Digest]] = set()
        """Each with its version. Some may have returned since."""
        self._round = 0
        self._batch_count = 0
        self._changed_at = 0.0
        self._segment_verified_at: dict[str, float] = {}

    def get_recovered_version(self) -> int:
        """Return the version up to which this disk has every file that any replica has, or 0."""
        count = self._recovered_version_count
        return self._chain.versions[count - 1] if count else 0

    def list_lost_versions(self) -> list[int]:
        """Return the versions with a file that no replica has, in increasing order."""
        lost_names = self._store.disk.lost_names
        return sorted({version for version, name in self._lost_files if name in lost_names})

    async def catch_up(self) -> None:
        """Verify or fetch each file of the state. Raise if a peer that may have one is down."""
        await asyncio.to_thread(self._store.disk.delete_abandoned_files)
        state = self._metadata.view.state
        await _recover_all(self._recover_segment, state.batches)
        # A round that committed meanwhile may have lost its segments; its version replaces them.
        await self._metadata.write_barrier()
        await self._chain.wait_for_version(self._metadata.view.state.version)
        await self._recover_new_versions()
        await self._recover_directives()

    async def run(self) -> None:
        """Recover and delete in the background, until cancelled."""
        # From a fixed start, a replica that restarts often would never scrub the later versions.
        self._scrub_index = random.randrange(len(self._chain.versions))
        while True:
            await asyncio.sleep(_RECOVERY_INTERVAL)
            # Deletion comes first because it frees the space that a recovery may need.
            for step in (
                self._delete_expired_files,
                self._recover_round_segments,
                self._recover_new_versions,
                self._recover_directives,
                self._scrub_versions,
            ):
                try:
                    await step()
                except (StorageError, UnavailableError) as error:
                    logger.warning("background recovery will be repeated: %s", error)

    async def _delete_expired_files(self) -> None:
        latest = self._chain.latest
        last_round = latest.header.round - latest.policy.rounds.payload_retention
        await asyncio.to_thread(self._store.disk.delete_segments, last_round)
        await asyncio.to_thread(self._store.disk.delete_totals_files)

    async def _recover_round_segments(self) -> None:
        state, now = self._metadata.view.state, time.monotonic()
        if state.round != self._round:
            self._round, self._changed_at, self._segment_verified_at = state.round, now, {}
        if len(state.batches) != self._batch_count:
            self._batch_count, self._changed_at = len(state.batches), now
        if self._health.load.is_busy():
            return
        if self._health.is_degraded() or now - self._changed_at > _SEGMENT_COPY_DELAY:
            oldest = now - _SEGMENT_CHECK_INTERVAL
            batches = [
                batch
                for batch in state.batches
                if self._segment_verified_at.get(batch.segment, oldest) <= oldest
            ]
            await _recover_all(self._recover_segment, batches)

    async def _recover_segment(self, batch: Batch) -> None:
        try:
            if batch in self._metadata.view.state.batches:
                await self._store.recover_segment(batch)
                self._segment_verified_at[batch.segment] = time.monotonic()
        except BlobNotFoundError:
            # This view may be of a round that has committed, and whose segments have expired.
            await self._metadata.write_barrier()
            if batch in self._metadata.view.state.batches:
                raise

    async def _recover_directives(self) -> None:
        """Verify or fetch the new files, and scrub one of the others."""
        self._directives.request_check()
        files = await self._directives.list_unchecked_files()
        await _recover_all(self._directives.recover_file, files)

    async def _recover_new_versions(self) -> None:
        chain, disk = self._chain, self._store.disk
        if not (indices := range(self._recovered_version_count, len(chain.versions))):
            return

        def locate_local_packs() -> dict[Digest, slice]:
            ranges, first_version = disk.packs.list_intact_packs(), chain.versions[indices.start]
            return locate_packs(chain, {k: v for k, v in ranges.items() if v.last >= first_version})

        def list_unpacked_versions() -> list[int]:
            unpacked = list_unpacked_indices(indices, locate_local_packs().values())
            return [chain.versions[index] for index in reversed(unpacked)]

        await _recover_all(self._verify_pack, locate_local_packs().keys() - self._verified_packs)
        disk.packs.clear_cache()  # A cached frame would hide its damage.
        versions = list_unpacked_versions()
        incomplete = await self._find_incomplete_versions(versions)
        complete = set(versions) - incomplete
        await _recover_all(self._recover_pack, await self._select_missing_packs(incomplete))
        # A copied pack may have other versions than its listing, and than the one that it replaced.
        await _recover_all(
            self._recover_version, filterfalse(complete.__contains__, list_unpacked_versions())
        )
        await asyncio.to_thread(disk.delete_outdated_losses)
        self._recovered_version_count = indices.stop

    async def _verify_pack(self, name: Digest) -> None:
        if not await asyncio.to_thread(self._store.disk.packs.is_damaged, name):
            self._verified_packs.add(name)

    async def _select_missing_packs(self, incomplete_versions: set[int]) -> list[Digest]:
        """Return the peers' packs that replace a damaged one, or have enough of the versions."""
        chain, damaged_names = self._chain, self._store.disk.packs.damaged_names
        first_recent_version = chain.versions[-packing.UNPACKED_VERSION_COUNT :][0]
        missing, names = {each for each in incomplete_versions if each < first_recent_version}, []
        if missing or (damaged_names and not self._recovered_version_count):
            packs = locate_packs(chain, await self._store.fetch_pack_ranges())
            for name in sorted(packs, key=lambda name: (-packs[name].stop, packs[name].start)):
                versions = chain.versions[packs[name]]
                share = len(missing.intersection(versions)) / len(versions)
                if name in damaged_names or share >= _MIN_MISSING_SHARE:
                    missing.difference_update(versions)
                    names.append(name)
        return names

    async def _recover_pack(self, name: Digest) -> None:
        # The peers that answer may have these versions as single files only.
        with contextlib.suppress(BlobNotFoundError, UnavailableError):
            await self._store.recover_pack(name)

    async def _find_incomplete_versions(self, versions: list[int]) -> set[int]:
        incomplete: set[int] = set()
        # One thread call per batch: per file, the switch to the thread costs more than the check.
        for start in range(0, len(versions), _CHECK_BATCH_SIZE):
            batch = versions[start : start + _CHECK_BATCH_SIZE]
            await asyncio.to_thread(incomplete.update, filterfalse(self._has_version, batch))
        return incomplete

    def _has_version(self, version: int) -> bool:
        header_digest = self._chain.find_header_digest(version)
        try:
            if not (content := header_digest and self._store.disk.read_blob(header_digest)):
                return False
            digests = decode_message(content, VersionHeader).blob_digests
            return all(self._store.disk.read_blob(digest) is not None for digest in digests)
        except StorageError:
            # `_recover_version` replaces an unreadable file with a verified copy, or raises.
            return False

    async def _scrub_versions(self) -> None:
        """Verify a few more versions, so that damage is found before the other copies are lost."""
        self._scrubbed_bytes = max(self._scrubbed_bytes - _SCRUB_BYTES, 0)
        for _ in range(min(_SCRUB_VERSION_COUNT, len(self._chain.versions))):
            if self._scrubbed_bytes < _SCRUB_BYTES:
                self._scrub_index = (self._scrub_index + 1) % len(self._chain.versions)
                if self._scrub_index == 0:
                    self._store.disk.packs.clear_cache()
                version = self._chain.versions[self._scrub_index]
                self._scrubbed_bytes += await self._recover_version(version)

    async def _recover_version(self, version: int) -> int:
        """Return the number of verified bytes."""
        header, byte_count = await self._chain.read_header(version), 0
        for digest in filter(None, (self._chain.find_header_digest(version), *header.blob_digests)):
            try:
                byte_count += len(await self._store.read_blob(digest, must_store=True))
            except BlobNotFoundError as error:
                is_state = digest == header.detector_state_digest
                async with self._loss_lock:
                    if not (is_state and await recover_detector_state(self._store, header)):
                        self._lost_files.add((version, digest))
                        await self._report_loss(digest, error)
        return byte_count

    async def _report_loss(self, name: str, error: BlobNotFoundError) -> None:
        logger.error("%s", error)
        with contextlib.suppress(StorageError):  # Without the record, a later start searches again.
            await asyncio.to_thread(self._store.disk.record_loss, name)


async def _recover_all(recover: Callable[[Item], Awaitable[object]], items: Iterable[Item]) -> None:
    """Recover every item that can be recovered now, then raise the first failure."""
    iterator = iter(items)
    failures: list[Exception] = []

    async def recover_items() -> None:
        for item in iterator:
            try:
                await recover(item)
            except BlobNotFoundError as error:
                # Waiting cannot bring it back, and the later versions do not depend on it.
                logger.error("%s", error)
            except (StorageError, UnavailableError) as error:
                failures.append(error)
                return

    await asyncio.gather(*(recover_items() for _ in range(_CONCURRENCY)))
    if failures:
        raise failures[0]
