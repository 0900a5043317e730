"""The process-wide settings of a replica and of its HTTP workers."""

import asyncio
import gc
import resource
from concurrent.futures import ThreadPoolExecutor

from fedspectra.system.allocator import (
    disable_heap_trimming,
    release_free_memory,
    share_malloc_arena,
)
from fedspectra.system.path_interning import disable_path_interning

_THREAD_COUNT = 32
"""Most threads wait for fsync, so their number does not depend on the core count."""
_COLLECTION_THRESHOLD = 100_000
"""Above the objects of a round's requests, which reference counting frees. At Python's default
of 700, the cycle collector traverses every waiting request several times per round."""
_COLLECTION_INTERVAL = 60.0
"""The traceback of a failed request is a reference cycle of a few objects that can hold megabytes
of payload, so the threshold alone does not bound the memory."""
_MAX_HEAP_BLOCK_BYTES = 1200 << 10
"""Reusing TLS buffers and bodies saves page faults. Larger blocks would fragment the heap."""
_DESCRIPTOR_LIMIT = 1 << 16


def configure_server_process() -> None:
    """Set up the allocator, the collector and the limits. Call this in the event loop."""
    share_malloc_arena()
    disable_path_interning()
    disable_heap_trimming(_MAX_HEAP_BLOCK_BYTES)
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    # Each bank keeps a connection open, and the usual soft limit is 1,024 descriptors.
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard_limit, _DESCRIPTOR_LIMIT), hard_limit))
    gc.freeze()
    gc.set_threshold(_COLLECTION_THRESHOLD)
    _collect_garbage_periodically()


def _collect_garbage_periodically() -> None:
    gc.collect()
    release_free_memory()
    asyncio.get_running_loop().call_later(_COLLECTION_INTERVAL, _collect_garbage_periodically)
