"""The threads that score small queries, which all take their tasks from one pipe.

A task is one account. Under the default network a thread stays in one kernel, so it never competes
with the event loop for the GIL, and no task waits while a thread is idle.
"""

import asyncio
import itertools
import math
import os
import select
import signal
import struct
import threading
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from fedspectra.arrays import Float32Array, UInt32Array
from fedspectra.client.scoring.scorer import sum_fraud_classes
from fedspectra.client.serving.queries import Query, score_queries
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.kernels.descriptors import read_array, write_array
from fedspectra.learning.fused import Weights
from fedspectra.learning.inputs.node_inputs import NodeTables
from fedspectra.learning.inputs.sampling import TransferTables
from fedspectra.learning.messages import KeptMessages
from fedspectra.learning.payments import PaymentPredictor, Payments, compute_payment_logits
from fedspectra.protocol.errors import UnavailableError

_TASK = struct.Struct("=IIIf2I2Qd")
"""The query's id, the account's index in it and its row, and the fields of `Payments`."""
_RESULT = struct.Struct("=IIf")
"""The first two fields of the task, and the score. NaN stands for any failure."""
_TASK_WORD_COUNT, _RESULT_WORD_COUNT = _TASK.size // 4, _RESULT.size // 4
_MAX_BATCH_SIZE = select.PIPE_BUF // _TASK.size
"""A pipe accepts this many tasks completely or not at all."""
_MAX_QUEUED_QUERY_COUNT = 512


@dataclass(slots=True)
class _PendingQuery:
    future: asyncio.Future[None]
    scores: list[float]
    remaining_count: int


class ScoringPool:
    """Applies `predictor` in `thread_count` threads. Only its event loop may call its methods."""

    def __init__(self, predictor: PaymentPredictor, thread_count: int) -> None:
        self.predictor, self._loop = predictor, asyncio.get_running_loop()
        self._pending: dict[int, _PendingQuery] = {}
        self._query_ids = itertools.count()
        (task_reader, self._task_writer), (self._result_reader, result_writer) = (
            os.pipe(),
            os.pipe(),
        )
        os.set_blocking(self._task_writer, False)
        self._loop.add_reader(self._result_reader, self._read_results)
        for _ in range(thread_count):
            arguments = predictor, os.dup(task_reader), os.dup(result_writer)
            threading.Thread(
                target=_run_thread, name="scoring", args=arguments, daemon=True
            ).start()
        os.close(task_reader)
        os.close(result_writer)

    @staticmethod
    def accepts_query(query: Query) -> bool:
        """Return whether `query` is small enough for `score_query`."""
        return len(query.rows) <= _MAX_BATCH_SIZE

    async def score_query(self, query: Query) -> list[float]:
        """Return the scores of `query`, or raise `UnavailableError` at once under overload."""
        query_id, count = next(self._query_ids) & 0xFFFFFFFF, len(query.rows)
        payment = (query.amount, *query.nodes, *query.keys, query.timestamp)
        tasks = b"".join([_TASK.pack(query_id, *each, *payment) for each in enumerate(query.rows)])
        if len(self._pending) >= _MAX_QUEUED_QUERY_COUNT or not self._write_tasks(tasks):
            raise UnavailableError(
                f"overloaded: {len(self._pending)} requests are waiting. Try again."
            )
        pending = _PendingQuery(self._loop.create_future(), [math.nan] * count, count)
        self._pending[query_id] = pending
        await pending.future
        if math.isnan(sum(pending.scores)):  # This raises the error, unless it was another task's.
            (scores,) = await asyncio.to_thread(score_queries, self.predictor, [query])
            return [*map(float, scores)]
        return pending.scores

    def close(self) -> None:
        """Let the threads end after the queued tasks, whose queries still get their scores."""
        os.close(self._task_writer)

    def _write_tasks(self, tasks: bytes) -> bool:
        try:
            return os.write(self._task_writer, tasks) > 0
        except BlockingIOError:
            return False

    def _read_results(self) -> None:
        if not (content := os.read(self._result_reader, _MAX_BATCH_SIZE * _RESULT.size)):
            self._loop.remove_reader(self._result_reader)
            os.close(self._result_reader)
        for query_id, index, score in _RESULT.iter_unpack(content):
            pending = self._pending[query_id]
            pending.scores[index] = score
            pending.remaining_count -= 1
            if pending.remaining_count == 0 and not self._pending.pop(query_id).future.done():
                pending.future.set_result(None)


def load_pool_kernel(predictor: PaymentPredictor) -> None:
    """Compile or load the kernel of the threads, which no request should wait for."""
    if predictor.weights:
        _score_with_kernel(predictor, -1, -1)


def _run_thread(predictor: PaymentPredictor, task_reader: int, result_writer: int) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # One would fail a read.
    score_tasks = _score_with_kernel if predictor.weights else _score_with_network
    try:
        score_tasks(predictor, task_reader, result_writer)
    finally:
        os.close(task_reader)
        os.close(result_writer)


def _score_with_kernel(predictor: PaymentPredictor, task_reader: int, result_writer: int) -> None:
    """Score one task at a time, until `task_reader` ends."""
    assert predictor.weights is not None
    builder, task = predictor.predictor.builder, np.zeros((1, _TASK_WORD_COUNT), np.uint32)
    tables = (
        builder.tables,
        builder.sampler.tables,
        predictor.weights,
        predictor.messages,
        predictor.predictor.bias,
    )
    while True:
        try:
            return _score_tasks(
                *tables, builder.graph.account_nodes, task, task_reader, result_writer
            )
        except MemoryError:
            os.write(result_writer, _RESULT.pack(*task[0, :2], math.nan))


def _score_with_network(predictor: PaymentPredictor, task_reader: int, result_writer: int) -> None:
    """Score all waiting tasks as one batch, until `task_reader` ends."""
    while content := os.read(task_reader, _MAX_BATCH_SIZE * _TASK.size):
        tasks = np.frombuffer(bytearray(content), np.uint32).reshape(-1, _TASK_WORD_COUNT)
        scores = np.full(len(tasks), np.nan, np.float32)
        with suppress(Exception):  # A custom network can raise any type.
            indices, rows = np.arange(len(tasks)), tasks[:, 2].astype(np.int64)
            probabilities = predictor.predict_probabilities(_decode_payments(tasks), indices, rows)
            scores[:] = sum_fraud_classes(probabilities)
        os.write(result_writer, np.column_stack((tasks[:, :2], scores.view(np.uint32))).tobytes())


@compile_kernel
def _decode_payments(tasks: UInt32Array) -> Payments:
    """Return the payment of each of the [task, word] `tasks`."""
    return Payments(
        tasks[:, 4:6].copy(),
        tasks.view(np.uint64)[:, 3:5].copy(),
        tasks.view(np.float32)[:, 3].copy(),
        tasks.view(np.float64)[:, 5].copy(),
    )


@compile_kernel
def _score_tasks(
    tables: NodeTables,
    transfers: TransferTables,
    weights: Weights,
    kept: KeptMessages,
    bias: Float32Array,
    account_nodes: UInt32Array,
    task: UInt32Array,
    task_reader: int,
    result_writer: int,
) -> None:
    """Read each task into `task`, and write its result."""
    result, indices = np.empty(_RESULT_WORD_COUNT, np.uint32), np.zeros(1, np.int64)
    nodes = np.empty(1, np.uint32)
    while read_array(task_reader, task):
        payments, nodes[0] = _decode_payments(task), account_nodes[task[0, 2]]
        logits = compute_payment_logits(tables, transfers, weights, kept, payments, indices, nodes)[
            0
        ]
        odds = 0.0
        for label in range(1, len(logits)):
            difference = (logits[label] + bias[label]) - (logits[0] + bias[0])
            odds += np.exp(np.float64(difference)) if np.isfinite(difference) else np.nan
        result[0], result[1] = task[0, 0], task[0, 1]
        result.view(np.float32)[2] = 1 / (1 + 1 / odds)
        write_array(result_writer, result)
