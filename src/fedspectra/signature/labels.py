"""Whether a bank's labels belong to their accounts.

A small classifier is fitted to the bank's own labels, without the global model. So it separates a
fraud pattern that no other bank has seen, and it cannot separate shuffled labels.
"""

import math

import numpy as np

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.graph.transfers import Direction
from fedspectra.graph.version import Graph
from fedspectra.protocol.signature import IMPLIED_LABEL_ODDS, Signature
from fedspectra.signature.endpoints import FANOUT, NO_ROW, describe_endpoints
from fedspectra.signature.partners import sample_partners
from fedspectra.signature.sampling import choose_nodes

CLASS_SAMPLE_SIZE = 1024
MIN_CLASS_SIZE = 16
MAX_PROBED_SHARE = 0.01
"""A scan of the keys finds the sample of a large class sooner than a list of its members does."""
MAX_LOG_ODDS = 3
"""Every fraud rate below 8% is reported alike."""
MIN_FRAUD_LIST_LOG_ODDS = 1.5
"""From this ratio of labels 1 to labels 0, the detector could take the labels for inverted."""
FOLD_COUNT = 4
DIRECTIONS: tuple[Direction, ...] = ("outgoing", "incoming")


def measure_labels(graph: Graph) -> Signature:
    """Return the statistics of class 0 against the other classes; none if either is too small.

    A bank whose labels are nearly all of the other classes reports only `label_odds`.
    As in training, empty labels count as class 0 at a bank whose only label is 1, or that lists
    its fraud and a few cleared accounts.
    """
    labels = graph.labels
    is_positive, is_negative = labels > 0, labels == 0
    is_binary = labels.max(initial=0) == 1
    has_cleared_fraud = is_binary and _has_cleared_fraud(is_positive, is_negative)
    if has_cleared_fraud or (is_binary and not is_negative.any()):
        is_negative = ~is_positive
    counts = np.count_nonzero(is_positive), np.count_nonzero(is_negative)
    if min(counts) < MIN_CLASS_SIZE:
        is_one_sided = counts[0] >= max(MIN_CLASS_SIZE, math.exp(MAX_LOG_ODDS) * counts[1])
        return {"label_odds": MAX_LOG_ODDS} if is_one_sided else {}
    separation, sample_size = _compare_classes(graph, is_positive, is_negative)
    if is_binary and len(labels) - sum(counts) > counts[1]:
        # Cleared alerts resemble fraud, so the labels are unrelated only if the rest does too.
        implied = _compare_classes(graph, is_positive, ~is_positive)
        separation, sample_size = max((separation, sample_size), implied)
    log_odds = max(min(round(math.log(counts[0] / counts[1])), MAX_LOG_ODDS), -MAX_LOG_ODDS)
    return {
        "label_separation": separation,
        "label_odds": IMPLIED_LABEL_ODDS if has_cleared_fraud else log_odds,
        "sampled_labels": 2 ** int(math.log2(sample_size)),
    }


def _compare_classes(
    graph: Graph, is_positive: BoolArray, is_negative: BoolArray
) -> tuple[float, int]:
    """Return the separation of the two sets of accounts, and the size of the smaller sample."""
    positives, negatives = (_sample_rows(graph, mask) for mask in (is_positive, is_negative))
    rows = np.append(positives, negatives)
    is_rare = min(is_negative, is_positive, key=np.count_nonzero)
    covariates = _describe_accounts(graph, rows, is_rare)
    return _measure_separation(covariates, is_rare[rows]), min(len(positives), len(negatives))


def _has_cleared_fraud(is_positive: BoolArray, is_negative: BoolArray) -> bool:
    """Return whether labels 0 exist but are few among the labels, and more are empty than 1."""
    positive_count, negative_count = np.count_nonzero(is_positive), np.count_nonzero(is_negative)
    empty_count = len(is_positive) - positive_count - negative_count
    min_positive_count = math.exp(MIN_FRAUD_LIST_LOG_ODDS) * negative_count
    return bool(0 < min_positive_count <= positive_count < empty_count)


def _sample_rows(graph: Graph, is_member: BoolArray) -> Int64Array:
    """Return the account rows of the `CLASS_SAMPLE_SIZE` members with the lowest keys."""
    share = 2 * CLASS_SAMPLE_SIZE / int(np.count_nonzero(is_member))
    if share < MAX_PROBED_SHARE:
        rows = graph.account_rows[choose_nodes(graph, share)].astype(np.intp)
        rows = rows[(rows >= 0) & is_member[rows]]
    else:
        rows = np.flatnonzero(is_member)
    return rows[np.argsort(graph.node_keys[graph.account_nodes[rows]])[:CLASS_SAMPLE_SIZE]]


def _describe_accounts(graph: Graph, rows: Int64Array, is_rare: BoolArray) -> Float64Array:
    """Return one row of standardized covariates for each of the account `rows`.

    `is_rare` marks the accounts of the smaller class, whose share among the partners is one.
    """
    nodes, columns = graph.account_nodes[rows], []
    for direction in DIRECTIONS:
        columns.append(describe_endpoints(graph, nodes, np.full_like(nodes, NO_ROW), direction))
        found = sample_partners(graph, nodes, direction, 4 * FANOUT)
        src, dst = found.transfers.src, found.transfers.dst
        partner_rows = graph.account_rows[dst if direction == "outgoing" else src]
        is_counted = (partner_rows >= 0) & is_rare[partner_rows] & (src != dst)
        counts = np.diff(np.append(0, is_counted.cumsum())[found.offsets])
        columns.append(np.sqrt(counts / (np.diff(found.offsets) + 1)))
    covariates = np.column_stack(columns)
    return np.asarray((covariates - covariates.mean(axis=0)) / (covariates.std(axis=0) + 1e-6))


def _measure_separation(covariates: Float64Array, is_rare: BoolArray) -> float:
    """Return 2 AUROC - 1 of a cross-validated ridge regression: 0 by chance, 1 at best."""
    folds = np.arange(len(is_rare)) % FOLD_COUNT
    penalty = len(is_rare) * np.eye(covariates.shape[1])
    separations = []
    for fold in range(FOLD_COUNT):
        training, targets = covariates[folds != fold], is_rare[folds != fold]
        weights = np.linalg.solve(
            training.T @ training + penalty, (targets - targets.mean()) @ training
        )
        scores, is_tested_rare = covariates[folds == fold] @ weights, is_rare[folds == fold]
        separations.append(np.sign(scores[is_tested_rare, None] - scores[~is_tested_rare]).mean())
    return float(np.mean(separations))
