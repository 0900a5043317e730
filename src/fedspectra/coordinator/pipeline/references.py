"""Reading the references against which the directions of updates are measured."""

import asyncio

from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.protocol.wire import RejectedError
from fedspectra.weighting.direction import REFERENCE_DISTANCE, DirectionReference, create_reference

_MAX_CACHED_COUNT = 32


class ReferenceReader:
    """Keeps the references of the recent base versions, since stragglers use them again."""

    def __init__(self, chain: VersionChain) -> None:
        self._chain = chain
        self._references: dict[int, DirectionReference | None] = {}

    async def read_reference(self, version: int) -> DirectionReference | None:
        """Return the reference of the base `version`, unless it is lost or follows no round."""
        if version not in self._references:
            try:
                self._references[version] = await self._create_reference(version)
            except (BlobNotFoundError, RejectedError):  # The second is of a gap in the chain.
                self._references[version] = None
        reference = self._references[version]
        if len(self._references) > _MAX_CACHED_COUNT:
            del self._references[min(self._references)]
        return reference

    async def _create_reference(self, version: int) -> DirectionReference | None:
        chain, first = self._chain, version
        if not chain.latest.layout.network_ranges:
            return None
        while (
            version - first < REFERENCE_DISTANCE
            and (await chain.read_header(first)).origin == "training"
        ):
            first -= 1
        models = await chain.read_model(version), await chain.read_model(first)
        training = (await chain.read_policy(version)).training
        return await asyncio.to_thread(create_reference, *models, training)
