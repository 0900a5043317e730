"""Defects of an ingest job. Each takes time-ordered rows and returns what the job exports."""

from collections.abc import Callable

import numpy as np

ROW = np.dtype(
    [
        ("src", "i8"),
        ("dst", "i8"),
        ("amount", "f8"),
        ("time", "f8"),
        ("sequence", "i8"),
        ("ingested_at", "f8"),
        ("is_spurious", "?"),
    ]
)
UNASSIGNED_SEQUENCE = -1
MAXIMUM_DROP_RATE = 0.9
"""A job that drops every row is not silent."""

FAULT_CATEGORIES = {
    "replayed_batch": ("duplicate",),
    "duplicate_new_id": ("duplicate",),
    "duplicate_jittered": ("duplicate",),
    "uniform_phantom": ("phantom",),
    "wrong_join": ("phantom",),
    "random_drop": ("drop",),
    "dropped_partition": ("drop",),
    "dropped_time_window": ("drop",),
    "truncated_hubs": ("drop",),
    "drop_and_phantom": ("drop", "phantom"),
    "drop_and_duplicate": ("drop", "duplicate"),
}
"""Fault kind to the diagnoses that are correct for it."""


class FaultInjector:
    """Applies faults that affect `rate` times the number of given rows."""

    def __init__(self, customers: np.ndarray, rate: float, random: np.random.Generator) -> None:
        self._customers = customers
        self._rate = rate
        self._random = random

    def inject_fault(self, kind: str, rows: np.ndarray) -> np.ndarray:
        """Return `rows` as a job with the defect `kind` exports them."""
        count = self._random.binomial(len(rows), min(self._rate, 1))
        if count == 0:
            return rows
        drop_count = min(count, int(MAXIMUM_DROP_RATE * len(rows)))
        faults: dict[str, Callable[[], list[np.ndarray]]] = {
            "replayed_batch": lambda: [rows, self._replay_batch(rows, count)],
            "duplicate_new_id": lambda: [rows, self._copy_rows(rows, count)],
            "duplicate_jittered": lambda: [rows, self._copy_with_jitter(rows, count)],
            "uniform_phantom": lambda: [rows, self._invent_rows(rows, count)],
            "wrong_join": lambda: [self._permute_destinations(rows, count)],
            "random_drop": lambda: [self._drop_randomly(rows, drop_count)],
            "dropped_partition": lambda: [self._drop_partitions(rows, drop_count)],
            "dropped_time_window": lambda: [np.delete(rows, self._draw_range(rows, drop_count))],
            "truncated_hubs": lambda: [self._truncate_hubs(rows, drop_count)],
            "drop_and_phantom": lambda: [
                self._drop_randomly(rows, drop_count),
                self._invent_rows(rows, drop_count),
            ],
            "drop_and_duplicate": lambda: self._drop_and_copy(rows, drop_count),
        }
        return np.concatenate(faults[kind]())

    def _draw_range(self, rows: np.ndarray, count: int) -> slice:
        start = self._random.integers(len(rows) - count + 1)
        return slice(start, start + count)

    def _draw_indices(self, rows: np.ndarray, count: int) -> np.ndarray:
        return self._random.choice(len(rows), count, replace=count > len(rows))

    def _replay_batch(self, rows: np.ndarray, count: int) -> np.ndarray:
        batch = rows[self._draw_range(rows, count)].copy()
        batch["ingested_at"] = batch["ingested_at"].max()
        batch["is_spurious"] = True
        return batch

    def _copy_rows(self, rows: np.ndarray, count: int) -> np.ndarray:
        copies = rows[self._draw_indices(rows, count)]
        copies["sequence"] = UNASSIGNED_SEQUENCE
        copies["is_spurious"] = True
        return copies

    def _copy_with_jitter(self, rows: np.ndarray, count: int) -> np.ndarray:
        copies = self._copy_rows(rows, count)
        mean_retry_delay = np.exp(self._random.uniform(np.log(1), np.log(300)))
        copies["time"] += self._random.exponential(mean_retry_delay, count)
        copies["ingested_at"] = copies["time"]
        return copies

    def _invent_rows(self, rows: np.ndarray, count: int) -> np.ndarray:
        phantoms = self._copy_rows(rows, count)
        phantoms["src"] = self._random.choice(self._customers, count)
        phantoms["dst"] = self._random.choice(self._customers, count)
        phantoms["amount"] = self._random.choice(rows["amount"], count)
        # Interpolating between true rows keeps the daily rhythm without repeating a timestamp.
        ranks = self._random.uniform(0, len(rows) - 1, count)
        phantoms["time"] = np.interp(ranks, np.arange(len(rows)), rows["time"])
        phantoms["ingested_at"] = phantoms["time"]
        return phantoms

    def _permute_destinations(self, rows: np.ndarray, count: int) -> np.ndarray:
        indices = self._draw_indices(rows, count)
        joined = rows.copy()
        joined["dst"][indices] = rows["dst"][np.roll(indices, 1)]
        joined["is_spurious"] = joined["dst"] != rows["dst"]
        return joined

    def _drop_randomly(self, rows: np.ndarray, count: int) -> np.ndarray:
        return np.delete(rows, self._draw_indices(rows, count))

    def _drop_and_copy(self, rows: np.ndarray, count: int) -> list[np.ndarray]:
        kept = self._drop_randomly(rows, count)
        return [kept, self._copy_rows(kept, count)]

    def _drop_partitions(self, rows: np.ndarray, count: int) -> np.ndarray:
        """Drop all rows of the senders in the first partitions of a hash partitioning."""
        partitions = rows["src"] * 2_654_435_761 % 1009
        return rows[partitions >= np.partition(partitions, count)[count]]

    def _truncate_hubs(self, rows: np.ndarray, count: int) -> np.ndarray:
        """Drop each receiver's rows past a page limit, which is set so that `count` are lost."""
        order = np.argsort(rows["dst"], kind="stable")
        sorted_dst = rows["dst"][order]
        ranks = np.empty(len(rows))
        ranks[order] = np.arange(len(rows)) - np.searchsorted(sorted_dst, sorted_dst)
        return np.delete(rows, np.argsort(-ranks - self._random.random(len(rows)))[:count])
