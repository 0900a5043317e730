"""The committed versions, as far as this replica has followed the head."""

import asyncio
import bisect
import contextlib
import itertools
import math
from array import array
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np

from fedspectra.coordinator.concurrency import Signal
from fedspectra.coordinator.rounds.admission import CountedUpdate
from fedspectra.coordinator.rounds.records import Head
from fedspectra.coordinator.rounds.sealing import PUNCTUAL_STALENESS
from fedspectra.coordinator.storage.lost_headers import recover_parent_header
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.coordinator.work import charge_tokens
from fedspectra.detection.explanation import find_monitoring_limit
from fedspectra.protocol.base import ClientId, Digest, compute_digest
from fedspectra.protocol.errors import VerificationError
from fedspectra.protocol.evidence import FeedStatus
from fedspectra.protocol.limits import DECODED_BYTES_PER_TOKEN
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.pack_format import DIGEST_BYTES, Link
from fedspectra.protocol.policy import Policy, RoundPolicy, encode_bank_policy
from fedspectra.protocol.signature import Diagnosis
from fedspectra.protocol.tensors import TensorLayout
from fedspectra.protocol.wire import RejectedError, VersionHeader, decode_message


class Entry(msgspec.Struct, frozen=True, gc=False):
    """One client's part of a manifest."""

    update: CountedUpdate
    version: int
    flagged: bool
    trust: float
    content: bytes
    """The `Contributor` as JSON."""
    diagnosis: Diagnosis | None
    release: str | None
    monitoring_limit: str | None
    reported_account_count: int | None
    ready_proposal: int | None = None
    holds_version: bool = False


class _ManifestOutline(msgspec.Struct):
    policy: Policy
    contributors: list[msgspec.Raw]


class _ScoreOutline(msgspec.Struct, gc=False):
    accounts: float | None = None
    """The natural logarithm of the bank's number of accounts plus 1."""


class _EntryOutline(msgspec.Struct):
    client_id: ClientId
    base_version: int
    update_digest: Digest
    flagged: bool
    trust: float
    diagnosis: Diagnosis | None
    scores: _ScoreOutline
    evidence: dict[str, msgspec.Raw] = {}
    feed: FeedStatus | None = None
    release: str | None = None
    ready_proposal: int | None = None
    holds_version: bool = False
    set_aside_tables: tuple[str, ...] = ()


_ENTRY_DECODER = msgspec.json.Decoder(_EntryOutline)


@dataclass(frozen=True)
class LatestVersion:
    """What a replica keeps in memory of the latest version."""

    header: VersionHeader
    header_content: bytes
    model: bytes
    layout: TensorLayout
    policy: Policy
    punctual_clients: frozenset[ClientId] | None
    min_base_version: int
    """A new update on an earlier base is stale. This never decreases."""
    is_rollback: bool
    """Unlike the header's `origin`, this is false for a change of the policy."""


class VersionChain:
    """An index of the version headers, at 48 bytes each, and each client's latest entry.

    All of it is derived from the head in etcd by following digests, so none of it is stored.
    """

    latest: LatestVersion
    """Set once `versions` is not empty."""

    def __init__(self, store: ReplicatedStore) -> None:
        self.versions = array("q")
        self.entries: dict[ClientId, Entry] = {}
        """Covers at least the versions in which an update that is not yet stale can count."""
        self.unread_version_count = 0
        """`entries` covers all but this many of the oldest versions."""
        self.min_known_base_version = 0
        """A lost manifest may have counted or excluded an update on an earlier base."""
        self.gap_ends: set[int] = set()
        """Each version whose parent is lost, and which a restore has bridged."""
        self.halt_reason: str | None = None
        """Names the lost header that `advance` needs and cannot rebuild, and the recovery."""
        self.entries_extended = Signal()
        self.advanced = Signal()
        self._rounds = array("q")
        self._header_digests = bytearray()
        self._amended_policies: dict[int, RoundPolicy] = {}
        self._policy_digests: dict[int, Digest] = {}
        self._first_model: ModelSpec | None = None
        self._store = store

    async def advance(self, head: Head) -> None:
        """Extend the chain to `head`. Only one task may call this."""
        if self.versions and head.header.version <= self.versions[-1]:
            return
        links = await self._read_new_links(head)
        header_content, model, (policy, latest_entries) = await asyncio.gather(
            self._read_head_header(head),
            self._store.read_blob(head.header.model_digest),
            self._read_latest_outline(head.header),
        )
        entries: dict[ClientId, Entry] = {}
        limit = policy.rounds.staleness_limit
        if self.versions and limit > self.latest.policy.rounds.staleness_limit:
            # Otherwise an update that counted before `entries` begins could count again.
            for version in self.versions[max(len(self.versions) + len(links) - limit - 1, 0) :]:
                entries |= await self._read_recent_entries(await self.read_header(version))
        for link in links[-limit - 1 : -1]:
            entries |= await self._read_recent_entries(await self._read_link_header(link))
        punctual_clients = frozenset(
            client_id
            for client_id, entry in latest_entries.items()
            if entry.version - 1 - entry.update.base_version <= PUNCTUAL_STALENESS
        )
        min_base_version, is_rollback = await self._find_min_base_version(links, limit)
        # Nothing below awaits, so other tasks see the chain advance in one step.
        if len(links) > limit + 1:
            self.entries.clear()  # A version that was not read may have superseded any of them.
            self.unread_version_count = len(self.versions) + len(links) - limit - 1
        self.entries |= entries | latest_entries
        for link in links:
            self.versions.append(link.version)
            self._rounds.append(link.round)
            self._header_digests += bytes.fromhex(link.header_digest)
        self.latest = LatestVersion(
            head.header,
            header_content,
            model,
            TensorLayout.from_model(model),
            policy,
            punctual_clients or None,
            min_base_version,
            is_rollback,
        )
        self.advanced.notify()
        self.entries_extended.notify()

    async def extend_entries(
        self, indexed_version: int, last_versions: Mapping[ClientId, int]
    ) -> None:
        """Lower a positive `unread_version_count`, by adding the entries of absent clients.

        `last_versions` has each client's last contribution up to `indexed_version`. If that index
        does not cover the unread versions, only the newest of them is read.
        """
        unread_count = self.unread_version_count
        versions, remaining_count = {self.versions[unread_count - 1]}, unread_count - 1
        if self.versions[unread_count - 1] <= indexed_version:
            versions = {last_versions[key] for key in last_versions.keys() - self.entries.keys()}
            remaining_count = 0
        entries: dict[ClientId, Entry] = {}
        for version in sorted(versions):
            with contextlib.suppress(BlobNotFoundError):  # Recovery reports the loss.
                entries |= (await self._read_outline(await self.read_header(version)))[1]
        # Otherwise `advance` has skipped versions meanwhile, which may supersede `entries`.
        if self.unread_version_count == unread_count:
            self.entries, self.unread_version_count = entries | self.entries, remaining_count
            self.entries_extended.notify()

    async def wait_for_entry(self, client_id: ClientId) -> None:
        """Return once `entries` has the client's latest entry, or it is known to have none."""
        await self.entries_extended.wait_until(
            lambda: client_id in self.entries or not self.unread_version_count
        )

    async def wait_for_version(self, version: int) -> None:
        """Return once the chain has reached `version`."""
        await self.advanced.wait_until(lambda: self.versions and self.versions[-1] >= version)

    def find_header_digest(self, version: int) -> Digest | None:
        """Return the digest of the header of `version`, or None if the chain lacks it."""
        index = bisect.bisect_left(self.versions, version)
        if index == len(self.versions) or self.versions[index] != version:
            return None
        return self.get_header_digest(index)

    def get_header_digest(self, index: int) -> Digest:
        """Return the digest of the header of `versions[index]`, for a non-negative `index`."""
        return self._header_digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES].hex()

    def list_amendment_indices(self) -> list[int]:
        """Return the index of each version that is not the result of the round after its parent."""
        is_amendment = (np.diff(self._rounds) != 1) | (np.diff(self.versions) != 1)
        return [int(index) + 1 for index in np.flatnonzero(is_amendment)]

    def find_version_of_round(self, round_number: int) -> int:
        """Return the first version whose round is at least `round_number`, a committed round."""
        return self.versions[bisect.bisect_left(self._rounds, round_number)]

    async def read_header_content(self, version: int) -> bytes:
        """Return the bytes of the header of `version`."""
        if version == self.versions[-1]:
            return self.latest.header_content
        if (digest := self.find_header_digest(version)) is None:
            raise RejectedError(
                "not_found", f"version {version} does not exist; the latest is {self.versions[-1]}"
            )
        try:
            return await self._store.read_blob(digest)
        except BlobNotFoundError:
            index = bisect.bisect_right(self.versions, version)
            if not await self._recover_parent_header(self.get_header_digest(index)):
                raise
        return await self._store.read_blob(digest)

    async def read_header(self, version: int) -> VersionHeader:
        return decode_message(await self.read_header_content(version), VersionHeader)

    async def read_model(self, version: int) -> bytes:
        if version == self.versions[-1]:
            return self.latest.model
        return await self._store.read_blob((await self.read_header(version)).model_digest)

    async def read_policy(self, version: int) -> Policy:
        header = await self.read_header(version)
        if header.policy_digest == self.latest.header.policy_digest:
            return self.latest.policy
        return await self._read_header_policy(header)

    async def has_changed_model(self) -> bool:
        """Return whether the latest `[model]` differs from that of the first readable version."""
        if self._first_model is None:
            try:
                self._first_model = (await self.read_policy(self.versions[0])).model
            except BlobNotFoundError:
                self._first_model = self.latest.policy.model
        return self._first_model != self.latest.policy.model

    async def find_bank_policy(self, digest: Digest) -> bytes | None:
        """Return the content that a header's `policy_digest` names. No blob has it."""
        # An amendment keeps its parent's round. The end of each period covers a restore in it.
        ends = np.flatnonzero(np.diff(self._rounds) != 1).tolist()
        indices = {0, len(self.versions) - 1, *ends, *(end + 1 for end in ends)}
        for version in [self.versions[index] for index in sorted(indices, reverse=True)]:
            if not (policy_digest := self._policy_digests.get(version)):
                policy_digest = (await self.read_header(version)).policy_digest
                if version != self.versions[-1]:
                    self._policy_digests[version] = policy_digest
            if policy_digest == digest:
                content = encode_bank_policy(await self.read_policy(version))
                return content if compute_digest(content) == digest else None
        return None

    async def read_entry(self, version: int, client_id: ClientId) -> Entry | None:
        """Return the entry of `client_id` in `version`, without decoding the others."""
        header = await self.read_header(version)
        name, manifest = msgspec.json.encode(client_id), await self._read_manifest(header)
        candidates = [each for each in manifest.contributors if name in bytes(each)]
        return _decode_entries(header, candidates).get(client_id)

    async def find_counted_update(
        self, client_id: ClientId, base_version: int
    ) -> CountedUpdate | None:
        """Search the only rounds that can have accepted an update on `base_version`.

        Raise `BlobNotFoundError` if the answer depends on a lost manifest.
        """
        index = bisect.bisect_right(self.versions, base_version)
        if index == 0:
            return None
        limit = await self._find_max_staleness_limit(index - 1)
        end = index
        # A restore skips round numbers, so this counts the rounds that exist.
        for _ in range(min(limit + 1, len(self._rounds) - index)):
            end = bisect.bisect_right(self._rounds, self._rounds[end - 1])
            end = min(end + 1, len(self._rounds))
        loss = None
        for version in self.versions[index:end]:
            try:
                entry = await self.read_entry(version, client_id)
            except BlobNotFoundError as error:
                entry, loss = None, error
            if entry and entry.update.base_version == base_version:
                return entry.update
            if entry and entry.update.base_version > base_version:
                break
        if loss:
            raise loss
        return None

    async def _find_max_staleness_limit(self, first_index: int) -> int:
        """Return the highest `staleness_limit` of the versions from `versions[first_index]`."""
        limit = (await self.read_policy(self.versions[first_index])).rounds.staleness_limit
        # Only a version that keeps its parent's round can have another policy.
        for offset in np.flatnonzero(np.diff(self._rounds[first_index:]) == 0):
            version = self.versions[first_index + offset + 1]
            if version not in self._amended_policies:
                self._amended_policies[version] = (await self.read_policy(version)).rounds
            limit = max(limit, self._amended_policies[version].staleness_limit)
        return limit

    async def _find_min_base_version(self, links: list[Link], limit: int) -> tuple[int, bool]:
        """Return `min_base_version` and `is_rollback` of the last of the new `links`.

        `limit` is its `staleness_limit`. A rollback, a restore or another model excludes every
        earlier base, and a change of the policy those that the previous limit has excluded.
        """
        minimum, rollback_version = max(links[-1].version - limit, 0), None
        if self.versions:
            minimum = max(minimum, self.latest.min_base_version)
            end_digest = self.get_header_digest(len(self.versions) - 1)
            links = [Link(self.versions[-1], self._rounds[-1], end_digest), *links]
        for parent, link in itertools.pairwise(links[-limit - 2 :]):
            if (await self._read_link_header(link)).origin in ("restore", "model_change"):
                minimum = max(minimum, link.version)
            elif link.round == parent.round:
                try:
                    previous = await self._read_link_policy(parent)
                    policy = await self._read_link_policy(link)
                except BlobNotFoundError:
                    self._record_lost_manifest(link.version)
                    continue
                if policy == previous or policy.model != previous.model:
                    minimum, rollback_version = max(minimum, link.version), link.version
                else:
                    minimum = max(minimum, parent.version - previous.rounds.staleness_limit)
        return minimum, rollback_version == links[-1].version

    async def _read_link_header(self, link: Link) -> VersionHeader:
        return decode_message(await self._store.read_blob(link.header_digest), VersionHeader)

    async def _read_link_policy(self, link: Link) -> Policy:
        return await self._read_header_policy(await self._read_link_header(link))

    async def _read_header_policy(self, header: VersionHeader) -> Policy:
        """Return the policy of `header`. If its manifest is lost, an ancestor's may have it."""
        while True:
            try:
                return (await self._read_manifest(header)).policy
            except BlobNotFoundError:
                if header.parent_header_digest is None:
                    raise
                content = await self._store.read_blob(header.parent_header_digest)
                parent = decode_message(content, VersionHeader)
                if not _has_parent_policy(header, parent):
                    raise
                header = parent

    async def _read_latest_outline(
        self, header: VersionHeader
    ) -> tuple[Policy, dict[ClientId, Entry]]:
        """Like `_read_outline`, but return no entries if only an ancestor has the policy."""
        try:
            return await self._read_outline(header)
        except BlobNotFoundError:
            self._record_lost_manifest(header.version)
            return await self._read_header_policy(header), {}

    async def _read_recent_entries(self, header: VersionHeader) -> dict[ClientId, Entry]:
        """Return the entries of `header`, or none if its manifest is lost."""
        try:
            return (await self._read_outline(header))[1]
        except BlobNotFoundError:  # Recovery reports the loss.
            self._record_lost_manifest(header.version)
            return {}

    def _record_lost_manifest(self, version: int) -> None:
        self.min_known_base_version = max(self.min_known_base_version, version)

    async def _read_new_links(self, head: Head) -> list[Link]:
        """Return the versions after the chain's end up to `head`, oldest first."""
        end_digest = self.find_header_digest(self.versions[-1]) if self.versions else None
        end_version = self.versions[-1] if self.versions else -1
        links = [Link(head.header.version, head.header.round, head.header_digest)]
        digest, packs = head.header.parent_header_digest, self._store.disk.packs
        contents: deque[bytes] = deque()
        while digest != end_digest:
            if (ancestor_digest := head.header.resolve_ancestor(digest)) != digest:
                self.gap_ends.add(links[-1].version)
                digest = ancestor_digest
                contents.clear()
                continue
            if digest is None:
                raise VerificationError(
                    f"version {head.header.version} in etcd does not descend from committed "
                    f"version {self.versions[-1]}. Restore the cluster with a version floor."
                )
            is_pack_end = end_digest is None and digest in packs.intact_names
            if (
                is_pack_end
                and (index := await asyncio.to_thread(packs.read_index, digest))
                and not any(
                    link.header_digest in (head.header.bridges or ()) for link in index.links
                )
            ):
                links += reversed(index.links)
                digest = index.parent_header_digest
                contents.clear()
                continue
            if not contents:
                max_count = max(links[-1].version - end_version - 1, 1)
                try:
                    contents.extend(await self._store.read_headers(digest, max_count))
                except BlobNotFoundError as error:
                    await self._read_head_header(head)  # It may be the child, and lost too.
                    if await self._recover_parent_header(links[-1].header_digest):
                        continue
                    self.halt_reason = _describe_lost_header(digest, links[-1].version)
                    raise BlobNotFoundError(self.halt_reason) from error
            header = decode_message(contents.popleft(), VersionHeader)
            links.append(Link(header.version, header.round, digest))
            digest = header.parent_header_digest
        self.halt_reason = None
        return links[::-1]

    async def _read_head_header(self, head: Head) -> bytes:
        """Return the bytes of `head.header`. If no replica has them, store those of etcd's copy."""
        try:
            return await self._store.read_blob(head.header_digest)
        except BlobNotFoundError:
            content = msgspec.json.encode(head.header)
            if compute_digest(content) != head.header_digest:
                raise
        await asyncio.to_thread(self._store.disk.write_blob, head.header_digest, [content])
        return content

    async def _recover_parent_header(self, child_digest: Digest) -> bool:
        """Return whether the parent of the header `child_digest` was rebuilt and stored."""
        try:
            content = await self._store.read_blob(child_digest)
        except BlobNotFoundError:
            return False
        return await recover_parent_header(self._store, decode_message(content, VersionHeader))

    async def _read_outline(self, header: VersionHeader) -> tuple[Policy, dict[ClientId, Entry]]:
        """Return a manifest's policy and entries, without decoding the scores."""
        manifest = await self._read_manifest(header)
        return manifest.policy, _decode_entries(header, manifest.contributors)

    async def _read_manifest(self, header: VersionHeader) -> _ManifestOutline:
        content = await self._store.read_blob(header.manifest_digest)
        charge_tokens(len(content) / DECODED_BYTES_PER_TOKEN)
        return decode_message(content, _ManifestOutline)


def _decode_entries(header: VersionHeader, contents: list[msgspec.Raw]) -> dict[ClientId, Entry]:
    entries = {}
    for raw in contents:
        outline = _ENTRY_DECODER.decode(raw)
        entries[outline.client_id] = Entry(
            CountedUpdate(header.round, outline.base_version, outline.update_digest),
            header.version,
            outline.flagged,
            outline.trust,
            bytes(raw),
            outline.diagnosis,
            outline.release,
            find_monitoring_limit(
                outline.release, outline.evidence, outline.feed, outline.set_aside_tables
            ),
            round(math.expm1(min(size, 40))) if (size := outline.scores.accounts) else None,
            outline.ready_proposal,
            outline.holds_version,
        )
    return entries


def _describe_lost_header(digest: Digest, child_version: int) -> str:
    return (
        f"no replica has the header {digest} of the version before {child_version}, and the "
        "manifests do not suffice to rebuild it. Stop a replica, copy a backup's blobs/ and packs/ "
        "into its data directory, and start it, which loses no version. If no backup has the "
        "header and every replica reports this, stop the replicas and run "
        "`fedspectra restore --discard-later-data`, which drops only the versions whose headers "
        "are lost"
    )


def _has_parent_policy(header: VersionHeader, parent: VersionHeader) -> bool:
    """Return whether the two headers prove equal policies. `policy_digest` omits some settings.

    Only `set-policy` changes one. It has the origin "rollback", and keeps the model and momentum.
    """
    may_be_policy_change = (
        header.origin == "rollback"
        and header.model_digest == parent.model_digest
        and header.optimizer_state_digest == parent.optimizer_state_digest
    )
    return header.policy_digest == parent.policy_digest and not may_be_policy_change
