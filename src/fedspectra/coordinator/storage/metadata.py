"""The metadata store: the only module that knows how the rounds are laid out in etcd.

Every write is one transaction that compares the tokens of some guards with those of the view that
the decision was made on, and also reads whatever changed. The watch only says when to read again,
so a lost event costs time and nothing else. If the local member may have evaluated a condition
differently from the others, the view advances only once a majority has confirmed its state.
"""

import asyncio
import contextlib
import logging
import uuid
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import msgspec

from fedspectra.coordinator.concurrency import CoalescedCall, Signal
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import (
    BARRIER_KEY,
    EtcdChecksumError,
    EtcdCompactedError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.operations import (
    MISMATCH_KEY,
    Compare,
    Delete,
    Get,
    KeyValue,
    Operation,
    Put,
    TransactionResult,
    create_absence_condition,
    create_unchanged_condition,
)
from fedspectra.coordinator.rounds.records import (
    HEAD_FORMAT_VERSION,
    MIN_HEAD_FORMAT_VERSION,
    Batch,
    Head,
    RoundRecord,
)
from fedspectra.coordinator.rounds.state import (
    RoundState,
    apply_records,
    create_readmission_head,
    has_acceptance_without_update,
    has_unapplied_acceptance,
)
from fedspectra.coordinator.storage.guards import (
    GUARDS,
    READ_GUARDS,
    STATE_PREFIX,
    Guard,
    create_guard_condition,
    create_guard_writes,
    decode_tokens,
)
from fedspectra.coordinator.storage.loss_records import LossQueue, LossRecords
from fedspectra.protocol.base import ClientId
from fedspectra.protocol.configuration import SignedConfiguration
from fedspectra.protocol.errors import StorageError, UnavailableError
from fedspectra.protocol.kit import Enrollment
from fedspectra.protocol.request_size import split_by_size
from fedspectra.protocol.wire import RELEASE

logger = logging.getLogger(__name__)

_HEAD_KEY = STATE_PREFIX + "head"
_CONFIGURATION_KEY = STATE_PREFIX + "configuration"
_RECORD_PREFIX = STATE_PREFIX + "batches/"
_CLIENT_PREFIX = "/fedspectra/clients/"
_HEARTBEAT_PREFIX = "/fedspectra/heartbeats/"
_RELEASE_PREFIX = "/fedspectra/releases/"
_UNNAMED_RELEASE = "0.1.0"
"""The release whose stored heartbeats have no entry under `_RELEASE_PREFIX`."""
_VIEW_GUARDS: tuple[Guard, ...] = ("head", "enrollment", "incarnation")
"""While these keep their tokens, the state changes only by new records."""
_LOSS_REASON = "the round cannot continue, because later versions may have been lost"

_MIN_TIMEOUT = 1.0
_MAX_TIMEOUT = 8.0
_RETRY_DELAY = 0.05

_RECORD_DECODER: msgspec.json.Decoder[RoundRecord] = msgspec.json.Decoder(RoundRecord)


@dataclass(frozen=True)
class StateView:
    """The state at the etcd `revision`, and the `tokens` that the guards had then."""

    state: RoundState
    revision: int
    tokens: Mapping[Guard, bytes]
    head_revision: int
    """The revision of this process's first view after the latest write of the head."""
    losses: LossRecords

    def has_only_new_incarnation(self, basis: "StateView") -> bool:
        """Return whether `incarnation` has changed since `basis`, unlike head and enrollment."""
        return _list_changed_guards(basis.tokens, self.tokens) == ["incarnation"]

    def compare_guards(self, *guards: Guard) -> list[Compare]:
        """Return the conditions that none of `guards` has changed after this view.

        Comparing `incarnation` makes a write fail if a replica that acknowledged its files may have
        lost them since. Raise UnavailableError until `MetadataStore.upgrade_head` has succeeded.
        """
        if not self.state.is_upgraded:
            raise UnavailableError("nothing can be changed until the replicas are upgraded")
        return [create_guard_condition(guard, self.tokens[guard]) for guard in guards]

    def compare_untrained_batches(self) -> Compare:
        """Return the condition that `state` has every untrained update of the round."""
        return self.compare_guards("untrained")[0]


class StoredHeartbeat(NamedTuple):
    """A replica's latest heartbeat, and the release that wrote it."""

    content: bytes
    revision: int
    release: str


class MetadataStore:
    """One replica's view of the replicated state, and the transactions that change it."""

    view: StateView
    """Set once `is_initialized`."""

    def __init__(
        self,
        gateway: EtcdGateway,
        adopt_configuration: Callable[[SignedConfiguration], None],
        confirm_revision: Callable[[int], Awaitable[None]],
        loss_queue: LossQueue,
    ) -> None:
        """`adopt_configuration` receives each configuration before the view reaches its write.

        `confirm_revision` raises EtcdUnavailableError unless a majority has the local member's
        keys at that revision. The records in `loss_queue` are written before any transaction.
        """
        self.is_initialized = False
        self.changed = Signal()
        self.follows_records = True
        """If false, the other replicas' records arrive only with this replica's transactions."""
        self.success_count = 0
        """Transactions answered so far. While it grows, this replica is part of a majority."""
        self.write_barrier = CoalescedCall(self._write_barrier)
        """Returns once the view has every write that was confirmed before the call."""
        self._gateway = gateway
        self._adopt_configuration = adopt_configuration
        self._confirm_revision = confirm_revision
        self._loss_queue = loss_queue
        self._tokens: Mapping[Guard, bytes] = {}
        self._record_keys: set[str] = set()
        self._mismatch_items: list[KeyValue] = []
        """`MISMATCH_KEY` as of the view, if it exists."""
        self._damage: EtcdChecksumError | None = None
        self._damage_detected = asyncio.Event()
        self._revision = 0
        self._apply_lock = asyncio.Lock()
        self._refresh_requested = asyncio.Event()

    @property
    def record_count(self) -> int:
        """The number of records of the view's round."""
        return len(self._record_keys)

    async def run(self) -> None:
        """Follow the other replicas' writes, until cancelled.

        Raise InvalidDataError if the member's database is damaged. No transaction returns then.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.write_barrier.run())
            tasks.create_task(self._watch_changes())
            tasks.create_task(self._refresh_on_request())
            await self._damage_detected.wait()
            raise InvalidDataError(f"{self._damage}. Start the replica again; it then rejoins.")

    async def start_incarnation(self) -> None:
        """Invalidate the acknowledgements that this replica gave before it started."""
        # The first transaction repeats until a majority confirms it, so it must not change a guard.
        await self._write_barrier()
        await self._transact([], [], ["incarnation"])

    def create_initialization_guard(self) -> list[Compare]:
        """Return the conditions for `initialize`. Call this before replicating the blobs."""
        incarnation = create_guard_condition("incarnation", self._tokens["incarnation"])
        return [create_absence_condition(_HEAD_KEY), incarnation]

    async def initialize(
        self, guard: Sequence[Compare], head: Head, enrollments: Mapping[ClientId, Enrollment]
    ) -> None:
        """Write the first head and enrollment, unless another replica has."""
        # No replica reads them before the head exists, and a guard that has failed stays so.
        for group in split_by_size(enrollments.items()):
            await self._transact(guard, [_put_json(_CLIENT_PREFIX + k, v) for k, v in group])
        await self._transact(guard, [_put_json(_HEAD_KEY, head)], GUARDS)

    async def upgrade_head(self) -> None:
        """Try to raise the head's format version, which fails every later write of release 0.4."""
        with contextlib.suppress(EtcdUnavailableError):
            result = await self._gateway.read_range(_HEAD_KEY)
            [item] = result.items
            if (head := _decode_head(item.value)).format_version < HEAD_FORMAT_VERSION:
                head = msgspec.structs.replace(head, format_version=HEAD_FORMAT_VERSION)
                compare = [create_unchanged_condition(_HEAD_KEY, item.value, result.revision)]
                await self._transact(compare, [_put_json(_HEAD_KEY, head)], GUARDS)

    async def append_record(self, basis: StateView, record: RoundRecord) -> None:
        """Add `record` to the round that is open in `basis`, if that is still current."""
        if not basis.losses.can_append(basis.state):
            raise UnavailableError(_LOSS_REASON)
        guards: list[Guard] = []
        if isinstance(record, Batch):
            if record.untrained_reasons:
                guards.append("untrained")
            if any(has_unapplied_acceptance(basis.state, u.client_id) for u in record.updates):
                guards.append("acceptance")
        key = _RECORD_PREFIX + uuid.uuid4().hex
        compare = [*basis.compare_guards(*_VIEW_GUARDS), create_absence_condition(key)]
        await self._transact(compare, [_put_json(key, record)], guards)

    async def seal_round(self, basis: StateView, head: Head) -> None:
        """Close the round. The view then has exactly the records below the seal."""
        compare = basis.compare_guards("head", "enrollment")
        # Otherwise arriving updates need not delay the seal.
        if head.seal and has_acceptance_without_update(basis.state):
            compare += basis.compare_guards("acceptance")
        await self._transact(compare, [_put_json(_HEAD_KEY, head)], ["head"])

    async def commit_version(
        self,
        basis: StateView,
        head: Head,
        audit_operations: Sequence[Put] = (),
        conditions: Sequence[Compare] = (),
    ) -> None:
        """Publish `head`, whose blobs became durable on a majority after `basis` was taken."""
        if not basis.losses.can_commit(basis.state):
            raise UnavailableError(_LOSS_REASON)
        await self._write_head(basis, head, audit_operations, conditions)

    async def commit_skip(self, basis: StateView, head: Head, audit_entry: Put) -> None:
        """Like `commit_version`, for the `head` above the floor that `basis.losses` requires."""
        writes = [audit_entry, *basis.losses.create_skip_writes(basis.state)]
        await self._write_head(basis, head, writes, ())

    async def _write_head(
        self, basis: StateView, head: Head, writes: Sequence[Put], conditions: Sequence[Compare]
    ) -> None:
        operations: list[Operation] = [_put_json(_HEAD_KEY, head), *writes]
        if head.header.round != basis.state.head.header.round:
            operations.append(Delete(_RECORD_PREFIX, prefix=True))
        compare = [*basis.compare_guards("head", "incarnation"), *conditions]
        await self._transact(compare, operations, ["head"])

    async def publish_configuration(
        self, basis: StateView, signed: SignedConfiguration, audit_entry: Put
    ) -> None:
        """Write `signed` if `basis` is current, and fail the writes that are still replicating
        their files under the previous configuration."""
        writes = [_put_json(_CONFIGURATION_KEY, signed), audit_entry]
        await self._transact(basis.compare_guards("head", "incarnation"), writes, ["incarnation"])

    async def record_files(
        self, basis: StateView, conditions: Sequence[Compare], writes: Sequence[Put]
    ) -> None:
        """Apply `writes`, which name files that became durable on a majority after `basis`."""
        await self._transact([*basis.compare_guards("incarnation"), *conditions], writes)

    async def change_enrollment(
        self, client_id: ClientId, change: Callable[[Enrollment | None], Enrollment]
    ) -> None:
        """Replace a client's enrollment with the idempotent `change(enrollment)`."""
        await self.change_enrollments(lambda current: {client_id: change(current.get(client_id))})

    async def change_enrollments(
        self,
        change: Callable[[Mapping[ClientId, Enrollment]], Mapping[ClientId, Enrollment]],
        audit_operations: Sequence[Put] = (),
    ) -> None:
        """Store the result of `change(enrollments)` atomically, which rebases the open round.

        `change` is called again until all that it returns is stored.
        """
        await self.write_barrier()
        while True:
            basis = self.view
            state, operations = basis.state, []
            guards: list[Guard] = ["enrollment"]
            is_resized = is_readmitted = False
            for client_id, changed in change(state.enrollments).items():
                if (current := state.enrollments.get(client_id)) == changed:
                    continue
                operations.append(_put_json(_CLIENT_PREFIX + client_id, changed))
                is_resized |= bool(current and current.account_count != changed.account_count)
                if current and current.revoked and not changed.revoked:
                    is_readmitted = True
                    if head := create_readmission_head(state, client_id):
                        state = RoundState(head, state.enrollments)
            if not operations:
                return
            compare = basis.compare_guards("enrollment")
            if is_resized:
                compare.append(basis.compare_untrained_batches())
            if is_readmitted:
                compare += basis.compare_guards("head")
            if state is not basis.state:
                operations.append(_put_json(_HEAD_KEY, state.head))
                guards.append("head")
            await self._transact(compare, [*operations, *audit_operations], guards)

    async def exchange_heartbeats(self, name: str, content: bytes) -> dict[str, StoredHeartbeat]:
        """Write this replica's heartbeat, and return the latest heartbeat of every replica."""
        return await self.read_heartbeats(
            Put(_HEARTBEAT_PREFIX + name, content), Put(_RELEASE_PREFIX + name, RELEASE.encode())
        )

    async def read_heartbeats(self, *writes: Put) -> dict[str, StoredHeartbeat]:
        """Return the latest heartbeat of each replica that has written one, after `writes`."""
        reads = [Get(prefix, prefix=True) for prefix in (_HEARTBEAT_PREFIX, _RELEASE_PREFIX)]
        heartbeats, names, *_ = (await self._transact([], [*writes, *reads])).ranges
        releases = {item.mod_revision: item.value.decode() for item in names}
        return {
            item.key.removeprefix(_HEARTBEAT_PREFIX): StoredHeartbeat(
                item.value, item.mod_revision, releases.get(item.mod_revision, _UNNAMED_RELEASE)
            )
            for item in heartbeats
        }

    async def _write_barrier(self) -> None:
        # Before etcd 3.4.42, a linearizable read can be stale after a process pause.
        await self._transact([], [Put(BARRIER_KEY, b"")])

    async def _transact(
        self,
        compare: Sequence[Compare],
        operations: Sequence[Operation],
        guards: Sequence[Guard] = (),
    ) -> TransactionResult:
        """Repeat an idempotent transaction until etcd answers, and apply what has changed.

        If `compare` holds, it applies `operations` and gives `guards` new tokens. An earlier
        attempt may have succeeded, so callers read the outcome from the view.
        """
        timeout = _MIN_TIMEOUT
        while True:
            writes, reads = [*operations, *create_guard_writes(guards)], self._create_reads()
            try:
                async with asyncio.timeout(timeout):
                    if self._damage:
                        raise EtcdUnavailableError(str(self._damage))
                    with self._record_damage():
                        await self._loss_queue.write_records(self._gateway)
                        result = await self._gateway.transact(compare, [*writes, *reads], reads)
                        # A repeated heartbeat would report a replica with a stuck view as healthy.
                        if not compare:
                            operations, guards = _replace_puts_with_barrier(operations), ()
                        await self._apply_changes(result)
            except TimeoutError:
                timeout = min(2 * timeout, _MAX_TIMEOUT)
            except (EtcdUnavailableError, EtcdCompactedError) as error:
                logger.debug("repeating a transaction: %s", error)
                await asyncio.sleep(_RETRY_DELAY)
            else:
                self.success_count += 1
                return result

    @contextlib.contextmanager
    def _record_damage(self) -> Iterator[None]:
        """Make an EtcdChecksumError final, because a later write can replace the damaged record."""
        try:
            yield
        except EtcdChecksumError as error:
            self._damage = self._damage or error
            self._damage_detected.set()
            raise

    async def _watch_changes(self) -> None:
        while True:
            try:
                async with contextlib.aclosing(self._gateway.watch(STATE_PREFIX, 0)) as watch:
                    async for events in watch:
                        if any(self._needs_refresh(event.item) for event in events):
                            self._refresh_requested.set()
            except (EtcdUnavailableError, EtcdCompactedError) as error:
                logger.debug("restarting the watch: %s", error)
            await asyncio.sleep(_RETRY_DELAY)
            self._refresh_requested.set()

    def _needs_refresh(self, item: KeyValue) -> bool:
        is_followed = self.follows_records or not item.key.startswith(_RECORD_PREFIX)
        return is_followed and item.mod_revision > self._revision

    async def _refresh_on_request(self) -> None:
        while True:
            await self._refresh_requested.wait()
            self._refresh_requested.clear()
            try:
                async with asyncio.timeout(_MIN_TIMEOUT):
                    with self._record_damage():
                        reads = self._create_reads()
                        await self._apply_changes(await self._gateway.transact(success=reads))
            except (TimeoutError, EtcdUnavailableError, EtcdCompactedError) as error:
                logger.debug("skipping a refresh; the next heartbeat repeats it: %s", error)

    def _create_reads(self) -> list[Get]:
        """Return the reads with which a transaction must end for `_apply_changes`."""
        records = Get(_RECORD_PREFIX, prefix=True, min_mod_revision=self._revision + 1)
        return [replace(r, serializable=True) for r in (Get(MISMATCH_KEY), READ_GUARDS, records)]

    async def _apply_changes(self, result: TransactionResult) -> None:
        """Advance the view to the revision of `result`, which ends with `_create_reads`."""
        revision, (mismatch_items, guard_items, records) = result.revision, result.ranges[-3:]
        async with self._apply_lock:
            if self._damage:
                raise EtcdUnavailableError(str(self._damage))
            if revision <= self._revision:
                return
            if mismatch_items != self._mismatch_items:
                await self._confirm_revision(revision)
            tokens = decode_tokens(guard_items)
            records = [item for item in records if item.key not in self._record_keys]
            if (
                "head" not in tokens
                or _list_changed_guards(self._tokens, tokens)
                # The read's filter omits a record with a damaged revision.
                or len(self._record_keys) + len(records) != result.key_counts[-1]
            ):
                await self._load_view(revision, tokens)
            elif records:
                state = apply_records(self.view.state, _decode_records(records))
                self.view = replace(self.view, state=state, revision=revision, tokens=tokens)
                self._record_keys.update(item.key for item in records)
                self.changed.notify()
            self._revision, self._tokens, self._mismatch_items = revision, tokens, mismatch_items

    async def _load_view(self, revision: int, tokens: Mapping[Guard, bytes]) -> None:
        """Read the state at `revision`, at which the guards have `tokens`, if it has a head."""
        result = await self._gateway.read_range(STATE_PREFIX, True, revision, serializable=True)
        values = {item.key: item.value for item in result.items}
        if content := values.get(_CONFIGURATION_KEY):
            self._adopt_configuration(msgspec.json.decode(content, type=SignedConfiguration))
        if _HEAD_KEY not in values:
            return
        head = _decode_head(values[_HEAD_KEY])
        unchanged_guards = {guard for guard, _ in tokens.items() & self._tokens.items()}
        enrollments = (
            self.view.state.enrollments
            if "enrollment" in unchanged_guards
            else await read_enrollments(self._gateway, revision)
        )
        records = [item for item in result.items if item.key.startswith(_RECORD_PREFIX)]
        self.view = StateView(
            apply_records(RoundState(head, enrollments), _decode_records(records)),
            revision,
            tokens,
            self.view.head_revision if "head" in unchanged_guards else revision,
            LossRecords.from_items(result.items),
        )
        self._record_keys, self.is_initialized = {item.key for item in records}, True
        self.changed.notify()


async def read_enrollments(gateway: EtcdGateway, revision: int = 0) -> dict[ClientId, Enrollment]:
    """Return the enrollments at `revision` (0: now)."""
    result = await gateway.read_range(_CLIENT_PREFIX, True, revision, serializable=True)
    return {
        item.key.removeprefix(_CLIENT_PREFIX): msgspec.json.decode(item.value, type=Enrollment)
        for item in result.items
    }


async def read_configuration(gateway: EtcdGateway) -> SignedConfiguration | None:
    """Return the latest configuration that was published in this etcd cluster, if any was."""
    items = (await gateway.read_range(_CONFIGURATION_KEY)).items
    return msgspec.json.decode(items[0].value, type=SignedConfiguration) if items else None


async def read_head(gateway: EtcdGateway, revision: int) -> Head:
    """Return the head at `revision`, at which the cluster must have one."""
    [item] = (await gateway.read_range(_HEAD_KEY, revision=revision)).items
    return _decode_head(item.value)


async def read_past_heads(gateway: EtcdGateway) -> list[Head]:
    """Return the values of the head that etcd has not compacted, newest first.

    A running replica never reads past values, so it can have a damaged one. The list ends there.
    """
    heads, items = [], (await gateway.read_range(_HEAD_KEY)).items
    with contextlib.suppress(EtcdCompactedError, EtcdChecksumError):
        while items:
            heads.append(_decode_head(items[0].value))
            items = (await gateway.read_range(_HEAD_KEY, revision=items[0].mod_revision - 1)).items
    return heads


def _replace_puts_with_barrier(operations: Sequence[Operation]) -> Sequence[Operation]:
    """Return `operations` with one write of `BARRIER_KEY` instead of their puts, if any."""
    others = [each for each in operations if not isinstance(each, Put)]
    return operations if len(others) == len(operations) else [Put(BARRIER_KEY, b""), *others]


def _list_changed_guards(old: Mapping[Guard, bytes], new: Mapping[Guard, bytes]) -> list[Guard]:
    return [guard for guard in _VIEW_GUARDS if old.get(guard) != new.get(guard)]


def _decode_records(items: Sequence[KeyValue]) -> list[RoundRecord]:
    """Return the records in commit order. The gateway has checked each one's `mod_revision`."""
    ordered = sorted(items, key=lambda item: item.mod_revision)
    return [_RECORD_DECODER.decode(item.value) for item in ordered]


def _put_json(key: str, value: object) -> Put:
    return Put(key, msgspec.json.encode(value))


def _decode_head(content: bytes) -> Head:
    format_version = msgspec.json.decode(content)["format_version"]
    if not MIN_HEAD_FORMAT_VERSION <= format_version <= HEAD_FORMAT_VERSION:
        raise StorageError(
            f"etcd key {_HEAD_KEY} has format version {format_version}, expected "
            f"{HEAD_FORMAT_VERSION}. Run the release that wrote it."
        )
    return msgspec.json.decode(content, type=Head)
