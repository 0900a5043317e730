"""Limits on one bank's influence: the cap on its size, and the bound on its update's norm."""

import math
import statistics
from collections.abc import Iterable


def compute_sizes(account_counts: Iterable[int], max_size_share: float) -> list[float]:
    """Return the size of each enrolled bank: the square root of its account count, capped.

    In proportion to accounts, a fraud pattern that only small banks have seen would not spread.
    """
    sizes = [math.sqrt(count) for count in account_counts]
    cap = compute_size_cap(sizes, max_size_share)
    return [min(size, cap) for size in sizes]


def compute_size_cap(bank_sizes: Iterable[float], max_size_share: float) -> float:
    """Return the largest cap under which no bank's share of the capped sizes is above the limit.

    `bank_sizes` has every enrolled bank, so the cap does not depend on who reports. The limit
    is `max_size_share`, or `1 / n` for `n` banks if that is more.

    >>> compute_size_cap([1000, 30, 20, 10], max_size_share=0.5)
    60.0
    """
    sizes = sorted(bank_sizes, reverse=True)
    uncapped_total = sum(sizes)
    for capped_count, size in enumerate(sizes[:-1]):
        uncapped_share = 1 - capped_count * max_size_share
        if size * uncapped_share <= max_size_share * uncapped_total:
            return max_size_share * uncapped_total / uncapped_share
        uncapped_total -= size
    # Every other bank is capped. If the limit is at most 1 / n, all sizes become equal.
    last_share = 1 - (len(sizes) - 1) * max_size_share
    return sizes[-1] * max(max_size_share / last_share, 1)


def compute_clip_bound(update_norms: Iterable[float], clip_multiple: float) -> float:
    """Return `clip_multiple` times the lower median of the positive norms, or infinity.

    Unlike the mean of the two middle norms, the lower one ignores an extreme half.
    """
    norms = [norm for norm in update_norms if norm > 0]
    return clip_multiple * statistics.median_low(norms) if norms else math.inf
