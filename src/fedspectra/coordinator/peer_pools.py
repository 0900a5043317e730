"""Connection pools that follow the changes of the replicas."""

import asyncio
from collections.abc import Callable, Iterator, Mapping, Sequence

from fedspectra.protocol.kit import ReplicaAddress
from fedspectra.transport import ConnectionPool


class PeerPools(Mapping[str, ConnectionPool]):
    """A pool from `create_pool` for each address that `list_peers` returns now, by replica name.

    A former peer can still be looked up, so that a request in progress needs no special case.
    """

    def __init__(
        self,
        list_peers: Callable[[], Sequence[ReplicaAddress]],
        create_pool: Callable[[ReplicaAddress], ConnectionPool],
    ) -> None:
        self._list_peers = list_peers
        self._create_pool = create_pool
        self._addresses: dict[str, ReplicaAddress] = {}
        self._pools: dict[ReplicaAddress, ConnectionPool] = {}

    def __getitem__(self, name: str) -> ConnectionPool:
        self._update_addresses()
        if (address := self._addresses[name]) not in self._pools:
            self._pools[address] = self._create_pool(address)
        return self._pools[address]

    def __iter__(self) -> Iterator[str]:
        return iter(self._update_addresses())

    def __len__(self) -> int:
        return len(self._list_peers())

    async def aclose(self) -> None:
        """Close the connections, also those to former peers, even if the call is cancelled."""
        pools = {*self.values(), *self._pools.values()}
        await asyncio.shield(asyncio.gather(*(pool.close() for pool in pools)))

    def _update_addresses(self) -> dict[str, ReplicaAddress]:
        current = {address.name: address for address in self._list_peers()}
        self._addresses |= current
        return current
