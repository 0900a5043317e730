"""Defects of an ingest job, and the snapshots in which they are active."""

import math
from dataclasses import dataclass

import numpy as np
import polars as pl

from .population import Population
from .rows import hash_integers, hash_to_unit_interval

KINDS_BY_DEFECT = {
    "replayed_batches": "duplicate",
    "duplicates_with_new_ids": "duplicate",
    "jittered_duplicates": "duplicate",
    "uniform_phantoms": "phantom",
    "wrong_join": "phantom",
    "random_drops": "drop",
    "dropped_partitions": "drop",
    "dropped_time_windows": "drop",
    "truncated_hubs": "drop",
}
FAULT_NAMES = (*KINDS_BY_DEFECT, "cancelling_mixture")
RATES = (0.05, 0.1, 0.2, 0.5)


@dataclass(frozen=True)
class Fault:
    name: str
    defects: tuple[str, ...]
    timing: str
    rates: np.ndarray  # Per snapshot.
    salt: int
    is_deterministic: bool  # Overlapping windows have the same faulty rows.
    uses_variant: bool  # Selects between the two forms that some defects have.
    block_count: int  # Batches, partitions or intervals per snapshot.
    jitter: float  # Mean, in seconds.


def draw_rate_factors(rng: np.random.Generator, timing: str, snapshot_count: int) -> np.ndarray:
    indices = np.arange(snapshot_count)
    if timing == "from_start":
        return np.ones(snapshot_count)
    onset = rng.integers(1, max(2, snapshot_count - (1 if timing == "later" else 2)))
    if timing == "fixed":
        return 1.0 * (indices < onset)
    if timing == "ramp":
        return np.maximum(indices - onset + 1, 0) / max(1, snapshot_count - onset)
    if timing == "recovering":
        return 1.0 * ((indices >= onset) & (indices < onset + rng.integers(1, 3)))
    if timing == "intermittent":
        period = rng.integers(2, 4) if onset + 3 < snapshot_count else 2
        return 1.0 * ((indices >= onset) & ((indices - onset) % period == 0))
    return 1.0 * (indices >= onset)


def plan_fault(seed: int, bank_index: int, is_append_mode: bool, snapshot_count: int) -> Fault:
    # Each block of 120 banks has every combination of fault, rate and history exactly once.
    shape = (len(FAULT_NAMES), len(RATES), 3)
    block, offset = divmod(bank_index, math.prod(shape))
    combination = np.random.default_rng([seed, 2, block]).permutation(math.prod(shape))[offset]
    name_index, rate_index, history_index = np.unravel_index(combination, shape)
    rng = np.random.default_rng([seed, 3, bank_index])
    if history_index == 0:
        timings = ["from_start"] * 3 + ([] if is_append_mode else ["fixed"])
    else:
        timings = ["later"] * 3 + ["ramp"]
        timings += [] if is_append_mode else ["recovering", "intermittent"]
    timing = str(rng.choice(timings))
    name = FAULT_NAMES[name_index]
    defects: tuple[str, ...] = (name,)
    if name == "cancelling_mixture":
        addition = rng.choice(["replayed_batches", "duplicates_with_new_ids", "uniform_phantoms"])
        loss = rng.choice(["random_drops", "dropped_partitions", "dropped_time_windows"])
        defects = (str(loss), str(addition))
    return Fault(
        name=name,
        defects=defects,
        timing=timing,
        rates=RATES[rate_index] * draw_rate_factors(rng, timing, snapshot_count),
        salt=int(rng.integers(2**60)),
        is_deterministic=bool(rng.random() < 0.6),
        uses_variant=bool(rng.random() < 0.5),
        block_count=int(rng.choice([8, 16, 32, 64])),
        jitter=float(10 ** rng.uniform(0, 3.3)),
    )


@dataclass(frozen=True)
class FaultInjector:
    fault: Fault
    population: Population
    ledger: np.ndarray

    def inject_fault(
        self, rows: np.ndarray, snapshot_index: int, start: float, end: float, is_append: bool
    ) -> tuple[np.ndarray, float]:
        """Return the faulty version of the non-empty `rows`, in time order, and its fault rate."""
        fault, clean_count = self.fault, len(rows)
        count = math.ceil(fault.rates[snapshot_index] * clean_count)
        if len(fault.defects) > 1:
            count = min(count, clean_count // 2)  # The added rows derive from surviving rows.
        for defect_index, defect in enumerate(fault.defects):
            salt = fault.salt + (defect_index << 48)
            salt += 0 if fault.is_deterministic else snapshot_index << 40
            priority = self.compute_priority(defect, rows, salt, end - start, is_append)
            selected = np.sort(priority.argsort(kind="stable")[:count])
            if KINDS_BY_DEFECT[defect] == "drop":
                rows = np.delete(rows, selected)
            elif defect == "wrong_join":
                rows, count = self.permute_destinations(rows, priority, count, salt)
            else:
                added = self.derive_rows(defect, rows.take(selected), salt, end)
                rows = np.concatenate([rows, added])
        return rows.take(rows["time"].argsort(kind="stable")), count / clean_count

    def get_owners(self, rows: np.ndarray) -> np.ndarray:
        """The own account under which the source system stores each row."""
        return np.where(rows["src"] < self.population.own_count, rows["src"], rows["dst"])

    def compute_priority(
        self, defect: str, rows: np.ndarray, salt: int, duration: float, is_append: bool
    ) -> np.ndarray:
        """The defect affects the rows with the lowest values."""
        block_count = self.fault.block_count
        if defect == "truncated_hubs":
            # A per-account row limit. In append mode, rows already delivered count toward it.
            counted = self.ledger[: rows["key"][-1] + 1] if is_append else rows
            owners = pl.DataFrame({"owner": self.get_owners(counted)})
            ranks = owners.select(pl.int_range(pl.len()).over("owner")).to_series().to_numpy()
            return -(ranks[rows["key"]] if is_append else ranks)
        if defect == "replayed_batches":
            groups = rows["key"] // 2 ** max(0, round(math.log2(len(rows) / block_count)))
        elif defect == "dropped_time_windows":
            groups = rows["time"] // (duration / block_count)
        elif defect == "dropped_partitions":
            owners = self.get_owners(rows)
            shards = hash_integers(owners, self.fault.salt) % block_count
            groups = self.population.region[owners] if self.fault.uses_variant else shards
        else:
            groups = rows["key"]
        return hash_integers(groups, salt)

    def permute_destinations(
        self, rows: np.ndarray, priority: np.ndarray, count: int, salt: int
    ) -> tuple[np.ndarray, int]:
        """Return rows with unchanged in-degrees and out-degrees, and the count of changed rows."""
        candidates, selected_count = priority.argsort(), count
        while True:
            # A join on row position pairs rows that are close in time; a wrong key does not.
            order = np.sort(candidates[:selected_count])
            if not self.fault.uses_variant:
                order = order[hash_integers(rows["key"][order], salt + (1 << 32)).argsort()]
            result = rows.copy()
            result["dst"][order] = rows["dst"][np.roll(order, 1)]
            # A row that receives its own destination again is not faulty.
            changed_count = int((result["dst"] != rows["dst"]).sum())
            if changed_count >= count or selected_count >= len(rows):
                return result, changed_count
            selected_count += count - changed_count

    def derive_rows(self, defect: str, rows: np.ndarray, salt: int, end: float) -> np.ndarray:
        """Turn `rows`, a copy of the selected rows, into the rows that `defect` adds."""
        uniforms = [hash_to_unit_interval(rows["key"], salt + (i << 32)) for i in range(1, 5)]
        if defect in ("jittered_duplicates", "uniform_phantoms"):
            delayed = rows["time"] - self.fault.jitter * np.log1p(-uniforms[0])
            rows["time"] = np.minimum(delayed, end - (end - rows["time"]) * uniforms[0])
        if defect == "uniform_phantoms":
            joined = self.population.joined
            is_candidate = (joined == -np.inf) | (self.fault.uses_variant & (joined == np.inf))
            own, candidates = np.flatnonzero(joined == -np.inf), np.flatnonzero(is_candidate)
            first = own[(uniforms[1] * len(own)).astype(int)]
            second = candidates[(uniforms[2] * len(candidates)).astype(int)]
            is_outgoing = rows["key"] % 2 == 0
            rows["src"] = np.where(is_outgoing, first, second)
            rows["dst"] = np.where(is_outgoing, second, first)
            rows["amount"] = self.ledger["amount"][(uniforms[3] * len(self.ledger)).astype(int)]
        keeps_id = defect == "replayed_batches" or (
            defect == "jittered_duplicates" and self.fault.uses_variant
        )
        if not keeps_id:
            rows["key"] += len(self.ledger)
        return rows
