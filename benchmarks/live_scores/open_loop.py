"""Sends HTTP requests at Poisson times, whether or not the earlier ones have been answered."""

import gc
import os
import select
import socket
import time
from collections import deque
from contextlib import ExitStack, suppress

import numpy as np

_CONNECTION_COUNT = 256
_TIMEOUT = 120


def send_requests(
    address: tuple[str, int], requests: list[bytes], rate: float
) -> tuple[list[bytes], np.ndarray]:
    """Return the response to each of `requests`, and its seconds since the scheduled time.

    It polls raw sockets, because an HTTP client library costs more per request than the server.
    That takes a core, which is one that this process was not given, if the machine has such a one.
    """
    responses, seconds = [b""] * len(requests), np.empty(len(requests))
    with ExitStack() as stack:
        poller, connections = stack.enter_context(select.epoll()), {}
        for _ in range(_CONNECTION_COUNT):
            connection = stack.enter_context(socket.create_connection(address))
            connections[connection.fileno()] = connection
            poller.register(connection, select.EPOLLIN)
        cores = os.sched_getaffinity(0)
        with suppress(OSError):
            os.sched_setaffinity(0, {*range(os.cpu_count())} - cores)
        stack.callback(os.sched_setaffinity, 0, cores)
        gc.disable()
        stack.callback(gc.enable)
        gaps = np.random.default_rng(round(rate)).exponential(1 / rate, len(requests))
        due_times = (time.monotonic() + 0.1 + gaps.cumsum()).tolist()
        idle, pending, sent_count = deque(connections), {}, 0
        while sent_count < len(requests) or pending:
            if (now := time.monotonic()) > due_times[-1] + _TIMEOUT:
                raise TimeoutError(f"{len(pending)} requests are unanswered after {_TIMEOUT} s.")
            while idle and sent_count < len(requests) and due_times[sent_count] <= now:
                pending[descriptor := idle.popleft()] = sent_count
                connections[descriptor].sendall(requests[sent_count])
                sent_count += 1
            for descriptor, _ in poller.poll(0):
                index = pending[descriptor]
                responses[index] += connections[descriptor].recv(1 << 14)
                if _is_complete(responses[index]):
                    seconds[pending.pop(descriptor)] = time.monotonic() - due_times[index]
                    idle.append(descriptor)
    return responses, seconds


def _is_complete(response: bytes) -> bool:
    head, separator, body = response.partition(b"\r\n\r\n")
    return bool(separator) and len(body) == int(head.partition(b"Content-Length:")[2].split()[0])
