"""Proof that the local etcd member has evaluated the comparisons as the other members have.

Raft replicates a transaction, not its outcome: each member evaluates the comparisons on the
revision numbers in its own database file, which have no checksum. A member diverges only if a
compared item is damaged while it is current. etcd keeps replaced items until a compaction, so it
suffices to check afterwards each item that was current since the last check. If the damage has
disappeared by then, the transaction that it affected has written `MISMATCH_KEY`.

An item from before that check must be unchanged. A later one must have the `mod_revision` at which
etcd's index returns it, and the next `version`. The index is in memory, so damage to the file does
not affect it.
"""

import asyncio
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from fedspectra.coordinator.etcd.gateway import (
    BARRIER_KEY,
    EtcdChecksumError,
    EtcdCompactedError,
    EtcdGateway,
)
from fedspectra.coordinator.etcd.operations import MISMATCH_KEY, KeyValue, ListKeys

MAX_GUARD_WRITE_COUNT = 8
"""Each write takes one round trip to verify, so a longer sequence could exceed every timeout."""


class KeyListing(NamedTuple):
    """The compared keys at the etcd `revision`, with empty values."""

    revision: int
    guards: Mapping[str, KeyValue]
    """The keys that can be overwritten, and are never deleted."""
    records: Mapping[str, KeyValue]
    """The keys that are written once, and are deleted only together with a write of a guard."""


class GuardChecker:
    """Checks the keys that `operation` lists. Those under `record_prefix` are the records."""

    def __init__(self, gateway: EtcdGateway, operation: ListKeys, record_prefix: str) -> None:
        self._gateway = gateway
        self._operation = operation
        self._record_prefix = record_prefix

    def create_listing(self, revision: int, items: Iterable[KeyValue]) -> KeyListing:
        """Return the listing of `items`, which are the result of `operation` at `revision`."""
        guards: dict[str, KeyValue] = {}
        records: dict[str, KeyValue] = {}
        for item in items:
            if item.key != BARRIER_KEY:
                (records if item.key.startswith(self._record_prefix) else guards)[item.key] = item
        return KeyListing(revision, guards, records)

    async def verify_writes(self, known: KeyListing, listing: KeyListing) -> bool:
        """Return True if every listed key was intact from the verified `known` to `listing`.

        Raise EtcdChecksumError if one was damaged. Return False if the member cannot decide,
        because the writes are compacted, exceed `MAX_GUARD_WRITE_COUNT` or include `MISMATCH_KEY`.
        An intact member also writes that key, if a transaction has a damaged member's operand.
        """
        has_mismatch = listing.guards.get(MISMATCH_KEY) != known.guards.get(MISMATCH_KEY)
        for write_count in range(MAX_GUARD_WRITE_COUNT + 1):
            _check_listing(known, listing)
            written = [
                item for key, item in listing.guards.items() if item != known.guards.get(key)
            ]
            if not written:
                _check_retained_keys(known.records, listing.records, listing.revision)
                return not has_mismatch
            if write_count == MAX_GUARD_WRITE_COUNT:
                break
            revision = max(item.mod_revision for item in written)
            try:
                listing = await self._read_previous_listing(listing, revision)
            except EtcdCompactedError:
                break
        return False

    async def _read_previous_listing(self, listing: KeyListing, revision: int) -> KeyListing:
        """Return the listing before `revision`, the latest write of a guard in `listing`."""
        revisions = [revision - 1] if revision == listing.revision else [revision - 1, revision]
        reads = (self._gateway.list_keys(self._operation, each) for each in revisions)
        previous, *later = map(self.create_listing, revisions, await asyncio.gather(*reads))
        # A guard with a decreased `mod_revision` was written after `revision`, or at it.
        for each in later:
            _check_retained_keys(listing.guards, each.guards, revision)
        earlier = {
            key: item for key, item in listing.guards.items() if item.mod_revision != revision
        }
        _check_retained_keys(earlier, previous.guards, previous.revision)
        for key in listing.guards.keys() - earlier.keys():
            _check_next_version(previous.guards.get(key), listing.guards[key])
        return previous


def _check_listing(known: KeyListing, listing: KeyListing) -> None:
    """Raise EtcdChecksumError unless each key is as in `known`, or has a revision since then."""
    if missing_keys := known.guards.keys() - listing.guards.keys():
        raise EtcdChecksumError(
            f"etcd key {min(missing_keys)!r} is missing at revision {listing.revision}"
        )
    for items, known_items in (listing.guards, known.guards), (listing.records, known.records):
        for key, item in items.items():
            if item == known_items.get(key):
                continue
            is_rewritten_record = items is listing.records and item.version != 1
            if is_rewritten_record or not known.revision < item.mod_revision <= listing.revision:
                raise EtcdChecksumError(
                    f"etcd key {key[:100]!r} has {_format_numbers(item)} at revision "
                    f"{listing.revision}, but had {_format_numbers(known_items.get(key))} at "
                    f"revision {known.revision}"
                )


def _check_retained_keys(
    expected: Mapping[str, KeyValue], actual: Mapping[str, KeyValue], revision: int
) -> None:
    for key, item in expected.items():
        if actual.get(key) != item:
            raise EtcdChecksumError(
                f"etcd key {key[:100]!r} has {_format_numbers(actual.get(key))} at revision "
                f"{revision}, expected {_format_numbers(item)}"
            )


def _check_next_version(previous: KeyValue | None, item: KeyValue) -> None:
    if item.version != (previous.version if previous else 0) + 1:
        raise EtcdChecksumError(
            f"etcd key {item.key[:100]!r} has {_format_numbers(item)}, but had "
            f"{_format_numbers(previous)} before that write"
        )


def _format_numbers(item: KeyValue | None) -> str:
    if item is None:
        return "no record"
    return (
        f"create_revision {item.create_revision}, mod_revision {item.mod_revision} and version "
        f"{item.version}"
    )
