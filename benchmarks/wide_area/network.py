"""Network namespaces that a relay process connects with delays and rate limits.

This needs only TUN devices, because many virtual machines lack netem. Segmentation offload keeps a
burst in one packet, so Python carries 1 Gbit/s while TCP counts segments of the real MTU.
"""

import contextlib
import fcntl
import heapq
import itertools
import multiprocessing
import os
import select
import socket
import struct
import subprocess
import time
from collections.abc import Iterator, Mapping
from typing import NamedTuple, NoReturn

ROUND_TRIPS = ((0.001, 0.030, 0.080), (0.030, 0.001, 0.060), (0.080, 0.060, 0.001))
"""Seconds, by the indices of two sites."""
_MAX_QUEUE_SECONDS = 0.05
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_INTERFACE_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI, IFF_VNET_HDR
_OFFLOAD_FLAGS = 0x01 | 0x02  # TUN_F_CSUM, TUN_F_TSO4
_DESTINATION = slice(26, 30)  # After a virtio header of 10 bytes.


class Host(NamedTuple):
    """`bytes_per_second` applies to each direction."""

    address: str
    site: int
    bytes_per_second: float = float("inf")


@contextlib.contextmanager
def create_network(
    local_host: Host, hosts: list[Host], mtu: int, congestion_control: str, restarts_slowly: bool
) -> Iterator[dict[Host, list[str]]]:
    """Connect this namespace as `local_host` to `hosts`. Yield each one's command prefix.

    With `restarts_slowly`, Linux's default, an idle connection returns to slow start.
    """
    with contextlib.ExitStack() as stack:
        devices, prefixes = {}, {}
        for index, host in enumerate([local_host, *hosts]):
            name, prefix = f"tun{index}", []
            descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            stack.callback(os.close, descriptor)
            request = struct.pack("16sH", name.encode(), _INTERFACE_FLAGS)
            fcntl.ioctl(descriptor, _TUNSETIFF, request)
            fcntl.ioctl(descriptor, _TUNSETOFFLOAD, _OFFLOAD_FLAGS)
            if host != local_host:
                command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
                holder = stack.enter_context(subprocess.Popen(command, stdin=-1, stdout=-1))
                holder.stdout.readline()
                subprocess.run(["ip", "link", "set", name, "netns", str(holder.pid)], check=True)
                prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
            # Loopback addresses, because only a cluster on one machine may use an older etcd.
            setting = f"""cd /proc/sys/net/ipv4; echo 1 > conf/all/route_localnet
                echo {restarts_slowly:d} > tcp_slow_start_after_idle"""
            subprocess.run([*prefix, "sh", "-ec", setting], check=True)
            script = f"""link set lo up
                route delete local 127.0.0.0/8 table local
                link set {name} up mtu {mtu} txqueuelen 20000
                address add {host.address}/32 dev {name}
                route add 127.1.0.0/16 dev {name} congctl {congestion_control}"""
            subprocess.run([*prefix, "ip", "-batch", "-"], input=script, text=True, check=True)
            devices[descriptor], prefixes[host] = host, prefix
        relay = multiprocessing.get_context("fork").Process(target=_relay_packets, args=[devices])
        relay.start()
        stack.callback(relay.kill)
        yield prefixes


def _relay_packets(devices: Mapping[int, Host]) -> NoReturn:
    """Pass each packet through its sender's queue, the delay, and its recipient's queue."""
    os.nice(-10)
    descriptors = {socket.inet_aton(host.address): each for each, host in devices.items()}
    free_at = dict.fromkeys(itertools.product(devices, (False, True)), 0.0)
    packets, sequence = [], itertools.count()

    def enqueue_packet(link: int, is_inbound: bool, now: float, size: int) -> float | None:
        """Return when the packet has passed the link, or None if its queue is full."""
        started_at = max(free_at[link, is_inbound], now)
        if started_at - now > _MAX_QUEUE_SECONDS:
            return None
        free_at[link, is_inbound] = started_at + size / devices[link].bytes_per_second
        return free_at[link, is_inbound]

    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        for source in select.select(devices, [], [], timeout)[0]:
            with contextlib.suppress(BlockingIOError):
                for _ in range(64):
                    packet = os.read(source, 66000)
                    if (target := descriptors.get(packet[_DESTINATION])) and (
                        sent_at := enqueue_packet(source, False, time.monotonic(), len(packet))
                    ):
                        due = sent_at + ROUND_TRIPS[devices[source].site][devices[target].site] / 2
                        heapq.heappush(packets, (due, next(sequence), target, packet, False))
        now = time.monotonic()
        while packets and packets[0][0] <= now:
            due, _, target, packet, has_arrived = heapq.heappop(packets)
            if has_arrived:
                os.write(target, packet)
            elif arrived_at := enqueue_packet(target, True, due, len(packet)):
                heapq.heappush(packets, (arrived_at, next(sequence), target, packet, True))
