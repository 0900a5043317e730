"""The PyG pipeline for the same rounds: `python -m benchmarks.bank_scale.peer DATASET ...`.

It runs in its own environment, which has pyg-lib. Every stage uses the fastest tool that we found:
Polars joins for ids, pyg-lib's radix sort and neighbour sampler (without a DataLoader), and the
graph stays in memory between rounds. It does less than the client: its signature is the degree
Laplacian alone, and it stores nothing, has no link head and sends nothing.
"""

import argparse
import time
from pathlib import Path

import polars as pl
import pyg_lib
import torch
from torch_geometric.nn import SAGEConv
from torch_geometric.utils import index_sort

from benchmarks.bank_scale.appends import list_appends, publish_append
from benchmarks.bank_scale.processes import emit_event

_HIDDEN_SIZE = 32
_VALIDATION_SIZE = 1024
_RELATIONS = [("node", "pays", "node"), ("node", "paid_by", "node")]


class PeerGraph:
    def __init__(self) -> None:
        self.ids = pl.DataFrame(schema={"id": pl.Int64, "node": pl.UInt32})
        self.features = torch.empty(0, 32)
        self.labels = torch.empty(0, dtype=torch.int8)
        self.sums = torch.empty(2, 3, 0)
        """[direction, (count, log amount, time), node]"""
        self.endpoints = [torch.empty(0, dtype=torch.int32)] * 2

    def append_files(self, paths: dict[str, Path]) -> None:
        accounts = pl.read_parquet(paths["accounts"])
        self._add_nodes(accounts["account_id"])
        features = accounts.select("^feature_.*$").to_torch()
        self.features = torch.cat([self.features, features]) if len(self.features) else features
        self.labels = torch.cat([self.labels, accounts["label"].fill_null(-1).to_torch()])
        del accounts, features
        self.append_transfers(paths["transfers"])
        labels = pl.scan_parquet(paths["labels"])
        nodes = self._assign_nodes(labels.select(id="account_id"))
        self.labels[nodes] = labels.select("label").collect().to_series().to_torch()

    def append_transfers(self, path: Path) -> list[torch.Tensor]:
        """Add the transfers at `path`, and return their payers and their payees."""
        transfers, start = pl.scan_parquet(path), len(self.endpoints[0])
        endpoints = [self._assign_nodes(transfers.select(id=name)) for name in ("src", "dst")]
        external_count = len(self.ids) - len(self.features)
        self.features = torch.nn.functional.pad(self.features, (0, 0, 0, external_count))
        self.labels = torch.nn.functional.pad(self.labels, (0, external_count), value=-1)
        self.sums = torch.nn.functional.pad(self.sums, (0, len(self.ids) - self.sums.shape[2]))
        values = transfers.select(
            pl.col("amount").cast(pl.Float32).log1p() / 4,
            (pl.col("timestamp").dt.epoch("us") / (90 * 86_400e6) - 227.3).cast(pl.Float32),
        ).collect()
        for direction, nodes in enumerate(endpoints):
            for index, column in enumerate(values.iter_columns(), 1):
                self.sums[direction, index].index_add_(0, nodes, column.to_torch())
        del values

        self.endpoints = [torch.cat(pair) for pair in zip(self.endpoints, endpoints, strict=True)]
        del endpoints
        self._build_adjacency()
        return [nodes[start:] for nodes in self.endpoints]

    def compute_degree_laplacian(self) -> float:
        degrees = self.sums[:, 0].sum(0)
        energy = 0.0
        for sources, targets in zip(
            *(nodes.split(1 << 21) for nodes in self.endpoints), strict=True
        ):
            energy += float((degrees[sources] - degrees[targets]).square_().sum())
        return energy / float(degrees.square().sum())

    def sample_batch(self, seeds: torch.Tensor, fanouts: list[int]) -> tuple:
        targets, sources, nodes, _, node_counts, edge_counts = (
            pyg_lib.sampler.hetero_neighbor_sample(
                self.offsets,
                self.neighbors,
                {"node": seeds.to(self.neighbors[_RELATIONS[0]].dtype)},
                dict.fromkeys(_RELATIONS, fanouts),
                return_edge_id=False,
            )
        )
        nodes = nodes["node"]
        sums = self.sums.index_select(2, nodes)
        statistics = [sums[:, 0].log1p() / 2, *(sums[:, 1:] / sums[:, :1].clamp(min=1))]
        inputs = torch.cat([self.features.index_select(0, nodes), torch.cat(statistics).T], dim=1)
        edges = [torch.stack([sources[key], targets[key]]).long() for key in _RELATIONS]
        return inputs, edges, node_counts["node"], [edge_counts[key] for key in _RELATIONS]

    def find_nodes(self, ids: pl.LazyFrame) -> pl.DataFrame:
        joined = ids.join(self.ids.lazy(), on="id", how="left", maintain_order="left")
        return joined.collect(engine="streaming")

    def _assign_nodes(self, ids: pl.LazyFrame) -> torch.Tensor:
        joined = self.find_nodes(ids)
        nodes, is_new = (
            joined["node"].fill_null(0).cast(pl.Int32).to_torch(),
            joined["node"].is_null(),
        )
        if is_new.any():
            new_ids = joined.filter(is_new).select("id")
            added = self._add_nodes(new_ids["id"].unique())
            new_nodes = new_ids.join(added, on="id", maintain_order="left")["node"]
            nodes[is_new.arg_true().cast(pl.Int64).to_torch()] = new_nodes.cast(pl.Int32).to_torch()
        return nodes

    def _add_nodes(self, ids: pl.Series) -> pl.DataFrame:
        added = ids.to_frame("id").with_row_index("node", len(self.ids)).select("id", "node")
        self.ids = pl.concat([self.ids, added])
        return added

    def _build_adjacency(self) -> None:
        self.offsets, self.neighbors = {}, {}
        for direction, relation in enumerate(_RELATIONS):
            nodes, order = index_sort(self.endpoints[direction], max_value=len(self.ids))
            offsets = torch._convert_indices_from_coo_to_csr(nodes, len(self.ids))
            self.offsets[relation] = offsets
            self.neighbors[relation] = self.endpoints[1 - direction].take(order).long()
            self.sums[direction, 0] = offsets.diff()
            del nodes, order


class PeerModel(torch.nn.Module):
    """Two-hop GraphSAGE with separate incoming and outgoing aggregation."""

    def __init__(self, hop_count: int) -> None:
        super().__init__()
        self.layers = torch.nn.ModuleList(
            torch.nn.ModuleList(
                SAGEConv(size, _HIDDEN_SIZE, root_weight=index == 0) for index in range(2)
            )
            for size in [38] + [_HIDDEN_SIZE] * (hop_count - 1)
        )
        self.classifier = torch.nn.Linear(_HIDDEN_SIZE, 2)

    def forward(self, states, edges, node_counts, edge_counts) -> torch.Tensor:
        for index, convolutions in enumerate(self.layers):
            # Each layer computes only the nodes that the next one reads.
            hop_count = len(self.layers) - index
            targets = states[: sum(node_counts[:hop_count])]
            states = sum(
                convolution((states, targets), edge_index[:, : sum(counts[:hop_count])])
                for convolution, edge_index, counts in zip(
                    convolutions, edges, edge_counts, strict=True
                )
            ).relu()
        return self.classifier(states)


def train_round(graph: PeerGraph, model: PeerModel, optimizer, arguments) -> None:
    class_nodes = [(graph.labels == label).nonzero().view(-1) for label in (0, 1)]

    def compute_loss(size: int) -> torch.Tensor:
        draws = [nodes[torch.randint(len(nodes), (size // 2,))] for nodes in class_nodes]
        seeds = torch.cat(draws).unique()
        logits = model(*graph.sample_batch(seeds, arguments.fanouts))
        return torch.nn.functional.cross_entropy(logits, graph.labels[seeds].long())

    with torch.no_grad():
        compute_loss(_VALIDATION_SIZE)
    for _ in range(arguments.local_steps):
        optimizer.zero_grad()
        compute_loss(arguments.batch_size).backward()
        optimizer.step()


def main() -> None:
    emit_event("imported")
    parser = argparse.ArgumentParser()
    parser.add_argument("directory", type=Path)
    for name in ("round_count", "local_steps", "batch_size"):
        parser.add_argument(name, type=int)
    parser.add_argument("fanouts", type=int, nargs="+")
    arguments = parser.parse_args()
    directory = arguments.directory
    torch.manual_seed(0)
    graph, model = PeerGraph(), PeerModel(len(arguments.fanouts))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.003)
    appends = list_appends(directory)
    for round_index in range(arguments.round_count):
        started_at = time.monotonic()
        if round_index == 0 or appends:
            tables = {name: directory / name for name in ("accounts", "transfers", "labels")}
            graph.append_files(publish_append(appends.pop(0)) if round_index else tables)
            degree_laplacian = graph.compute_degree_laplacian()
        train_round(graph, model, optimizer, arguments)
        emit_event("round", seconds=time.monotonic() - started_at)

    ids = pl.scan_parquet(directory / "test.parquet").select(id="account_id")
    nodes = graph.find_nodes(ids)["node"].cast(pl.Int64).to_torch()
    with torch.no_grad():
        logits = [
            model(*graph.sample_batch(seeds, arguments.fanouts)) for seeds in nodes.split(4096)
        ]
    scores = torch.cat(logits).softmax(1)[:, 1].numpy()
    pl.DataFrame({"score": scores}).write_parquet(directory / "scores.parquet")
    emit_event("graph", transfer_count=len(graph.endpoints[0]), degree_laplacian=degree_laplacian)


if __name__ == "__main__":
    main()
