"""Per-row scores whose mean is the share of rows that are copies of another row."""

import numpy as np

from fedspectra.graph.signature.grouping import Floats, Keys, group_rows, hash_columns
from fedspectra.graph.signature.sampling import Sample

COPY_WINDOWS = {"identical_rows": 0.0, "near_copies": 1 / 500, "far_copies": 1 / 20}
"""The largest delay of a copy, as a share of the time span."""


def score_redundancy(sample: Sample) -> dict[str, Floats]:
    """Return a score per row for each statistic that the columns allow. NaN excludes a row."""
    transfers = sample.transfers
    scores: dict[str, Floats] = {}
    if transfers.transfer_key is not None:
        repeats = group_rows(hash_columns(sample.pair_keys, transfers.transfer_key)).find_repeats()
        scores["repeated_ids"] = repeats.astype(np.float64)
    content_keys = sample.pair_keys
    if transfers.amount is not None:
        content_keys = hash_columns(content_keys, transfers.amount)
        scores["equal_amounts"] = 1 - 1 / group_rows(content_keys).get_row_sizes()
    if transfers.timestamp is not None:
        scores |= _score_delays(content_keys, transfers.timestamp)
    return scores


def _score_delays(content_keys: Keys, timestamps: Floats) -> dict[str, Floats]:
    """Score the rows that follow an equal row sooner than the bank's own repeats do.

    Legitimate repeats are as likely in one window of delay as in the next, so the second window
    is the null model of the first. Copies fall into the first.
    """
    times = np.unique(timestamps[np.isfinite(timestamps)])
    if len(times) < 2:
        return {}
    resolution = float(np.diff(times).min())
    span = float(np.ptp(np.quantile(times, [0.01, 0.99])))
    order = np.lexsort((timestamps, content_keys))
    ordered_keys = content_keys[order]
    delays = np.full(len(order), np.inf)
    delays[order[1:]] = np.where(
        ordered_keys[1:] == ordered_keys[:-1], np.diff(timestamps[order]), np.inf
    )
    scores = {}
    for name, share in COPY_WINDOWS.items():
        ticks = np.floor(share * span / resolution)
        # A delay of 0 ticks is half as likely as any other, because it has only one sign.
        first_end, second_end = (ticks + 0.5) * resolution, (2 * ticks + 1.5) * resolution
        is_first = delays < first_end
        is_second = ~is_first & (delays < second_end)
        scores[name] = is_first - is_second * (ticks + 0.5) / (ticks + 1)
    return scores
