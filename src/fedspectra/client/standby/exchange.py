"""Keeps a client's directives equal to those of the bank's other client, through the replicas."""

import asyncio
import logging
import math
import os
import random
import time
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from fedspectra.client.config import ClientConfig
from fedspectra.client.erasures import ErasureResult, apply_erasures, lock_erasures
from fedspectra.client.health import Health
from fedspectra.client.known_header import read_version_time
from fedspectra.client.participant import Participant
from fedspectra.client.scoring.marker_lock import MarkerLock
from fedspectra.client.standby.directive_keys import (
    derive_directive_key,
    load_directive_keys,
    record_directive_keys,
)
from fedspectra.client.standby.directives import (
    PADDING_BYTES,
    Directives,
    load_directives,
    update_directives,
)
from fedspectra.client.standby.pin_lock import announce_pin, reset_pin_marker
from fedspectra.client.standby.snapshots import SnapshotNames
from fedspectra.protocol.bank_records import DIRECTIVES_PATH
from fedspectra.tables.erasure_ages import correct_erasure_times
from fedspectra.tables.erasures import Erasure, load_erasures

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 2.0
_IDLE_ROUND_COUNT = 2
"""The mean number of rounds between the requests of a client that knows of no standby."""
_NONCE_BYTES = 12
_REQUEST_TIMEOUT = 30.0
_START_TIMEOUT = 3.0
_ERASURE_RETRY_INTERVAL = 60.0
_MAX_REPOST_DELAY = 3600.0
_REPOST_DELAY_FACTOR = 4


class DirectiveExchange:
    """The loop that applies what the other client has ordered, and tells it the rest."""

    def __init__(
        self, config: ClientConfig, participant: Participant, names: SnapshotNames
    ) -> None:
        self._config, self._participant, self._names = config, participant, names
        self._key = derive_directive_key(config.kit_directory)
        with suppress(OSError):  # `backup-bank` records it too.
            record_directive_keys(config.state_directory, [self._key])
        self._unreadable_content = b""
        self._reported_conflict_count = 0
        self._exchanged: Directives | None = None
        self._posted: Directives | None = None
        self._posted_at = self._repost_delay = 0.0
        self._has_exchanged, self._has_new_erasures = asyncio.Event(), asyncio.Event()
        self._foreign_erasures: set[Erasure] = set()
        """Those that came from the replicas, and have not been applied."""
        self._limit_warning: str | None = None
        self._pin_lock: MarkerLock | None = None
        """It announces a pin from the replicas until that is stored."""

    async def wait_for_first_exchange(self) -> None:
        """Wait briefly for the orders of a downtime, so that no ingest precedes them."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._has_exchanged.wait(), _START_TIMEOUT)

    async def follow_erasures(self, health: Health) -> NoReturn:
        """Apply each recorded erasure, and again until every store has it. It needs no replica."""
        applied: tuple[Erasure, ...] = ()
        retry_at = math.inf
        while True:
            erasures = await asyncio.to_thread(load_erasures, self._config.state_directory)
            if erasures != applied or time.monotonic() > retry_at:
                result, applied = await asyncio.to_thread(self._apply_erasures), erasures
                if foreign := self._foreign_erasures & {*erasures}:
                    self._foreign_erasures -= foreign
                    message = "Erased %d training examples, as ordered on another machine"
                    logger.info(message, result.example_count)
                problem = " ".join(result.errors)
                if problem and problem != health.step_errors.get("erasure"):
                    logger.error("An erasure is incomplete, and will be tried again: %s", problem)
                    health.step_errors["erasure"] = problem
                elif not problem:
                    health.step_errors.pop("erasure", None)
                retry_at = time.monotonic() + _ERASURE_RETRY_INTERVAL if problem else math.inf
            with suppress(TimeoutError):
                await asyncio.wait_for(self._has_new_erasures.wait(), _POLL_INTERVAL)
            self._has_new_erasures.clear()

    def _apply_erasures(self) -> ErasureResult:
        with lock_erasures(self._config.state_directory):
            return apply_erasures(self._config)

    async def run(self, health: Health) -> NoReturn:
        """Exchange at the start, after each change, and then often if the bank has a standby."""
        exchanged_at, jitter, directory = 0.0, 1.0, self._config.state_directory
        version_time = read_version_time(directory)
        while True:
            self._names.is_shared |= load_directives(directory).has_standby
            earlier_time, version_time = version_time, read_version_time(directory)
            now = min(time.time(), version_time or 0.0)
            try:
                if earlier_time and version_time and version_time > earlier_time:
                    # Only a version that has just arrived shows that the wall clock is not behind.
                    correct = partial(self._correct_erasure_times, version_time)
                    await asyncio.to_thread(update_directives, directory, correct)
                update = self._add_own_state
                local = await asyncio.to_thread(update_directives, directory, update, now)
            except OSError:  # A pin applies also if the disk is full or read-only.
                await self._try_exchange(load_directives(directory), now)
                raise
            due_at = exchanged_at + jitter * _IDLE_ROUND_COUNT * health.rounds.round_interval
            is_due = local.has_standby or local != self._exchanged or time.monotonic() > due_at
            if is_due and await self._try_exchange(local, now):
                exchanged_at, jitter = time.monotonic(), random.uniform(0.5, 1.5)
            await asyncio.sleep(_POLL_INTERVAL)

    async def _try_exchange(self, local: Directives, confirmed_time: float) -> bool:
        with suppress(TimeoutError):  # The health reports unreachable replicas.
            async with asyncio.timeout(_REQUEST_TIMEOUT):
                await self._exchange_directives(local, confirmed_time)
            self._has_exchanged.set()
            return True
        return False

    def _correct_erasure_times(self, version_time: float, stored: Directives) -> Directives:
        directory = self._config.state_directory
        return replace(
            stored, erasures=correct_erasure_times(directory, stored.erasures, version_time)
        )

    def _add_own_state(self, stored: Directives) -> Directives:
        if self._participant.is_standby:
            return replace(stored, is_shared=True, has_standby=True)
        count, self._reported_conflict_count = (
            self._reported_conflict_count,
            self._participant.conflict_count,
        )
        has_conflict = self._reported_conflict_count > count
        return replace(stored, conflict_count=stored.conflict_count + has_conflict)

    async def _exchange_directives(self, local: Directives, confirmed_time: float) -> None:
        directory = self._config.state_directory
        if (content := await self._participant.request_record("GET", DIRECTIVES_PATH)) is None:
            self._exchanged = local
            return
        remote = self._decrypt(content, self._key)
        merged = local.merge_directives(remote or self._decrypt_earlier(content), confirmed_time)
        self._names.is_shared |= merged.has_standby
        self._foreign_erasures |= {*merged.erasures} - {*local.erasures}
        if self._participant.is_standby and merged.conflict_count > local.conflict_count:
            self._participant.yield_rounds()
        if merged.pin != local.pin:
            with suppress(OSError):  # The file system may have no such locks.
                self._pin_lock = announce_pin(directory, merged.pin)
        await asyncio.to_thread(update_directives, directory, lambda _: merged)
        self._pin_lock = None
        if self._foreign_erasures:
            self._has_new_erasures.set()
        if merged.is_shared:
            await asyncio.to_thread(reset_pin_marker, directory, merged.pin)
            await self._share_directives(merged, remote or Directives())
        if merged.pin != local.pin:
            version = merged.pin.version
            logger.info("The pinned version is %s, as ordered on another machine", version)
        self._exchanged = merged

    async def _share_directives(self, merged: Directives, remote: Directives) -> None:
        if (warning := merged.describe_unshared_erasures()) and warning != self._limit_warning:
            logger.warning("%s", warning)
        self._limit_warning = warning
        limited = replace(merged, erasures=merged.select_shared_erasures())
        # Release 0.4 may answer each post with the same orders, but with repeated keys and without
        # the later fields. That is no reason to post them again.
        remote = remote.merge_directives(remote)
        if limited == remote:
            return
        delay = 0.0
        if limited == self._posted:
            # It also drops the erasures that exceed the limit with those keys, so reposts back off.
            is_early = time.monotonic() < self._posted_at + self._repost_delay
            if is_early or remote == limited.remove_later_fields():
                return
            delay = _REPOST_DELAY_FACTOR * max(self._repost_delay, _POLL_INTERVAL)
        await self._participant.request_record("POST", DIRECTIVES_PATH, self._encrypt(limited))
        self._posted, self._posted_at = limited, time.monotonic()
        self._repost_delay = min(delay, _MAX_REPOST_DELAY)

    def _encrypt(self, directives: Directives) -> bytes:
        content, nonce = msgspec.json.encode(directives), os.urandom(_NONCE_BYTES)
        padded = content + b" " * (-len(content) % PADDING_BYTES)
        return nonce + AESGCM(self._key).encrypt(nonce, padded, None)

    def _decrypt_earlier(self, content: bytes) -> Directives:
        """Return the directives in `content`, which is empty or under a replaced key."""
        for key in load_directive_keys(self._config.state_directory):
            if directives := self._decrypt(content, key):
                return directives
        if content and content != self._unreadable_content:
            self._unreadable_content = content
            logger.error(
                "The replicas have erasures and a pin under a replaced key that %s lacks. Repeat "
                "each `erase` and `pin-version` that ran on another machine or on a lost state.",
                self._config.state_directory,
            )
        return Directives()

    def _decrypt(self, content: bytes, key: bytes) -> Directives | None:
        """Return the directives in `content`, or None if it is empty or not under `key`."""
        try:
            plaintext = AESGCM(key).decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], None)
        except (InvalidTag, ValueError):
            return None
        return msgspec.json.decode(plaintext, type=Directives)
