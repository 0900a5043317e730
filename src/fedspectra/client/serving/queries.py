"""Resolves requests against a graph, and scores several of them in one batch."""

import asyncio
import math
import re
from collections import deque
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.client.scoring.scorer import (
    UnknownAccountError,
    find_requested_nodes,
    resolve_account_ids,
    sum_fraud_classes,
)
from fedspectra.client.serving.schema import AccountId, Payment
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import view_read_only
from fedspectra.learning.inputs.sampling import NO_NODE
from fedspectra.learning.payments import PaymentPredictor, Payments
from fedspectra.learning.window import Window
from fedspectra.protocol.errors import InputError, UnavailableError
from fedspectra.tables import TableOptions
from fedspectra.tables.keys import mix_codes
from fedspectra.tables.text_keys import encode_text_range

_PLAIN_ID = re.compile(rb"[\w/:-]*")
"""An ingest with exact matching leaves such an id as it is."""
_MAX_BATCH_ROW_COUNT = 128
_MAX_QUEUED_QUERY_COUNT = 512
_MAX_LARGE_QUERY_COUNT = 4
_MAX_PAYMENT_DISTANCE_DAYS = 36_500
"""A payment this far from the bank's window has its timestamp in another unit."""


class Query(NamedTuple):
    """Accounts to score, and the fields of one of `Payments` that their scores include."""

    account_ids: Sequence[AccountId]
    rows: list[int]
    nodes: Sequence[int] = (NO_NODE, NO_NODE)
    keys: Sequence[int] = (0, 0)
    amount: float = math.nan
    timestamp: float = math.nan


def create_account_query(
    graph: Graph, account_ids: Sequence[AccountId], options: TableOptions
) -> Query:
    """Return the query for `account_ids`. `options` are those of the files of `graph`."""
    return Query(account_ids, resolve_account_ids(graph, account_ids, options).tolist())


def create_payment_query(
    graph: Graph, window: Window | None, payment: Payment, options: TableOptions
) -> Query:
    """Return the query for the accounts of `payment` in `graph`, whose transfers span `window`."""
    ids = [payment.src, payment.dst]
    if options.columns.get("account_bank"):
        banks = payment.src_bank, payment.dst_bank
        ids = [f"{bank}/{each}" if bank else each for bank, each in zip(banks, ids, strict=True)]
    keys, nodes = _find_payment_nodes(graph, ids, options)
    ids_by_row = {
        row: account_id
        for node, account_id in zip(nodes, ids, strict=True)
        if node >= 0 and (row := int(graph.account_rows[node])) >= 0
    }
    if not ids_by_row:
        raise UnknownAccountError(
            f"neither src {ids[0]!r} nor dst {ids[1]!r} is in snapshot {graph.snapshot} of the "
            "accounts table."
        )
    amount = math.nan if payment.amount is None else payment.amount
    if amount < 0 and not options.negative_amounts:
        raise InputError(f"amount is {amount}, but must not be negative. Swap src and dst.")
    nodes = [node if node >= 0 else graph.node_count for node in nodes]
    timestamp = _convert_timestamp(payment.timestamp, window)
    return Query([*ids_by_row.values()], [*ids_by_row], nodes, keys, amount, timestamp)


def _find_payment_nodes(
    graph: Graph, ids: Sequence[AccountId], options: TableOptions
) -> tuple[list[int], list[int]]:
    """Return `find_requested_nodes` of two `ids`, without DataFrames if both are normalized."""
    src, dst = (str(each).strip().encode() for each in ids)
    offsets, codes = np.array([0, len(src), len(text := src + dst)]), np.empty(2, np.uint64)
    encode_text_range(0, 2, view_read_only(offsets), np.frombuffer(text, np.uint8), codes)
    nodes = graph.find_nodes(keys := mix_codes(codes))
    is_respelled = (
        options.id_matching == "loose" or options.id_format or options.columns.get("account_bank")
    )
    if (is_respelled or not _PLAIN_ID.fullmatch(text)) and not all(
        node >= 0 and graph.account_rows[node] >= 0 for node in nodes
    ):
        keys, nodes = find_requested_nodes(graph, ids, options)
    return keys.tolist(), nodes.tolist()


def _convert_timestamp(timestamp: datetime | float | None, window: Window | None) -> float:
    """Return `timestamp` in the unit of `window`, or else the end of `window`, or else NaN."""
    if timestamp is None:
        return window.end if window else math.nan
    if isinstance(timestamp, datetime):
        timestamp = timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp()
    if window and abs(timestamp - window.end) > window.convert_days(_MAX_PAYMENT_DISTANCE_DAYS):
        raise InputError(
            f"timestamp is {timestamp:.0f}, but the bank's transfers end at {window.end:.0f}. Use "
            "RFC 3339 or Unix seconds, or a step number if the transfers table has those."
        )
    return timestamp


def score_queries(predictor: PaymentPredictor, queries: Sequence[Query]) -> list[Float32Array]:
    """Return the scores of the rows of each of `queries`, which do not affect each other."""
    _, rows, nodes, keys, amounts, timestamps = zip(*queries, strict=True)
    payments = Payments(
        np.array(nodes, np.uint32),
        np.array(keys, np.uint64),
        np.array(amounts, np.float32),
        np.array(timestamps, np.float64),
    )
    counts = np.array([*map(len, rows)])
    indices = np.repeat(np.arange(len(queries)), counts)
    probabilities = predictor.predict_probabilities(payments, indices, np.concatenate(rows))
    return np.split(sum_fraud_classes(probabilities), counts.cumsum()[:-1])


class QueryScheduler:
    """Scores the small queries that arrive together as one batch, and large ones in threads.

    A batch runs on the event loop, because handing the GIL to a thread and back costs more than
    the batch. It starts as soon as the loop is idle, so batches grow with the load.
    """

    def __init__(self) -> None:
        self._queue: deque[tuple[PaymentPredictor, Query, asyncio.Future[Float32Array]]] = deque()
        self._large_query_count = 0

    async def score_query(self, predictor: PaymentPredictor, query: Query) -> Float32Array:
        """Return the scores of `query`, or raise `UnavailableError` at once under overload."""
        is_large = len(query.rows) > _MAX_BATCH_ROW_COUNT
        count = self._large_query_count if is_large else len(self._queue)
        if count >= (_MAX_LARGE_QUERY_COUNT if is_large else _MAX_QUEUED_QUERY_COUNT):
            raise UnavailableError(f"overloaded: {count} such requests are waiting. Try again.")
        if is_large:
            self._large_query_count += 1
            try:
                rows = np.array(query.rows)
                return sum_fraud_classes(
                    await asyncio.to_thread(predictor.predictor.predict_probabilities, rows)
                )
            finally:
                self._large_query_count -= 1
        loop = asyncio.get_running_loop()
        if not self._queue:
            loop.call_soon(self._score_batch)
        future: asyncio.Future[Float32Array] = loop.create_future()
        self._queue.append((predictor, query, future))
        return await future

    def _score_batch(self) -> None:
        predictor, queries, futures, row_count = self._queue[0][0], [], [], 0
        while self._queue and self._queue[0][0] is predictor and row_count < _MAX_BATCH_ROW_COUNT:
            _, query, future = self._queue.popleft()
            if not future.cancelled():
                queries.append(query)
                futures.append(future)
                row_count += len(query.rows)
        if self._queue:
            asyncio.get_running_loop().call_soon(self._score_batch)
        try:
            results = score_queries(predictor, queries) if queries else []
        except Exception as error:  # A custom network can raise any type.
            for future in futures:
                future.set_exception(error)
        else:
            for future, scores in zip(futures, results, strict=True):
                future.set_result(scores)
