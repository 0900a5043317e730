"""The bank's side of the round protocol."""

import asyncio
import contextlib
import logging
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NoReturn, Self

import msgspec

from fedspectra.client.averaging import VersionAverager
from fedspectra.client.downloads import Download, KnownVersion, VersionClient
from fedspectra.client.outbox import Outbox, OutboxRecord
from fedspectra.protocol.base import ClientId, compute_digest
from fedspectra.protocol.errors import ProtocolError, StorageError, unwrap_exception_group
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.limits import INACTIVITY_TIMEOUT
from fedspectra.protocol.mailbox import (
    MAILBOX_ADMISSION_PATH,
    MAILBOX_PATH,
    MIN_ADMISSION_BYTES,
    MailboxReply,
    MailboxRequest,
)
from fedspectra.protocol.tensors import NETWORK_PREFIX, Tensors, decode_tensors, get_encoded_length
from fedspectra.protocol.update import ModelVersion, Update
from fedspectra.protocol.wire import (
    INSTANCE_HEADER,
    Receipt,
    RejectedError,
    decode_reply,
    encode_update,
)
from fedspectra.transport import Transport, Upload
from fedspectra.transport.failover import order_replicas

logger = logging.getLogger(__name__)

_FETCH_TIMEOUT = 60.0
_MIN_POLLED_DELAY = 2.0
"""A shorter wait is not worth a request."""
_OBSERVATION_TIMEOUT_COUNT = 3
"""An upload that is not held ends within so many timeouts. A poll beside it costs a handshake."""
_POLL_GRACE_PERIOD = 3.0
"""By so many seconds, a poll that a busy replica answers late may delay the training."""
_MIN_LEAD_TIME, _MAX_LEAD_TIME = 3.0, 20.0
_LEAD_SHARE = 1 / 6
"""A round is prepared this share of the interval before its start, within these seconds."""

Observer = Callable[[ModelVersion], None]
Preparer = Callable[[float], Awaitable[None]]


class Participant:
    """Fetches versions and submits one update per round, through failures and restarts.

    Example:
        async with Participant(kit_directory, state_directory) as participant:
            await participant.run(produce_update)
    """

    def __init__(
        self,
        kit_directory: Path,
        state_directory: Path,
        *,
        averages_versions: bool = False,
        is_standby: bool = False,
    ) -> None:
        """With `averages_versions`, each version that it returns has `averaged_parameters`.

        A standby only follows the versions, until a round lacks the bank's update.
        """
        self.is_standby = self._is_yielding = is_standby
        self.conflict_count = 0
        """The updates that were refused because another one of the bank had been accepted."""
        self._transport = Transport(kit_directory, state_directory=state_directory)
        self._versions = VersionClient(self._transport)
        self._averager = (
            VersionAverager(self._versions, state_directory) if averages_versions else None
        )
        self._state_directory = state_directory
        self._outbox = Outbox(state_directory)
        self._has_resumed = False
        self.client_id: ClientId = self._transport.kit.name

    @property
    def last_contact_at(self) -> float | None:
        """Unix time of the latest reply of any replica, or None before the first."""
        return self._transport.last_contact_at

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections to the replicas."""
        await self._transport.close()

    async def fetch_version(
        self, version: int | None = None, timeout: float | None = _FETCH_TIMEOUT
    ) -> ModelVersion:
        """Return `version`, or the latest version if it is None."""
        download = await self._versions.download_version(version, timeout)
        return await self._add_average(download, timeout)

    async def post_to_mailbox(self, request: MailboxRequest) -> MailboxReply:
        """Return the mailbox's reply to `request`, or raise `UnavailableError` after a minute."""
        body, upload = _encode_mailbox_request(request)
        response = await self._transport.request(
            "POST", MAILBOX_PATH, body, _FETCH_TIMEOUT, upload=upload
        )
        return msgspec.msgpack.decode(response.body, type=MailboxReply)

    async def post_in_background(
        self, replica: ReplicaAddress | None, request: MailboxRequest
    ) -> MailboxReply:
        """Return the reply of `replica` to `request`. See `Transport.post_in_background`."""
        body, upload = _encode_mailbox_request(request)
        content = await self._transport.post_in_background(replica, MAILBOX_PATH, body, upload)
        return msgspec.msgpack.decode(content, type=MailboxReply)

    def list_replicas(self, bank: ClientId) -> list[ReplicaAddress]:
        """Return the replicas in the order in which `bank` tries them."""
        return order_replicas(self._transport.configuration.current.replicas, bank)

    async def request_record(self, method: str, path: str, body: bytes = b"") -> bytes | None:
        """Wait for any replica's reply. None means that its release does not have `path`."""
        try:
            return (await self._transport.request(method, path, body)).body
        except RejectedError as error:
            if error.code != "not_found":
                raise
            return None

    def expire_connections(self) -> None:
        """Make later requests present a renewed certificate."""
        self._transport.expire_connections()

    def yield_rounds(self) -> None:
        """Make a standby leave the following rounds to the bank's primary client."""
        if self.is_standby and not self._is_yielding:
            logger.warning("%s: the primary client is active, so this one waits", self.client_id)
            self._is_yielding = True

    async def run(
        self,
        produce_update: Callable[[ModelVersion], Awaitable[Update]],
        observe_version: Observer | None = None,
        prepare_round: Preparer | None = None,
    ) -> NoReturn:
        """Take part in every round until cancelled, then close the connections.

        `observe_version` is called when a version arrives, and `produce_update` when the round
        that trains on it starts. If the pacing leaves time, `prepare_round` is awaited before that,
        at the same time at all banks, with the seconds until the start. The connection is idle
        meanwhile. An update that the coordinator finds invalid, or a revoked certificate, raises
        `RejectedError`.
        """
        async with self:
            if not self.is_standby:
                self._versions.headers[INSTANCE_HEADER] = secrets.token_hex(8)
            download = await self._resume(observe_version)
            while True:
                if download.has_duplicate_client:
                    logger.warning(
                        "%s: more than one client has used this kit recently, and a round counts "
                        "only the first update. Stop all clients but one.",
                        self.client_id,
                    )
                model_version = await self._add_average(download)
                if observe_version:
                    observe_version(model_version)
                later_download = None
                if prepare_round and (lead_time := self._get_lead_time(download)):
                    prepare_at = download.round_starts_at - lead_time
                    if not (later_download := await self._poll_until(download, prepare_at)):
                        await prepare_round(lead_time)
                later_download = later_download or await self._poll_until(
                    download, download.round_starts_at
                )
                if later_download is None and self._is_yielding:
                    later_download = await self._wait_for_primary(download)
                if later_download:
                    download = later_download
                    continue
                update = await produce_update(model_version)
                record = self._create_record(download, update)
                try:
                    await asyncio.to_thread(self._outbox.save, record)
                except StorageError as error:
                    # After a restart the bank would train again, and only one update would count.
                    logger.warning("%s: %s; sending it unsaved", self.client_id, error)
                    await asyncio.to_thread(self._outbox.mark_outdated)
                download = await self._deliver_update(
                    record, download.needs_admission, observe_version, _is_untrained(update.delta)
                )

    async def _wait_for_commit(
        self, round_number: int, observe_version: Observer | None
    ) -> Download:
        """Return the latest version once `round_number` has committed.

        A rollback or a new policy belongs to an earlier round, and is only observed.
        """
        while (known := self._versions.known) and known.header.round < round_number:
            download = await self._versions.download_after_version(known.header.version)
            if download.known.header.round < round_number:
                if observe_version:
                    observe_version(await self._add_average(download))
            elif download.model_version.entry:
                return download
        # Only this request finds the bank's entry if the latest version lacks it.
        return await self._versions.download_after_round(round_number)

    def _get_lead_time(self, download: Download) -> float | None:
        """Return the seconds before the start at which to prepare the round, if there is time."""
        interval = download.model_version.policy.rounds.round_interval
        lead_time = min(_LEAD_SHARE * interval, _MAX_LEAD_TIME)
        has_time = _MIN_LEAD_TIME <= lead_time < download.round_starts_at - time.monotonic()
        return lead_time if has_time and not self._is_yielding else None

    async def _poll_until(self, download: Download, end_time: float) -> Download | None:
        """Return None at the monotonic `end_time`, or else a version that is published before it.

        Before the round's start, that is a rollback or a new policy, which can also move the start.
        """
        delay = end_time - time.monotonic()
        if delay > _MIN_POLLED_DELAY:
            # The polls end at different times, and before the replicas are busy with the round.
            deadline = end_time - random.uniform(0.25, 1.0)
            version = download.model_version.version
            # In a large consortium, the replicas are still sending the version to other banks.
            extra_timeout = self._transport.advised_timeout - INACTIVITY_TIMEOUT
            await asyncio.sleep(random.uniform(0.25, 0.75) * min(extra_timeout, delay / 2))
            delay = end_time - time.monotonic()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(delay + _POLL_GRACE_PERIOD):
                    if later := await self._versions.download_before_deadline(version, deadline):
                        return later
        if (delay := end_time - time.monotonic()) > 0:
            await asyncio.sleep(delay)
        return None

    async def _wait_for_primary(self, download: Download) -> Download | None:
        """Return the next version, or None at the deadline of the round that follows `download`.

        Stop yielding unless the bank has contributed to that round.
        """
        base = download.model_version
        deadline = download.round_starts_at + base.policy.rounds.round_deadline + _POLL_GRACE_PERIOD
        later = await self._versions.download_before_deadline(base.version, deadline)
        # A version has the bank's latest entry, also if that is of an earlier round.
        if later is None or (
            later.known.header.origin == "training"
            and later.model_version.entry in (None, base.entry)
        ):
            logger.warning("%s: a round lacks the bank's update; taking over", self.client_id)
            self._is_yielding = False
        return later

    async def _add_average(self, download: Download, timeout: float | None = None) -> ModelVersion:
        if self._averager is None:
            return download.model_version
        return await self._averager.add_average(download, timeout)

    async def _resume(self, observe_version: Observer | None) -> Download:
        """Deliver the saved update, if there is one, and return the version to train on."""
        record = await asyncio.to_thread(self._outbox.load)
        base_header = record.signed_header if record else None
        await self._versions.open_state(self._state_directory, base_header)
        if record:
            try:
                await self._deliver_update(
                    record, True, observe_version, _has_untrained_delta(record.body)
                )
            except RejectedError as error:
                if error.code not in ("invalid", "too_large"):
                    raise
                # Otherwise the update that stopped the previous process would stop every restart.
                logger.warning("%s: discarding the saved update: %s", self.client_id, error)
        # Only this request makes the replica prove that it is current, which matters because
        # the previous process may have seen a version whose header it could not save.
        download = await self._versions.download_version(None, timeout=None)
        self._has_resumed = True
        return download

    def _create_record(self, base: Download, update: Update) -> OutboxRecord:
        body = encode_update(self.client_id, base.model_version.version, update)
        return OutboxRecord(signed_header=base.known.signed_header, body=body)

    async def _deliver_update(
        self,
        record: OutboxRecord,
        needs_admission: bool,
        observe_version: Observer | None,
        is_untrained: bool = False,
    ) -> Download:
        """Send `record` until it is counted or refused, and return the next version to train on."""
        digest = compute_digest(record.body)
        base_version = KnownVersion.from_signed_header(record.signed_header).header.version
        admission_path = f"/v1/updates/{base_version}/{digest}?bytes={len(record.body)}"
        upload = Upload(digest, admission_path, needs_admission)
        while True:
            try:
                if is_untrained and observe_version:
                    receipt = await self._send_untrained_update(
                        record.body, upload, observe_version
                    )
                else:
                    receipt = await self._send_update(record.body, upload)
            except RejectedError as error:
                if error.code not in ("stale", "conflict", "pending"):
                    raise
                logger.warning("%s: %s", self.client_id, error)
                if error.code != "stale":
                    self.conflict_count += 1
                    self.yield_rounds()
                if error.round is None:
                    return await self._versions.download_version(None, timeout=None)
                download = await self._wait_for_commit(error.round, observe_version)
                if error.code == "conflict" or self.is_standby:
                    return download
                if observe_version:  # A suspended bank stays in this loop for many rounds.
                    observe_version(await self._add_average(download))
            else:
                return await self._wait_for_commit(receipt.round, observe_version)

    async def _send_untrained_update(
        self, body: bytes, upload: Upload, observe_version: Observer
    ) -> Receipt:
        """Observe new versions meanwhile, because such an update can wait for the next round."""
        with unwrap_exception_group():
            async with asyncio.TaskGroup() as tasks:
                observation = tasks.create_task(self._observe_versions(observe_version))
                receipt = await self._send_update(body, upload)
                observation.cancel()
        return receipt

    async def _observe_versions(self, observe_version: Observer) -> None:
        await asyncio.sleep(_OBSERVATION_TIMEOUT_COUNT * self._transport.advised_timeout)
        if not self._has_resumed:  # A long poll could return less than the previous process saw.
            download = await self._versions.download_version(None, timeout=None)
            observe_version(await self._add_average(download))
        while known := self._versions.known:
            download = await self._versions.download_after_version(known.header.version)
            observe_version(await self._add_average(download))

    async def _send_update(self, body: bytes, upload: Upload) -> Receipt:
        response = await self._versions.request("POST", "/v1/updates", body, upload=upload)
        return decode_reply(response.body, Receipt)


def _is_untrained(delta: Tensors) -> bool:
    """Return whether `delta` leaves the network unchanged, or without one, every tensor."""
    network = [tensor for name, tensor in delta.items() if name.startswith(NETWORK_PREFIX)]
    return not any(tensor.any() for tensor in network or delta.values())


def _has_untrained_delta(body: bytes) -> bool:
    try:
        return _is_untrained(decode_tensors(body[: get_encoded_length(body)]))
    except ProtocolError:  # The coordinator refuses this body, and `_resume` discards it.
        return False


def _encode_mailbox_request(request: MailboxRequest) -> tuple[bytes, Upload | None]:
    """Return the body of `request`, and its admission if it is a large one in the prompt lane."""
    body = msgspec.msgpack.encode(request)
    if request.reads != "prompt" or len(body) < MIN_ADMISSION_BYTES:
        return body, None
    return body, Upload(None, f"{MAILBOX_ADMISSION_PATH}?bytes={len(body)}", needs_admission=True)
