"""The endpoints through which the supervisors of the etcd members call each other."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection
from typing import Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from fedspectra.coordinator.config import ReplicaConfig
from fedspectra.coordinator.etcd import membership
from fedspectra.coordinator.etcd.failures import InvalidDataError
from fedspectra.coordinator.etcd.gateway import (
    REQUEST_TIMEOUT,
    EtcdError,
    EtcdGateway,
    EtcdUnavailableError,
)
from fedspectra.coordinator.etcd.start_rule import is_outdated
from fedspectra.coordinator.etcd.status import MemberStatus
from fedspectra.coordinator.http.messages import (
    Request,
    RequestHandler,
    Response,
    create_json_response,
)
from fedspectra.coordinator.peer_pools import PeerPools
from fedspectra.coordinator.storage.loss_records import LossQueue
from fedspectra.coordinator.upgrade import describe_retired_release, is_earlier_release
from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.protocol.wire import RELEASE_HEADER, decode_message, decode_reply

STATUS_TIMEOUT = 1.5
JOIN_TIMEOUT = 90.0
"""How long a learner whose replica answers may keep another replica from joining."""

Reply = TypeVar("Reply")


class Supervisor(Protocol):
    """The methods of `EtcdMember` that other replicas call."""

    loss_queue: LossQueue

    async def read_status(self) -> MemberStatus: ...
    async def relay_statuses(self) -> dict[str, MemberStatus]: ...
    async def record_next_address(self, address: ReplicaAddress) -> None: ...
    async def stop_leaderless_process(self) -> None: ...
    async def delete_demotion(self) -> None: ...
    async def delete_demotions(self, voter_count: int) -> None: ...


def create_peer_handler(
    config: ReplicaConfig, gateway: EtcdGateway, supervisor: Supervisor
) -> RequestHandler:
    """Return the handler of `/etcd/...`. A replica can change only its own membership."""
    membership_lock = asyncio.Lock()
    blocked_since: dict[str, float] = {}
    """By a learner's peer URL: when it first kept another replica from joining."""

    async def list_members(_caller: ReplicaAddress, _: int) -> object:
        epoch = (await supervisor.read_status()).epoch
        await membership.check_cluster_origin(gateway, config, epoch)
        # A majority with the caller need not include a replica that knows of these records.
        await supervisor.loss_queue.write_records(gateway)
        return await membership.list_members(gateway)

    async def add_unproven_start(_caller: ReplicaAddress, start_id: int) -> None:
        supervisor.loss_queue.add_unproven_start(start_id)

    async def is_join_abandoned(peer_url: str) -> bool:
        blocked_time = time.monotonic() - blocked_since.setdefault(peer_url, time.monotonic())
        names = await supervisor.relay_statuses()
        is_answering = any(p.peer_url == peer_url and p.name in names for p in config.peers)
        return blocked_time > JOIN_TIMEOUT or not is_answering

    async def add_learner(caller: ReplicaAddress, _: int) -> object:
        async with membership_lock:
            members = await membership.add_learner(gateway, config, caller, is_join_abandoned)
        for peer_url in blocked_since.keys() - {caller.peer_url}:
            del blocked_since[peer_url]
        return members

    async def promote_learner(caller: ReplicaAddress, _: int) -> None:
        async with membership_lock:
            await membership.promote_learner(gateway, config, caller, supervisor.delete_demotions)

    methods: dict[str, Callable[[ReplicaAddress, int], Awaitable[object]]] = {
        "status": lambda _caller, _revision: supervisor.read_status(),
        "peer-statuses": lambda _caller, _revision: supervisor.relay_statuses(),
        "stop": lambda _caller, _revision: supervisor.stop_leaderless_process(),
        "members": list_members,
        "unproven-start": add_unproven_start,
        "add-learner": add_learner,
        "promote": promote_learner,
        "delete-demotion": lambda _caller, _revision: supervisor.delete_demotion(),
        "digest": lambda _caller, revision: membership.compute_state_digest(gateway, revision),
    }

    async def handle_request(request: Request) -> Response:
        identity, addresses = request.identity, {each.name: each for each in config.peers}
        if identity.role != "replica" or identity.name not in addresses:
            message = f"{identity.role} {identity.name!r} is not a peer of this replica"
            return _create_text_response(message, 403)
        if request.path == "/etcd/next-address":
            address = decode_message(await request.read_body(), ReplicaAddress)
            await supervisor.record_next_address(replace(address, name=identity.name))
            return create_json_response(None)
        if (method := methods.get(request.path.removeprefix("/etcd/"))) is None:
            return _create_text_response(f"there is no endpoint {request.path}", 404)
        try:
            reply = await method(addresses[identity.name], int(request.query["revision"]))
        except (EtcdError, InvalidDataError, OSError) as error:
            return _create_text_response(str(error), 503)
        return create_json_response(reply)

    return handle_request


def _create_text_response(message: str, status: int) -> Response:
    return Response([message.encode()], "text/plain; charset=utf-8", status)


class PeerClient:
    """Calls the `/etcd/` endpoints of the other replicas."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.retired_names: set[str] = set()
        """The peers that have answered their latest call as release 0.3 or earlier."""
        self.next_addresses: dict[str, ReplicaAddress] = {}
        """Where peers that have restarted for a move wait for it, with their disks."""
        self._pools = config.create_peer_pools()
        self._config = config

    async def aclose(self) -> None:
        """Close the connections."""
        await self._pools.aclose()

    async def announce_address(self) -> None:
        """Tell the peers that answer the address of this process, which the configuration lacks."""
        body = [msgspec.json.encode(self._config.address)]

        async def send_address(name: str) -> None:
            with contextlib.suppress(OSError):
                async with asyncio.timeout(STATUS_TIMEOUT):
                    await self._pools[name].send_request(
                        "POST", "/etcd/next-address", body, inactivity_timeout=STATUS_TIMEOUT
                    )

        await asyncio.gather(*map(send_address, self._pools))

    async def call_peer(
        self,
        name: str,
        method: str,
        reply_type: type[Reply],
        revision: int = 0,
        *,
        pools: PeerPools | None = None,
    ) -> Reply:
        """Return the reply of replica `name`; raise EtcdUnavailableError on any failure."""
        timeout = STATUS_TIMEOUT if method == "status" else REQUEST_TIMEOUT
        try:
            async with asyncio.timeout(timeout):
                response = await (pools or self._pools)[name].send_request(
                    "POST", f"/etcd/{method}?revision={revision}", inactivity_timeout=timeout
                )
        except OSError as error:
            self.retired_names.discard(name)
            raise EtcdUnavailableError(f"replica {name}: {error!r}") from error
        release = response.headers.get(RELEASE_HEADER)
        if response.status == 200 and (release is None or is_earlier_release(release)):
            self.retired_names.add(name)
            raise EtcdUnavailableError(describe_retired_release(name))
        self.retired_names.discard(name)
        if response.status != 200:
            raise EtcdUnavailableError(f"replica {name}: {response.body.decode(errors='replace')}")
        return decode_reply(response.body, reply_type)

    async def call_peers(
        self,
        method: str,
        reply_type: type[Reply],
        is_sufficient: Callable[[dict[str, Reply]], bool] = lambda _: False,
        revision: int = 0,
    ) -> dict[str, Reply]:
        """Return the replies by replica name, as soon as they are sufficient or all calls ended."""
        replies: dict[str, Reply] = {}

        async def collect_reply(name: str) -> None:
            with contextlib.suppress(EtcdUnavailableError):
                replies[name] = await self.call_peer(name, method, reply_type, revision)

        pending = {asyncio.create_task(collect_reply(name)) for name in self._pools}
        try:
            while pending and not is_sufficient(replies):
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    task.result()
        finally:
            for task in pending:
                task.cancel()
        return dict(replies)

    async def fetch_statuses(
        self, expected_names: Collection[str] | None = None, *, has_demotion: bool = False
    ) -> dict[str, MemberStatus]:
        """Return the status of each peer that answers, without waiting beyond `expected_names`.

        If too few answer for a start without a leader, one of them asks the rest. `has_demotion`
        says that the caller has a `Demotion`, with which fewer answers may suffice.
        """
        names = set(expected_names or self._pools)
        statuses = await self.call_peers("status", MemberStatus, names.issubset)
        for name in (self.next_addresses.keys() & self._pools.keys()) - statuses.keys():
            if status := await self._fetch_moving_status(self.next_addresses[name]):
                statuses[name] = status
        has_leader = any(status.has_leader for status in statuses.values())
        lacks_logs = sum(status.has_log for status in statuses.values()) < self._config.majority
        record_count = sum(bool(s.has_log and s.demotion) for s in statuses.values())
        lacks_logs &= not (has_demotion and 1 + record_count >= self._config.majority)
        if 0 < len(statuses) < len(self._pools) and lacks_logs and not has_leader:
            with contextlib.suppress(EtcdUnavailableError):
                relayed = await self.call_peer(
                    min(statuses), "peer-statuses", dict[str, MemberStatus]
                )
                for name in (relayed.keys() & self._pools.keys()) - statuses.keys():
                    # A peer with a leader would have to be called directly.
                    if not relayed[name].has_leader:
                        statuses[name] = relayed[name]
        return statuses

    async def _fetch_moving_status(self, address: ReplicaAddress) -> MemberStatus | None:
        """Return the status of the stopped member at `address`, if its log is still the voter's.

        An empty disk or a log from before the last change is not that of the silent replica.
        """
        pools = self._config.create_peer_pools([address])
        async with contextlib.aclosing(pools):
            try:
                status = await self.call_peer(address.name, "status", MemberStatus, pools=pools)
            except EtcdUnavailableError:
                self.next_addresses.pop(address.name, None)  # A waiting process repeats it.
                return None
        configuration = self._config.configuration.current
        is_voter = status.has_log and not is_outdated(status.epoch, status.position, configuration)
        return status if is_voter and not (status.is_voting or status.has_leader) else None
