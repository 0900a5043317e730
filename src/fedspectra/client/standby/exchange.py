"""Keeps a client's directives equal to those of the bank's other client, through the replicas."""

import asyncio
import logging
import os
import random
import time
from typing import NoReturn

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec.structs import replace

from fedspectra.client.config import ClientConfig
from fedspectra.client.health import Health
from fedspectra.client.participant import Participant
from fedspectra.client.standby.directives import (
    Directives,
    apply_erasures,
    load_directives,
    update_directives,
)
from fedspectra.client.standby.snapshots import SnapshotNames
from fedspectra.pki.keys import derive_secret
from fedspectra.protocol.bank_records import DIRECTIVES_PATH, MAX_DIRECTIVES_BYTES

logger = logging.getLogger(__name__)

_POLL_INTERVAL = 2.0
_IDLE_ROUND_COUNT = 2
"""The mean number of rounds between the requests of a client that knows of no standby."""
_NONCE_BYTES = 12
_PADDING_BYTES = 1024


class DirectiveExchange:
    """The loop that applies what the other client has ordered, and tells it the rest."""

    def __init__(
        self, config: ClientConfig, participant: Participant, names: SnapshotNames
    ) -> None:
        self._config, self._participant, self._names = config, participant, names
        self._cipher = AESGCM(derive_secret(config.kit_directory, "directives"))
        self._reported_conflict_count = 0
        self._exchanged: Directives | None = None

    async def run(self, health: Health) -> NoReturn:
        """Exchange at the start, after each change, and then often if the bank has a standby."""
        exchanged_at, jitter, directory = 0.0, 1.0, self._config.state_directory
        while True:
            self._names.is_shared |= load_directives(directory).has_standby
            local = await asyncio.to_thread(update_directives, directory, self._add_own_state)
            due_at = exchanged_at + jitter * _IDLE_ROUND_COUNT * health.rounds.round_interval
            if local.has_standby or local != self._exchanged or time.monotonic() > due_at:
                await self._exchange_directives(local)
                exchanged_at, jitter = time.monotonic(), random.uniform(0.5, 1.5)
            await asyncio.sleep(_POLL_INTERVAL)

    def _add_own_state(self, stored: Directives) -> Directives:
        if self._participant.is_standby:
            return replace(stored, is_shared=True, has_standby=True)
        count, self._reported_conflict_count = (
            self._reported_conflict_count,
            self._participant.conflict_count,
        )
        has_conflict = self._reported_conflict_count > count
        return replace(stored, conflict_count=stored.conflict_count + has_conflict)

    async def _exchange_directives(self, local: Directives) -> None:
        directory = self._config.state_directory
        if (content := await self._participant.request_record("GET", DIRECTIVES_PATH)) is None:
            self._exchanged = local
            return
        remote = self._decrypt(content)
        merged = local.merge_directives(remote)
        self._names.is_shared |= merged.has_standby
        if erasures := {*merged.erasures} - {*local.erasures}:
            count, _ = await asyncio.to_thread(apply_erasures, self._config, erasures)
            logger.info("Erased %d training examples, as ordered on another machine", count)
        if self._participant.is_standby and merged.conflict_count > local.conflict_count:
            self._participant.yield_rounds()
        await asyncio.to_thread(update_directives, directory, lambda _: merged)
        if merged.is_shared and (limited := _limit_size(merged)) != remote:
            await self._participant.request_record("POST", DIRECTIVES_PATH, self._encrypt(limited))
        if merged.pin != local.pin:
            version = merged.pin.version
            logger.info("The pinned version is %s, as ordered on another machine", version)
        self._exchanged = merged

    def _encrypt(self, directives: Directives) -> bytes:
        content, nonce = msgspec.json.encode(directives), os.urandom(_NONCE_BYTES)
        padded = content + b" " * (-len(content) % _PADDING_BYTES)
        return nonce + self._cipher.encrypt(nonce, padded, None)

    def _decrypt(self, content: bytes) -> Directives:
        """Return the directives in `content`, or none if it is empty or under a replaced key."""
        try:
            plaintext = self._cipher.decrypt(content[:_NONCE_BYTES], content[_NONCE_BYTES:], None)
        except (InvalidTag, ValueError):
            return Directives()
        return msgspec.json.decode(plaintext, type=Directives)


def _limit_size(directives: Directives) -> Directives:
    """Return `directives` with the newest erasures that fit the coordinators' limit."""
    erasures, remaining = [], MAX_DIRECTIVES_BYTES - 2 * _PADDING_BYTES
    for erasure in reversed(directives.erasures):
        if (remaining := remaining - len(msgspec.json.encode(erasure)) - 1) < 0:
            break
        erasures.append(erasure)
    return replace(directives, erasures=tuple(reversed(erasures)))
