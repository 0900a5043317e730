"""Group commit of updates: one segment, one replication and one transaction per batch."""

import asyncio
import contextlib
import itertools
import time
from collections import OrderedDict
from collections.abc import Set
from typing import NamedTuple

from fedspectra.coordinator.concurrency import CoalescedCall, Signal
from fedspectra.coordinator.load.monitor import LoadMonitor
from fedspectra.coordinator.load.window import INITIAL_LIMIT, MIN_TRANSFER_COUNT
from fedspectra.coordinator.pipeline.validation import ValidatedUpdate
from fedspectra.coordinator.rounds import admission
from fedspectra.coordinator.rounds.admission import Admission, UpdateKey
from fedspectra.coordinator.rounds.deferral import is_deferred
from fedspectra.coordinator.rounds.records import (
    Batch,
    Deferral,
    DeferralReason,
    Notes,
    StaleRejection,
    StoredUpdate,
)
from fedspectra.coordinator.rounds.sealing import needs_two_trained_updates
from fedspectra.coordinator.rounds.state import RoundState
from fedspectra.coordinator.storage.chain import VersionChain
from fedspectra.coordinator.storage.disk import create_segment_name
from fedspectra.coordinator.storage.metadata import MetadataStore, StateView
from fedspectra.coordinator.storage.replication import BlobNotFoundError, ReplicatedStore
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.wire import Receipt, RejectedError

_WORKER_COUNT = 14
_MAX_PARTIAL_BATCH_COUNT = 3
"""Further batches start only if they are full, so that small updates share a transaction."""
_REMOTE_BATCH_INTERVAL = 0.03
"""Between sites a batch mostly waits for round trips. On a link that is not limited, every worker
may therefore have one, and they start this many seconds apart."""
_PARALLEL_BATCH_COUNT = 8
"""So many batches then share the window, because each connection is in TCP's slow start."""
_INTERVAL_PER_RECORD = 0.0005
"""Each transaction makes etcd read all records of the round. So records that are not full start
this many seconds apart per earlier one, and a round of 200 s has at most about 1,500."""
_MAX_BATCH_BYTES = 9 << 20
_MAX_REMOTE_BATCH_BYTES = 2 << 20
"""A larger batch can take seconds on a connection that has carried only small ones."""
_MAX_SEGMENT_BYTES = 56 << 20
"""On a slow disk, one large batch at a time needs the fewest syncs."""
_MAX_DISK_BOUND_DELAY = 3.0
_DISK_BOUND_QUIET_PERIOD = 0.3
_MIN_DISK_BOUND_SHARE = 0.1
"""A batch with a smaller share of the missing updates would delay the burst by its syncs."""
_POLL_INTERVAL = 0.05
_MAX_BATCH_LENGTH = 512
_REJECTION_RECORD_TIMEOUT = 1.0
DEFERRAL_TIMEOUT = 10.0
"""After this, a deferred update is refused, so that its bank can try to train again."""
_DEFERRAL_POLL_INTERVAL = 0.1
_MAX_DEFERRED_BYTES = 512 << 20


class DeferredUpdateError(RejectedError):
    """The open round cannot use an update yet. The refusal is not final."""

    def __init__(self, update: ValidatedUpdate) -> None:
        cause = {
            "failed": "is zero, as after failed training, and the round has no quorum without it",
            "unlabelled": "has not trained the network, and the round lacks two updates that have",
            None: "would be the only trained one in its round",
        }[update.untrained_reason]
        super().__init__(
            "pending",
            f"the update of {update.key.client_id} on base version {update.key.base_version} "
            f"{cause}. Train on the latest version, and send the result.",
        )


class _Submission(NamedTuple):
    update: ValidatedUpdate
    attempted: asyncio.Future[None]
    queued_at: float


class _HeldUpdate(NamedTuple):
    update: ValidatedUpdate
    state: RoundState
    deadline: float


class Acceptor:
    """Turns validated updates into receipts."""

    def __init__(
        self,
        metadata: MetadataStore,
        store: ReplicatedStore,
        chain: VersionChain,
        load: LoadMonitor,
    ) -> None:
        self._metadata = metadata
        self._store = store
        self._chain = chain
        self._load = load
        self._active_batch_count = 0
        self._batch_may_start = Signal()
        self._next_partial_batch_at = 0.0
        self._queue: OrderedDict[asyncio.Future[None], _Submission] = OrderedDict()
        self._queued = asyncio.Event()
        self._unwritten_notes: dict[tuple[type, ClientId], StaleRejection | Deferral] = {}
        self._write_notes = CoalescedCall(self._append_notes)
        self._next_notes_at = 0.0
        self._held_updates: dict[asyncio.Future[None], _HeldUpdate] = {}
        self._deferral_cache: tuple[RoundState | None, dict[object, bool]] = None, {}
        self._deferred_bytes = 0
        self._first_deferral = (0, 0.0)
        """The latest round in which this replica has deferred an update, and when it first did."""

    async def accept_update(self, update: ValidatedUpdate) -> Receipt:
        """Return the receipt once the update is durable on a majority and recorded in a round.

        The answer always comes from the replicated state, never from the outcome of a write, so
        a write that timed out or lost a race needs no handling of its own. Raise
        `DeferredUpdateError` if the open round cannot use the update yet.
        """
        if update.key.base_version > self._metadata.view.state.version:
            await self._metadata.write_barrier()
        while True:
            match self._decide_recording(await self._get_consistent_view(), update):
                case Receipt() as receipt:
                    return receipt
                case RejectedError() as error:
                    raise error
                case Admission.SEARCH_HISTORY:
                    return await self._search_history(update.key)
                case Admission.REJECT_STALE:
                    raise await self._reject_stale(update.key)
            attempted = asyncio.get_running_loop().create_future()
            self._queue[attempted] = _Submission(update, attempted, time.monotonic())
            self._queued.set()
            if self._active_batch_count and self._can_start_batch():
                self._batch_may_start.notify()
            try:
                await attempted
            finally:  # The body of a cancelled request is in no budget.
                self._queue.pop(attempted, None)

    async def accept_deferred_update(self, update: ValidatedUpdate) -> Receipt:
        """Repeat `accept_update` until the round can use `update`, or `DEFERRAL_TIMEOUT`."""
        client_id = update.key.client_id
        reason: DeferralReason = update.untrained_reason or "trained"
        deadline = time.monotonic() + DEFERRAL_TIMEOUT * (
            self._deferred_bytes < _MAX_DEFERRED_BYTES
        )
        self._deferred_bytes += len(update.body)
        noted_round = None  # Two held updates of one bank must not replace each other's note.
        try:
            while True:
                basis = await self._get_open_view()
                if self._first_deferral[0] != basis.state.round:
                    self._first_deferral = basis.state.round, time.monotonic()
                if basis.state.deferrals.get(client_id) == reason:
                    noted_round = basis.state.round
                if noted_round != basis.state.round:
                    await self._record_note(Deferral(client_id, reason))
                else:
                    await self._hold_update(_HeldUpdate(update, basis.state, deadline))
                try:
                    return await self.accept_update(update)
                except DeferredUpdateError:
                    if time.monotonic() > deadline:
                        raise
        finally:
            self._deferred_bytes -= len(update.body)

    async def find_receipt(self, key: UpdateKey) -> Receipt | None:
        """Return the receipt of the bank's latest accepted update, if that update is `key`."""
        decision = self._decide_admission(await self._get_consistent_view(), key)
        return decision if isinstance(decision, Receipt) else None

    async def run(self) -> None:
        """Record batches, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._write_notes.run())
            tasks.create_task(self._release_held_updates())
            for _ in range(_WORKER_COUNT):
                tasks.create_task(self._record_batches())

    async def _record_note(self, note: StaleRejection | Deferral) -> None:
        """Try to add `note` to the open round, in one transaction with all concurrent ones."""
        self._unwritten_notes[type(note), note.client_id] = note
        await self._write_notes()

    async def _append_notes(self) -> None:
        # The sender of a later note waits for the next call, and must find its note after that.
        notes, self._unwritten_notes = tuple(self._unwritten_notes.values()), {}
        await asyncio.sleep(self._next_notes_at - time.monotonic())
        basis = await self._get_open_view()
        self._next_notes_at = time.monotonic() + _INTERVAL_PER_RECORD * self._metadata.record_count
        try:
            await self._metadata.append_record(basis, Notes(notes))
        except UnavailableError:  # The replica is unready, which ends the waiting requests.
            await asyncio.sleep(_DEFERRAL_POLL_INTERVAL)

    async def _hold_update(self, held: _HeldUpdate) -> None:
        """Return at the deadline of `held`, or once the round may be able to use its update."""
        self._held_updates[released := asyncio.get_running_loop().create_future()] = held
        try:
            await released
        finally:
            del self._held_updates[released]

    async def _release_held_updates(self) -> None:
        while True:
            await self._metadata.changed.wait(_DEFERRAL_POLL_INTERVAL)
            state, now = (await self._get_consistent_view()).state, time.monotonic()
            for released, (update, held_state, deadline) in self._held_updates.items():
                if not released.done() and (
                    now > deadline
                    or state.head is not held_state.head  # Also after a change of an enrollment.
                    or update.key.client_id in state.updates
                    or not self._is_deferred(state, update)
                ):
                    released.set_result(None)

    def _decide_recording(
        self, basis: StateView, update: ValidatedUpdate
    ) -> Receipt | RejectedError | Admission:
        """Like `_decide_admission`, with the conditions on the sender's key and on the delta."""
        state = basis.state
        if (decision := self._decide_admission(basis, update.key)) is not Admission.RECORD:
            return decision
        if error := admission.check_enrollment(state, update.key.client_id, update.key_digest):
            return error
        if update.layout_digest != self._chain.latest.layout.digest:
            return RejectedError(
                "invalid", f"the update lacks the tensors of base version {update.key.base_version}"
            )
        if not state.head.seal and self._is_deferred(state, update):
            return DeferredUpdateError(update)
        return decision

    def _is_deferred(self, state: RoundState, update: ValidatedUpdate) -> bool:
        """Cache `is_deferred`, which is the same for all untrained updates with one reason."""
        if self._deferral_cache[0] is not state:
            self._deferral_cache = state, {}
        cache, awaited = self._deferral_cache[1], self._get_awaited_clients(state)
        client_id, reason = update.key.client_id, update.untrained_reason
        if (key := (reason, bool(awaited), reason is None and client_id)) not in cache:
            policy = self._chain.latest.policy.rounds
            cache[key] = is_deferred(state, policy, client_id, reason, awaited)
        return cache[key]

    def _get_awaited_clients(self, state: RoundState) -> Set[ClientId]:
        """Return the clients whose trained updates the deferred unlabelled ones wait for."""
        latest, (round_number, deferred_at) = self._chain.latest, self._first_deferral
        deadline = deferred_at + latest.policy.rounds.round_deadline
        if round_number == state.round and time.monotonic() > deadline:
            return frozenset()
        return latest.punctual_clients or state.account_counts.keys()

    def _decide_admission(
        self, basis: StateView, key: UpdateKey
    ) -> Receipt | RejectedError | Admission:
        entry, latest = self._chain.entries.get(key.client_id), self._chain.latest
        decision = admission.decide_admission(
            basis.state,
            entry.update if entry else None,
            key,
            latest.header.version - latest.min_base_version,
        )
        is_skipped_by_restore = self._chain.find_header_digest(key.base_version) is None
        if decision is Admission.RECORD and is_skipped_by_restore:
            return Admission.REJECT_STALE
        is_base_unknown = key.base_version < self._chain.min_known_base_version
        if decision is Admission.RECORD and is_base_unknown:
            return _create_lost_manifest_error(key)
        if decision is Admission.REJECT_STALE and (is_base_unknown or self._store.disk.lost_names):
            return Admission.SEARCH_HISTORY  # A lost manifest may have superseded `entry`.
        return decision

    async def _get_consistent_view(self) -> StateView:
        """Return the view once the chain, which has the high-water marks, is at its head."""
        while self._chain.versions[-1] != self._metadata.view.state.version:
            await self._chain.advanced.wait()
        return self._metadata.view

    async def _get_open_view(self) -> StateView:
        while True:
            basis = await self._get_consistent_view()
            if not (basis.state.head.seal or basis.state.awaits_switch):
                return basis
            await self._metadata.changed.wait()

    async def _record_batches(self) -> None:
        while True:
            await self._queued.wait()
            basis = await self._get_open_view()
            if not self._can_start_batch():
                await self._batch_may_start.wait(_POLL_INTERVAL)
                continue
            delay = self._next_partial_batch_at - time.monotonic()
            if delay > 0 and 0 < len(self._queue) < self._get_batch_length():
                await asyncio.sleep(delay)
                continue
            if not (submissions := self._take_submissions(basis)):
                continue
            interval = _INTERVAL_PER_RECORD * self._metadata.record_count
            if self._load.is_latency_bound():
                interval = max(interval, _REMOTE_BATCH_INTERVAL)
            self._next_partial_batch_at = time.monotonic() + interval
            failure = None
            self._active_batch_count += 1
            try:
                await self._record_batch(basis, [submission.update for submission in submissions])
            except (StorageError, UnavailableError) as error:
                failure = f"the update was not stored: {error}"
            self._active_batch_count -= 1
            self._batch_may_start.notify()
            for _, attempted, _ in submissions:
                if attempted.done():
                    continue
                if failure:
                    attempted.set_exception(UnavailableError(failure))
                else:
                    attempted.set_result(None)

    def _can_start_batch(self) -> bool:
        if not self._queue:
            return True
        is_full = len(self._queue) >= self._get_batch_length()
        if self._load.is_disk_bound():
            return not self._active_batch_count and (is_full or self._has_burst_ended())
        if self._load.copies.waiters:
            return False
        has_room = self._active_batch_count < _MAX_PARTIAL_BATCH_COUNT
        return is_full or has_room or self._load.is_latency_bound()

    def _has_burst_ended(self) -> bool:
        """Return whether arrivals pause after many updates, or the first has waited too long."""
        state, now = self._metadata.view.state, time.monotonic()
        missing_count = len(state.account_counts) - len(state.updates)
        first, last = next(iter(self._queue.values())), next(reversed(self._queue.values()))
        return now - first.queued_at > _MAX_DISK_BOUND_DELAY or (
            now - last.queued_at > _DISK_BOUND_QUIET_PERIOD
            and len(self._queue) >= _MIN_DISK_BOUND_SHARE * missing_count
        )

    def _get_batch_length(self) -> int:
        """Return how many updates of the first queued one's size fill a batch."""
        update_bytes = len(next(iter(self._queue.values())).update.body) if self._queue else 1
        if self._load.is_disk_bound():
            max_bytes = _MAX_SEGMENT_BYTES
        elif self._load.needs_admission():
            limit = int(self._load.copies.limit)
            max_bytes = min(limit // MIN_TRANSFER_COUNT, _MAX_REMOTE_BATCH_BYTES)
            if self._load.is_latency_bound():
                max_bytes = min(max_bytes, max(limit // _PARALLEL_BATCH_COUNT, INITIAL_LIMIT // 2))
        else:
            max_bytes = _MAX_BATCH_BYTES
        return min(max(max_bytes // update_bytes, 1), _MAX_BATCH_LENGTH)

    def _take_submissions(self, basis: StateView) -> list[_Submission]:
        """Remove the next batch from the queue: updates that `basis` allows to be recorded."""
        submissions: list[_Submission] = []
        byte_count, length = 0, self._get_batch_length()
        while self._queue and byte_count < _MAX_SEGMENT_BYTES and len(submissions) < length:
            _, submission = self._queue.popitem(last=False)
            if submission.attempted.cancelled():
                continue
            if self._decide_recording(basis, submission.update) is Admission.RECORD:
                submissions.append(submission)
                byte_count += len(submission.update.body)
            else:
                submission.attempted.set_result(None)
        if not self._queue:
            self._queued.clear()
        return submissions

    async def _record_batch(self, basis: StateView, updates: list[ValidatedUpdate]) -> None:
        offsets = itertools.accumulate((len(update.body) for update in updates), initial=0)
        batch = Batch(
            create_segment_name(basis.state.round),
            tuple(
                StoredUpdate(*update.key, update.norm, offset, len(update.body), update.checksum)
                for update, offset in zip(updates, offsets, strict=False)
            ),
            {
                update.key.digest: update.untrained_reason
                for update in updates
                if update.untrained_reason
            },
            is_exclusive=not basis.state.updates
            and needs_two_trained_updates(basis.state, self._chain.latest.policy.rounds),
        )
        bodies = [update.body for update in updates]
        if self._load.needs_admission():
            await self._load.copies.start_transfer(batch.segment, sum(map(len, bodies)))
            self._batch_may_start.notify()
        try:
            await self._store.store_segment(batch.segment, bodies)
        finally:
            self._load.copies.finish_transfer(batch.segment)
        await self._metadata.append_record(basis, batch)
        # A new segment could take longer to send than a replica in a restart loop takes to start.
        while (view := self._metadata.view).has_only_new_incarnation(basis):
            if batch in view.state.batches:
                return
            await self._store.confirm_segment(batch.segment, bodies)
            await self._metadata.append_record(basis := view, batch)

    async def _search_history(self, key: UpdateKey) -> Receipt:
        try:
            counted = await self._chain.find_counted_update(key.client_id, key.base_version)
        except BlobNotFoundError as error:
            raise _create_lost_manifest_error(key) from error
        answer = admission.answer_retry(counted, key) if counted else await self._reject_stale(key)
        if isinstance(answer, RejectedError):
            raise answer
        return answer

    async def _reject_stale(self, key: UpdateKey) -> RejectedError:
        """Return the rejection, after noting it so that a round can wait for this client."""
        rejection = StaleRejection(key.client_id, key.base_version)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REJECTION_RECORD_TIMEOUT):
                if key.client_id not in (await self._get_open_view()).state.rejected_clients:
                    await self._record_note(rejection)
        return RejectedError(
            "stale",
            f"base_version {key.base_version} is too old: the latest version is "
            f"{self._chain.versions[-1]}, and staleness_limit and rollbacks allow bases from "
            f"{self._chain.latest.min_base_version}, or a later update of "
            f"{key.client_id} has counted. Train on the latest version.",
        )


def _create_lost_manifest_error(key: UpdateKey) -> RejectedError:
    """Return a refusal that is not final, because `stale` would say that `key` never counted."""
    return RejectedError(
        "pending",
        f"no replica has a manifest that may have counted the update of {key.client_id} on base "
        f"version {key.base_version}. Train on the latest version, and send the result.",
    )
