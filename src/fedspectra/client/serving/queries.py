"""The accounts and the payment of a request, in terms of one graph."""

import math
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np

from fedspectra.arrays import Float32Array
from fedspectra.client.scoring.scorer import (
    UnknownAccountError,
    check_account_rows,
    sum_fraud_classes,
)
from fedspectra.client.serving.ids import FoundIds
from fedspectra.client.serving.schema import AccountId, Payment
from fedspectra.graph.version import Graph
from fedspectra.learning.inputs.sampling import NO_NODE
from fedspectra.learning.payments import PaymentPredictor, Payments
from fedspectra.learning.window import Window
from fedspectra.protocol.errors import InputError
from fedspectra.tables import TableOptions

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


def create_account_query(graph: Graph, found: FoundIds) -> Query:
    """Return the query for the ids `found` in `graph`."""
    check_account_rows(graph, found.ids, np.array(found.rows))
    return Query(found.ids, found.rows)


def list_payment_ids(payment: Payment, options: TableOptions) -> list[AccountId]:
    """Return the ids of the payer and the payee. `options` are those of the bank's files."""
    ids = [payment.src, payment.dst]
    if options.columns.get("account_bank"):
        banks = payment.src_bank, payment.dst_bank
        ids = [f"{bank}/{each}" if bank else each for bank, each in zip(banks, ids, strict=True)]
    return ids


def create_payment_query(
    graph: Graph, found: FoundIds, window: Window | None, payment: Payment, options: TableOptions
) -> Query:
    """Return the query for `payment`, whose `list_payment_ids` were `found` in `graph`.

    The transfers of `graph` span `window`, and `options` are those of its files.
    """
    ids_by_row = {row: each for row, each in zip(found.rows, found.ids, strict=True) if row >= 0}
    if not ids_by_row:
        raise UnknownAccountError(
            f"neither src {found.ids[0]!r} nor dst {found.ids[1]!r} is in snapshot "
            f"{graph.snapshot} of the accounts table."
        )
    amount = math.nan if payment.amount is None else payment.amount
    if amount < 0 and not options.negative_amounts:
        raise InputError(f"amount is {amount}, but must not be negative. Swap src and dst.")
    timestamp = _convert_timestamp(payment.timestamp, window)
    return Query(
        [*ids_by_row.values()],
        [*ids_by_row],
        [node if node >= 0 else graph.node_count for node in found.nodes],
        found.keys,
        amount if graph.has_column("amount") else math.nan,
        timestamp if graph.has_column("timestamp") else math.nan,
    )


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
