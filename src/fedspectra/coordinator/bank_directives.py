"""Each bank's latest directives: a file on every replica, which a record in etcd names."""

import asyncio
import logging
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from fedspectra.coordinator.etcd.gateway import EtcdGateway
from fedspectra.coordinator.etcd.operations import KeyValue, Put, create_unchanged_condition
from fedspectra.coordinator.etcd.wal import list_proposed_values
from fedspectra.coordinator.storage.directives import write_directives
from fedspectra.coordinator.storage.metadata import MetadataStore
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.bank_records import DirectivesRecord, locate_directives, read_directives
from fedspectra.protocol.base import Buffer, ClientId, Digest, compute_digest
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.system.files import is_media_error

logger = logging.getLogger(__name__)

PEER_DIRECTIVES_PREFIX = "/peer/directives/"
_KEY_PREFIX = "/fedspectra/directives/"
_CHANGE_KEY = "/fedspectra/directives-change"
"""Has the latest record of any bank, so that a check for changes reads one key."""
_LOSS_PREFIX = "directives-"
_MAX_PROPOSAL_COUNT = 64
"""Per bank. It exceeds the requests that a bank may have in progress at five replicas."""


async def read_directives_records(
    gateway: EtcdGateway, revision: int = 0
) -> dict[ClientId, DirectivesRecord]:
    """Return every bank's record at `revision` (0: the member's latest)."""
    items = (await gateway.read_range(_KEY_PREFIX, True, revision, serializable=True)).items
    return {item.key.removeprefix(_KEY_PREFIX): _decode_record(item) for item in items}


async def read_logged_records(
    gateway: EtcdGateway, wal_directory: Path
) -> dict[ClientId, DirectivesRecord]:
    """Return every bank's record in a stopped member, whose database `gateway` reads.

    etcd commits its database periodically, so the last confirmed writes are only in its log.
    """
    result = await gateway.read_range(_KEY_PREFIX, prefix=True, serializable=True)
    items = {item.key: item for item in result.items}
    try:
        proposals = await asyncio.to_thread(list_proposed_values, wal_directory, _KEY_PREFIX)
    except OSError as error:
        if not is_media_error(error):
            raise
        logger.warning("the banks' last erasures in %s are lost: %s", wal_directory, error)
        proposals = {}
    records = {key: _decode_record(item) for key, item in items.items()}
    for key, writes in proposals.items():
        item, last = items.get(key, KeyValue(key, b"", 0, 0, 0)), writes[-1]
        if last.value != item.value:
            values = [each.value for each in writes]
            applied_count = values.index(item.value) + 1 if item.value in values else 0
            version = item.version + sum(each.is_committed for each in writes[applied_count:])
            term = 0 if last.is_committed else last.term
            logged = _decode_record(replace(item, value=last.value, version=version), term)
            records[key] = max(logged, _decode_record(item), key=lambda each: each.stored_at)
    return {key.removeprefix(_KEY_PREFIX): record for key, record in records.items()}


def create_record_write(bank: ClientId, record: DirectivesRecord) -> Put:
    return Put(_KEY_PREFIX + bank, msgspec.json.encode(record))


def format_loss_name(digest: Digest) -> str:
    """Return the element of `DiskStore.lost_names` that stands for the file `digest`."""
    return _LOSS_PREFIX + digest


class DirectiveStore:
    """One replica's access to the directives of all banks."""

    def __init__(
        self,
        data_directory: Path,
        gateway: EtcdGateway,
        metadata: MetadataStore,
        store: ReplicatedStore,
    ) -> None:
        self._directory = data_directory
        self._gateway = gateway
        self._metadata = metadata
        self._store = store
        self._records: dict[ClientId, DirectivesRecord] = {}
        self._change: object = None
        self._checked_digests: dict[ClientId, Digest] = {}
        """The files that `recover_file` has verified, fetched or found lost."""
        self._refresh_lock = asyncio.Lock()
        self._proposals: dict[ClientId, dict[Digest, int]] = {}
        """For the latest files, oldest first: the `change_count` that their write would record."""
        self._write_locks: dict[ClientId, threading.Lock] = {}

    async def read_records(self) -> dict[ClientId, DirectivesRecord]:
        """Return the records that the local member has applied. Do not change the result."""
        async with self._refresh_lock:
            is_upgraded = self._metadata.view.state.is_upgraded  # 0.4 does not write the key.
            change = (await self._gateway.read_range(_CHANGE_KEY, serializable=True)).items
            if change != self._change:
                self._records = await read_directives_records(self._gateway)
                self._change = change if is_upgraded else None
            return self._records

    async def find_record(self, bank: ClientId) -> DirectivesRecord | None:
        items = (await self._gateway.read_range(_KEY_PREFIX + bank)).items
        return _decode_record(items[0]) if items else None

    def write_file(
        self, bank: ClientId, digest: Digest, parts: Sequence[Buffer], change_count: int = 0
    ) -> None:
        """Store one file durably on this replica. This blocks.

        A write that would record `change_count` proves that one with the preceding count has
        succeeded, and that all with lower counts have ended. Only their files may be deleted.
        """
        with self._write_locks.setdefault(bank, threading.Lock()):
            counts = self._proposals.setdefault(bank, {})
            counts[digest] = max(counts.pop(digest, 0), change_count)
            min_count = max(counts.values()) - 1
            proposals = [each for each in counts.items() if each[1] >= max(min_count, 1)]
            self._proposals[bank] = counts = dict(proposals[-_MAX_PROPOSAL_COUNT:])
            needed = [*counts, record.digest] if (record := self._records.get(bank)) else counts
            write_directives(locate_directives(self._directory, bank, digest), parts, needed)

    async def store_directives(
        self, bank: ClientId, content: bytes, stored_at: int | None = None
    ) -> None:
        """Replace the directives of `bank` on a majority, or raise `UnavailableError`.

        With `stored_at`, this repeats an earlier write, which replaces no later one.
        """
        basis, digest = self._metadata.view, compute_digest(content)
        result = await self._gateway.read_range(key := _KEY_PREFIX + bank)
        value = result.items[0].value if result.items else None
        previous = _decode_record(result.items[0]) if value else DirectivesRecord(digest)
        if stored_at is None:
            stored_at = max(time.time_ns(), previous.stored_at + 1)
        elif stored_at <= previous.stored_at:
            return
        record = DirectivesRecord(digest, stored_at, previous.change_count + 1)
        path = f"{_get_peer_path(bank, digest)}?change_count={record.change_count}"
        await asyncio.gather(
            asyncio.to_thread(self.write_file, bank, digest, [content], record.change_count),
            self._store.peers.send_files({path: [content]}, False),
        )
        write = create_record_write(bank, record)
        condition = create_unchanged_condition(key, value, result.revision)
        await self._metadata.record_files(
            basis, [condition], [write, Put(_CHANGE_KEY, write.value)]
        )
        if await self.find_record(bank) != record:
            raise UnavailableError("a replica has started, or another write has come first")

    async def repeat_lost_writes(self, saved_records: Mapping[ClientId, DirectivesRecord]) -> None:
        """Store those of this replica's `saved_records` again that a restore has not read."""
        records = await self.read_records()
        for bank, saved in saved_records.items():
            current = records.get(bank, DirectivesRecord(""))
            if saved.stored_at > current.stored_at and saved.digest != current.digest:
                try:
                    content = await self.read_file(bank, saved.digest)
                except (BlobNotFoundError, UnavailableError) as error:
                    logger.warning("cannot store the directives of %s again: %s", bank, error)
                else:
                    await self.store_directives(bank, content, saved.stored_at)

    async def read_file(self, bank: ClientId, digest: Digest, must_store: bool = False) -> bytes:
        """Like `ReplicatedStore.read_blob`, for the directives `digest` of `bank`."""
        with suppress(OSError):
            path = locate_directives(self._directory, bank, digest)
            if (content := await asyncio.to_thread(read_directives, path)) is not None:
                return content
        is_lost = format_loss_name(digest) in self._store.disk.lost_names
        content = await self._store.peers.fetch_file(
            _get_peer_path(bank, digest), 0, lambda copy: compute_digest(copy) == digest, is_lost
        )
        with suppress(*() if must_store else (StorageError,)):
            await asyncio.to_thread(self.write_file, bank, digest, [content])
        return content

    async def list_unchecked_files(self) -> list[tuple[ClientId, Digest]]:
        """Return the recorded files that `recover_file` has not handled, and forget old losses."""
        records, disk = await self.read_records(), self._store.disk
        if names := {name for name in disk.lost_names if name.startswith(_LOSS_PREFIX)}:
            for name in names - {format_loss_name(each.digest) for each in records.values()}:
                disk.delete_loss_record(name)
        checked = self._checked_digests
        return [(key, e.digest) for key, e in records.items() if checked.get(key) != e.digest]

    async def recover_file(self, file: tuple[ClientId, Digest]) -> None:
        """Ensure that this replica has an intact copy of `file`, or record that none has."""
        (bank, digest), disk = file, self._store.disk
        try:
            await self.read_file(bank, digest, must_store=True)
            disk.delete_loss_record(format_loss_name(digest))
        except BlobNotFoundError as error:
            if (record := await self.find_record(bank)) and record.digest != digest:
                await self.recover_file((bank, record.digest))
                return
            logger.error("%s. The erasures of %s are lost until its client runs", error, bank)
            await asyncio.to_thread(disk.record_loss, format_loss_name(digest))
        self._checked_digests[bank] = digest

    def request_check(self) -> None:
        """Make `list_unchecked_files` return one more file, in turn."""
        if self._checked_digests:
            del self._checked_digests[next(iter(self._checked_digests))]


def _get_peer_path(bank: ClientId, digest: Digest) -> str:
    return f"{PEER_DIRECTIVES_PREFIX}{bank}/{digest}"


def _decode_record(item: KeyValue, uncommitted_term: int = 0) -> DirectivesRecord:
    """Release 0.4 stored only the digest. The key's version then orders a cluster's copies.

    A write that may not have been committed ranks between that version and the next, by its
    `uncommitted_term`, so a deposed leader's write does not outrank a later leader's.
    """
    if item.value.startswith(b"["):
        return msgspec.json.decode(item.value, type=DirectivesRecord)
    return DirectivesRecord(item.value.decode(), (item.version << 32) + uncommitted_term)
