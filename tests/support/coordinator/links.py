"""A loopback relay that stands for a replica's network link, or for its load balancer."""

import asyncio
import contextlib
import dataclasses
import time

from fedspectra.coordinator.consortium import allocate_local_addresses
from tests.support.coordinator.cluster import INITIAL_PARAMETERS, Cluster
from tests.support.polling import wait_until

CHUNK_BYTES = 1 << 16


class Link:
    """All connections share one queue per direction, which drains at `rate` bytes per second."""

    def __init__(self):
        self.rate = float("inf")
        self.delay = 0.0
        """Seconds that are added to what the replica sends."""
        self.is_cut = lambda: False
        """While it returns true, a connection that carries a chunk is closed without that chunk."""
        self.longest_queue_delay = 0.0
        self._free_at = {"in": 0.0, "out": 0.0}
        self._servers = []
        self._tasks = set()

    async def relay(self, address, target, is_outbound=False):
        """Forward the connections to `address` to `target`. Both are a host and a port."""

        def accept_connection(*streams):
            self._tasks.add(
                task := asyncio.create_task(self._relay_connection(*streams, target, is_outbound))
            )
            task.add_done_callback(lambda _: streams[1].transport.abort())

        self._servers.append(await asyncio.start_server(accept_connection, *address))

    async def aclose(self):
        for server in self._servers:
            server.close()
        await asyncio.sleep(0)
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _relay_connection(self, client_reader, client_writer, target, is_outbound):
        reader, writer = await asyncio.open_connection(*target)
        try:
            async with asyncio.TaskGroup() as tasks:
                for direction, source, sink in (
                    ("out" if is_outbound else "in", client_reader, writer),
                    ("in" if is_outbound else "out", reader, client_writer),
                ):
                    tasks.create_task(
                        self._queue_chunks(direction, source, queue := asyncio.Queue())
                    )
                    tasks.create_task(_deliver_chunks(queue, sink))
        finally:
            writer.transport.abort()

    async def _queue_chunks(self, direction, reader, queue):
        with contextlib.suppress(OSError):
            while (chunk := await reader.read(CHUNK_BYTES)) and not self.is_cut():
                now = time.monotonic()
                sent_at = max(self._free_at[direction], now) + len(chunk) / self.rate
                self._free_at[direction] = sent_at
                self.longest_queue_delay = max(self.longest_queue_delay, sent_at - now)
                queue.put_nowait((sent_at + (self.delay if direction == "out" else 0), chunk))
        queue.put_nowait(None)


async def _deliver_chunks(queue, writer):
    while item := await queue.get():
        await asyncio.sleep(item[0] - time.monotonic())
        writer.write(item[1])
    raise EOFError


@contextlib.asynccontextmanager
async def run_linked_cluster(directory, banks, parameters=INITIAL_PARAMETERS):
    """Yield three healthy replicas, each behind its item of `cluster.links`."""
    cluster = Cluster(directory, banks, 3, {"wait_for_all_clients": True}, parameters)
    cluster.links, configs = [Link() for _ in range(3)], []
    # The outbound relays listen on the replicas' host, so all these ports must be distinct.
    used_ports = {port for each in cluster.addresses for port in (each.port, each.peer_port)}
    free_ports = {each.port for each in allocate_local_addresses(12)} - used_ports
    async with contextlib.AsyncExitStack() as stack:
        for index, link in enumerate(cluster.links):
            stack.push_async_callback(link.aclose)
            configs.append(await _move_behind_link(cluster.load_config(index), link, free_ports))
        cluster.load_config = configs.__getitem__
        stack.push_async_callback(cluster.close)
        await cluster.start_replicas(0, 1, 2)
        await wait_until(
            lambda: all(len(each.load.list_reports()) == 2 for each in cluster.replicas.values())
        )
        yield cluster


async def _move_behind_link(config, link, free_ports):
    public, (local,) = config.address, allocate_local_addresses(1)
    await link.relay(public.peer_endpoint, local.peer_endpoint)
    await link.relay((public.host, public.peer_port), (local.host, local.peer_port))
    ports = {peer.name: free_ports.pop() for peer in config.peers}
    for peer in config.peers:
        await link.relay((peer.host, ports[peer.name]), peer.peer_endpoint, is_outbound=True)
    return dataclasses.replace(
        config,
        listen_address=(local.host, local.port),
        etcd_listen_address=(local.host, local.peer_port),
        get_endpoint=lambda peer: (peer.host, ports[peer.name]),
    )
