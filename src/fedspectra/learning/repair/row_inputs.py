"""The inputs from which a row is judged: its link similarity, its amount and its endpoints."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import (
    PREFETCH_BURST,
    compile_kernel,
    prefetch_burst,
    run_in_parallel,
)
from fedspectra.graph.gather import gather_values
from fedspectra.graph.signature.grouping import Mask
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.keys import Nodes
from fedspectra.learning.repair.node_records import (
    FIRST_EMBEDDING_BYTE,
    TOTAL_COUNT,
    Floats,
    NodeRecords,
    add_amount_levels,
    encode_amount,
)
from fedspectra.learning.repair.row_analysis import RowAnalysis

_ENDPOINT_INPUT_COUNT = 8
INPUT_COUNT = 2 + 2 * _ENDPOINT_INPUT_COUNT
_CHUNK_SIZE = 1 << 20


class RowInputBuilder:
    """Builds the inputs of rows between `nodes`, or between any nodes if that is None.

    It takes over the memory of `is_one_off`. `build_inputs` may run in several threads.
    """

    def __init__(
        self, analysis: RowAnalysis, is_one_off: Mask, scorer: LinkScorer, nodes: Nodes | None
    ) -> None:
        snapshot = analysis.snapshot
        amounts = np.abs(_get_amounts(analysis.sample))
        amounts = amounts[(amounts > 0) & np.isfinite(amounts)]
        self._median_amount = np.float32(np.median(amounts) if len(amounts) else 1)
        self._row_codes = codes = is_one_off.view(np.uint8)

        def encode_rows(start: int, stop: int) -> None:
            amounts = _get_amounts(snapshot.slice_transfers(start, stop, ("amount",)))
            statuses = analysis.statuses[start:stop]
            add_amount_levels(amounts, self._median_amount, statuses, codes[start:stop])

        run_in_parallel(encode_rows, len(codes), chunk_size=_CHUNK_SIZE)
        self._records = NodeRecords(snapshot, codes, scorer, nodes)
        self._record_indices = None
        if nodes is not None:
            self._record_indices = np.zeros(snapshot.node_count, np.uint32)
            self._record_indices[nodes] = np.arange(len(nodes), dtype=np.uint32)

    def get_one_offs(self, rows: slice) -> Mask:
        """Return `is_one_off[rows]`."""
        return (self._row_codes[rows] & 1).view(np.bool_)

    def build_inputs(self, transfers: Transfers, *, is_in_graph: bool) -> Floats:
        """Return [input, row]. A one-off row of the graph is left out of its own inputs."""
        payers, payees, records = transfers.src, transfers.dst, self._records
        if self._record_indices is not None:
            payers, payees = (gather_values(self._record_indices, n) for n in (payers, payees))
        inputs = np.empty((INPUT_COUNT, len(transfers)), np.float32)
        _write_inputs(
            (payers, payees),
            _get_amounts(transfers),
            self._median_amount,
            np.float32(is_in_graph),
            records.totals,
            records.bytes,
            records.embedding_unit**2,
            inputs,
        )
        return inputs


def _get_amounts(transfers: Transfers) -> Floats:
    return np.ones(len(transfers), np.float32) if transfers.amount is None else transfers.amount


@compile_kernel
def _write_inputs(
    endpoints: tuple[Nodes, Nodes],
    amounts: Floats,
    median_amount: np.float32,
    own_count: np.float32,
    totals: Floats,
    codes: NDArray[np.int8],
    similarity_unit: np.float32,
    inputs: Floats,
) -> None:
    """Write [input, row]. Each block is gathered first, so that the arithmetic vectorizes."""
    payers, payees = endpoints
    gathered = np.empty((2, TOTAL_COUNT, PREFETCH_BURST), np.float32)
    for start in range(0, len(amounts), PREFETCH_BURST):
        stop = min(start + PREFETCH_BURST, len(amounts))
        for nodes in endpoints:
            prefetch_burst(totals, nodes, start)
        for index in range(start, stop):
            for side in range(2):
                node = payees[index] if side else payers[index]
                for column in range(TOTAL_COUNT):
                    gathered[side, column, index - start] = totals[node, column]
            payer, payee, similarity = payers[index], payees[index], np.int32(0)
            for column in range(FIRST_EMBEDDING_BYTE, FIRST_EMBEDDING_BYTE + LINK_EMBEDDING_SIZE):
                product = codes[payer, column] * codes[payee, column + LINK_EMBEDDING_SIZE]
                similarity = np.int32(similarity + product)
            inputs[0, index] = np.float32(similarity) * similarity_unit
            inputs[1, index] = encode_amount(amounts[index], median_amount)
        for side in range(2):
            _write_endpoint_inputs(start, stop, side, gathered[side], own_count, inputs)


@compile_kernel
def _write_endpoint_inputs(
    start: int, stop: int, side: int, totals: Floats, own_count: np.float32, inputs: Floats
) -> None:
    """Write the inputs of rows `start:stop` that follow from one endpoint's `totals`."""
    one, first = np.float32(1), 2 + side * _ENDPOINT_INPUT_COUNT
    amounts, external_flags = inputs[1, start:stop], inputs[first, start:stop]
    for index in range(len(amounts)):
        external_flags[index] = np.signbit(totals[0, index])
        totals[0, index] = abs(totals[0, index])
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
