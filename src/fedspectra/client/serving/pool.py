"""The threads that score the tasks of all workers.

Under the default network a thread stays in one kernel. So it never waits for the GIL, which the
loading of the next state holds for milliseconds.
"""

import logging
import math
import os
import select
import signal
import threading
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.client.scoring.scorer import sum_fraud_classes
from fedspectra.client.serving.channels import (
    NO_ACCOUNT,
    RESULT,
    STOP_WORKER_INDEX,
    TASK,
    Channels,
    Status,
)
from fedspectra.client.serving.state import ServingState
from fedspectra.graph.index.node_table import NodeLookup, find_node
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.descriptors import read_array, write_array
from fedspectra.learning.fused import Weights
from fedspectra.learning.inputs.node_inputs import NodeTables
from fedspectra.learning.inputs.sampling import NO_NODE, TransferTables
from fedspectra.learning.payments import PaymentPredictor, Payments, compute_payment_logits

logger = logging.getLogger(__name__)

_TASK_WORD_COUNT, _RESULT_WORD_COUNT = TASK.size // 4, RESULT.size // 4
_WORKER_WORD, _IS_PAYMENT_WORD = 2, 3
_STOP_TASK = TASK.pack(0, 0, STOP_WORKER_INDEX, *[0] * 7)
_MAX_BATCH_SIZE = 64
_MAX_PROBLEM_LENGTH = 4096


class _Pipes(NamedTuple):
    """The descriptors of `Channels`, and the state number for the results."""

    task_reader: int
    result_writers: NDArray[np.int64]
    state_number: int


class ScoringPool:
    """Answers the tasks of `channels` in `thread_count` threads. Callers must not overlap."""

    def __init__(self, channels: Channels, thread_count: int) -> None:
        self._channels, self._thread_count = channels, thread_count
        self._threads: list[threading.Thread] = []
        self._predictor: PaymentPredictor | None = None
        self._status = Status()

    @property
    def model_version(self) -> int:
        """The number of the version that scores."""
        return self._status.model_version

    def use_state(self, state: ServingState) -> None:
        """Publish the status of `state`, which scores every task that a worker then writes."""
        graph, window, predictor = state.graph, state.window, state.predictor
        is_new = predictor is not self._predictor
        status = Status(
            state_number=self._status.state_number + is_new,
            problem=state.selection_problem or "",
            can_score=True,
            is_ready=state.selection_problem is None,
            model_version=state.scorer.epoch.version,
            graph_version=graph.version,
            snapshot=graph.snapshot,
            columns=graph.columns,
            window_end=window.end if window else None,
            day_length=window.convert_days(1) if window else 0.0,
            delivered_at=state.delivered_at,
        )
        if is_new:
            writers = np.array([each.fileno() for each in self._channels.result_writers])
            pipes = _Pipes(self._channels.task_reader.fileno(), writers, status.state_number)
            _warm_up_predictor(predictor, pipes._replace(task_reader=-1))
            self.stop_threads()
        self._write_status(status)
        if is_new:
            # PyTorch's small operations hold the GIL, so they gain from batches and not threads.
            for _ in range(self._thread_count if predictor.weights else 1):
                thread = threading.Thread(target=_run_thread, args=(predictor, pipes), daemon=True)
                thread.start()
                self._threads.append(thread)
            self._predictor = predictor

    def report_problem(self, problem: str, *, can_score: bool, is_ready: bool) -> None:
        """Tell the workers why there is no new state, and what that means for the present one."""
        can_score, problem = can_score and bool(self._threads), problem[:_MAX_PROBLEM_LENGTH]
        is_ready &= can_score
        self._write_status(
            replace(self._status, problem=problem, can_score=can_score, is_ready=is_ready)
        )

    def stop_threads(self) -> None:
        """Wait until the threads have scored the queued tasks and ended."""
        for _ in self._threads:
            while not self._channels.write_tasks(_STOP_TASK):
                select.select([], [self._channels.task_writer], [])
        while self._threads:
            self._threads.pop().join()
        self._predictor = None

    def _write_status(self, status: Status) -> None:
        if status != self._status:
            self._channels.write_status(status)
            self._status = status


def _warm_up_predictor(predictor: PaymentPredictor, pipes: _Pipes) -> None:
    """Build the indexes and load the kernels, which no request should wait for."""
    predictor.predictor.builder.sampler.sample_hubs()
    if predictor.weights:
        _run_kernel(predictor, pipes)
    else:
        graph = predictor.predictor.builder.graph
        key = int(graph.node_keys[graph.account_nodes[0]])
        _score_batch(predictor, _decode_tasks(TASK.pack(0, 0, 0, 1, *[key] * 4, *[math.nan] * 2)))


def _run_thread(predictor: PaymentPredictor, pipes: _Pipes) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # One would fail a read.
    (_run_kernel if predictor.weights else _run_network)(predictor, pipes)


def _run_kernel(predictor: PaymentPredictor, pipes: _Pipes) -> None:
    """Score one task at a time, until a stop task or a failed read."""
    assert predictor.weights is not None
    builder, task = predictor.predictor.builder, np.zeros((1, _TASK_WORD_COUNT), np.uint32)
    tables = predictor.tables, builder.sampler.tables, predictor.weights
    lookup, bias = builder.graph.get_node_lookup(), predictor.predictor.bias
    while True:
        try:
            return _score_tasks(*tables, lookup, bias, pipes, task)
        except MemoryError:
            logger.exception("Cannot score a request")
            _write_results(pipes, task, np.full((1, 2), np.nan, np.float32))


def _run_network(predictor: PaymentPredictor, pipes: _Pipes) -> None:
    """Score all waiting tasks as one batch, until a stop task."""
    is_stopped = False
    while not is_stopped:
        tasks = _decode_tasks(os.read(pipes.task_reader, _MAX_BATCH_SIZE * TASK.size))
        is_stop = tasks[:, _WORKER_WORD] == STOP_WORKER_INDEX
        is_stopped, tasks = bool(is_stop.any()), tasks[~is_stop]
        try:
            scores = _score_batch(predictor, tasks)
        except Exception:  # A custom network can raise any type.
            logger.exception("Cannot score %d requests", len(tasks))
            scores = np.full((len(tasks), 2), np.nan, np.float32)
        _write_results(pipes, tasks, scores)


def _decode_tasks(content: bytes) -> UInt32Array:
    return np.frombuffer(bytearray(content), np.uint32).reshape(-1, _TASK_WORD_COUNT)


def _score_batch(predictor: PaymentPredictor, tasks: UInt32Array) -> Float32Array:
    """Return the [task, key] scores of `tasks` under any network."""
    graph = predictor.predictor.builder.graph
    payments, nodes = _resolve_tasks(graph.get_node_lookup(), graph.account_rows, tasks)
    scores, is_account = np.full(nodes.shape, NO_ACCOUNT, np.float32), nodes != NO_NODE
    if is_account.any():
        rows = graph.account_rows[nodes[is_account]].astype(np.int64)
        probabilities = predictor.predict_probabilities(payments, is_account.nonzero()[0], rows)
        scores[is_account] = sum_fraud_classes(probabilities)
    return scores


@compile_kernel
def _resolve_tasks(
    lookup: NodeLookup, account_rows: NDArray[np.int32], tasks: UInt32Array
) -> tuple[Payments, UInt32Array]:
    """Return the payment of each of `tasks`, and the [task, key] nodes that are accounts."""
    endpoints, keys = np.full((len(tasks), 2), NO_NODE, np.uint32), tasks.view(np.uint64)[:, 2:6]
    accounts, used_keys = endpoints.copy(), np.zeros((len(tasks), 2), np.uint64)
    for index in range(len(tasks)):
        is_payment = tasks[index, _IS_PAYMENT_WORD] == 1
        for side in range(1 + is_payment):
            for column in (side, 2 + side):  # The normalized key applies unless it is an account.
                used_keys[index, side] = keys[index, column]
                node = find_node(lookup, keys[index, column])
                if node >= 0 and account_rows[node] >= 0:
                    accounts[index, side] = node
                    break
            if is_payment:
                endpoints[index, side] = node if node >= 0 else len(account_rows)
        if accounts[index, 0] == accounts[index, 1]:
            accounts[index, 1] = NO_NODE
    amounts, timestamps = tasks.view(np.float32)[:, 14], tasks.view(np.float64)[:, 6]
    return Payments(endpoints, used_keys, amounts.copy(), timestamps.copy()), accounts


@compile_kernel
def _score_tasks(
    tables: NodeTables,
    transfers: TransferTables,
    weights: Weights,
    lookup: NodeLookup,
    bias: Float32Array,
    pipes: _Pipes,
    task: UInt32Array,
) -> None:
    """Read each task into `task`, and write its result."""
    scores, indices = np.empty((1, 2), np.float32), np.zeros(1, np.int64)
    while read_array(pipes.task_reader, task) and task[0, _WORKER_WORD] != STOP_WORKER_INDEX:
        payments, accounts = _resolve_tasks(lookup, tables.account_rows, task)
        for side in range(2):
            scores[0, side], nodes = NO_ACCOUNT, accounts[0, side : side + 1]
            if nodes[0] != NO_NODE:
                logits = compute_payment_logits(
                    tables, transfers, weights, payments, indices, nodes
                )
                scores[0, side] = _convert_logits(logits[0], bias)
        _write_results(pipes, task, scores)


@compile_kernel
def _convert_logits(logits: Float32Array, bias: Float32Array) -> float:
    """Return the probability of any class but 0, or NaN unless all `logits` are finite."""
    odds = 0.0
    for label in range(1, len(logits)):
        difference = np.float64((logits[label] + bias[label]) - (logits[0] + bias[0]))
        odds += np.exp(difference) if np.isfinite(difference) else np.nan
    return 1 / (1 + 1 / odds)


@compile_kernel
def _write_results(pipes: _Pipes, tasks: UInt32Array, scores: Float32Array) -> None:
    result = np.empty(_RESULT_WORD_COUNT, np.uint32)
    for index in range(len(tasks)):
        result[0], result[1], result[2] = tasks[index, 0], tasks[index, 1], pipes.state_number
        result.view(np.float32)[3], result.view(np.float32)[4] = scores[index, 0], scores[index, 1]
        write_array(pipes.result_writers[tasks[index, _WORKER_WORD]], result)
