"""The one-byte codes of shares, and the shares that a bank reports to its peers."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.kernels.compilation import compile_inline_kernel, compile_kernel
from fedspectra.matching.ledger import (
    DEBIT,
    DISCARDED,
    OWN,
    PROMPT,
    WINDOW_SLOTS,
    Records,
)

CODE_COUNT = 128
"""The code of a share is this multiple of its square root, rounded down."""
SHARES = ((np.arange(CODE_COUNT) + 0.5) / CODE_COUNT) ** 2
"""By code: the middle of its shares."""
LATE, IN_FLIGHT = range(2)
_AGE_EDGES = np.array([0, 1, 2, 4, 7, 14, 40, 150, WINDOW_SLOTS])
AGE_BINS = np.repeat(np.arange(len(_AGE_EDGES) - 1), np.diff(_AGE_EDGES))
SHARES_SHAPE = (2, len(_AGE_EDGES) - 1)
"""By [`LATE` or `IN_FLIGHT`, age bin]: the share of the peers' credits whose debits a bank is yet
to export, and that of its debits which did not match promptly, without the most discordant peer."""

_SMOOTHING_ROWS = 10
"""The weight of the next older age bin in a bin's share. Without rows, all debits are in flight."""


@compile_inline_kernel
def encode_share(share: float) -> int:
    """Return the code of `share`, which can exceed 1."""
    return min(int(np.sqrt(share) * CODE_COUNT), CODE_COUNT - 1)


def pool_shares(codes: NDArray[np.uint8], has_status: NDArray[np.bool_]) -> NDArray[np.uint8]:
    """Return the `codes` of each peer, with at least the median `IN_FLIGHT` of those `has_status`.

    If most peers clear in batches, so may one whose other counterparties are few or quick.
    """
    pooled = codes.copy()
    if len(known := np.sort(codes[has_status, IN_FLIGHT], axis=0)):
        pooled[:, IN_FLIGHT] = np.maximum(codes[:, IN_FLIGHT], known[len(known) // 2])
    return pooled


def clear_empty_bins(codes: NDArray[np.uint8]) -> NDArray[np.uint8]:
    """Return the `codes` of each peer, with an `IN_FLIGHT` of 0 in the bins beyond its oldest rows.

    The pair's baseline, which counts delayed debits as failed, then applies to those ages.
    """
    cleared = codes.copy()
    in_flight = cleared[:, IN_FLIGHT, ::-1]
    in_flight[np.logical_and.accumulate(in_flight == CODE_COUNT - 1, axis=1)] = 0
    return cleared


@compile_kernel
def encode_shares(
    rows: Records, slot: int, peer_watermarks: NDArray[np.int64], late_shares: NDArray[np.float64]
) -> NDArray[np.uint8]:
    """Return the codes in `SHARES_SHAPE` of the bank with `rows` and `late_shares` by age."""
    counts = np.zeros((SHARES_SHAPE[1], 2, len(peer_watermarks)))
    for row in rows:
        peer, age, state = row["peer"], slot - row["slot"], row["state"]
        is_due = row["slot"] <= peer_watermarks[peer] and age < WINDOW_SLOTS
        if row["holder"] == OWN and row["direction"] == DEBIT and is_due and state != DISCARDED:
            counts[AGE_BINS[age], 0, peer] += 1
            counts[AGE_BINS[age], 1, peer] += state != PROMPT
    codes, share = np.zeros(SHARES_SHAPE, np.uint8), 1.0
    for age_bin in range(SHARES_SHAPE[1] - 1, -1, -1):
        debits, failures = counts[age_bin]
        worst = np.argmax(failures)
        share = failures.sum() - failures[worst] + _SMOOTHING_ROWS * share
        share /= debits.sum() - debits[worst] + _SMOOTHING_ROWS
        codes[IN_FLIGHT, age_bin] = encode_share(share)
        codes[LATE, age_bin] = encode_share(late_shares[_AGE_EDGES[age_bin]])
    return codes
