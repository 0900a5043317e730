"""Requests to the coordinator, with failover between its replicas."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NamedTuple, Self

from fedspectra.pki.tls import create_client_context
from fedspectra.protocol.base import Digest
from fedspectra.protocol.configuration import CONFIGURATION_HEADER
from fedspectra.protocol.errors import InputError, ProtocolError, UnavailableError
from fedspectra.protocol.kit import ReplicaAddress, read_kit
from fedspectra.protocol.limits import (
    INACTIVITY_TIMEOUT,
    MAX_CONCURRENT_REQUESTS,
    MAX_INACTIVITY_TIMEOUT,
)
from fedspectra.protocol.wire import (
    ADMISSION_HEADER,
    CONFIRMATION_PATH,
    PROTOCOL_VERSION,
    TIMEOUT_HEADER,
    ErrorReply,
    RejectedError,
    decode_reply,
    read_inactivity_timeout,
    read_protocol_version,
)
from fedspectra.transport.configuration import ConfigurationStore
from fedspectra.transport.connector import ResumingConnector
from fedspectra.transport.pool import ConnectionPool, Response
from fedspectra.transport.proxy import find_proxy

logger = logging.getLogger(__name__)

_MIN_BACKOFF = 0.1
_MAX_BACKOFF = 3.0
_PROBE_INTERVAL = 5.0
_CLOSE_TIMEOUT = 0.5
_WARNING_INTERVAL = 30.0
_BACKGROUND_CONNECTION_COUNT = 3
"""For the mailbox's polls, and for the reader and the writer of its bulk lane."""


def order_replicas(replicas: Sequence[ReplicaAddress], name: str) -> list[ReplicaAddress]:
    """Return the order in which the client `name` tries `replicas`.

    The orders spread the clients, also after a replica is lost. The first replica aggregates and
    so receives every update, and gets half as many clients as each of the others.
    """
    generator = random.Random(name)
    [first] = generator.choices(replicas, [0.5] + [1] * (len(replicas) - 1))
    others = [replica for replica in replicas if replica != first]
    return [first, *generator.sample(others, len(others))]


class Upload(NamedTuple):
    """Marks a request whose body waits for admission, and is not sent again needlessly.

    A GET of `admission_path` precedes each retry, and also the first attempt if `needs_admission`.
    The replica answers 204 when the body may follow, or else with the reply to the request.
    """

    digest: Digest | None
    """That of an update, whose every attempt is logged."""
    admission_path: str
    needs_admission: bool


class Transport:
    """Sends each request to one replica, and repeats it at the others until one answers.

    Every request of the protocol is idempotent, so repeating one is safe.
    """

    def __init__(
        self,
        kit_directory: Path,
        replica_url: str | None = None,
        state_directory: Path | None = None,
    ) -> None:
        """`replica_url` restricts the requests to one replica. Changes of the replicas are saved
        in `state_directory`, or else in the kit."""
        self.kit = read_kit(kit_directory)
        self.configuration = ConfigurationStore(kit_directory, state_directory)
        self._replica_url = replica_url
        self._context = create_client_context(
            kit_directory, self.configuration.get_refused_server_digests, state_directory
        )
        self._pools: list[ConnectionPool] = []
        self._pools_by_url: dict[str, ConnectionPool] = {}
        self._select_pools()
        if not self._pools:
            urls = ", ".join(each.url for each in self.configuration.current.replicas)
            raise InputError(
                f"{replica_url} is not a replica of {kit_directory}. Use one of {urls}."
            )
        self.last_contact_at: float | None = None
        """Unix time of the latest reply of any replica."""
        self.advised_timeout = INACTIVITY_TIMEOUT
        """The replicas' latest advice, in seconds. It grows with their load."""
        self._probe: asyncio.Task[None] | None = None
        self._discovery: asyncio.Task[None] | None = None
        self._confirmation: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections."""
        await self._wait_for_confirmation(_CLOSE_TIMEOUT)
        for task in filter(None, (self._probe, self._discovery, self._confirmation)):
            task.cancel()
            await asyncio.wait([task])
        await asyncio.gather(*(pool.close() for pool in self._pools_by_url.values()))

    def expire_connections(self) -> None:
        """Make later requests connect again, and so present a renewed certificate."""
        for pool in self._pools_by_url.values():
            pool.expire_connections()

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        timeout: float | None = None,
        headers: Mapping[str, str] | None = None,
        upload: Upload | None = None,
        *,
        awaits_body: bool = False,
    ) -> Response:
        """Return the first successful reply.

        Raise `RejectedError` if a replica refuses the request, and `UnavailableError` if none
        answers within `timeout` seconds. With no `timeout`, retry until cancelled. With
        `awaits_body`, the timeout restarts whenever more of the reply arrives than in any attempt.
        """
        failures: dict[str, str] = {}
        deadline, max_byte_count = asyncio.timeout(timeout), 0

        def restart_timeout(byte_count: int) -> None:
            nonlocal max_byte_count
            if timeout and byte_count > max_byte_count and not deadline.expired():
                max_byte_count = byte_count
                deadline.reschedule(asyncio.get_running_loop().time() + timeout)

        async def attempt_request(pool: ConnectionPool, inactivity_timeout: float) -> Response:
            send_request = partial(pool.send_request, inactivity_timeout=inactivity_timeout)
            if awaits_body:
                send_request = partial(send_request, observe_progress=restart_timeout)
            all_headers = {**(headers or {}), TIMEOUT_HEADER: f"{inactivity_timeout:g}"}
            if sequence := self.configuration.current.sequence:
                all_headers[CONFIGURATION_HEADER] = str(sequence)
            await self._wait_for_confirmation()
            if upload and (upload.needs_admission or failures):
                response = await send_request("GET", upload.admission_path, [], all_headers)
                if response.status != 204:
                    return response
            if upload and upload.digest:
                logger.info(
                    "%s: uploading %d bytes with SHA-256 %s to %s",
                    *(self.kit.name, len(body), upload.digest, pool.url + path),
                )
            response = await send_request(method, path, [body], all_headers)
            if ADMISSION_HEADER in response.headers:
                self._confirmation = asyncio.create_task(
                    _confirm_download(pool, inactivity_timeout)
                )
            return response

        try:
            async with deadline:
                response = await self._request_until_answered(
                    f"{method} {path}", attempt_request, failures, is_update=bool(upload)
                )
        except TimeoutError:
            raise UnavailableError(
                f"no replica answered {method} {path} within {timeout:g} s"
                + "".join(f"; {replica}: {cause}" for replica, cause in failures.items())
            ) from None
        for pool in self._pools[1 : self._pool_index] + self._pools[self._pool_index + 1 :]:
            await pool.close_if_idle()  # The first replica's connection carries the probes.
        if response.status >= 400:
            reply = decode_reply(response.body, ErrorReply)
            raise RejectedError(reply.code, reply.message, reply.round)
        return response

    async def post_in_background(
        self, replica: ReplicaAddress | None, path: str, body: bytes, upload: Upload | None = None
    ) -> bytes:
        """Return the reply of `replica`, or raise `UnavailableError` or `OSError` without a retry.

        None is the replica in use. The request has kept connections apart from the long poll's, and
        a long timeout that saves interim replies.
        """
        target = replica or self._pools[self._pool_index]
        if (pool := self._pools_by_url.get(key := f"{target.url}#background")) is None:
            arguments = target.host, target.port, self._context, find_proxy(target.host)
            pool = ConnectionPool(*arguments, _BACKGROUND_CONNECTION_COUNT, ResumingConnector)
            self._pools_by_url[key] = pool
        headers = {TIMEOUT_HEADER: f"{MAX_INACTIVITY_TIMEOUT:g}"}
        send_request = partial(pool.send_request, inactivity_timeout=MAX_INACTIVITY_TIMEOUT)
        if upload:
            response = await send_request("GET", upload.admission_path, [], headers)
            if response.status != 204:
                raise UnavailableError(_describe_failure(response))
        response = await send_request("POST", path, [body], headers)
        if response.status != 200:
            raise UnavailableError(_describe_failure(response))
        return response.body

    async def _wait_for_confirmation(self, timeout: float | None = None) -> None:
        """Wait until the confirmation of the latest download has freed its connection."""
        if self._confirmation and not self._confirmation.done():
            await asyncio.wait([self._confirmation], timeout=timeout)

    def _select_pools(self) -> None:
        """Use the current replicas. Requests in progress at a former one run to their end."""
        self._applied_configuration = self.configuration.current
        pools, kept_count = [], 1 if self.kit.role == "bank" else MAX_CONCURRENT_REQUESTS
        for each in order_replicas(self.configuration.current.replicas, self.kit.name):
            if self._replica_url in (None, each.url):
                proxy = find_proxy(each.host)
                pool = ConnectionPool(
                    each.host, each.port, self._context, proxy, kept_count, ResumingConnector
                )
                pools.append(self._pools_by_url.setdefault(each.url, pool))
        self._pools, self._pool_index = pools or self._pools, 0

    def _apply_configuration(self) -> None:
        if self.configuration.current is not self._applied_configuration:
            self._select_pools()
            try:
                self.configuration.write_file()
            except OSError as error:
                logger.warning("the consortium's new configuration was not saved: %s", error)

    async def _discover_replicas(self) -> None:
        await self.configuration.search_record()
        self._apply_configuration()
        await asyncio.sleep(_PROBE_INTERVAL)

    async def _request_until_answered(
        self,
        description: str,
        attempt_request: Callable[[ConnectionPool, float], Awaitable[Response]],
        failures: dict[str, str],
        is_update: bool,
    ) -> Response:
        inactivity_timeout, backoff = self.advised_timeout, _MIN_BACKOFF
        started_at = warned_at = time.monotonic()
        failure_count = timeout_count = 0
        while True:
            pool_index = self._pool_index
            pool = self._pools[pool_index]
            try:
                response = await attempt_request(pool, inactivity_timeout)
            except OSError as error:
                cause = str(error)
                timeout_count += isinstance(error, TimeoutError)
            else:
                self.last_contact_at = time.time()
                advised_timeout = read_inactivity_timeout(response.headers)
                # A replica that is starting does not know the consortium's size yet.
                if response.status < 500 or advised_timeout > self.advised_timeout:
                    self.advised_timeout = advised_timeout
                inactivity_timeout = max(inactivity_timeout, advised_timeout)
                sequence = int(response.headers.get(CONFIGURATION_HEADER, 0))
                if sequence != self.configuration.current.sequence:
                    await self.configuration.exchange_records(pool, sequence)
                    self._apply_configuration()
                if response.status == 429:
                    await asyncio.sleep(random.uniform(0.5, 1))
                    continue
                if response.status >= 500:
                    cause = _describe_failure(response)
                elif (
                    is_update
                    and response.status == 400
                    and read_protocol_version(response.headers) < PROTOCOL_VERSION
                ):
                    # Only a replica of this release can tell that an update is invalid.
                    cause = f"the replica needs an upgrade: {_describe_failure(response)}"
                elif pool not in self._pools:
                    cause = "the process is no longer a replica"
                elif sequence != (own_sequence := self.configuration.current.sequence):
                    # The reply may have the signature of another key than the one to check.
                    cause = f"the replica has configuration {sequence}, not {own_sequence}"
                else:
                    return response
            failures[f"{pool.host}:{pool.port}"] = cause
            logger.debug("%s failed at %s: %s", description, pool.url, cause)
            self._select_next_replica(pool_index)
            failure_count += 1
            if failure_count % len(self._pools) == 0:
                is_discovering = self._discovery and not self._discovery.done()
                if time.monotonic() - started_at > _PROBE_INTERVAL and not is_discovering:
                    self._discovery = asyncio.create_task(self._discover_replicas())
                if time.monotonic() - warned_at > _WARNING_INTERVAL:
                    logger.warning("no replica answers %s: %s", description, failures)
                    warned_at = time.monotonic()
                await asyncio.sleep(random.uniform(0, backoff))
                backoff = min(2 * backoff, _MAX_BACKOFF)
                if timeout_count:
                    # No replica answered, so the silent ones may be overloaded and not dead.
                    inactivity_timeout = min(2 * inactivity_timeout, MAX_INACTIVITY_TIMEOUT)
                timeout_count = 0

    def _select_next_replica(self, failed_index: int) -> None:
        self._pool_index = (failed_index + 1) % len(self._pools)
        if self._pool_index and (self._probe is None or self._probe.done()):
            self._probe = asyncio.create_task(self._return_to_first_replica())

    async def _return_to_first_replica(self) -> None:
        """Rebalance in the background, so that no request waits for a replica that is down."""
        while self._pool_index:
            await asyncio.sleep(random.uniform(0.5, 1.5) * _PROBE_INTERVAL)
            try:
                response = await self._pools[0].send_request(
                    "GET", "/readyz", inactivity_timeout=INACTIVITY_TIMEOUT
                )
            except OSError:
                continue
            if response.status == 200:
                self._pool_index = 0


async def _confirm_download(pool: ConnectionPool, inactivity_timeout: float) -> None:
    with contextlib.suppress(OSError):
        await pool.send_request("GET", CONFIRMATION_PATH, inactivity_timeout=inactivity_timeout)


def _describe_failure(response: Response) -> str:
    try:
        return decode_reply(response.body, ErrorReply).message
    except ProtocolError:
        return f"status {response.status}"
