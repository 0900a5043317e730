"""PyG's side of the comparison: `python -m benchmarks.live_scores.peer DATASET PART...`.

It appends each part to its graph in memory, and scores the part's accounts with pyg-lib's sampler,
one batch per thread. It neither watches the directory, nor stores the graph, nor expires rows.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars as pl
import torch

from benchmarks.bank_scale.peer import PeerGraph, PeerModel
from benchmarks.bank_scale.processes import emit_event

_BATCH_SIZES = {(32, 4): 512, (32, 32): 256}


def score_nodes(
    graph: PeerGraph, model: PeerModel, nodes: torch.Tensor, fanouts: tuple[int, int]
) -> torch.Tensor:
    @torch.inference_mode()
    def score_batch(seeds: torch.Tensor) -> torch.Tensor:
        return model(*graph.sample_batch(seeds, list(fanouts))).softmax(1)[:, 1]

    thread_count = torch.get_num_threads()
    torch.set_num_threads(1)
    with ThreadPoolExecutor(thread_count) as pool:
        scores = torch.cat(list(pool.map(score_batch, nodes.split(_BATCH_SIZES[fanouts]))))
    torch.set_num_threads(thread_count)
    return scores


def main() -> None:
    directory, *paths = map(Path, sys.argv[1:])
    graph, model = PeerGraph(), PeerModel(hop_count=2).eval()
    graph.append_files({name: directory / name for name in ("accounts", "transfers", "labels")})
    account_count = pl.scan_parquet(directory / "accounts").select(pl.len()).collect().item()
    for path in paths:
        started_at = time.monotonic()
        nodes = torch.cat(graph.append_transfers(path)).unique().long()
        nodes = nodes[nodes < account_count]
        append_seconds = time.monotonic() - started_at
        for fanouts in _BATCH_SIZES:
            started_at = time.monotonic()
            scores = score_nodes(graph, model, nodes, fanouts).numpy()
            frame = pl.DataFrame({"account_id": graph.ids["id"][nodes.numpy()], "score": scores})
            frame.write_parquet(directory / "peer-scores.parquet")
            seconds = append_seconds + time.monotonic() - started_at
            emit_event("fanouts_{}_{}".format(*fanouts), seconds=seconds, account_count=len(nodes))


if __name__ == "__main__":
    main()
