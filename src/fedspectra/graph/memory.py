"""The memory that a graph store needs. It is read at random, so all of it must be cached."""

import logging
import math
from functools import cache

from fedspectra.system import memory_limit

logger = logging.getLogger(__name__)

_CLIENT_BYTES_PER_ACCOUNT = 110
"""The anonymous memory of a large bank's client: 4.0 GiB at 40M accounts."""
_GIB = 1 << 30


def has_spare_memory(store_bytes: int, account_count: int, byte_count: int) -> bool:
    """Return whether `byte_count` more bytes fit beside a client and its store."""
    needed_bytes = _estimate_client_bytes(store_bytes, account_count) + byte_count
    return needed_bytes <= memory_limit.read_memory_limit()


def check_memory(store_bytes: int, account_count: int) -> None:
    """Log how much memory a client with such a store needs, if it has less."""
    if not has_spare_memory(store_bytes, account_count, 0):
        needed_gib = math.ceil(_estimate_client_bytes(store_bytes, account_count) / _GIB)
        _warn_once(needed_gib, memory_limit.read_memory_limit() / _GIB)


def _estimate_client_bytes(store_bytes: int, account_count: int) -> int:
    return store_bytes + _CLIENT_BYTES_PER_ACCOUNT * account_count


@cache
def _warn_once(needed_gib: int, limit_gib: float) -> None:
    logger.warning(
        "This graph needs about %d GiB of memory including the page cache, but the limit is %.1f "
        "GiB. Every step will wait for the disk. Add memory, or use a shorter window.",
        needed_gib,
        limit_gib,
    )
