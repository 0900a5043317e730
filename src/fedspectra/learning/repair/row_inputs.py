"""The inputs from which a row is judged: its link similarity, its amount and its endpoints."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel
from fedspectra.graph.gather import gather_values
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.survey import Status, Survey
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

Floats = NDArray[np.float32]

_CHUNK_SIZE = 1 << 13


class RowInputBuilder:
    """Holds per-node totals and embeddings. `build_inputs` may run in several threads."""

    def __init__(self, survey: Survey, parameters: Tensors, model: ModelSpec) -> None:
        snapshot = self._snapshot = survey.snapshot
        self._mean_amount = 0.0
        self._mean_amount = float(self._encode_amounts(survey.sample.transfers).mean())
        # [direction, node, (rows, one-off rows, sum of amounts, sum of one-off amounts)]
        self._totals = np.zeros((2, snapshot.node_count, 4), np.float32)
        for chunk in snapshot.iter_transfers(columns=("amount",)):
            statuses = survey.statuses[chunk.row[0] :][: len(chunk)]
            columns = (chunk.src, chunk.dst), self._encode_amounts(chunk), statuses
            run_in_parallel(_add_totals, 2, *columns, self._totals, chunk_size=1)

        scorer = LinkScorer(snapshot, parameters, model)
        # The last row stays zero: it is read for external nodes, which the link head cannot judge.
        self._embeddings = np.zeros((2, snapshot.account_count + 1, LINK_EMBEDDING_SIZE), "f2")

        def embed_chunk(start: int, stop: int) -> None:
            embeddings = scorer.embed_nodes(snapshot.account_nodes[start:stop])
            self._embeddings[:, start:stop] = embeddings.transpose(1, 0, 2)

        run_in_parallel(embed_chunk, snapshot.account_count, chunk_size=_CHUNK_SIZE)

    def build_inputs(self, transfers: Transfers, is_in_graph: bool = False) -> Floats:
        """Return [row, input]. One-off rows of the graph are left out of their own inputs."""
        amounts = self._encode_amounts(transfers)
        own_totals = np.stack([np.ones_like(amounts)] * 2 + [amounts] * 2, 1) * is_in_graph
        columns, embeddings = [amounts], []
        for side, nodes in enumerate((transfers.src, transfers.dst)):
            rows = self._snapshot.account_rows[nodes]
            embeddings.append(self._embeddings[side][rows].astype(np.float32))
            totals = gather_values(self._totals[side], nodes) - own_totals
            reverse_totals = gather_values(self._totals[1 - side], nodes)
            means = totals[:, 2:] / (totals[:, :2] + 1)
            columns += [rows < 0, *means.T, np.abs(amounts - means[:, 0])]
            for counts in (totals, reverse_totals):
                columns += [np.log1p(counts[:, 1]), np.log1p(counts[:, 0] - counts[:, 1])]
        columns.append(np.einsum("ij,ij->i", *embeddings))
        return np.stack(columns, axis=1, dtype=np.float32)

    def _encode_amounts(self, transfers: Transfers) -> Floats:
        if transfers.amount is None:
            return np.zeros(len(transfers), np.float32)
        amounts = np.log(np.abs(transfers.amount) + np.float32(0.01)) - np.float32(
            self._mean_amount
        )
        return np.nan_to_num(amounts, copy=False)


@compile_kernel
def _add_totals(
    side: int,
    _stop: int,
    endpoints: tuple[NDArray[np.uint32], NDArray[np.uint32]],
    amounts: Floats,
    statuses: NDArray[np.uint8],
    totals: Floats,
) -> None:
    nodes, output = endpoints[side], totals[side]
    for index, node in enumerate(nodes):
        prefetch(output, nodes[min(index + PREFETCH_DISTANCE, len(nodes) - 1)])
        status = statuses[index]
        if status in (Status.UNMATCHED.value, Status.MATCHED.value, Status.ONE_OFF.value):
            is_one_off = status == Status.ONE_OFF.value
            output[node, 0] += 1
            output[node, 1] += is_one_off
            output[node, 2] += amounts[index]
            output[node, 3] += amounts[index] * is_one_off
