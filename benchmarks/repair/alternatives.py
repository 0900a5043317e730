"""The designs that repair was compared with. journal/repair.md discusses the results."""

from collections.abc import Callable, Iterator
from dataclasses import replace
from unittest import mock

import numpy as np
import polars as pl
import torch

from benchmarks.repair.trials import GlobalModel, Source, Trial, train_model
from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay, Transfers
from fedspectra.graph.version import Graph
from fedspectra.learning import LinkScorer
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.model import LINK_EMBEDDING_SIZE, instantiate_model
from fedspectra.learning.repair import guard, procedure, row_inputs
from fedspectra.learning.repair.phantoms import PhantomScorer, select_phantoms
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.protocol.model import TrainingSpec

_FEDSDR_PRUNED_SHARE = 0.3
_SOFT_DRAW_COUNT = 8
_BLOCK_SIZE = 2048

Scores = Iterator[tuple[str, np.ndarray]]


def compare_alternatives(source: Source, seed: int) -> list[dict]:
    """Return one record per bank, case and design."""
    model = train_model(source, seed)
    noiseless_model = train_model(source, seed, TrainingSpec(phantom_rate=0))
    sliding, last = source.windows[0], source.windows[min(1, len(source.windows) - 1)]
    cases: list[tuple[str, str, str, Callable[..., Scores]]] = [
        ("uniform_phantom", "none", sliding, _score_pruning_designs),
        ("wrong_join", "none", sliding, _score_pruning_designs),
        ("healthy", "none", sliding, _score_guard_designs),
        ("wrong_join", sliding, sliding, _score_guard_designs),
        ("random_drop", sliding, sliding, _score_restoring_designs),
        ("random_drop", last, last, _score_restoring_designs),
        ("random_drop", f"{last}, new fraud", last, _score_restoring_designs),
        ("uniform_phantom", f"{last}, new fraud", last, _score_restoring_designs),
        ("healthy", f"{last}, new fraud", last, _score_restoring_designs),
    ]
    records = []
    for fault, history, window, score_designs in dict.fromkeys(cases):
        for trial in source.create_trials(window, "wrong_join" if fault == "healthy" else fault):
            trial = _hide_earlier_fraud(trial) if "new fraud" in history else trial
            trusted, clean, snapshot = trial.build_graphs()
            snapshot = clean if fault == "healthy" else snapshot
            scores = list(
                score_designs(trial, model, snapshot, None if history == "none" else trusted)
            )
            if score_designs is _score_pruning_designs:
                scores += [
                    ("trained without noise: clean", noiseless_model.predict_fraud(clean)),
                    ("trained without noise: no repair", noiseless_model.predict_fraud(snapshot)),
                ]
            common = {
                "case": fault,
                "history": history,
                "seed": seed,
                "clean": trial.compute_auprc(model.predict_fraud(clean)),
                "before": trial.compute_auprc(model.predict_fraud(snapshot)),
            }
            records += [
                common | {"design": design, "after": trial.compute_auprc(design_scores)}
                for design, design_scores in scores
            ]
    return records


def _hide_earlier_fraud(trial: Trial) -> Trial:
    """Let every unlabelled fraud account start in the current window, where no guard sees it."""
    accounts = trial.current.accounts
    ids = accounts["account_id"].filter(
        accounts["label"].is_null().to_numpy() & (trial.true_labels == 1)
    )
    has_fraud = pl.col("src").is_in(ids.implode()) | pl.col("dst").is_in(ids.implode())
    rows = trial.earlier.clean_transfers.filter(~has_fraud | (pl.len().over("src", "dst") > 1))
    return replace(trial, earlier=replace(trial.earlier, clean_transfers=rows))


def _score_product(trial: Trial, model: GlobalModel, snapshot: Graph, trusted) -> np.ndarray:
    repaired, _ = model.repair_snapshot(snapshot, trusted, trial.create_diagnosis(), None)
    return model.predict_fraud(repaired)


def _score_guard_designs(trial: Trial, model: GlobalModel, snapshot: Graph, trusted) -> Scores:
    yield "product", _score_product(trial, model, snapshot, trusted)
    with mock.patch.object(procedure, "compute_z_score", return_value=np.inf):
        yield "no guard", _score_product(trial, model, snapshot, trusted)
    with mock.patch.object(guard, "_TARGET_CLASS_SIZE", 0):
        yield "guard on held-out labels only", _score_product(trial, model, snapshot, trusted)
    yield "FedSDR", model.predict_fraud(apply_fedsdr_rule(snapshot, model))


def _score_pruning_designs(trial: Trial, model: GlobalModel, snapshot: Graph, _trusted) -> Scores:
    def prune_rows(rows: np.ndarray) -> np.ndarray:
        return model.predict_fraud(snapshot.with_overlay(Overlay(rows.astype(np.uint32))))

    transfers = next(snapshot.iter_transfers())
    count = int(trial.current.is_spurious.sum())
    analysis = RowAnalysis(snapshot, None)
    is_one_off = analysis.find_one_offs()
    one_offs = np.flatnonzero(is_one_off)
    embeddings = _embed_nodes(snapshot, model)
    cosines = np.einsum("ij,ij->i", embeddings[transfers.src], embeddings[transfers.dst])
    scorer = LinkScorer(snapshot, model.parameters, model.spec)
    payers, payees = (
        scorer.embed_nodes(transfers.src)[:, 0],
        scorer.embed_nodes(transfers.dst)[:, 1],
    )
    links = np.einsum("ij,ij->i", payers, payees)
    yield from _score_guard_designs(trial, model, snapshot, None)
    yield "classifier embeddings alone", prune_rows(np.argsort(cosines)[:count])
    yield "link head alone", prune_rows(np.argsort(links)[:count])
    yield "link head, one-off rows", prune_rows(one_offs[np.argsort(links[one_offs])[:count]])

    arguments = (count, model.parameters, model.spec)
    probabilities, _ = PhantomScorer(analysis, is_one_off, *arguments).score_rows(one_offs)
    yield "density ratio, hard", prune_rows(one_offs[probabilities > 0.5])
    # The model reads sampled rows, so an edge weight is a row's probability of being sampled.
    draws = np.random.default_rng(0).random((_SOFT_DRAW_COUNT, len(one_offs)))
    logarithms = [np.log(prune_rows(one_offs[draw < probabilities]) + 1e-30) for draw in draws]
    yield "density ratio, soft weights", np.mean(logarithms, axis=0)
    yield "density ratio, fraud-like rows spared", prune_rows(select_phantoms(analysis, *arguments))
    for name, get_values in {
        "without amount": lambda rows: np.ones(len(rows), np.float32),
        "time in place of amount": lambda rows: _measure_hours(snapshot, rows),
    }.items():
        with mock.patch.object(row_inputs, "_get_amounts", get_values):
            yield f"  the same, {name}", prune_rows(select_phantoms(analysis, *arguments))
    with mock.patch.object(
        LinkScorer, "embed_nodes", lambda _, nodes: np.zeros((len(nodes), 2, LINK_EMBEDDING_SIZE))
    ):
        yield "  the same, without link head", prune_rows(select_phantoms(analysis, *arguments))
    yield "oracle pruning", prune_rows(np.flatnonzero(trial.current.is_spurious))


def _measure_hours(snapshot: Graph, transfers: Transfers) -> np.ndarray:
    """Return a value whose logarithm is linear in each row's time of day."""
    timestamps = snapshot.read_transfers(transfers.row, ("timestamp",)).timestamp
    timestamps = np.zeros(len(transfers)) if timestamps is None else timestamps
    return np.exp2(timestamps % 86_400 / 21_600).astype(np.float32)


def _score_restoring_designs(trial: Trial, model: GlobalModel, snapshot: Graph, trusted) -> Scores:
    yield "product", _score_product(trial, model, snapshot, trusted)
    with mock.patch.dict(procedure.REQUIRED_Z_SCORES, imputed=np.inf):
        yield "without imputation", _score_product(trial, model, snapshot, trusted)
    with mock.patch.object(procedure, "MIN_PERSISTENCE", -np.inf):
        yield "without persistence test", _score_product(trial, model, snapshot, trusted)
    earlier = build_graph(trial.current.accounts, trial.earlier.clean_transfers)
    yield "roll back to the trusted snapshot", model.predict_fraud(earlier)
    missing_count = trial.current.clean_transfers.height - snapshot.transfer_count
    if missing_count > 0:
        scorer = LinkScorer(snapshot, model.parameters, model.spec)
        payers, payees = scorer.embed_nodes(snapshot.account_nodes).transpose(1, 0, 2)
        added = _connect_nearest_accounts(snapshot, payers, payees, missing_count)
        reconnected = snapshot.with_overlay(Overlay(np.empty(0, np.uint32), added))
        yield "nearest neighbours by link head", model.predict_fraud(reconnected)
        yield "FedSDR", model.predict_fraud(apply_fedsdr_rule(snapshot, model))


def apply_fedsdr_rule(snapshot: Graph, model: GlobalModel) -> Graph:
    """Replace the least similar 30% of the rows with the most similar unconnected pairs."""
    transfers = next(snapshot.iter_transfers())
    embeddings = _embed_nodes(snapshot, model)
    cosines = np.einsum("ij,ij->i", embeddings[transfers.src], embeddings[transfers.dst])
    pruned = np.argsort(cosines)[: int(_FEDSDR_PRUNED_SHARE * len(transfers))].astype(np.uint32)
    accounts = embeddings[snapshot.account_nodes]
    added = _connect_nearest_accounts(snapshot, accounts, accounts, len(pruned))
    return snapshot.with_overlay(Overlay(pruned, added))


@torch.inference_mode()
def _embed_nodes(graph: Graph, model: GlobalModel) -> np.ndarray:
    """Return the classifier's hidden states, with unit length."""
    builder = InputBuilder(graph, model.spec)
    nodes = np.arange(graph.node_count, dtype=np.uint32)
    inputs, _ = builder.build_node_inputs(nodes)
    states = instantiate_model(model.spec, model.parameters).network.encode(
        torch.from_numpy(inputs)
    )
    return torch.nn.functional.normalize(states).numpy()


def _connect_nearest_accounts(
    graph: Graph, payers: np.ndarray, payees: np.ndarray, count: int
) -> Transfers:
    """Return the `count` most similar unconnected pairs, with typical amounts and times.

    The cost is quadratic in the number of accounts.
    """
    transfers = next(graph.iter_transfers())
    src, dst = graph.account_rows[transfers.src], graph.account_rows[transfers.dst]
    similarities, pairs = [], []
    for start in range(0, len(payers), _BLOCK_SIZE):
        block = torch.from_numpy(payers[start : start + _BLOCK_SIZE] @ payees.T)
        is_inside = (src >= start) & (src < start + len(block)) & (dst >= 0)
        block[src[is_inside] - start, dst[is_inside]] = -np.inf
        block.diagonal(start).fill_(-np.inf)
        values, indices = block.flatten().topk(min(count, block.numel()), sorted=False)
        similarities.append(values.numpy())
        pairs.append(indices.numpy() + start * len(payees))
    chosen = np.concatenate(pairs)[np.argsort(-np.concatenate(similarities))[:count]]
    templates = transfers.select_rows(
        np.random.default_rng(0).integers(len(transfers), size=len(chosen))
    )
    src, dst = (graph.account_nodes[rows] for rows in np.divmod(chosen, len(payees)))
    return replace(templates, src=src, dst=dst)
