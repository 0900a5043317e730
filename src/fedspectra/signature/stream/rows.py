"""Relates each row to the rows before it, in the same way for the history and for new rows."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedspectra.arrays import BoolArray, Float64Array, Int64Array
from fedspectra.detection.stream_parameters import STREAM_PARAMETERS as PARAMETERS
from fedspectra.graph.transfers import Column, Transfers
from fedspectra.graph.version import Graph
from fedspectra.kernels.compilation import compile_kernel
from fedspectra.protocol.evidence import SLOT_SECONDS
from fedspectra.signature.stream.counter import HORIZON, DecayingCounter
from fedspectra.signature.stream.sample import Sample, hash_columns, hash_payments
from fedspectra.signature.stream.slots import (
    DAY_SECONDS,
    HOUR_SECONDS,
    LATE_SECONDS,
    SlotAssignment,
    Slots,
)

MAX_COPY_DELAY = DAY_SECONDS + HOUR_SECONDS
"""The seconds within which a row with a new timestamp is recognized by one of its ids."""
ROLE_MASKS = np.array([0, 2**64 - 1], np.uint64)
"""An account's key as a receiver is the complement of its key as a sender."""
_CHUNK_ROW_COUNT = 1 << 16
_MIN_CONFIRMED_ROW_COUNT = 3
"""Fewer appended copies are not worth reading all rows of their senders, which may be hubs."""


class SampledIds(NamedTuple):
    """The transfer ids of a delivery's sampled id blocks, in slot order."""

    values: Int64Array
    slot_indices: NDArray[np.int16]
    is_current: BoolArray


@dataclass(frozen=True, kw_only=True)
class OrderedRows:
    """The rows of a delivery's sampled pairs, in slot order. See `SlotAssignment`."""

    slots: Slots
    graph_rows: NDArray[np.uint32]
    slot_indices: NDArray[np.int16]
    times: Float64Array
    is_timed: BoolArray
    is_current: BoolArray
    ids: SampledIds
    columns: tuple[Column, ...]
    """The optional columns that are read."""

    @staticmethod
    def create(
        graph: Graph, sample: Sample, assignment: SlotAssignment, columns: tuple[Column, ...]
    ) -> "OrderedRows":
        """Return the rows of `sample` in the order of `assignment`."""
        graph_rows = sample.transfers.row[assignment.order]
        has_id = sample.has_sampled_id[assignment.order] & ("transfer_key" in columns)
        values = read_ids(graph, graph_rows[has_id])
        has_pair = sample.has_sampled_pair[assignment.order]
        return OrderedRows(
            slots=assignment.slots,
            graph_rows=graph_rows[has_pair],
            slot_indices=assignment.indices[has_pair],
            times=assignment.times[has_pair],
            is_timed=assignment.is_timed[has_pair],
            is_current=assignment.is_current[has_pair],
            ids=SampledIds(values, assignment.indices[has_id], assignment.is_current[has_id]),
            columns=columns,
        )


@dataclass(frozen=True, kw_only=True)
class Rows(OrderedRows):
    """Those rows with their features. `[n, 2]` is sender, receiver.

    A history has millions, so a field has the narrowest type, and unused columns have none.
    """

    amounts: NDArray[np.float32] | None = None
    has_reference: BoolArray | None = None
    """Whether the row has an end-to-end id."""
    channels: NDArray[np.uint8] | None = None
    src_banks: NDArray[np.uint16] | None = None
    dst_banks: NDArray[np.uint16] | None = None
    endpoint_keys: NDArray[np.uint64]
    """`[n, 2]` node keys."""
    is_own: BoolArray
    """`[n, 2]`: whether the endpoint is an account of this bank."""
    bank_codes: tuple[str, ...]
    copy_delays: Float64Array
    """Seconds since the last row of the same pair, amount and end-to-end id, or infinity."""
    copy_counts: Float64Array
    """Number of such rows in about the last day."""
    has_repeated_id: BoolArray
    has_repeated_leg: BoolArray
    """Whether a row of the last slot has one of its accounts, its amount and its timestamp."""
    has_lookback: BoolArray
    """Whether a whole lookback precedes the row, which the next three fields need."""
    is_new_pair: BoolArray
    has_known_reverse: BoolArray
    activities: Float64Array
    """`[n, 2]`: the endpoint's rows in about the last third of the lookback."""
    partner_counts: Float64Array
    """`[n, 2]`: its distinct partners in this role in about the last hour."""
    is_routine: BoolArray
    """Whether the row is current and no copy, and neither endpoint is far busier than usual. A
    payroll, a sale or a billing run is such a burst."""
    is_ordinary: BoolArray
    """Whether it is routine, and neither endpoint has several percent of the recent rows, or
    twice as many partners within the hour as it usually has rows."""

    @cached_property
    def is_copy(self) -> BoolArray:
        """Whether an equal row is at most a slot away."""
        return self.copy_delays <= SLOT_SECONDS

    @cached_property
    def row_counts(self) -> Float64Array:
        """The rows in each slot."""
        return self.sum_by_slot(np.ones(len(self.times), np.bool_))

    @cached_property
    def routine_counts(self) -> Float64Array:
        """The routine rows in each slot."""
        return self.sum_by_slot(self.is_routine)

    def count_directions(self, is_counted: BoolArray) -> Float64Array:
        """Return `[2, slot]`: the outbound and the inbound routine rows among `is_counted`."""
        is_outbound, is_counted = self.is_own[:, 0], self.is_routine & is_counted
        return np.array([self.sum_by_slot(is_counted & m) for m in (is_outbound, ~is_outbound)])

    def sum_by_slot(self, values: NDArray[Any]) -> Float64Array:
        """Return the sum of the per-row `values` in each slot."""
        if self.slots.count == 1:
            total = np.count_nonzero(values) if values.dtype == np.bool_ else values.sum()
            return np.array([total], np.float64)
        return sum_by_group(self.slot_indices, values, self.slots.count)


class RowIndex:
    """The recent rows of one bank. It is derived from the graph, so it is never stored.

    Distances are numbers of rows, not times, so that a change of volume changes no feature.
    Accounts are identified by their node keys, so the index outlasts a reread of the files.

    Args:
        lookback: Number of sampled rows among which a pair counts as known.
        rows_per_slot: Mean number of sampled rows in a slot.
    """

    def __init__(self, lookback: int, rows_per_slot: float, graph: Graph) -> None:
        self._lookback, self._row_count, self._learned_count = lookback, 0, 1.0
        self._partner_distance = PARAMETERS.partner_slot_count * rows_per_slot
        self._pairs = DecayingCounter(lookback, lookback)
        self._copies = DecayingCounter(lookback, DAY_SECONDS)
        self._ids = DecayingCounter(lookback * graph.has_column("transfer_key"), DAY_SECONDS)
        self._legs = DecayingCounter(32 * rows_per_slot, SLOT_SECONDS)
        self._activities = DecayingCounter(
            1.5 * min(lookback, graph.node_count), lookback / HORIZON
        )
        self._bursts = DecayingCounter(
            32 * rows_per_slot, PARAMETERS.burst_slot_count * rows_per_slot
        )
        self._partners = DecayingCounter(8 * self._partner_distance, self._partner_distance)
        self._saved_counts: tuple[int, float] | None = None

    def begin_transaction(self) -> None:
        """Record the next changes, so that `roll_back` can undo them."""
        self._saved_counts = self._row_count, self._learned_count
        for counter in self._list_counters():
            counter.begin_transaction()

    def roll_back(self) -> None:
        """Forget the rows that were added since `begin_transaction`."""
        assert self._saved_counts is not None
        self._row_count, self._learned_count = self._saved_counts
        for counter in self._list_counters():
            counter.roll_back()

    def _list_counters(self) -> list[DecayingCounter]:
        return [each for each in vars(self).values() if isinstance(each, DecayingCounter)]

    def add_rows(self, graph: Graph, ordered: OrderedRows, frozen_at: float) -> Rows:
        """Add the `ordered` rows, and return their features.

        Pairs and activities are not learned from the slots that end at `frozen_at` or later.
        Copies and backfilled rows do not move the lookback, which they would otherwise empty.
        """
        row_count, min_number = len(ordered.times), self._row_count + 1
        # The copies of a transaction are confirmed against all of its rows.
        chunk_size = _CHUNK_ROW_COUNT if self._saved_counts is None else row_count
        features: dict[str, Any] = {}
        for start in range(0, row_count, chunk_size):
            rows = slice(start, start + chunk_size)
            for name, values in self._add_chunk(
                graph, ordered, rows, min_number, frozen_at
            ).items():
                if values is not None:
                    if not start:
                        features[name] = np.empty((row_count, *values.shape[1:]), values.dtype)
                    features[name][rows] = values
        self._row_count = max(self._row_count, min_number)
        return Rows(**vars(ordered), **features, bank_codes=graph.bank_codes)

    def _add_chunk(
        self, graph: Graph, ordered: OrderedRows, rows: slice, min_number: int, frozen_at: float
    ) -> dict[str, NDArray[Any] | None]:
        """Add the `rows` of `ordered`, numbered from `min_number`. Return fields of `Rows`."""
        transfers = graph.read_transfers(ordered.graph_rows[rows], ordered.columns)
        slots, times, is_timed = ordered.slots, ordered.times[rows], ordered.is_timed[rows]
        is_backfill = is_timed & (times < slots.edges[0] - LATE_SECONDS)
        is_rewritten = self._saved_counts is not None and not graph.new_row_start
        if is_rewritten and slots.clock.latest_date and transfers.timestamp is not None:
            # With dates only, changed rows of an earlier date are in the lookback already.
            is_backfill = transfers.timestamp < slots.edges[0]
        numbers = self._row_count + np.cumsum(~is_backfill, dtype=np.float64)
        self._row_count, numbers = int(numbers[-1]), np.maximum(numbers, min_number)
        nodes = np.column_stack([transfers.src, transfers.dst])
        endpoint_keys, is_own = graph.node_keys[nodes], graph.account_rows[nodes] >= 0

        payment_keys = hash_columns(*endpoint_keys.T, transfers.amount)
        copy_keys = hash_columns(payment_keys, transfers.end_to_end_key)
        copy_delays, copy_counts = self._copies.add_keys(copy_keys, times)
        has_repeated_id = np.zeros(len(transfers), np.bool_)
        if transfers.transfer_key is not None:
            delays, _ = self._ids.add_keys(
                hash_columns(payment_keys, transfers.transfer_key), times
            )
            has_repeated_id = (delays <= MAX_COPY_DELAY) & (transfers.transfer_key != 0)
        if self._saved_counts is not None:
            is_repeated = (copy_delays <= SLOT_SECONDS) | has_repeated_id
            # After a rewrite, any row can repeat its former version with another timestamp.
            is_doubtful = is_repeated & is_timed & (is_rewritten | (times <= slots.edges[0]))
            is_moved = is_doubtful & ~_confirm_copies(
                graph, transfers, is_doubtful, has_repeated_id
            )
            copy_delays[is_moved], has_repeated_id[is_moved] = np.inf, False

        leg_keys = [
            hash_columns(each, transfers.amount, transfers.timestamp) for each in endpoint_keys.T
        ]
        leg_delays = self._legs.add_keys(np.column_stack(leg_keys).ravel(), times.repeat(2))[0]
        has_repeated_leg = (transfers.src != transfers.dst) & (transfers.amount is not None)
        has_repeated_leg &= ~_holds_for_both(leg_delays.reshape(-1, 2) > SLOT_SECONDS)

        is_learned = (slots.edges[1:] < frozen_at)[ordered.slot_indices[rows]]
        is_counted = is_learned & ~is_backfill & ~has_repeated_id & (copy_delays > SLOT_SECONDS)
        positions = self._learned_count + np.cumsum(is_counted, dtype=np.float64)
        self._learned_count = float(positions[-1])
        distances = self._add_pairs(endpoint_keys, positions, is_learned)
        pair_distances = distances[::2]
        # A pair counts once per period, so a block whose pairs recur stays visible.
        is_partner = (pair_distances > numbers % self._partner_distance) & ~is_backfill
        partner_counts = _count_endpoints(
            self._partners, endpoint_keys ^ ROLE_MASKS, numbers, is_partner
        )
        activities = _count_endpoints(self._activities, endpoint_keys, positions, is_counted)
        activities /= -np.expm1(-positions / self._activities.decay_distance)[:, None]
        usual_shares = activities / self._activities.decay_distance
        recent_counts = _count_endpoints(self._bursts, endpoint_keys, numbers, ~is_backfill)
        recent_shares = (recent_counts - 2) / (
            PARAMETERS.burst_multiple * self._bursts.decay_distance
        )
        is_routine = (
            ordered.is_current[rows]
            & (copy_delays > SLOT_SECONDS)
            & _holds_for_both(recent_shares <= usual_shares)
        )
        is_steady = partner_counts <= 2 + 2 * self._partner_distance * usual_shares
        is_steady &= recent_shares <= PARAMETERS.max_ordinary_share
        references = transfers.end_to_end_key
        return {
            "amounts": transfers.amount,
            "has_reference": None if references is None else references > 0,
            "channels": transfers.channel,
            "src_banks": transfers.src_bank,
            "dst_banks": transfers.dst_bank,
            "endpoint_keys": endpoint_keys,
            "is_own": is_own,
            "copy_delays": copy_delays,
            "copy_counts": copy_counts,
            "has_repeated_id": has_repeated_id,
            "has_repeated_leg": has_repeated_leg,
            "has_lookback": positions > self._lookback,
            "is_new_pair": pair_distances > self._lookback,
            "has_known_reverse": distances[1::2] <= self._lookback,
            "activities": activities,
            "partner_counts": partner_counts,
            "is_routine": is_routine,
            "is_ordinary": is_routine & _holds_for_both(is_steady),
        }

    def _add_pairs(
        self, endpoint_keys: NDArray[np.uint64], numbers: Float64Array, is_learned: BoolArray
    ) -> Float64Array:
        """Return each row's distances to the last row of its pair and of the reverse, in turn."""
        senders, receivers = endpoint_keys.T
        keys = np.column_stack([hash_columns(senders, receivers), hash_columns(receivers, senders)])
        is_counted = (is_learned[:, None] & [True, False]).ravel()
        return self._pairs.add_keys(keys.ravel(), numbers.repeat(2), is_counted)[0]


def map_chunks(function: Callable[[slice], NDArray[Any]], row_count: int) -> NDArray[Any]:
    """Return the per-row results of `function` for consecutive slices of `row_count` rows.

    A history has millions of rows, whose temporary arrays would set a client's peak memory.
    """
    first = function(slice(0, _CHUNK_ROW_COUNT))
    if row_count <= _CHUNK_ROW_COUNT:
        return first
    result = np.empty((row_count, *first.shape[1:]), first.dtype)
    result[:_CHUNK_ROW_COUNT] = first
    for start in range(_CHUNK_ROW_COUNT, row_count, _CHUNK_ROW_COUNT):
        result[start : start + _CHUNK_ROW_COUNT] = function(slice(start, start + _CHUNK_ROW_COUNT))
    return result


@compile_kernel
def sum_by_group(groups: NDArray[np.int16], values: NDArray[Any], group_count: int) -> Float64Array:
    """Return `np.bincount(groups, values, group_count)`, which would widen both arrays first."""
    sums = np.zeros(group_count)
    for index, group in enumerate(groups):
        sums[group] += values[index]
    return sums


def read_ids(graph: Graph, rows: NDArray[np.uint32]) -> Int64Array:
    """Return the transfer ids of `rows`, or none if `graph` has no such column."""
    keys = graph.read_transfers(rows, ("transfer_key",)).transfer_key if len(rows) else None
    return np.empty(0, np.int64) if keys is None else keys.view(np.int64)


def _count_endpoints(
    counter: DecayingCounter, keys: NDArray[np.uint64], numbers: Float64Array, is_counted: BoolArray
) -> Float64Array:
    """Return the earlier counts of the `[n, 2]` `keys` of the rows `numbers`, and add the keys of
    the rows that `is_counted` selects."""
    arguments = keys.ravel(), numbers.repeat(2), is_counted.repeat(2)
    return counter.add_keys(*arguments)[1].reshape(-1, 2)


def _holds_for_both(condition: BoolArray) -> BoolArray:
    return condition[:, 0] & condition[:, 1]


def _confirm_copies(
    graph: Graph, batch: Transfers, is_doubtful: BoolArray, has_repeated_id: BoolArray
) -> BoolArray:
    """Return whether `graph` has an original of each row of `batch` for which `is_doubtful` holds.

    The index also remembers rows that have left the files, so a part that is deleted and added
    again repeats them. An original is outside `batch` or earlier, and at most a slot away, or
    `MAX_COPY_DELAY` with `has_repeated_id`.
    """
    is_confirmed = is_doubtful.copy()
    if np.count_nonzero(is_doubtful) < (_MIN_CONFIRMED_ROW_COUNT if graph.new_row_start else 1):
        return is_confirmed
    doubtful = batch.select_rows(is_doubtful)
    rows = graph.gather_transfers(np.unique(doubtful.src), "outgoing").transfers
    assert rows.timestamp is not None and doubtful.timestamp is not None
    start, end = (
        doubtful.timestamp.min() - MAX_COPY_DELAY,
        doubtful.timestamp.max() + MAX_COPY_DELAY,
    )
    is_near = (rows.timestamp >= start) & (rows.timestamp <= end)
    times, rows = rows.timestamp[is_near], rows.select_rows(is_near)
    keys, is_in_batch = hash_payments(graph, rows), np.isin(rows.row, batch.row)
    order = np.lexsort((is_in_batch, times, keys))
    gaps = np.where(np.diff(keys[order]) == 0, np.diff(times[order]), np.inf)
    later_gaps = np.where(is_in_batch[order[1:]], np.inf, gaps)
    delays = np.minimum(np.append(np.inf, gaps), np.append(later_gaps, np.inf))
    row_numbers = rows.row[order]
    sorter = row_numbers.argsort()
    delays = delays[sorter[row_numbers.searchsorted(doubtful.row, sorter=sorter)]]
    limits = np.where(has_repeated_id[is_doubtful], MAX_COPY_DELAY, SLOT_SECONDS)
    is_confirmed[is_doubtful] = delays <= limits
    return is_confirmed
