"""The memory that a client needs. It reads most of its store at random, so that must be cached."""

import logging
import math
from functools import cache

from fedspectra.system import memory_limit

logger = logging.getLogger(__name__)

_FIXED_CLIENT_BYTES = 700_000_000
"""The interpreter, the libraries, the examples and the free blocks of the allocators."""
_CLIENT_BYTES_PER_NODE = 42
"""The table of node keys, the account rows, and the degrees of two snapshots."""
_CLIENT_BYTES_PER_ACCOUNT = 16
"""The labels of the graph, of live scores and of a round, and that round's lists of rows."""
_OVERLAY_BYTES_PER_NODE = 16
"""The degrees of two repaired versions."""
_BYTES_PER_HIDDEN_ROW = 40
"""Its entries in the lists and the indexes of those versions."""
_GIB = 1 << 30


def estimate_client_bytes(cached_bytes: int, node_count: int, account_count: int) -> int:
    """Return the memory of a client without its scorer, with the `cached_bytes` of its store."""
    anonymous_bytes = (
        _CLIENT_BYTES_PER_NODE * node_count + _CLIENT_BYTES_PER_ACCOUNT * account_count
    )
    return cached_bytes + _FIXED_CLIENT_BYTES + anonymous_bytes


def estimate_overlay_bytes(node_count: int, hidden_row_count: int) -> int:
    """Return what a repair adds to `estimate_client_bytes`."""
    return _OVERLAY_BYTES_PER_NODE * node_count + _BYTES_PER_HIDDEN_ROW * hidden_row_count


def check_memory(needed_bytes: int) -> None:
    """Log that a client needs `needed_bytes`, if it has less."""
    if needed_bytes > (limit := memory_limit.read_memory_limit()):
        _warn_once(math.ceil(needed_bytes / _GIB), limit / _GIB)


@cache
def _warn_once(needed_gib: int, limit_gib: float) -> None:
    logger.warning(
        "This graph needs about %d GiB of memory including the page cache, but the limit is %.1f "
        "GiB. Every step will wait for the disk. Add memory, or use a shorter window.",
        needed_gib,
        limit_gib,
    )
