"""The inputs from which a row is judged: its link similarity, its amount and its endpoints."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import (
    compile_inline_kernel,
    compile_kernel,
    prefetch,
    run_in_parallel,
)
from fedspectra.graph.gather import gather_values
from fedspectra.graph.row_keys import Nodes
from fedspectra.graph.simd import (
    LANE_COUNT,
    Vector,
    absolute,
    load,
    reduce_sum,
    store,
    to_float,
    view_as_integer,
)
from fedspectra.graph.transfers import Transfers
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.node_records import (
    FIRST_EMBEDDING_BYTE,
    TOTAL_COUNT,
    Floats,
    NodeRecords,
    add_amount_levels,
    encode_amount,
)
from fedspectra.learning.repair.row_analysis import RowAnalysis
from fedspectra.signature.grouping import Mask

_ENDPOINT_INPUT_COUNT = 8
INPUT_COUNT = 2 + 2 * _ENDPOINT_INPUT_COUNT
_CHUNK_SIZE = 1 << 20
_PREFETCH_DISTANCE = 64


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
    """Write [input, row]. The records of a vector of rows are transposed first."""
    payers, payees = endpoints
    gathered = np.ones((2, TOTAL_COUNT + 1, LANE_COUNT), np.float32)
    for start in range(0, len(amounts), LANE_COUNT):
        count = min(LANE_COUNT, len(amounts) - start)
        for lane in range(count):
            index = np.uint64(start + lane)
            upcoming = np.uint64(min(start + lane + _PREFETCH_DISTANCE, len(amounts) - 1))
            prefetch(totals, payers[upcoming])
            prefetch(totals, payees[upcoming])
            payer, payee = payers[index], payees[index]
            for column in range(TOTAL_COUNT):
                gathered[0, column, lane] = totals[payer, column]
                gathered[1, column, lane] = totals[payee, column]
            products = load(codes, (payer, FIRST_EMBEDDING_BYTE), LINK_EMBEDDING_SIZE) * load(
                codes, (payee, FIRST_EMBEDDING_BYTE + LINK_EMBEDDING_SIZE), LINK_EMBEDDING_SIZE
            )
            gathered[0, TOTAL_COUNT, lane] = reduce_sum(products)
        store(inputs, (0, start), load(gathered, (0, TOTAL_COUNT, 0)) * similarity_unit, count)
        amount = encode_amount(load(amounts, start, count), median_amount)
        store(inputs, (1, start), amount, count)
        for side in range(2):
            values = _compute_endpoint_inputs(gathered, side, amount, own_count)
            for offset in range(_ENDPOINT_INPUT_COUNT):
                column = 2 + side * _ENDPOINT_INPUT_COUNT + offset
                store(inputs, (column, start), values[offset], count)


@compile_inline_kernel
def _compute_endpoint_inputs(
    totals: Floats, side: int, amount: Vector, own_count: np.float32
) -> tuple[Vector, ...]:
    """Return the inputs that follow from the `totals` of the payers (`side` 0) or the payees."""
    own, opposite = 4 * side, 4 * (1 - side)
    count, one_off_count = absolute(load(totals, (side, own, 0))), load(totals, (side, own + 1, 0))
    opposite_count = absolute(load(totals, (side, opposite, 0)))
    opposite_one_off_count = load(totals, (side, opposite + 1, 0))
    own_amount, offset = own_count * amount, np.float32(1) - own_count
    mean = (load(totals, (side, own + 2, 0)) - own_amount) / (count + offset)
    return (
        to_float(view_as_integer(load(totals, (side, 0, 0))) < 0),
        mean,
        absolute(amount - mean),
        (load(totals, (side, own + 3, 0)) - own_amount) / (one_off_count + offset),
        approximate_log2(one_off_count + offset),
        approximate_log2(count - one_off_count + 1),
        approximate_log2(opposite_one_off_count + 1),
        approximate_log2(opposite_count - opposite_one_off_count + 1),
    )
