"""What a replica does about versions that were lost, or may have been."""

import asyncio
import logging
import time
from collections import deque

import msgspec

from fedspectra.coordinator.audit import create_audit_entry
from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd.member import EtcdMember
from fedspectra.coordinator.genesis import create_empty_seal
from fedspectra.coordinator.pipeline.publication import VersionContent, create_publication
from fedspectra.coordinator.restore.fence import SeenHeader, is_accounted_for
from fedspectra.coordinator.restore.floor import compute_version_floor
from fedspectra.coordinator.restore.record import read_version_floor
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.lineages import read_lineage
from fedspectra.coordinator.storage.metadata import MetadataStore, StateView
from fedspectra.coordinator.storage.proofs import read_proof_contents, save_proof
from fedspectra.coordinator.storage.replication import ReplicatedStore
from fedspectra.protocol.base import Digest
from fedspectra.protocol.errors import UnavailableError
from fedspectra.protocol.operator import AuditRecord
from fedspectra.protocol.status import LOSS_REASON

logger = logging.getLogger(__name__)

_MAX_SKIPPED_HEADER_COUNT = 1024


class LossHandler:
    """Keeps the proofs of a loss in etcd and on disk, and skips to the floor after a start that
    could not rule out a loss. `storage.loss_records` describes the records."""

    def __init__(
        self,
        config: ReplicaConfig,
        member: EtcdMember,
        metadata: MetadataStore,
        store: ReplicatedStore,
        chain: VersionChain,
    ) -> None:
        self._config = config
        self._member, self._gateway = member, member.gateway
        self._queue = member.loss_queue
        self._metadata = metadata
        self._store = store
        self._chain = chain
        self._saved_headers: set[bytes] = set()
        self._skipped_headers: deque[tuple[int, Digest]] = deque(maxlen=_MAX_SKIPPED_HEADER_COUNT)
        """The version and the digest of recently seen headers that a floor accounts for."""

    @property
    def is_blocking(self) -> bool:
        """Whether a proof or a due skip stops the round. The view must exist."""
        view = self._metadata.view
        return bool(view.losses.lost_headers) or view.losses.is_skip_due(view.state)

    def describe_halt(self) -> str | None:
        """Return which proof stops the commits, and the recovery; None if there is no proof."""
        if not (
            self._metadata.is_initialized and (view := self._metadata.view).losses.lost_headers
        ):
            return None
        seen = max(map(SeenHeader.from_content, view.losses.lost_headers))
        recovery = "Committed data was lost. Stop every replica, and run `fedspectra restore`."
        if seen.restore_version > (view.state.head.header.restore_version or 0):
            recovery = (
                "A restore has replaced this cluster. Let this replica reach the restored ones, or "
                "if they are lost, stop every replica and run `fedspectra restore`."
            )
        return (
            f"{LOSS_REASON} a member holds a signed header of version {seen.version} that this "
            f"cluster lacks; its latest version is {view.state.version}. {recovery}"
        )

    async def is_lost(self, seen: SeenHeader) -> bool:
        """Return whether the chain lacks the header `seen`, and no floor accounts for it."""
        chain = self._chain
        if seen.version > chain.versions[-1]:
            await self._metadata.write_barrier()
            await chain.wait_for_version(self._metadata.view.state.version)
        latest_version = chain.versions[-1]
        if (digest := chain.find_header_digest(seen.version)) == seen.digest:
            return False
        if (seen.version, seen.digest) in self._skipped_headers:
            return False
        # The headers after a restore by an earlier release have no `restore_version`.
        floor = await read_version_floor(self._gateway)
        if not is_accounted_for(seen, digest, latest_version, 0 if floor is None else floor + 1):
            return True
        self._skipped_headers.append((seen.version, seen.digest))
        return False

    async def record_proof(self, header_content: bytes) -> None:
        """Stop the commits of every replica, because the header `header_content` `is_lost`."""
        self._queue.add_proof(header_content)
        await self._save_proof(header_content)
        await self._metadata.write_barrier()

    async def load_proofs(self) -> None:
        """Record the proofs on this replica's disk that no restore has accounted for."""
        for content in await asyncio.to_thread(read_proof_contents, self._config.data_directory):
            if await self.is_lost(SeenHeader.from_content(content)):
                await self.record_proof(content)

    async def handle_next_record(self) -> None:
        """Wait for a new loss record. Save it if it is a proof, or try to skip to the floor."""

        def has_work() -> bool:
            view = self._metadata.view
            has_new_proof = not self._saved_headers.issuperset(view.losses.lost_headers)
            return has_new_proof or view.losses.is_skip_due(view.state)

        await self._metadata.changed.wait_until(has_work)
        if not (headers := self._metadata.view.losses.lost_headers):
            await self.skip_to_floor(self._metadata.view)
            return
        logger.error("%s", self.describe_halt())
        for content in headers:  # `restore` may run on any replica.
            await self._save_proof(content)
        self._saved_headers.update(headers)

    async def _save_proof(self, header_content: bytes) -> None:
        try:
            await asyncio.to_thread(save_proof, self._config.data_directory, header_content)
        except OSError as error:
            logger.warning("cannot save the proof of a loss outside etcd: %s", error)

    async def _fetch_peer_floors(self) -> list[tuple[int, float]]:
        """Return the floors in the peers' kits, with their Unix times.

        A majority has recorded each skip that a bank has seen, so a majority must answer.
        """
        statuses = await self._member.relay_statuses()
        if (count := 1 + len(statuses)) < self._config.configuration.current.copy_count:
            raise UnavailableError(f"only {count} replicas have reported their version floors")
        records = filter(None, (each.floor_record for each in statuses.values()))
        return [(floor, milliseconds / 1000) for floor, milliseconds in records]

    async def skip_to_floor(self, basis: StateView) -> None:
        """Try to publish the head of `basis` again, above every possibly used number."""
        parent, store = basis.state.head, self._store
        await self._chain.wait_for_version(parent.header.version)
        versions = [(parent.header.version, parent.header.committed_at)]
        versions += await self._fetch_peer_floors()
        floor = compute_version_floor(self._config.kit_directory, versions)
        optimizer_digest = parent.header.optimizer_state_digest
        lineage = await read_lineage(self._chain, parent.header.version)
        content = VersionContent(
            version=floor + 1,
            round=parent.header.round if basis.state.has_receipts else floor + 1,
            origin="restore",
            policy=self._chain.latest.policy,
            model=self._chain.latest.model,
            detector_state=await store.read_blob(parent.header.detector_state_digest),
            optimizer_state=await store.read_blob(optimizer_digest) if optimizer_digest else None,
            lineage=lineage.add_restore(parent.header.version, floor + 1),
            seal=create_empty_seal(basis.state.enrollments),
        )
        publication = create_publication(content, parent)
        await store.store_blobs(publication.blobs)
        head = msgspec.structs.replace(
            parent,
            header=publication.header,
            header_digest=publication.header_digest,
            start_delay=0.0,
        )
        record = AuditRecord(
            recorded_at=time.time(),
            operator=self._config.name,
            action="restore",
            subject=f"version {content.version}",
            detail=f"skipped from version {parent.header.version} to the floor: too few replicas "
            "had data at a restart to rule out a rolled-back disk. If one was rolled back, later "
            "versions and operator changes are lost",
        )
        entry = create_audit_entry(f"skip-{content.version}", [record])
        await self._metadata.commit_skip(basis, head, entry)
        if self._metadata.view.state.head.header_digest == head.header_digest:
            logger.warning("%s %s", record.subject, record.detail)
