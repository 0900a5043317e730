"""Checks of the revision numbers in etcd's database, which no checksum of a value can cover.

A digest that a majority has confirmed covers the numbers up to its revision. Every later number
follows from them and from the order of the later writes, so a replay of those writes covers it.
"""

import asyncio
import contextlib

from fedspectra.coordinator.etcd.gateway import (
    EtcdChecksumError,
    EtcdCompactedError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.membership import MISSING_REVISION, compute_state_digest
from fedspectra.coordinator.etcd.operations import Event, KeyValue
from fedspectra.coordinator.etcd.status import ConfirmedDigest

_REPLAY_TIMEOUT = 20.0
_CONCURRENT_READS = 128


class ReplayTimeoutError(EtcdUnavailableError):
    """etcd's watch has not returned the writes within `_REPLAY_TIMEOUT`."""


async def check_confirmed_digest(gateway: EtcdGateway, confirmed: ConfirmedDigest) -> bool:
    """Return whether the member has `confirmed.revision`. Raise EtcdChecksumError if it differs."""
    digest = await compute_state_digest(gateway, confirmed.revision)
    if digest not in (confirmed.digest, MISSING_REVISION):
        raise EtcdChecksumError(
            f"etcd revision {confirmed.revision} differs from the one that a majority confirmed"
        )
    return digest != MISSING_REVISION


async def check_history(gateway: EtcdGateway, base_revision: int, last_revision: int) -> None:
    """Raise EtcdChecksumError unless the keys at `last_revision` result from those at
    `base_revision` and the writes in between. Check nothing if `base_revision` is compacted."""
    if base_revision >= last_revision:
        return
    with contextlib.suppress(EtcdCompactedError):
        try:
            await _replay_history(gateway, base_revision, last_revision)
        except EtcdChecksumError:
            # A gap in the watch is no evidence of damage if a compaction has overtaken it.
            await _read_items(gateway, base_revision)
            raise
        except TimeoutError as error:
            raise ReplayTimeoutError(
                f"etcd did not return revisions {base_revision + 1} to {last_revision} within "
                f"{_REPLAY_TIMEOUT:g} s"
            ) from error


async def _replay_history(gateway: EtcdGateway, base_revision: int, last_revision: int) -> None:
    items = await _read_items(gateway, base_revision)
    last_items = await _read_items(gateway, last_revision)

    async def check_item(item: KeyValue) -> None:
        is_in_range = base_revision < item.mod_revision <= last_revision
        if not (is_in_range and await _has_indexed_revision(gateway, item)):
            raise _create_damage_error(item)

    # With one read at a time, a busy cluster would compact `base_revision` before the check ends.
    written_items = [item for key, item in last_items.items() if item != items.get(key)]
    for start in range(0, len(written_items), _CONCURRENT_READS):
        checks = map(check_item, written_items[start : start + _CONCURRENT_READS])
        if error := next(filter(None, await asyncio.gather(*checks, return_exceptions=True)), None):
            raise error
    revision = base_revision
    async with (
        asyncio.timeout(_REPLAY_TIMEOUT),
        contextlib.aclosing(gateway.watch("", base_revision + 1)) as watch,
    ):
        while revision < last_revision:
            # etcd never splits the events of one revision between two responses.
            for event in await anext(watch):
                if event.item.mod_revision not in (revision, revision + 1):
                    raise _create_damage_error(event.item)
                if (revision := event.item.mod_revision) > last_revision:
                    break
                _apply_event(items, event)
    if items != last_items:
        raise EtcdChecksumError(
            f"etcd revision {last_revision} is not the result of the writes after {base_revision}"
        )


async def _has_indexed_revision(gateway: EtcdGateway, item: KeyValue) -> bool:
    """Return whether etcd's index has the write of `item` at its `mod_revision`.

    The watch cannot show that, because it takes an event's revision from the stored item.
    """
    if item.version == 1:  # The gateway has compared it with `create_revision`.
        return True
    before, after = [
        (await gateway.read_range(item.key, revision=revision, serializable=True)).items
        for revision in (item.mod_revision - 1, item.mod_revision)
    ]
    return before != after == [item]


def _apply_event(items: dict[str, KeyValue], event: Event) -> None:
    item = event.item
    previous = items.pop(item.key, None)
    if event.deleted:
        return
    create_revision = previous.create_revision if previous else item.mod_revision
    version = previous.version + 1 if previous else 1
    if (item.create_revision, item.version) != (create_revision, version):
        raise _create_damage_error(item)
    items[item.key] = item


async def _read_items(gateway: EtcdGateway, revision: int) -> dict[str, KeyValue]:
    result = await gateway.read_range("", prefix=True, revision=revision)
    return {item.key: item for item in result.items}


def _create_damage_error(item: KeyValue) -> EtcdChecksumError:
    return EtcdChecksumError(
        f"etcd key {item.key[:100]!r} has create_revision {item.create_revision}, mod_revision "
        f"{item.mod_revision} and version {item.version}, which contradict the earlier writes"
    )
