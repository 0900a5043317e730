"""Loopback proxies that partition the replicas from each other, without privileges.

A blocked direction stops being read. The sender sees no reset, and what it sent is delivered
when the partition heals, as with TCP retransmission on a real network.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Callable, Iterable
from pathlib import Path

import psutil

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ANY = -1
_INODE_OFFSET = 84

Link = tuple[str, str]
"""The names of a sender and a receiver."""
Address = tuple[str, int]
SourceFinder = Callable[[Address], str | None]


class _Endpoint(asyncio.Protocol):
    """One side of a proxied connection. It forwards what it reads to `peer`."""

    def __init__(self, network: "Network") -> None:
        self.network = network
        self.link: Link | None = None
        self.peer: _Endpoint | None = None
        self.connected = asyncio.get_running_loop().create_future()
        self._pending: list[bytes] = []
        self._is_lost = False

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        self.network.endpoints.add(self)
        self.connected.set_result(None)

    def data_received(self, data: bytes) -> None:
        self._pending.append(data)
        self.forward_pending()

    def connection_lost(self, exception: Exception | None) -> None:
        self._is_lost = True
        self.forward_pending()

    def forward_pending(self) -> None:
        if self.peer is None or self.link in self.network.blocked_links:
            self.transport.pause_reading()
            return
        if not self.peer.transport.is_closing():
            self.peer.transport.write(b"".join(self._pending))
        self._pending.clear()
        if self._is_lost:
            self.peer.transport.close()
            self.network.endpoints.discard(self)
        else:
            self.transport.resume_reading()


class Network:
    """The proxies between the replicas of one cluster."""

    def __init__(self, host: str) -> None:
        self._host = host
        self.blocked_links: set[Link] = set()
        self.endpoints: set[_Endpoint] = set()
        self._servers: list[asyncio.Server] = []
        self._tasks: set[asyncio.Task] = set()

    async def add_proxy(
        self, target: str, address: Address, find_source: SourceFinder, port: int = 0
    ) -> int:
        """Forward `port` to `address` and return it. `find_source` names the sender."""

        def accept_connection() -> _Endpoint:
            endpoint = _Endpoint(self)
            task = asyncio.create_task(self._connect(endpoint, target, address, find_source))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
            return endpoint

        server = await asyncio.get_running_loop().create_server(accept_connection, self._host, port)
        self._servers.append(server)
        return server.sockets[0].getsockname()[1]

    def block_links(self, links: Iterable[Link]) -> None:
        self.blocked_links.update(links)

    def unblock_links(self) -> None:
        self.blocked_links.clear()
        for endpoint in list(self.endpoints):
            endpoint.forward_pending()

    def reset_connections(self) -> None:
        for endpoint in list(self.endpoints):
            endpoint.transport.abort()

    async def close(self) -> None:
        for server in self._servers:
            server.close()
        await asyncio.sleep(0)
        await asyncio.gather(*self._tasks)
        self.reset_connections()
        await asyncio.sleep(0)

    async def _connect(
        self, inbound: _Endpoint, target: str, address: Address, find_source: SourceFinder
    ) -> None:
        await inbound.connected
        source = outbound = None
        with contextlib.suppress(OSError):
            source_address = inbound.transport.get_extra_info("peername") or (self._host, 0)
            loop = asyncio.get_running_loop()
            _, outbound = await loop.create_connection(lambda: _Endpoint(self), *address)
            source = find_source(source_address)
        endpoints = [inbound, outbound] if outbound else [inbound]
        if source is None:
            for endpoint in endpoints:
                endpoint.transport.abort()
                self.endpoints.discard(endpoint)
            return
        inbound.link, inbound.peer = (source, target), outbound
        outbound.link, outbound.peer = (target, source), inbound
        for endpoint in endpoints:
            endpoint.forward_pending()


def find_socket_owner(
    source: Address, target: Address, processes: dict[psutil.Process, str]
) -> str | None:
    """Return the name of the process that holds a loopback connection.

    All etcd members dial the same advertised port, so only the socket identifies the sender.
    """
    expected = f"socket:[{_find_socket_inode(source, target)}]"
    for process, name in processes.items():
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if str(descriptor.readlink()) == expected:
                        return name
    return None


def _find_socket_inode(source: Address, target: Address) -> int | None:
    """Ask the kernel for one socket, as sock_diag(7) describes.

    /proc/net/tcp, which psutil reads, lists every socket of the machine. On a busy machine that
    takes so long that etcd's connections time out in the queue and it never elects a leader.
    """
    hosts = (socket.inet_aton(source[0]), socket.inet_aton(target[0]))
    request = (
        struct.pack("=BBxxi", socket.AF_INET, socket.IPPROTO_TCP, _ANY)
        + struct.pack("!HH16s16s", source[1], target[1], *hosts)
        + struct.pack("=Iq", 0, _ANY)
    )
    header = struct.pack("=IHHII", 16 + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    is_found = struct.unpack_from("=H", reply, 4) == (_SOCK_DIAG_BY_FAMILY,)
    return struct.unpack_from("=I", reply, _INODE_OFFSET)[0] if is_found else None
