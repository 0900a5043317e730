"""Limits on one bank's influence: the cap on its size, and the bound on its update's norm."""

import math
import statistics
from collections.abc import Iterable


def compute_size_cap(account_counts: Iterable[float], max_size_share: float) -> float:
    """Return the largest cap under which no bank's share of the capped sizes is above the limit.

    `account_counts` has every enrolled bank, so the cap does not depend on who reports. The limit
    is `max_size_share`, or `1 / n` for `n` banks if that is more.

    >>> compute_size_cap([1000, 30, 20, 10], max_size_share=0.5)
    60.0
    """
    sizes = sorted(account_counts, reverse=True)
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
