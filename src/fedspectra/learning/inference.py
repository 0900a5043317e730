"""Class probabilities for all accounts of a graph, or for a few."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile, gettempdir
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.graph.progress import ProgressLog
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.threads import run_concurrently, run_in_parallel
from fedspectra.learning.bank_labels import BankLabels, read_bank_labels
from fedspectra.learning.examples import Examples
from fedspectra.learning.fused import FusedStages
from fedspectra.learning.inputs.builder import InputBuilder
from fedspectra.learning.inputs.sampling import FANOUT
from fedspectra.learning.inputs.subgraphs import Subgraph, sample_subgraph
from fedspectra.learning.intercept import estimate_intercept
from fedspectra.learning.labels import AccountRows, count_other_labels
from fedspectra.learning.model import FederatedModel, instantiate_model
from fedspectra.learning.network import DefaultNetwork, NetworkShape
from fedspectra.learning.record_file import RecordFile
from fedspectra.learning.stages import NetworkStages
from fedspectra.protocol.errors import StorageError, TrainingError
from fedspectra.protocol.model import ModelSpec
from fedspectra.protocol.tensors import Tensors

_CHUNK_VALUE_COUNT = 12_000_000
"""Bounds the inputs of a chunk. Smaller chunks lose more to handing over the GIL."""
_SHARED_BATCH_COUNT = 16
"""Mini-batches that read the store together, which is one pass over it at worst."""


def predict_accounts(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    rows: AccountRows,
    examples: Examples | None = None,
) -> NDArray[np.float32]:
    """Return [row, class] probabilities of account `rows`, reading only their neighborhoods.

    They lack the bank's intercept, which does not change a binary ranking within the bank.
    """
    module = instantiate_model(model, parameters)
    labels = read_bank_labels(graph, model.class_count, examples.log if examples else None)
    builder = InputBuilder(graph, model, labels=labels.inputs)
    class_counts = labels.target_counts + labels.pending_counts

    @torch.inference_mode()
    def classify_accounts(
        start: int, stop: int, subgraph: Subgraph, group: AccountRows
    ) -> Float32Array:
        counts = count_other_labels(class_counts, labels.targets[group[start:stop]])
        logits = module(subgraph.select_accounts(np.arange(start, stop)), counts)
        return torch.softmax(logits, dim=1).numpy()

    size = _get_chunk_size(builder.shape) // 8  # Here every partner has node inputs too.
    probabilities = [np.empty((0, model.class_count), np.float32)]
    for start in range(0, len(rows), size * _SHARED_BATCH_COUNT):
        group = rows[start : start + size * _SHARED_BATCH_COUNT]
        subgraph = sample_subgraph(builder, group, module.network.hop_count)
        probabilities += run_in_parallel(
            classify_accounts, len(group), subgraph, group, chunk_size=size
        )
    return np.concatenate(probabilities)


def predict_scores(
    graph: Graph,
    parameters: Tensors,
    model: ModelSpec,
    temporary_directory: Path | None = None,
    examples: Examples | None = None,
) -> NDArray[np.float32]:
    """Return [account, class] probabilities.

    An account's own label only enters the intercept, which shifts all of the bank's logits alike.
    Large tables are in unnamed files in `temporary_directory`, by default the system's.
    `examples` are those of `graph`; they supply the arrival times of its labels.
    """
    if graph.account_count == 0:
        return np.empty((0, model.class_count), np.float32)
    module = instantiate_model(model, parameters)
    labels = read_bank_labels(graph, model.class_count, examples.log if examples else None)
    builder = InputBuilder(graph, model, labels=labels.inputs)
    try:
        scores = _compute_all_logits(module, builder, labels, temporary_directory)
    except OSError as error:
        raise StorageError(
            f"{temporary_directory or gettempdir()}: cannot use the temporary files of inference "
            f"({error}). Check the disk's free space and permissions."
        ) from error
    if not np.isfinite(scores).all():
        rows = np.flatnonzero(~np.isfinite(scores).all(axis=1))
        raise TrainingError(
            f"architecture {model.architecture!r} gives non-finite scores to {len(rows)} of the "
            f"accounts, first to {graph.read_account_ids()[int(rows[0])]!r}. Check the network for "
            "a division by 0 or an overflow."
        )
    intercept = estimate_intercept(graph, scores, labels)
    run_in_parallel(_convert_logits, len(scores), intercept, scores)
    return scores


def _compute_all_logits(
    module: FederatedModel, builder: InputBuilder, labels: BankLabels, directory: Path | None
) -> Float32Array:
    """Compute each hop once for all nodes. Only one table of a cache line per node is in memory."""
    graph, network, class_count = builder.graph, module.network, builder.shape.class_count
    general = NetworkStages(network)
    # A subclass may override any stage.
    stages = FusedStages(network) if type(network) is DefaultNetwork else general
    with ExitStack() as stack:

        def create_file(record_count: int, *, is_cached: bool = False) -> RecordFile:
            file = stack.enter_context(TemporaryFile(dir=directory))
            return RecordFile(file, record_count, is_cached=is_cached)

        def compute_states(
            stage: Callable[[UInt32Array], tuple[UInt32Array, UInt32Array]],
        ) -> list[RecordFile]:
            files = [create_file(graph.node_count), create_file(graph.node_count)]

            def write_states(nodes: UInt32Array) -> None:
                for file, records in zip(files, stage(nodes), strict=True):
                    file.write_records(int(nodes[0]), records)

            _visit_nodes("Encoding nodes", write_states, builder, is_account_only=False)
            return files

        # The kernel serializes the writes of the transfer table, which leaves threads idle.
        tables: list[Any] = run_concurrently(
            builder.create_partner_table,
            partial(builder.with_transfer_table, create_file(graph.row_count, is_cached=True)),
        )
        builder = tables.pop()
        files = compute_states(
            partial(stages.encode_nodes, builder.with_partner_table(tables.pop()))
        )
        for hop in range(network.hop_count - 1):
            files = compute_states(
                _bind_states(partial(general.propagate_states, hop, builder), *files)
            )
        classify_accounts = _bind_states(partial(stages.classify_accounts, builder), *files)
        logits = np.empty((graph.account_count, class_count), np.float32)
        counts = count_other_labels(
            labels.target_counts + labels.pending_counts, np.arange(-1, class_count)
        )
        offsets = module.compute_offsets(torch.from_numpy(counts)).detach().numpy()

        def write_logits(nodes: UInt32Array) -> None:
            rows = graph.account_rows[nodes]
            _scatter_logits(classify_accounts(nodes), rows, labels.targets, offsets, logits)

        _visit_nodes("Scoring accounts", write_logits, builder, is_account_only=True)
    return logits


def _bind_states(
    stage: Callable[[UInt32Array, UInt32Array, UInt32Array, UInt32Array], Any],
    sources: RecordFile,
    targets: RecordFile,
) -> Callable[[UInt32Array], Any]:
    """Return `stage` as a function of ascending nodes. All of `sources` is loaded now."""
    table = sources.load_records()
    return lambda nodes: stage(
        nodes, table, targets.read_records(int(nodes[0]), int(nodes[-1]) + 1), nodes - nodes[0]
    )


def _visit_nodes(
    step: str, visit: Callable[[UInt32Array], None], builder: InputBuilder, *, is_account_only: bool
) -> None:
    """Call `visit` in parallel for ascending, non-empty chunks of nodes."""
    graph = builder.graph
    progress = ProgressLog(step, graph.account_count if is_account_only else graph.node_count)

    @torch.inference_mode()
    def visit_chunk(start: int, stop: int) -> None:
        nodes = np.arange(start, stop, dtype=np.uint32)
        if is_account_only:
            nodes = nodes[graph.account_rows[start:stop] >= 0]
        if len(nodes):
            visit(nodes)
        progress.add_items(len(nodes))

    run_in_parallel(visit_chunk, graph.node_count, chunk_size=_get_chunk_size(builder.shape))


@compile_kernel
def _scatter_logits(
    values: Float32Array,
    rows: NDArray[np.int32],
    labels: NDArray[np.int16],
    offsets: Float32Array,
    logits: Float32Array,
) -> None:
    """Write `values` to `logits[rows]`, plus the row of `offsets` for each label from -1."""
    for index, row in enumerate(rows):
        for column in range(logits.shape[1]):
            logits[row, column] = values[index, column] + offsets[labels[row] + 1, column]


@compile_kernel
def _convert_logits(start: int, stop: int, intercept: Float32Array, scores: Float32Array) -> None:
    """Replace logits by probabilities. PyTorch's softmax takes 50 ns per row of two."""
    for row in range(start, stop):
        largest, total = np.float32(-np.inf), np.float32(0)
        for column in range(len(intercept)):
            scores[row, column] += intercept[column]
            largest = max(largest, scores[row, column])
        for column in range(len(intercept)):
            scores[row, column] = np.exp(scores[row, column] - largest)
            total += scores[row, column]
        for column in range(len(intercept)):
            scores[row, column] /= total


def _get_chunk_size(shape: NetworkShape) -> int:
    return _CHUNK_VALUE_COUNT // (shape.node_input_size + 2 * FANOUT * shape.edge_input_size)
