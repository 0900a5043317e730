"""What a spectral embedding, the link head and amounts add to a per-row test for phantoms.

python -m benchmarks.alternatives.row_likelihood --cache DIRECTORY CONSORTIUM ...

The last tenth of each bank's history is compared with phantoms that are made from it. Trees are
fitted to the other generators. A deflection is the mean score of a phantom minus that of a true
row, over the latter's standard deviation. A test needs rows in proportion to its inverse square.
"""

import argparse
import heapq
import json
from pathlib import Path

import numpy as np
import polars as pl
import torch
from scipy import sparse
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.utils.extmath import randomized_svd

from benchmarks.stream_detection.generators import Locations, load_feeds, parse_consortia
from fedspectra.graph.build import build_graph
from fedspectra.graph.transfers import Overlay
from fedspectra.learning import create_initial_parameters
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.links import train_link_head
from fedspectra.learning.model import instantiate_model
from fedspectra.protocol.model import ModelSpec

NOVELTY = ["is_known", "is_internal", "sender_degree", "receiver_degree"]
"""About what `new_pairs` and `dormant_pairs` use."""
FEATURE_SETS = {
    "novelty": NOVELTY,
    "with spectral": [*NOVELTY, "spectral"],
    "with link head": [*NOVELTY, "link"],
    "with amounts": [*NOVELTY, "sender_amount", "receiver_amount"],
    "with all": [*NOVELTY, "spectral", "link", "sender_amount", "receiver_amount"],
}
BANK_COUNT, ROW_COUNT, RANK = 3, 20_000, 32


def embed_links(graph, generator):
    """Return `[node, payer or payee, dimension]` from a link head that is trained on `graph`."""
    spec = ModelSpec(feature_names=graph.feature_names)
    head = instantiate_model(spec, create_initial_parameters(spec, 0)).link_head
    builder = InputBuilder(graph, spec, labels=graph.labels)
    train_link_head(head, builder, 500, generator)
    inputs = builder.build_link_inputs(np.arange(graph.node_count, dtype=np.uint32))
    return head(torch.from_numpy(inputs)).detach().numpy()


def describe_rows(feed):
    """Return the features of true rows and of two kinds of phantoms, with the column `kind`."""
    generator = np.random.default_rng(0)
    graph = build_graph(feed.accounts, feed.transfers.filter(step=0).drop("step"))
    split, node_count = graph.row_count * 9 // 10, graph.node_count
    past = graph.slice_transfers(0, split)
    rows = graph.read_transfers(generator.integers(split, graph.row_count, ROW_COUNT))
    counts = sparse.csr_array((np.ones(split), (past.src, past.dst)), (node_count, node_count))
    adjacency, degrees = (counts + counts.T).sign(), counts.sum(0) + counts.sum(1)
    scale = sparse.diags_array(1 / np.sqrt(adjacency.sum(0) + adjacency.sum(0).mean()))
    # The identity shifts the spectrum, so that the leading vectors are the smoothest ones.
    vectors = randomized_svd(
        scale @ adjacency @ scale + 0.5 * sparse.eye_array(node_count),
        RANK,
        n_iter=12,
        random_state=0,
    )[0]
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True) + 1e-12
    past_graph = graph.with_overlay(Overlay(np.arange(split, graph.row_count, dtype=np.uint32)))
    links, is_own = embed_links(past_graph, generator), graph.account_rows >= 0
    past_amounts, amounts = (np.log1p(np.abs(np.nan_to_num(each.amount))) for each in (past, rows))
    sender_means, receiver_means = (
        (np.bincount(nodes, past_amounts, node_count) + past_amounts.mean())
        / (np.bincount(nodes, minlength=node_count) + 1)
        for nodes in (past.src, past.dst)
    )
    rewired, directions = rows.dst.copy(), 2 * is_own[rows.src] + is_own[rows.dst]
    for direction in range(4):
        rewired[directions == direction] = generator.permutation(rewired[directions == direction])
    own, external = np.flatnonzero(is_own), np.flatnonzero(~is_own)
    uniform = [
        np.where(is_own[nodes], *(generator.choice(each, ROW_COUNT) for each in (own, external)))
        for nodes in (rows.src, rows.dst)
    ]
    pairs = {"true": (rows.src, rows.dst), "rewired": (rows.src, rewired), "uniform": uniform}
    return pl.concat(
        pl.DataFrame(
            {
                "kind": kind,
                "is_known": adjacency[src, dst],
                "is_internal": is_own[src] & is_own[dst],
                "sender_degree": degrees[src],
                "receiver_degree": degrees[dst],
                "spectral": (vectors[src] * vectors[dst]).sum(1),
                "link": (links[src, 0] * links[dst, 1]).sum(1) * (is_own[src] & is_own[dst]),
                "sender_amount": np.abs(amounts - sender_means[src]),
                "receiver_amount": np.abs(amounts - receiver_means[dst]),
            }
        )
        for kind, (src, dst) in pairs.items()
    )


def measure_deflections(training, test, names):
    """Return the deflections in `test`, by kind of phantom, for all rows and for internal ones."""
    trees = HistGradientBoostingClassifier(max_depth=4, random_state=0)
    trees.fit(training[names].to_numpy(), training["kind"] != "true")
    test = test.with_columns(score=trees.predict_proba(test[names].to_numpy())[:, 1])
    deflections = {}
    for scope, rows in (("all", test), ("internal", test.filter("is_internal"))):
        true_scores = rows.filter(kind="true")["score"]
        for kind in ("rewired", "uniform"):
            excess = rows.filter(kind=kind)["score"].mean() - true_scores.mean()
            deflections[f"{scope} {kind}"] = round(excess / true_scores.std(), 2)
    return deflections


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("consortia", nargs="+", type=parse_consortia)
    parser.add_argument("--cache", type=Path, required=True)
    parser.add_argument("--streams", type=Path)
    arguments = parser.parse_args()
    frames, locations = [], Locations(arguments.cache, arguments.streams, None)
    for consortium in (each for group in arguments.consortia for each in group):
        feeds = (each for each in load_feeds(consortium, locations)[1] if not each.incidents)
        # The typical banks of every generator have about this many rows.
        for feed in heapq.nsmallest(BANK_COUNT, feeds, lambda f: abs(len(f.transfers) - 400_000)):
            frames.append(describe_rows(feed).with_columns(generator=pl.lit(consortium.generator)))
    rows, results = pl.concat(frames), {}
    for (generator,), test in rows.group_by("generator", maintain_order=True):
        for name, names in FEATURE_SETS.items():
            key = f"{generator}, {name}"
            results[key] = measure_deflections(rows.remove(generator=generator), test, names)
            print(key, results[key], flush=True)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
