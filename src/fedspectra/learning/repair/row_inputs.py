"""The inputs from which a row is judged: its link similarity, its amount and its endpoints."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import (
    PREFETCH_BURST,
    compile_kernel,
    get_thread_count,
    prefetch_burst,
    run_in_parallel,
)
from fedspectra.graph.gather import allocate_records
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.inputs.sampling import DIRECTIONS
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.keys import Nodes
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.learning.repair.rows import RowStatus, RowStatuses
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

Floats = NDArray[np.float32]

_ENDPOINT_INPUT_COUNT = 8
INPUT_COUNT = 2 + 2 * _ENDPOINT_INPUT_COUNT
_CHUNK_NODE_COUNT = 1 << 14
_BLOCK_SIZE = 1 << 13
_CALIBRATION_COUNT = 4096
_MAX_CODE = 127
_TOTAL_COUNT = 8
"""Per direction: rows, one-off rows, and the sum of the encoded amounts of each."""
_FIRST_CODE = 4 * _TOTAL_COUNT
"""The embeddings as a payer and as a payee follow. They are zero for an external node."""


class RowInputBuilder:
    """Holds 64 bytes per node. `build_inputs` may run in several threads."""

    def __init__(self, analysis: RowAnalysis, parameters: Tensors, model: ModelSpec) -> None:
        snapshot = self._snapshot = analysis.snapshot
        amounts = np.abs(_get_amounts(analysis.sample))
        self._median_amount = float(np.median(amounts[amounts > 0])) if (amounts > 0).any() else 1.0
        self._scorer = LinkScorer(snapshot, parameters, model)
        accounts = snapshot.account_nodes[:: snapshot.account_count // _CALIBRATION_COUNT + 1]
        self._embedding_unit = (
            np.abs(self._scorer.embed_nodes(accounts)).max(initial=1e-6) / _MAX_CODE
        )

        # A node's totals and embeddings share one cache line.
        words = allocate_records(snapshot.node_count, _TOTAL_COUNT + 2 * LINK_EMBEDDING_SIZE // 4)
        self._totals, self._codes = words.view(np.float32), words.view(np.int8)
        for chunk in snapshot.iter_transfers(columns=("amount",)):
            self._sum_rows(chunk, analysis.statuses[chunk.row[0] :])
        run_in_parallel(self._embed_nodes, snapshot.node_count, chunk_size=_CHUNK_NODE_COUNT)

    def build_inputs(self, transfers: Transfers, *, is_in_graph: bool) -> Floats:
        """Return [row, input]. A one-off row of the graph is left out of its own inputs."""
        inputs = np.empty((INPUT_COUNT, len(transfers)), np.float32)
        _write_inputs(
            (transfers.src, transfers.dst),
            _get_amounts(transfers),
            self._median_amount,
            np.float32(is_in_graph),
            self._snapshot.account_rows,
            self._totals,
            self._codes,
            np.float32(self._embedding_unit**2),
            inputs,
        )
        return inputs.T

    def _sum_rows(self, transfers: Transfers, statuses: RowStatuses) -> None:
        """Add consecutive rows to the totals. Each task has one direction and a range of nodes."""
        range_count = max(get_thread_count() // len(DIRECTIONS), 1)
        amounts = _get_amounts(transfers)

        def run_task(task: int, _: int) -> None:
            range_index, side = divmod(task, len(DIRECTIONS))
            nodes = transfers.dst if side else transfers.src
            start, stop = (len(self._totals) * (range_index + end) // range_count for end in (0, 1))
            totals = self._totals[:, side * _TOTAL_COUNT // 2 :]
            _add_totals(start, stop, nodes, amounts, self._median_amount, statuses, totals)

        run_in_parallel(run_task, range_count * len(DIRECTIONS), chunk_size=1)

    def _embed_nodes(self, start: int, stop: int) -> None:
        nodes = np.arange(start, stop, dtype=np.uint32)
        accounts = nodes[self._snapshot.account_rows[start:stop] >= 0]
        codes = np.rint(self._scorer.embed_nodes(accounts) / self._embedding_unit)
        codes = codes.reshape(len(accounts), 2 * LINK_EMBEDDING_SIZE)
        self._codes[accounts, _FIRST_CODE:] = codes.clip(-_MAX_CODE, _MAX_CODE)


def _get_amounts(transfers: Transfers) -> Floats:
    return np.ones(len(transfers), np.float32) if transfers.amount is None else transfers.amount


@compile_kernel
def _encode_amount(amount: np.float32, median_amount: float) -> np.float32:
    ratio = min(max(float(abs(amount)) / median_amount, 2.0**-12), 2.0**20)
    return np.float32(0) if np.isnan(amount) else approximate_log2(ratio)


@compile_kernel
def _add_totals(
    first_node: int,
    stop_node: int,
    nodes: Nodes,
    amounts: Floats,
    median_amount: float,
    statuses: RowStatuses,
    totals: Floats,
) -> None:
    """Conflicting rows and repeated ids are left out: there is other evidence against them."""
    indices, selected_nodes = np.empty(_BLOCK_SIZE, np.uint32), np.empty(_BLOCK_SIZE, np.uint32)
    for block_start in range(0, len(nodes), _BLOCK_SIZE):
        # Selecting without a branch first lets the second loop prefetch only what it will use.
        count = 0
        for index in range(block_start, min(block_start + _BLOCK_SIZE, len(nodes))):
            indices[count], selected_nodes[count] = index, nodes[index]
            count += (
                (nodes[index] >= first_node)
                & (nodes[index] < stop_node)
                & (statuses[index] != RowStatus.CONFLICTING.value)
                & (statuses[index] != RowStatus.REPEATED_ID.value)
            )
        for position in range(count):
            if position % PREFETCH_BURST == 0:
                prefetch_burst(totals, selected_nodes[:count], position)
            row = indices[position]
            node, amount = nodes[row], _encode_amount(amounts[row], median_amount)
            is_one_off = np.float32(statuses[row] == RowStatus.ONE_OFF.value)
            totals[node, 0] += np.float32(1)
            totals[node, 1] += is_one_off
            totals[node, 2] += amount
            totals[node, 3] += amount * is_one_off


@compile_kernel
def _write_inputs(
    endpoints: tuple[Nodes, Nodes],
    amounts: Floats,
    median_amount: float,
    own_count: np.float32,
    account_rows: NDArray[np.int32],
    totals: Floats,
    codes: NDArray[np.int8],
    similarity_unit: np.float32,
    inputs: Floats,
) -> None:
    """Write [input, row]. Each block is gathered first, so that the arithmetic vectorizes."""
    payers, payees = endpoints
    gathered = np.empty((2, _TOTAL_COUNT, PREFETCH_BURST), np.float32)
    for start in range(0, len(amounts), PREFETCH_BURST):
        stop = min(start + PREFETCH_BURST, len(amounts))
        for nodes in endpoints:
            prefetch_burst(totals, nodes, start)
            prefetch_burst(account_rows, nodes, start)
        for index in range(start, stop):
            for side in range(2):
                node = payees[index] if side else payers[index]
                inputs[2 + side * _ENDPOINT_INPUT_COUNT, index] = account_rows[node] < 0
                for column in range(_TOTAL_COUNT):
                    gathered[side, column, index - start] = totals[node, column]
            payer, payee, similarity = payers[index], payees[index], np.int32(0)
            for column in range(_FIRST_CODE, _FIRST_CODE + LINK_EMBEDDING_SIZE):
                product = codes[payer, column] * codes[payee, column + LINK_EMBEDDING_SIZE]
                similarity = np.int32(similarity + product)
            inputs[0, index] = np.float32(similarity) * similarity_unit
            inputs[1, index] = _encode_amount(amounts[index], median_amount)
        for side in range(2):
            _write_endpoint_inputs(start, stop, side, gathered[side], own_count, inputs)


@compile_kernel
def _write_endpoint_inputs(
    start: int, stop: int, side: int, totals: Floats, own_count: np.float32, inputs: Floats
) -> None:
    """Write the inputs of rows `start:stop` that follow from one endpoint's `totals`."""
    one, first = np.float32(1), 2 + side * _ENDPOINT_INPUT_COUNT
    amounts = inputs[1, start:stop]
    for kind in range(2):  # All rows, then the one-off rows.
        counts, sums = totals[4 * side + kind], totals[4 * side + 2 + kind]
        means = inputs[first + 1 + 2 * kind, start:stop]
        for index in range(len(means)):
            others = sums[index] - own_count * amounts[index]
            means[index] = others / (counts[index] - own_count + one)
    means, deviations = inputs[first + 1, start:stop], inputs[first + 2, start:stop]
    for index in range(len(means)):
        deviations[index] = abs(amounts[index] - means[index])
    for is_opposite in range(2):
        counts = totals[4 * (side ^ is_opposite)]
        one_off_counts = totals[4 * (side ^ is_opposite) + 1]
        offset = one if is_opposite else one - own_count
        one_off_inputs = inputs[first + 4 + 2 * is_opposite, start:stop]
        recurring_inputs = inputs[first + 5 + 2 * is_opposite, start:stop]
        for index in range(len(one_off_inputs)):
            one_off_inputs[index] = approximate_log2(offset + one_off_counts[index])
            recurring_inputs[index] = approximate_log2(one + counts[index] - one_off_counts[index])
