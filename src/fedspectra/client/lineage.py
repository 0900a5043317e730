"""A version's `Lineage`, also where its header is from a release that did not record one."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing
from pathlib import Path

from msgspec.structs import replace

from fedspectra.client.downloads import VersionClient
from fedspectra.client.model_cache import load_model_version
from fedspectra.protocol.lineage import MAX_RANGE_COUNT, Lineage, VersionRanges
from fedspectra.protocol.wire import VersionHeader

_MIN_ROUND_COUNT = 15
"""After so many rounds, the gate no longer treats a network as new."""
_MAX_SOURCE_DISTANCE = 256
"""The ancestors among which the source of a rollback is searched."""


class LineageTracker:
    """Derives a missing lineage from the headers since the last one that the bank knows.

    A derived lineage omits what precedes both the gate's accepted version and the latest
    `_MIN_ROUND_COUNT` rounds, since that no longer affects the bank.
    """

    def __init__(self, versions: VersionClient, state_directory: Path) -> None:
        self._versions, self._state_directory = versions, state_directory
        self._known: tuple[int, Lineage] | None = None
        self._restore_ranges: dict[int, VersionRanges] = {}
        """The `skipped_ranges` of the restores at which a merged range has ended."""

    async def get_lineage(self, header: VersionHeader, timeout: float | None) -> Lineage:
        """Return the lineage of `header`, with one skipped range for each restore.

        Each request may take `timeout` seconds.
        """
        lineage = await self._get_bounded_lineage(header, timeout)
        ranges, later_ranges = lineage.skipped_ranges, list[tuple[int, int]]()
        while len(ranges) >= MAX_RANGE_COUNT:
            earlier_ranges = await self._get_restore_ranges(ranges[0][1], timeout)
            if not earlier_ranges or earlier_ranges[-1][0] == ranges[0][0]:
                break
            ranges, later_ranges[:0] = earlier_ranges, ranges[1:]
        return replace(lineage, skipped_ranges=(*ranges, *later_ranges))

    async def _get_restore_ranges(self, version: int, timeout: float | None) -> VersionRanges:
        """Return the skipped ranges of the restore `version`, or none if its header is lost."""
        if version not in self._restore_ranges:
            if (header := await self._versions.fetch_version_header(version, timeout)) is None:
                return ()
            lineage = header.lineage or await self._derive_lineage(header, timeout)
            self._restore_ranges[version] = lineage.skipped_ranges
        return self._restore_ranges[version]

    async def _get_bounded_lineage(self, header: VersionHeader, timeout: float | None) -> Lineage:
        if header.lineage:
            return header.lineage
        self._known = self._known or await asyncio.to_thread(self._load_known_lineage)
        version, known = self._known or (-1, None)
        if known and version == header.version:
            return known
        if known and version == header.version - 1 and header.origin == "training":
            lineage = replace(known, trained_round_count=known.trained_round_count + 1)
        else:
            lineage = await self._derive_lineage(header, timeout)
        lineage = replace(lineage, trained_version=await self._find_trained(header, timeout))
        if header.version > version:
            self._known = header.version, lineage
        return lineage

    def _load_known_lineage(self) -> tuple[int, Lineage] | None:
        saved = load_model_version(self._state_directory)
        if saved is None or saved.trained_round_count is None:
            return None
        return saved.version, Lineage(
            rollback_version=saved.rollback_version,
            network_version=saved.network_version,
            trained_round_count=saved.trained_round_count,
            skipped_ranges=saved.skipped_ranges,
        )

    async def _derive_lineage(self, latest: VersionHeader, timeout: float | None) -> Lineage:
        directory = self._state_directory / "gate"
        accepted = await asyncio.to_thread(load_model_version, directory, "accepted.bin")
        first_version = accepted.version if accepted else latest.version
        base, network_version, round_count, header = Lineage(), None, 0, latest
        restores: list[tuple[int, int]] = []
        async with aclosing(self._iter_ancestors(latest, timeout)) as ancestors:
            async for parent in ancestors:
                # A change of the policy is a rollback to the parent's model.
                if header.origin == "rollback" and header.model_digest != parent.model_digest:
                    base = Lineage(rollback_version=header.version)
                    break
                if header.origin == "restore":
                    restores.append((parent.version, header.version))
                if network_version is None:
                    round_count += header.origin == "training"
                    if await self._starts_network(header, parent, timeout):
                        network_version = header.version
                if self._known and self._known[0] == parent.version:
                    base = self._known[1]
                    break
                is_counted = network_version or round_count >= _MIN_ROUND_COUNT
                if is_counted and parent.version <= first_version:
                    break
                header = parent
        for parent_version, version in reversed(restores):
            base = base.add_restore(parent_version, version)
        if network_version:
            return replace(base, network_version=network_version, trained_round_count=round_count)
        return replace(base, trained_round_count=base.trained_round_count + round_count)

    async def _starts_network(
        self, header: VersionHeader, parent: VersionHeader, timeout: float | None
    ) -> bool:
        if header.origin != "model_change":
            return False
        new, old = [await self._versions.fetch_policy(each, timeout) for each in (header, parent)]
        return not new.model.has_same_network(old.model)

    async def _find_trained(self, header: VersionHeader, timeout: float | None) -> int:
        """Return the version that has produced the model of `header`, or else its own number."""
        if header.origin in ("rollback", "restore"):
            async with aclosing(self._iter_ancestors(header, timeout)) as ancestors:
                async for each in ancestors:
                    if each.model_digest == header.model_digest and each.origin == "training":
                        return each.version
                    if each.version < header.version - _MAX_SOURCE_DISTANCE:
                        break
        return header.version

    async def _iter_ancestors(
        self, latest: VersionHeader, timeout: float | None
    ) -> AsyncGenerator[VersionHeader, None]:
        """Yield the parent of `latest`, then its parent, as far as the replicas have them."""
        header: VersionHeader | None = latest
        while header and (digest := latest.resolve_ancestor(header.parent_header_digest)):
            if header := await self._versions.fetch_header(digest, timeout):
                yield header
