"""Accounts that send or receive nothing, which is the trace of a dropped partition."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import ERROR_SUFFIX, MIN_ACCOUNT_COUNT, Signature
from fedspectra.signature.features import SignalReader, Signals
from fedspectra.signature.sampling import choose_accounts
from fedspectra.tables.keys import recover_codes

ACCOUNT_COUNT = 1 << 15
ACTIVE_SHARE = 0.25
"""The share of accounts, those expected to be the most active, among which silence counts."""
RIDGE = 5.0
MODULI = (8, 10, 12, 16, 20, 25, 32, 40, 50, 64, 100)
RANGE_COUNTS = (8, 16, 32, 64, 128)
CHANCE_DEVIATIONS = 3
NEGLIGIBLE_CHANCE = 1e-3
"""One inactive class is attributed to chance unless that is less likely than this."""


def measure_silence(graph: Graph) -> Signature:
    """Return the statistics of accounts that are silent although they should not be."""
    nodes = choose_accounts(graph, ACCOUNT_COUNT)
    sent, received = graph.out_degree[nodes], graph.in_degree[nodes]
    account_rows = graph.account_rows[nodes]
    signals = SignalReader(graph, account_rows).read_signals(account_rows)
    codes = recover_codes(graph.node_keys[nodes])
    scores: Signature = {}
    silent_shares = []
    for degrees, reverse_degrees in ((sent, received), (received, sent)):
        silent_shares += [_measure_classes(codes % modulus, degrees > 0) for modulus in MODULI]
        # Dormant accounts are silent in both directions, and often have their own range of ids.
        used = np.flatnonzero(reverse_degrees)
        if len(used) * ACTIVE_SHARE < MIN_ACCOUNT_COUNT:
            continue
        ranks = np.argsort(np.argsort(codes[used]))
        silent_shares += [
            _measure_classes(ranks * count // len(used), degrees[used] > 0)
            for count in RANGE_COUNTS
        ]
    if len(used := np.flatnonzero(received)) * ACTIVE_SHARE >= MIN_ACCOUNT_COUNT:
        is_active = _predict_active(sent[used], received[used], signals[used])
        excess, error = _estimate_excess(sent[used][is_active])
        scores |= {"silent_sender_excess": excess, "silent_sender_excess" + ERROR_SUFFIX: error}
    return scores | {"silent_ids": -math.log1p(-min(max(silent_shares), 0.99))}


def _measure_classes(classes: NDArray[np.int64], is_active: BoolArray) -> float:
    """Return a lower confidence bound on the share of accounts in wholly inactive `classes`."""
    if np.count_nonzero(is_active) < MIN_ACCOUNT_COUNT:
        return 0.0
    sizes = np.bincount(classes)
    probabilities = (1 - is_active.mean()) ** sizes
    excess = sizes @ ((np.bincount(classes, is_active) == 0) - probabilities)
    excess -= CHANCE_DEVIATIONS * math.sqrt(
        np.square(sizes) @ (probabilities * (1 - probabilities))
    )
    excess -= sizes.max() * min(probabilities.sum() / NEGLIGIBLE_CHANCE, 1)
    return max(float(excess) / len(classes), 0.0)


def _predict_active(
    degrees: NDArray[np.uint32], reverse_degrees: NDArray[np.uint32], signals: Signals
) -> BoolArray:
    """Return the accounts for which a regression on the other half predicts the most rows."""
    covariates = np.column_stack(
        [np.ones(len(degrees)), np.log(reverse_degrees), 1 / reverse_degrees, signals]
    )
    targets = np.minimum(np.log1p(degrees), 2)
    is_active = np.zeros(len(degrees), np.bool_)
    even, odd = slice(0, None, 2), slice(1, None, 2)
    for training, tested in ((even, odd), (odd, even)):
        gram = covariates[training].T @ covariates[training] + RIDGE * np.eye(covariates.shape[1])
        weights = np.linalg.solve(gram, targets[training] @ covariates[training])
        predictions = covariates[tested] @ weights
        is_active[tested] = predictions >= np.quantile(predictions, 1 - ACTIVE_SHARE)
    return is_active


def _estimate_excess(degrees: NDArray[np.uint32]) -> tuple[float, float]:
    """Return -ln(1 - share of zeros beyond those that the other counts imply), and its error."""
    zeros, ones, twos = (int(np.count_nonzero(degrees == degree)) for degree in range(3))
    # Poisson counts at any mixture of rates have at least this many zeros.
    expected_zeros = min(ones * ones / (2 * twos + 2), len(degrees))
    variance = zeros + expected_zeros**2 * (4 / (ones + 1) + 1 / (twos + 1))
    active_count = len(degrees) + 1 - zeros + expected_zeros
    return math.log((len(degrees) + 1) / active_count), math.sqrt(variance + 1) / active_count
