"""A client of the local etcd member's JSON gateway. It never retries: the caller decides."""

import asyncio
from binascii import a2b_base64
from collections.abc import AsyncGenerator, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Any

import aiohttp
import msgspec

from fedspectra.coordinator.etcd.operations import (
    CHECKSUM_BYTES,
    Compare,
    Event,
    KeyValue,
    Operation,
    Put,
    RangeResult,
    TransactionResult,
    append_checksum,
    encode_key_range,
    encode_transaction,
)
from fedspectra.protocol.errors import FedspectraError, UnavailableError
from fedspectra.transport.bodies import create_payload

MAX_TRANSACTION_OPERATIONS = 4096
MAX_REQUEST_BYTES = 8 * 2**20
REQUEST_TIMEOUT = 5.0
BARRIER_KEY = "barrier"

_BASE_URL = "http://localhost/v3/"
# Without this header a member that has no leader holds a request until its own timeout.
_REQUIRE_LEADER = {"Grpc-Metadata-Hasleader": "true"}
# The gRPC codes INVALID_ARGUMENT, NOT_FOUND, FAILED_PRECONDITION and OUT_OF_RANGE.
_REJECTION_CODES = (3, 5, 9, 11)
# aiohttp raises RuntimeError for a read from a session that a restart of etcd has closed.
_CONNECTION_ERRORS = (aiohttp.ClientError, OSError, RuntimeError, msgspec.DecodeError)


class EtcdError(FedspectraError):
    """Base class of the gateway's errors."""


class EtcdUnavailableError(EtcdError, UnavailableError):
    """The member did not complete the request. A write may or may not have been applied."""


class EtcdChecksumError(EtcdUnavailableError):
    """The member returned a damaged key or value. Its supervisor's next check finds the same."""


class EtcdRejectedError(EtcdError):
    """etcd refused the request and changed nothing."""


class EtcdCompactedError(EtcdRejectedError):
    """The requested revision is no longer stored. Read the current state instead."""


class EtcdGateway:
    """Transactions, reads and watches, refused while the gateway is disabled."""

    def __init__(self) -> None:
        self._session: aiohttp.ClientSession | None = None
        self._timeouts: set[asyncio.Timeout] = set()

    def enable(self, session: aiohttp.ClientSession) -> None:
        """Send requests through `session`, which is connected to the member's socket."""
        self._session = session

    def disable(self) -> None:
        """Fail the requests in flight and refuse new ones."""
        self._session = None
        self.abort_requests()

    def abort_requests(self) -> None:
        """Fail the requests in flight: raft silently drops proposals sent to a lost leader."""
        for timeout in self._timeouts:
            if not timeout.expired():
                timeout.reschedule(0)

    async def transact(
        self,
        compare: Sequence[Compare] = (),
        success: Sequence[Operation] = (),
        failure: Sequence[Operation] = (),
    ) -> TransactionResult:
        """Atomically apply `success` if every comparison holds, otherwise `failure`."""
        reply = await self.call("kv/txn", encode_transaction(compare, success, failure))
        reads = [r["response_range"] for r in reply.get("responses", ()) if "response_range" in r]
        return TransactionResult(
            reply.get("succeeded", False),
            _get_revision(reply),
            [_decode_range(each) for each in reads],
            [int(each.get("count", 0)) for each in reads],
        )

    async def read_range(
        self,
        key: str,
        prefix: bool = False,
        revision: int = 0,
        min_mod_revision: int = 0,
        serializable: bool = False,
        require_leader: bool = True,
    ) -> RangeResult:
        """Read `key`, or the keys that start with it, at `revision` (0: the current one).

        Older etcd releases can answer with stale data after a process pause. Where freshness
        matters, read inside a transaction that writes, or call `write_barrier` first. A
        `serializable` read takes the member's local state without asking the leader, but
        succeeds on a member that has none only without `require_leader`.
        """
        options = {
            "revision": revision,
            "min_mod_revision": min_mod_revision,
            "serializable": serializable,
        }
        request = {**encode_key_range(key, prefix), **options}
        reply = await self.call("kv/range", request, require_leader=require_leader)
        return RangeResult(_get_revision(reply), _decode_range(reply), int(reply.get("count", 0)))

    async def write_barrier(self) -> int:
        """Return the revision of a new write; the member has applied every earlier write."""
        return (await self.transact(success=[Put(BARRIER_KEY, b"")])).revision

    async def watch(self, prefix: str, start_revision: int) -> AsyncGenerator[list[Event], None]:
        """Yield the changes under `prefix` from `start_revision` on. Ends only with an error."""
        request = {**encode_key_range(prefix, prefix=True), "start_revision": start_revision}
        try:
            async with self._post_request(
                "watch", {"create_request": request}, _REQUIRE_LEADER
            ) as stream:
                buffer = bytearray()
                async for chunk in stream.content.iter_any():
                    buffer += chunk
                    if b"\n" in chunk:
                        *lines, buffer = buffer.split(b"\n")
                        events = [event for line in lines for event in _decode_events(line)]
                        if events:
                            yield events
        except _CONNECTION_ERRORS as error:
            raise EtcdUnavailableError(f"the etcd watch of {prefix!r} failed: {error}") from error
        raise EtcdUnavailableError(f"the etcd watch of {prefix!r} ended")

    async def call(
        self, method: str, request: dict[str, Any], *, require_leader: bool = True
    ) -> dict[str, Any]:
        """Return the reply of the unary gateway method `method`, such as `kv/range`."""
        headers = _REQUIRE_LEADER if require_leader else {}
        timeout = asyncio.timeout(REQUEST_TIMEOUT)
        try:
            async with timeout:
                self._timeouts.add(timeout)
                async with self._post_request(method, request, headers) as response:
                    reply: dict[str, Any] = msgspec.json.decode(await response.read())
        except TimeoutError as error:
            raise EtcdUnavailableError(f"etcd {method}: timeout or leader change") from error
        except _CONNECTION_ERRORS as error:
            raise EtcdUnavailableError(f"etcd {method}: {error}") from error
        finally:
            self._timeouts.discard(timeout)
        if response.ok:
            return reply
        message = f"etcd {method}: {reply.get('message')}"
        if reply.get("code") not in _REJECTION_CODES:
            raise EtcdUnavailableError(message)
        raise EtcdCompactedError(message) if "compacted" in message else EtcdRejectedError(message)

    def _post_request(
        self, method: str, request: dict[str, Any], headers: dict[str, str]
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        if self._session is None or self._session.closed:
            raise EtcdUnavailableError("the etcd member of this replica has not caught up")
        body = create_payload([msgspec.json.encode(request)])
        return self._session.post(_BASE_URL + method, data=body, headers=headers)


def _get_revision(reply: dict[str, Any]) -> int:
    return int(reply["header"]["revision"])


def _decode_range(reply: dict[str, Any]) -> list[KeyValue]:
    return [_decode_item(item) for item in reply.get("kvs", ())]


def _decode_item(item: dict[str, str], is_deleted: bool = False) -> KeyValue:
    key, stored = a2b_base64(item.get("key", "")), a2b_base64(item.get("value", ""))
    value = stored[:-CHECKSUM_BYTES]
    if not is_deleted and stored != append_checksum(key, value):
        raise EtcdChecksumError(f"etcd key {key[:100]!r} does not match its checksum")
    created, modified = int(item.get("create_revision", 0)), int(item.get("mod_revision", 0))
    version = int(item.get("version", 0))
    # The checksum cannot cover these. They order the keys that are written once, such as batches.
    if not is_deleted and (not modified or (version == 1) != (created == modified)):
        raise EtcdChecksumError(
            f"etcd key {key[:100]!r} has version {version}, but was created at revision {created} "
            f"and modified at {modified}"
        )
    return KeyValue(key.decode(errors="replace"), value, created, modified, version)


def _decode_events(line: bytearray) -> list[Event]:
    message = msgspec.json.decode(line)
    result = message.get("result", {"canceled": True})
    if "compact_revision" in result:
        raise EtcdCompactedError(f"etcd is compacted up to revision {result['compact_revision']}")
    if result.get("canceled"):
        raise EtcdUnavailableError(f"etcd cancelled the watch: {message}")
    return [
        Event(is_deleted, _decode_item(event["kv"], is_deleted))
        for event in result.get("events", ())
        for is_deleted in [event.get("type") == "DELETE"]
    ]
