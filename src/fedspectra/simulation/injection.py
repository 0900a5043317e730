"""Ingest faults applied to a canonical transfers frame.

An injected row has only the artefacts that the broken job itself would leave: its amount, time
resolution, id style and position in the file follow the true rows, and one of its endpoints is
the bank's own account whenever that holds for the true rows.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, Literal

import numpy as np
import polars as pl
from numpy.typing import NDArray

from fedspectra.protocol.errors import InputError
from fedspectra.protocol.signature import FaultKind

FaultMode = Literal[
    "replayed_batch",
    "duplicate_new_id",
    "duplicate_jittered",
    "uniform_phantom",
    "join_fanout",
    "wrong_join",
    "random_drop",
    "dropped_partition",
    "dropped_time_window",
    "truncated_hubs",
    "duplicate_and_drop",
    "phantom_and_drop",
]

FAULT_KINDS_BY_MODE: dict[FaultMode, tuple[FaultKind, ...]] = {
    "replayed_batch": ("duplicate",),
    "duplicate_new_id": ("duplicate",),
    "duplicate_jittered": ("duplicate",),
    "uniform_phantom": ("phantom",),
    "join_fanout": ("phantom",),
    "wrong_join": ("phantom",),
    "random_drop": ("drop",),
    "dropped_partition": ("drop",),
    "dropped_time_window": ("drop",),
    "truncated_hubs": ("drop",),
    "duplicate_and_drop": ("duplicate", "drop"),
    "phantom_and_drop": ("phantom", "drop"),
}
"""The diagnoses that are correct for each mode."""

_MIN_ROUNDED_COUNT = 10
"""A smaller count of affected rows is rounded at random, so that small parts keep the rate."""
_BATCH_COUNT = 50
_MAX_JITTER_TICKS = 120
_DAY_SECONDS = 86_400


@dataclass(frozen=True)
class Fault:
    """A defect of the ingest job. `rate` is the affected rows over the true rows."""

    mode: FaultMode
    rate: float

    def __post_init__(self) -> None:
        if self.mode not in FAULT_KINDS_BY_MODE:
            raise InputError(
                f"fault mode {self.mode!r} is not one of {', '.join(FAULT_KINDS_BY_MODE)}."
            )
        if not 0 < self.rate <= 1:
            raise InputError(f"fault rate {self.rate} must be greater than 0 and at most 1.")


def inject_fault(
    transfers: pl.DataFrame,
    account_ids: pl.Series,
    fault: Fault,
    seed: int,
    *,
    mark_rows: bool = False,
) -> pl.DataFrame:
    """Return `transfers` as a job with `fault` would deliver them.

    `account_ids` are the bank's own accounts. `mark_rows` adds the Boolean column `is_injected`.
    """
    rows = transfers.with_columns(is_injected=pl.lit(False))
    affected_count = round(expected_count := fault.rate * rows.height)
    if expected_count < _MIN_ROUNDED_COUNT:
        affected_count = int(expected_count + np.random.default_rng([seed, 1]).random())
    if affected_count > 0:
        injector = _FaultInjector(rows, account_ids, np.random.default_rng(seed))
        rows = _INJECTORS[fault.mode](injector, affected_count)
    return rows if mark_rows else rows.drop("is_injected")


@dataclass(frozen=True)
class _FaultInjector:
    """The true rows. Each injector returns them with `count` rows affected."""

    rows: pl.DataFrame
    account_ids: pl.Series
    rng: np.random.Generator

    def replay_batches(self, count: int) -> pl.DataFrame:
        batches = np.arange(self.rows.height) * _BATCH_COUNT // self.rows.height
        replayed = np.argsort(self.rng.permutation(_BATCH_COUNT)[batches], kind="stable")[:count]
        order = np.argsort(np.concatenate([batches, batches[replayed]]), kind="stable")
        return pl.concat([self.rows, self.rows[replayed].with_columns(is_injected=True)])[order]

    def duplicate_with_new_ids(self, count: int) -> pl.DataFrame:
        originals = self._choose_rows(count)
        return self._insert_rows(self.rows[originals], originals)

    def duplicate_with_jitter(self, count: int) -> pl.DataFrame:
        originals = self._choose_rows(count)
        copies = self.rows[originals]
        if "timestamp" in copies.columns:
            delays = self.rng.integers(1, _MAX_JITTER_TICKS + 1, count)
            # A retry seconds later has the same date or step number in a coarse column.
            timestamps = self._sort_known_timestamps()
            if _find_resolution(timestamps) <= 1 and timestamps[-1] > 10 * _MAX_JITTER_TICKS:
                copies = copies.with_columns(pl.col("timestamp") + pl.Series(delays))
        return self._insert_rows(copies, originals)

    def add_uniform_phantoms(self, count: int) -> pl.DataFrame:
        templates = self._choose_rows(count)
        phantoms = self._draw_attributes(templates)
        endpoints = pl.concat([self.rows["src"], self.rows["dst"]]).unique().sort()
        external_ids = endpoints.filter(~self._is_own_account(endpoints))
        candidates = pl.concat([self.account_ids.cast(endpoints.dtype), external_ids])
        own_count = len(self.account_ids)
        for column in ("src", "dst"):
            is_own = self._is_own_account(phantoms[column])
            indices = self.rng.integers(
                np.where(is_own, 0, own_count), np.where(is_own, own_count, len(candidates))
            )
            phantoms = phantoms.with_columns(candidates.gather(indices).alias(column))
        return self._insert_rows(phantoms, templates)

    def add_join_fanout(self, count: int) -> pl.DataFrame:
        templates = self._choose_rows(count)
        phantoms = self._draw_attributes(templates)
        return self._insert_rows(
            phantoms.with_columns(dst=self._shuffle_destinations(phantoms)), templates
        )

    def replace_destinations(self, count: int) -> pl.DataFrame:
        selected = self._choose_rows(count)
        shuffled = self._shuffle_destinations(self.rows[selected])
        destinations = self.rows["dst"].clone().scatter(selected, shuffled)
        return self.rows.with_columns(dst=destinations, is_injected=pl.col("dst") != destinations)

    def drop_random_rows(self, count: int) -> pl.DataFrame:
        return self._remove_rows(self._choose_rows(count))

    def drop_partition(self, count: int) -> pl.DataFrame:
        # The hash does not depend on the seed, so every snapshot lacks the same partition.
        return self._remove_rows(self.rows["src"].hash(0).arg_sort().to_numpy()[:count])

    def drop_time_window(self, count: int) -> pl.DataFrame:
        order = np.arange(self.rows.height)
        if "timestamp" in self.rows.columns:
            order = np.argsort(self.rows["timestamp"].to_numpy(), kind="stable")
        start = self.rng.integers(self.rows.height - count + 1)
        return self._remove_rows(order[start : start + count])

    def truncate_hubs(self, count: int) -> pl.DataFrame:
        ranks = self.rows.select(
            pl.max_horizontal(pl.int_range(pl.len()).over(column) for column in ("src", "dst"))
        )
        return self._remove_rows(np.argsort(ranks.to_series().to_numpy(), kind="stable")[-count:])

    def duplicate_and_drop(self, count: int) -> pl.DataFrame:
        return self._cancel_added_rows(self.duplicate_with_new_ids((count + 1) // 2))

    def add_phantoms_and_drop(self, count: int) -> pl.DataFrame:
        return self._cancel_added_rows(self.add_join_fanout((count + 1) // 2))

    def _cancel_added_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        true_rows = np.flatnonzero(~rows["is_injected"].to_numpy())
        dropped = true_rows[self._choose_rows(rows.height - self.rows.height)]
        return rows[np.delete(np.arange(rows.height), dropped)]

    def _choose_rows(self, count: int) -> NDArray[np.int64]:
        return np.sort(self.rng.choice(self.rows.height, count, replace=False))

    def _remove_rows(self, indices: NDArray[Any]) -> pl.DataFrame:
        return self.rows[np.delete(np.arange(self.rows.height), indices)]

    def _sort_known_timestamps(self) -> NDArray[np.float64]:
        return np.sort(self.rows["timestamp"].drop_nulls().drop_nans().to_numpy())

    def _is_own_account(self, ids: pl.Series) -> NDArray[np.bool_]:
        return ids.is_in(self.account_ids.cast(ids.dtype).implode()).to_numpy()

    def _shuffle_destinations(self, rows: pl.DataFrame) -> pl.Series:
        """Permute `dst` among rows with an own `src`, and separately among the other rows."""
        has_own_source = self._is_own_account(rows["src"])
        order = np.arange(rows.height)
        for group in (has_own_source, ~has_own_source):
            order[group] = self.rng.permutation(order[group])
        return rows["dst"].gather(order)

    def _draw_attributes(self, templates: NDArray[np.int64]) -> pl.DataFrame:
        """Return the template rows with other rows' amounts and with new, nearby timestamps."""
        rows = self.rows[templates]
        if "amount" in rows.columns:
            rows = rows.with_columns(self.rows["amount"].gather(self.rng.permutation(templates)))
        if "end_to_end_id" in rows.columns:
            references = pl.Series(self.rng.integers(2**62, size=rows.height))
            rows = rows.with_columns(
                end_to_end_id=references.cast(rows["end_to_end_id"].dtype, wrap_numerical=True)
            )
        if "timestamp" in rows.columns and rows["timestamp"].is_finite().any():
            known = self._sort_known_timestamps()
            current = rows["timestamp"].to_numpy()
            # Only the last of equal timestamps is followed by a gap, so ties stay as frequent.
            first, last = (np.searchsorted(known, current, side) for side in ("left", "right"))
            following = self.rng.integers(first, np.maximum(last, first + 1)) + 1
            gaps = known[np.minimum(following, len(known) - 1)] - current
            offsets = self.rng.random(len(current)) * gaps
            if resolution := _find_resolution(known):
                offsets = np.floor(offsets / resolution) * resolution
            rows = rows.with_columns(pl.col("timestamp") + pl.Series(offsets))
        return rows

    def _insert_rows(self, added: pl.DataFrame, templates: NDArray[np.int64]) -> pl.DataFrame:
        """Give `added` new ids and merge it into the true rows, in the file's own order."""
        added = added.with_columns(is_injected=True)
        if "transfer_id" in added.columns:
            added = added.with_columns(transfer_id=self._create_transfer_ids(templates))
        rows = pl.concat([self.rows, added.cast(self.rows.schema)])
        for column in ("timestamp", "src"):
            if column in rows.columns and self.rows[column].is_sorted():
                return self._scatter_rows(rows, templates).sort(column, maintain_order=True)
        return self._scatter_rows(rows, templates)

    def _scatter_rows(self, rows: pl.DataFrame, templates: NDArray[np.int64]) -> pl.DataFrame:
        """Move each added row to a random position shortly after its template."""
        delays = self.rng.random(len(templates)) * self.rows.height / _BATCH_COUNT
        return rows[np.argsort(np.concatenate([np.arange(self.rows.height), templates + delays]))]

    def _create_transfer_ids(self, templates: NDArray[np.int64]) -> pl.Series:
        ids = self.rows["transfer_id"]
        if not ids.dtype.is_integer():
            suffixes = self.rng.integers(16**8, size=len(templates))
            prefixes = ids.gather(templates).cast(pl.String).str.head(-8)
            return prefixes + pl.Series([f"{suffix:08x}" for suffix in suffixes])
        known = ids.drop_nulls().unique().sort().to_numpy()
        if len(known) == 0:
            return ids.gather(templates)
        previous = ids.gather(templates).fill_null(known[0]).to_numpy()
        following = known[np.minimum(np.searchsorted(known, previous) + 1, len(known) - 1)]
        gaps = (following - previous).astype(np.int64)
        new_ids = previous + self.rng.integers(1, np.maximum(gaps, 2)).astype(previous.dtype)
        is_used = (gaps <= 1) | ~pl.Series(previous).is_first_distinct().to_numpy()
        # A sequence has no free id in between, so it continues without a gap.
        new_ids[is_used] = known[-1] + np.arange(1, is_used.sum() + 1, dtype=known.dtype)
        return pl.Series(new_ids)


def _find_resolution(timestamps: NDArray[np.float64]) -> int:
    """Return the largest divisor of a day that divides every timestamp; 0 if fractional."""
    if len(timestamps) == 0:
        return _DAY_SECONDS
    if not np.array_equal(timestamps, np.floor(timestamps)):
        return 0
    return int(np.gcd.reduce(timestamps.astype(np.int64), initial=_DAY_SECONDS))


_INJECTORS: dict[FaultMode, Callable[[_FaultInjector, int], pl.DataFrame]] = {
    "replayed_batch": _FaultInjector.replay_batches,
    "duplicate_new_id": _FaultInjector.duplicate_with_new_ids,
    "duplicate_jittered": _FaultInjector.duplicate_with_jitter,
    "uniform_phantom": _FaultInjector.add_uniform_phantoms,
    "join_fanout": _FaultInjector.add_join_fanout,
    "wrong_join": _FaultInjector.replace_destinations,
    "random_drop": _FaultInjector.drop_random_rows,
    "dropped_partition": _FaultInjector.drop_partition,
    "dropped_time_window": _FaultInjector.drop_time_window,
    "truncated_hubs": _FaultInjector.truncate_hubs,
    "duplicate_and_drop": _FaultInjector.duplicate_and_drop,
    "phantom_and_drop": _FaultInjector.add_phantoms_and_drop,
}
