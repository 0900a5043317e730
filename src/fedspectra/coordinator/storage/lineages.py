"""Reads a version's `Lineage`, or derives it from the history if its header has none."""

from collections.abc import AsyncIterator
from contextlib import suppress
from functools import reduce

from msgspec.structs import replace

from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.replication import BlobNotFoundError
from fedspectra.protocol.lineage import Lineage
from fedspectra.protocol.wire import VersionHeader


async def read_lineage(chain: VersionChain, version: int) -> Lineage:
    """Return the lineage of `version`. Lost files of its ancestors do not prevent a result."""
    if lineage := (await chain.read_header(version)).lineage:
        return lineage
    index, base, restore_indices = chain.versions.index(version), Lineage(), list[int]()
    async for header_index, header in _iterate_amendments(chain, index):
        if header.lineage:
            base = header.lineage
            break
        if await _is_rollback(chain, header_index, header):
            base = base.republish_as(header.version)
            break
        if header.origin == "restore" and header_index:
            restore_indices.append(header_index)
    for restore_index in reversed(restore_indices):
        base = base.add_restore(chain.versions[restore_index - 1], chain.versions[restore_index])
    return replace(
        await _derive_network(chain, index),
        rollback_version=base.rollback_version,
        skipped_ranges=base.skipped_ranges,
    )


async def _derive_network(chain: VersionChain, index: int) -> Lineage:
    """Return the lineage of `chain.versions[index]`, apart from its rollback and restores."""
    lineage, trained_versions = Lineage(), list[int]()
    async for header_index, header in _iterate_amendments(chain, index):
        if header_index > index:  # A rollback has withdrawn it.
            continue
        trained_versions += chain.versions[header_index + 1 : index + 1]
        if header.lineage or await _starts_network(chain, header_index, header):
            lineage = header.lineage or lineage.start_network(header.version)
            break
        index = header_index - 1
        if await _is_rollback(chain, header_index, header):
            index = await _find_source_index(chain, header_index, header)
    else:
        trained_versions += chain.versions[1 : index + 1]
    return reduce(Lineage.add_round, sorted(trained_versions), lineage)


async def _iterate_amendments(
    chain: VersionChain, last_index: int
) -> AsyncIterator[tuple[int, VersionHeader]]:
    """Yield the versions up to `last_index` that no round has trained, newest first."""
    for index in reversed(chain.list_amendment_indices()):
        if index <= last_index and (header := await _find_header(chain, index)):
            yield index, header


async def _is_rollback(chain: VersionChain, index: int, header: VersionHeader) -> bool:
    """Return false for a `set-policy`, which has the same origin and its parent's model."""
    parent = await _find_header(chain, index - 1) if header.origin == "rollback" else None
    return parent is not None and parent.model_digest != header.model_digest


async def _starts_network(chain: VersionChain, index: int, header: VersionHeader) -> bool:
    if header.origin != "model_change":
        return False
    with suppress(BlobNotFoundError):
        previous = await chain.read_policy(chain.versions[index - 1])
        return not previous.model.has_same_network((await chain.read_policy(header.version)).model)
    return True


async def _find_source_index(chain: VersionChain, index: int, rollback: VersionHeader) -> int:
    """Return the latest index before `index` with the model of `rollback`, or else the parent's."""
    for source_index in reversed(range(index)):
        header = await _find_header(chain, source_index)
        if header and header.model_digest == rollback.model_digest:
            return source_index
    return index - 1


async def _find_header(chain: VersionChain, index: int) -> VersionHeader | None:
    with suppress(BlobNotFoundError):
        return await chain.read_header(chain.versions[index])
    return None
