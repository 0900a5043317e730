"""A replica keeps freed blocks for reuse, so its memory would follow the heap's fragmentation."""

import platform
import subprocess
import sys

import pytest

SCRIPT = """
import asyncio
import psutil
from fedspectra.coordinator import process_settings, server

async def fragment_heap(_):
    get_memory = lambda: psutil.Process().memory_info().rss >> 20
    initial = get_memory()
    # Each small block that stays keeps the heap from shrinking below it.
    blocks = [(b"x" * (200 << 10), b"y" * 1000) for _ in range(1000)]
    retained = [small for _, small in blocks]
    del blocks
    fragmented = get_memory()
    await asyncio.sleep(2 * process_settings._COLLECTION_INTERVAL)
    print(fragmented - initial, get_memory() - initial)

server.Replica, server.serve_https = str, fragment_heap
process_settings._COLLECTION_INTERVAL = 0.1
asyncio.run(server.run_replica(None))
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are those of glibc")
def test_replica_returns_the_free_pages_of_a_fragmented_heap():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], text=True)
    fragmented_mib, released_mib = map(int, output.split())
    assert fragmented_mib > 150
    assert released_mib < 30
