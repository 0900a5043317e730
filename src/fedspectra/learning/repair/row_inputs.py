"""The inputs from which a row is judged: its link similarity, its amount and its endpoints."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import PREFETCH_DISTANCE, compile_kernel, prefetch, run_in_parallel
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.keys import Nodes
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import Rows, RowStatus, RowStatuses
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

Floats = NDArray[np.float32]

_ENDPOINT_INPUT_COUNT = 8
INPUT_COUNT = 2 + 2 * _ENDPOINT_INPUT_COUNT
_CHUNK_NODE_COUNT = 1 << 14
_CALIBRATION_COUNT = 4096
_MAX_CODE = 127


class RowInputBuilder:
    """Holds 64 bytes per node. `build_inputs` may run in several threads."""

    def __init__(self, analysis: RowAnalysis, parameters: Tensors, model: ModelSpec) -> None:
        snapshot = self._snapshot = analysis.snapshot
        self._statuses = analysis.statuses
        amounts = np.abs(_get_amounts(analysis.sample))
        self._median_amount = float(np.median(amounts[amounts > 0])) if (amounts > 0).any() else 1.0
        self._scorer = LinkScorer(snapshot, parameters, model)
        accounts = snapshot.account_nodes[:: snapshot.account_count // _CALIBRATION_COUNT + 1]
        self._embedding_unit = (
            np.abs(self._scorer.embed_nodes(accounts)).max(initial=1e-6) / _MAX_CODE
        )

        self._totals = np.zeros((snapshot.node_count, len(DIRECTIONS), 4), np.float32)
        """Rows, one-off rows, and the sum of the encoded amounts of each."""
        self._embeddings = np.zeros((snapshot.node_count, 2, LINK_EMBEDDING_SIZE), np.int8)
        """Zero for an external node, which the link head cannot judge."""
        run_in_parallel(self._describe_nodes, snapshot.node_count, chunk_size=_CHUNK_NODE_COUNT)

    def build_inputs(self, transfers: Transfers, *, is_in_graph: bool) -> Floats:
        """Return [row, input]. A one-off row of the graph is left out of its own inputs."""
        inputs = np.empty((len(transfers), INPUT_COUNT), np.float32)
        _write_inputs(
            (transfers.src, transfers.dst),
            _encode_amounts(_get_amounts(transfers), self._median_amount),
            np.float32(is_in_graph),
            self._snapshot.account_rows,
            self._totals,
            self._embeddings,
            np.float32(self._embedding_unit**2),
            inputs,
        )
        return inputs

    def _describe_nodes(self, start: int, stop: int) -> None:
        nodes = np.arange(start, stop, dtype=np.uint32)
        for side, direction in enumerate(DIRECTIONS):
            groups = self._snapshot.gather_transfers(nodes, direction, ("amount",))
            amounts = _encode_amounts(_get_amounts(groups.transfers), self._median_amount)
            rows = groups.transfers.row
            _add_totals(
                groups.offsets, rows, amounts, self._statuses, self._totals[start:stop, side]
            )
        accounts = nodes[self._snapshot.account_rows[start:stop] >= 0]
        codes = np.rint(self._scorer.embed_nodes(accounts) / self._embedding_unit)
        self._embeddings[accounts] = codes.clip(-_MAX_CODE, _MAX_CODE)


def _get_amounts(transfers: Transfers) -> Floats:
    return np.ones(len(transfers), np.float32) if transfers.amount is None else transfers.amount


@compile_kernel
def _encode_amounts(amounts: Floats, median_amount: float) -> Floats:
    encoded = np.empty_like(amounts)
    for index, amount in enumerate(amounts):
        ratio = min(max(abs(amount) / median_amount, 2.0**-12), 2.0**20)
        encoded[index] = 0 if np.isnan(amount) else approximate_log2(ratio)
    return encoded


@compile_kernel
def _add_totals(
    offsets: NDArray[np.int64], rows: Rows, amounts: Floats, statuses: RowStatuses, totals: Floats
) -> None:
    """Conflicting rows and copies are left out: the repair has other evidence against them."""
    for node in range(len(totals)):
        count = one_off_count = amount_sum = one_off_sum = 0.0
        for index in range(offsets[node], offsets[node + 1]):
            prefetch(statuses, rows[min(index + PREFETCH_DISTANCE, len(rows) - 1)])
            status = statuses[rows[index]]
            is_kept = (status != RowStatus.CONFLICTING.value) & (
                status != RowStatus.REPEATED_ID.value
            )
            is_one_off = status == RowStatus.ONE_OFF.value
            count += is_kept
            one_off_count += is_one_off
            amount_sum += amounts[index] * is_kept
            one_off_sum += amounts[index] * is_one_off
        for column, total in enumerate((count, one_off_count, amount_sum, one_off_sum)):
            totals[node, column] = total


@compile_kernel
def _write_inputs(
    endpoints: tuple[Nodes, Nodes],
    amounts: Floats,
    own_count: np.float32,
    account_rows: NDArray[np.int32],
    totals: Floats,
    embeddings: NDArray[np.int8],
    similarity_unit: np.float32,
    inputs: Floats,
) -> None:
    payers, payees = endpoints
    one = np.float32(1)
    for index, amount in enumerate(amounts):
        similarity = 0
        for column in range(LINK_EMBEDDING_SIZE):
            payer_code = np.int32(embeddings[payers[index], 0, column])
            similarity += payer_code * embeddings[payees[index], 1, column]
        inputs[index, 0] = similarity * similarity_unit
        inputs[index, 1] = amount
        upcoming = min(index + PREFETCH_DISTANCE // 2, len(amounts) - 1)
        for side in range(2):
            node = payees[index] if side else payers[index]
            upcoming_node = payees[upcoming] if side else payers[upcoming]
            prefetch(totals, upcoming_node)
            prefetch(embeddings, upcoming_node)
            prefetch(account_rows, upcoming_node)
            count, one_off_count = totals[node, side, 0], totals[node, side, 1]
            mean_amount = (totals[node, side, 2] - own_count * amount) / (count - own_count + one)
            values = (
                np.float32(account_rows[node] < 0),
                mean_amount,
                abs(amount - mean_amount),
                (totals[node, side, 3] - own_count * amount) / (one_off_count - own_count + one),
                approximate_log2(one + one_off_count - own_count),
                approximate_log2(one + count - one_off_count),
                approximate_log2(one + totals[node, 1 - side, 1]),
                approximate_log2(one + totals[node, 1 - side, 0] - totals[node, 1 - side, 1]),
            )
            for column in range(_ENDPOINT_INPUT_COUNT):
                inputs[index, 2 + side * _ENDPOINT_INPUT_COUNT + column] = values[column]
