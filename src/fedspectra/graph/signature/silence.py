"""Accounts that send or receive nothing, which is the trace of a dropped partition."""

import math

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.ids import recover_codes
from fedspectra.graph.signature.features import Signals, read_features
from fedspectra.graph.signature.grouping import Keys, Mask
from fedspectra.graph.signature.sampling import choose_accounts
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import ERROR_SUFFIX, MIN_ACCOUNT_COUNT, Signature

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
    signals, indices = read_features(graph, graph.account_rows[nodes])
    scores = {"silent_ids": measure_silent_ids(graph.node_keys[nodes], sent > 0, received > 0)}
    for name, degrees, reverse_degrees in (
        ("silent_sender_excess", sent, received),
        ("silent_receiver_excess", received, sent),
    ):
        # Dormant accounts are silent in both directions.
        used = np.flatnonzero(reverse_degrees)
        if len(used) * ACTIVE_SHARE >= MIN_ACCOUNT_COUNT:
            is_active = _predict_active(
                degrees[used], reverse_degrees[used], signals[indices[used]]
            )
            scores[name], scores[name + ERROR_SUFFIX] = _estimate_excess(degrees[used[is_active]])
    return scores


def measure_silent_ids(keys: Keys, *activities: Mask) -> float:
    """Return -ln(1 - share of `keys` in id ranges or residue classes that are wholly inactive).

    The result is the largest lower confidence bound over the partitionings and `activities`.
    """
    codes = recover_codes(keys)
    ranks = np.argsort(np.argsort(codes))
    partitionings = [codes % modulus for modulus in MODULI]
    partitionings += [ranks * count // max(len(keys), 1) for count in RANGE_COUNTS]
    largest = 0.0
    for is_active in (each for each in activities if np.count_nonzero(each) >= MIN_ACCOUNT_COUNT):
        for classes in partitionings:
            sizes = np.bincount(classes)
            chances = (1 - is_active.mean()) ** sizes
            excess = sizes @ ((np.bincount(classes, is_active) == 0) - chances)
            deviation = math.sqrt(np.square(sizes) @ (chances * (1 - chances)))
            excess -= CHANCE_DEVIATIONS * deviation
            excess -= sizes.max() * min(chances.sum() / NEGLIGIBLE_CHANCE, 1)
            largest = max(largest, excess / len(keys))
    return -math.log1p(-min(largest, 0.99))


def _predict_active(
    degrees: NDArray[np.uint32], reverse_degrees: NDArray[np.uint32], signals: Signals
) -> Mask:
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
