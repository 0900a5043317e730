"""What the phantom step knows about a node, in one cache line, and about a row, in one byte."""

import numpy as np
from numpy.typing import NDArray

from fedspectra.graph.compute import (
    compile_inline_kernel,
    compile_kernel,
    prefetch,
    run_in_parallel,
)
from fedspectra.graph.gather import allocate_records
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.row_keys import Nodes
from fedspectra.graph.simd import Vector, absolute, floor, maximum, minimum, where
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.approximations import approximate_log2
from fedspectra.learning.links import LinkScorer
from fedspectra.learning.model import LINK_EMBEDDING_SIZE
from fedspectra.learning.repair.rows import Rows, RowStatus, RowStatuses
from fedspectra.signature.grouping import Mask

Floats = NDArray[np.float32]
RowCodes = NDArray[np.uint8]
"""Twice a row's amount level, plus 1 if it is a one-off."""

TOTAL_COUNT = 8
"""Per direction: rows, one-off rows, and the sum of the encoded amounts of each. The first total
has the sign bit if the node is external."""
FIRST_EMBEDDING_BYTE = 4 * TOTAL_COUNT
"""The embeddings as a payer and as a payee follow. They are zero for an external node."""
_MAX_EMBEDDING_CODE = 127
_CALIBRATION_COUNT = 4096
_CHUNK_NODE_COUNT = 1 << 15
_TASK_COUNT = 256
_PREFETCH_DISTANCE = 96
_LEVELS_PER_OCTAVE = 4
_MEDIAN_LEVEL = 48
_EXCLUDED_LEVEL = 127


class NodeRecords:
    """A record for each of `nodes`, or for every node if that is None."""

    def __init__(
        self, snapshot: Graph, row_codes: RowCodes, scorer: LinkScorer, nodes: Nodes | None
    ) -> None:
        accounts = snapshot.account_nodes[:: snapshot.account_count // _CALIBRATION_COUNT + 1]
        largest = np.abs(scorer.embed_nodes(accounts)).max(initial=1e-6)
        self.embedding_unit = np.float32(largest / _MAX_EMBEDDING_CODE)
        record_count = snapshot.node_count if nodes is None else len(nodes)
        words = allocate_records(record_count, TOTAL_COUNT + 2 * LINK_EMBEDDING_SIZE // 4)
        self.totals, self.bytes = words.view(np.float32), words.view(np.int8)
        progress = ProgressLog("Repair: describing nodes", record_count)

        def write_records(start: int, stop: int) -> None:
            chunk = np.arange(start, stop, dtype=np.uint32) if nodes is None else nodes[start:stop]
            totals, record_bytes = self.totals[start:stop], self.bytes[start:stop]
            _write_totals(*snapshot.gather_rows(chunk, "outgoing"), row_codes, 0, totals)
            _write_totals(*snapshot.gather_rows(chunk, "incoming"), row_codes, 4, totals)
            is_account = snapshot.account_rows[chunk] >= 0
            embeddings = scorer.embed_nodes(chunk[is_account]).reshape(-1, 2 * LINK_EMBEDDING_SIZE)
            _write_embeddings(is_account, embeddings, self.embedding_unit, totals, record_bytes)
            progress.add_items(stop - start)

        def run_task(start: int, stop: int) -> None:
            for first in range(start, stop, _CHUNK_NODE_COUNT):
                write_records(first, min(first + _CHUNK_NODE_COUNT, stop))

        # Threads that first touch the same huge page each clear a copy of it.
        task_size = max(record_count // _TASK_COUNT, _CHUNK_NODE_COUNT)
        run_in_parallel(run_task, record_count, chunk_size=task_size)


@compile_inline_kernel
def _quantize_amount(amount: Vector, median_amount: np.float32) -> Vector:
    """Return the level of `amount`. An empty cell has that of the median."""
    ratio = where(absolute(amount) >= 0, absolute(amount) / median_amount, np.float32(1))
    level = approximate_log2(ratio) * np.float32(_LEVELS_PER_OCTAVE) + np.float32(
        _MEDIAN_LEVEL + 0.5
    )
    return floor(minimum(maximum(level, np.float32(0)), np.float32(_EXCLUDED_LEVEL - 1)))


@compile_inline_kernel
def encode_amount(amount: Vector, median_amount: np.float32) -> Vector:
    """Return about log2(`amount` / `median_amount`), exactly as the totals count it."""
    return (_quantize_amount(amount, median_amount) - _MEDIAN_LEVEL) / _LEVELS_PER_OCTAVE


@compile_kernel
def add_amount_levels(
    amounts: Floats, median_amount: np.float32, statuses: RowStatuses, codes: RowCodes
) -> None:
    """Turn the one-off flags `codes` into row codes.

    Conflicting rows and repeated ids are left out of the totals: there is other evidence against
    them.
    """
    for index in range(len(codes)):
        status, level = statuses[index], np.int32(_quantize_amount(amounts[index], median_amount))
        is_excluded = (status == RowStatus.CONFLICTING.value) | (
            status == RowStatus.REPEATED_ID.value
        )
        codes[index] |= 2 * (np.int32(_EXCLUDED_LEVEL) if is_excluded else level)


@compile_kernel
def _write_totals(
    offsets: NDArray[np.int64], rows: Rows, row_codes: RowCodes, first_column: int, totals: Floats
) -> None:
    """Sum integers, which unlike float32 values stay exact for a hub."""
    codes = np.empty(len(rows), np.uint8)
    for index in range(len(rows)):
        prefetch(row_codes, rows[np.uint64(min(index + _PREFETCH_DISTANCE, len(rows) - 1))])
        codes[index] = row_codes[rows[index]]
    for node in range(len(totals)):
        count = one_off_count = level_sum = one_off_level_sum = 0
        for index in range(offsets[node], offsets[node + 1]):
            code = int(np.int64(codes[np.uint64(index)]))
            is_included, level = code >> 1 != _EXCLUDED_LEVEL, (code >> 1) - _MEDIAN_LEVEL
            count += is_included
            one_off_count += code & 1
            level_sum += level * is_included
            one_off_level_sum += level * (code & 1)
        totals[node, first_column], totals[node, first_column + 1] = count, one_off_count
        totals[node, first_column + 2] = level_sum / _LEVELS_PER_OCTAVE
        totals[node, first_column + 3] = one_off_level_sum / _LEVELS_PER_OCTAVE


@compile_kernel
def _write_embeddings(
    is_account: Mask,
    embeddings: Floats,
    unit: np.float32,
    totals: Floats,
    record_bytes: NDArray[np.int8],
) -> None:
    values, codes = embeddings.reshape(-1), np.empty(embeddings.size, np.int8)
    limit = np.float32(_MAX_EMBEDDING_CODE)
    for index in range(len(values)):
        codes[index] = np.int32(min(max(np.rint(values[index] / unit), -limit), limit))
    position = np.uint64(0)
    for node in range(len(is_account)):
        if is_account[node]:
            for column in range(2 * LINK_EMBEDDING_SIZE):
                code = codes[position + np.uint64(column)]
                record_bytes[node, FIRST_EMBEDDING_BYTE + column] = code
            position += np.uint64(2 * LINK_EMBEDDING_SIZE)
        else:
            totals[node, 0] = -totals[node, 0]
