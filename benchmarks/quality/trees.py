"""The quality reference: boosted trees on two-hop aggregates, trained on all banks' pooled rows.

The aggregates use all of a bank's transfers, and share no code with the product's inputs.
"""

from collections.abc import Sequence
from typing import Literal

import numpy as np
import polars as pl
import scipy.sparse
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.metrics import average_precision_score

from fedspectra.graph.version import Graph

TreeInputs = Literal["features", "aggregates", "aggregates_and_labels"]

_GRID = [
    {"max_leaf_nodes": 8, "min_samples_leaf": 20, "l2_regularization": 5.0},
    {"max_leaf_nodes": 31, "min_samples_leaf": 40, "l2_regularization": 20.0},
]


def predict_with_trees(graphs: Sequence[Graph], inputs: TreeInputs, seed: int) -> list[np.ndarray]:
    """Return each bank's fraud scores, from trees that are fitted to the labels of `graphs`."""
    tables = [compute_tree_inputs(graph, inputs) for graph in graphs]
    labels = np.concatenate([graph.labels for graph in graphs])
    classifier = fit_trees(np.concatenate(tables), labels, seed)
    return [classifier.predict_proba(table)[:, 1] for table in tables]


def fit_trees(rows: np.ndarray, labels: np.ndarray, seed: int) -> HistGradientBoostingClassifier:
    """Return a classifier of the `rows` whose `labels` are not -1.

    The tree size and count are chosen on a fifth of the labels; the final fit uses all of them.
    """
    rows, labels = rows[labels >= 0], labels[labels >= 0]
    is_validation = np.random.default_rng(seed).random(len(labels)) < 0.2

    def create_classifier(**settings: object) -> HistGradientBoostingClassifier:
        return HistGradientBoostingClassifier(
            learning_rate=0.05, max_features=0.3, random_state=seed, **settings
        )

    candidates = []
    for settings in _GRID:
        classifier = create_classifier(
            max_iter=1000, early_stopping=True, n_iter_no_change=30, **settings
        ).fit(
            rows[~is_validation],
            labels[~is_validation],
            X_val=rows[is_validation],
            y_val=labels[is_validation],
        )
        scores = classifier.predict_proba(rows[is_validation])[:, 1]
        precision = average_precision_score(labels[is_validation], scores)
        candidates.append((precision, {**settings, "max_iter": classifier.n_iter_}))
    settings = max(candidates, key=lambda candidate: candidate[0])[1]
    return create_classifier(early_stopping=False, **settings).fit(rows, labels)


def compute_tree_inputs(graph: Graph, inputs: TreeInputs) -> np.ndarray:
    """Return one row per account, from what its bank can see."""
    if inputs == "features":
        return np.asarray(graph.features)
    transfers = _read_transfers(graph)
    features = np.full((graph.node_count, len(graph.feature_names)), np.nan, np.float32)
    features[graph.account_nodes] = graph.features
    statistics = [_summarize_transfers(transfers, graph.node_count, end) for end in ("src", "dst")]
    own = np.hstack([features, *statistics, graph.account_rows[:, None] < 0], dtype=np.float32)

    pairs = transfers.select("src", "dst").unique().filter(pl.col("src") != pl.col("dst"))
    payees = scipy.sparse.csr_array(
        (np.ones(len(pairs), np.float32), (pairs["src"], pairs["dst"])), (graph.node_count,) * 2
    )
    adjacencies = [payees, payees.T.tocsr()]
    means = [_average_rows(adjacency, own) for adjacency in adjacencies]
    maxima = [_maximize_rows(adjacency, own) for adjacency in adjacencies]
    two_hop = [_average_rows(adjacency, mean) for adjacency in adjacencies for mean in means]
    columns = [own, *means, *maxima, *two_hop]
    if inputs == "aggregates_and_labels":
        columns += _count_nearby_labels(graph, adjacencies)
    return np.hstack([column[graph.account_nodes] for column in columns], dtype=np.float32)


def _read_transfers(graph: Graph) -> pl.DataFrame:
    return pl.concat(
        pl.DataFrame({"src": chunk.src, "dst": chunk.dst}).with_columns(
            amount=0.0 if chunk.amount is None else pl.Series(chunk.amount).abs().log1p(),
            time=0.0 if chunk.timestamp is None else chunk.timestamp,
        )
        for chunk in graph.iter_transfers()
    ).fill_nan(None)


def _summarize_transfers(transfers: pl.DataFrame, node_count: int, end: str) -> np.ndarray:
    partner = pl.col("dst" if end == "src" else "src")
    amount, time = pl.col("amount"), pl.col("time")
    summary = transfers.group_by(end).agg(
        count=pl.len().log1p(),
        partner_count=partner.n_unique().log1p(),
        partner_share=partner.n_unique() / pl.len(),
        amount_total=amount.exp().sum().log1p(),
        amount_mean=amount.mean(),
        amount_deviation=amount.std(),
        amount_min=amount.min(),
        amount_max=amount.max(),
        time_deviation=time.std(),
        time_span=time.max() - time.min(),
        median_gap=time.sort().diff().median().log1p(),
    )
    statistics = np.full((node_count, summary.width - 1), np.nan, np.float32)
    statistics[:, :2] = 0
    statistics[summary[end]] = summary.drop(end).cast(pl.Float32).to_numpy()
    return statistics


def _average_rows(adjacency: scipy.sparse.csr_array, values: np.ndarray) -> np.ndarray:
    counts = adjacency @ np.isfinite(values).astype(np.float32)
    return (adjacency @ np.nan_to_num(values)) / np.where(counts > 0, counts, np.nan)


def _maximize_rows(adjacency: scipy.sparse.csr_array, values: np.ndarray) -> np.ndarray:
    maxima = np.full_like(values, np.nan)
    has_partners = np.diff(adjacency.indptr) > 0
    starts = adjacency.indptr[:-1][has_partners]
    maxima[has_partners] = np.fmax.reduceat(values[adjacency.indices], starts)
    return maxima


def _count_nearby_labels(graph: Graph, adjacencies: list) -> list[np.ndarray]:
    """Return label counts and fraud shares at one and two hops, without the own label."""
    labels = np.zeros((graph.node_count, 2), np.float32)
    labels[graph.account_nodes] = graph.labels[:, None] == np.arange(2)
    counts = [adjacency @ labels for adjacency in adjacencies]
    for first in adjacencies:
        for second in adjacencies:
            # Hubs are discounted, as in the resource allocation index.
            weighted = first @ scipy.sparse.diags_array(1 / np.maximum(second.sum(axis=1), 1))
            own_weights = weighted.multiply(second.T).sum(axis=1)[:, None]
            exact = weighted @ (second @ labels) - own_weights * labels
            counts.append(exact.round(4))  # Rounding error would reveal the own label.
    return [*counts, *(count[:, 1:] / (count.sum(axis=1, keepdims=True) + 0.1) for count in counts)]
