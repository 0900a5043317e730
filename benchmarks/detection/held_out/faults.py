"""Ingest faults: their schedule, and their effect on the rows of one delivery."""

import math
from dataclasses import dataclass

import numpy as np
import polars as pl
from numpy.typing import NDArray

from .consortium import Calendar
from .sampling import Integers, create_rng, draw_log_uniform, draw_salt, hash_uniform

DIAGNOSES = {
    "replayed_batch": "duplicate",
    "duplicate_new_id": "duplicate",
    "duplicate_jittered": "duplicate",
    "uniform_phantom": "phantom",
    "wrong_join": "phantom",
    "random_drop": "drop",
    "dropped_partition": "drop",
    "dropped_time_window": "drop",
    "truncated_hubs": "drop",
}
FAULTS = (*DIAGNOSES, "cancelling_mixture")
RATES = (0.05, 0.1, 0.2, 0.5)


@dataclass(frozen=True)
class FaultPlan:
    fault: str
    timing: str
    rates: list[float]


def plan_fault(seed: int, bank_index: int, mode: str, snapshot_count: int) -> FaultPlan:
    """Each aligned block of 120 banks has every (fault, rate) 3 times, once without history."""
    shape = (len(FAULTS), len(RATES), 3)
    block, offset = divmod(bank_index, math.prod(shape))
    cell = create_rng("strata", seed, block).permutation(math.prod(shape))[offset]
    fault_index, rate_index, history_index = map(int, np.unravel_index(cell, shape))
    rng = create_rng("plan", seed, bank_index)
    if history_index == 0:
        timings = ["from_start"] if mode == "append" else ["from_start", "from_start", "fixed"]
    else:
        timings = ["later", "later", "ramp"]
        timings += [] if mode == "append" else ["recovering", "intermittent"]
    timing = str(rng.choice(timings))

    # Half of the banks share a vendor, whose defective release reaches all of them at once.
    onset_rng = create_rng("vendor", seed, fault_index) if rng.random() < 0.5 else rng
    midpoint = snapshot_count // 2
    last_onset = max(1, midpoint - 1) if timing == "recovering" else midpoint
    onset = 0 if history_index == 0 else min(int(onset_rng.integers(1, midpoint + 1)), last_onset)
    indices = np.arange(snapshot_count)
    if timing == "ramp":
        levels = (indices - onset + 1) / (snapshot_count - onset)
    elif timing == "intermittent":
        levels = ((indices - onset) % 2 == 0).astype(np.float64)
    elif timing in ("recovering", "fixed"):
        levels = (indices < max(onset + 1, midpoint)).astype(np.float64)
    else:
        levels = np.ones(snapshot_count)
    rates = RATES[rate_index] * levels * (indices >= onset)
    return FaultPlan(FAULTS[fault_index], timing, rates.tolist())


class FaultInjector:
    """Applies one bank's fault. Its parameters are constant over the bank's snapshots."""

    def __init__(
        self, rng: np.random.Generator, fault: str, parties: pl.DataFrame, calendar: Calendar
    ) -> None:
        self.components = [fault]
        if fault == "cancelling_mixture":
            self.components = [
                str(rng.choice(["random_drop", "dropped_partition", "dropped_time_window"])),
                str(rng.choice(["replayed_batch", "duplicate_new_id", "uniform_phantom"])),
            ]
        self.kinds = tuple(DIAGNOSES[component] for component in self.components)
        self.calendar = calendar
        self.is_internal = parties["is_internal"].to_numpy()
        self.first_snapshot = parties["first_snapshot"].to_numpy()
        self.salt = draw_salt(rng)
        # A deterministic defect affects the same rows each time a window is exported again.
        self.is_deterministic = rng.random() < 0.6
        self.batch_count = draw_log_uniform(rng, 8, 100)
        self.jitter_seconds = draw_log_uniform(rng, 2, 900)
        self.jitter_keeps_id = rng.random() < 0.4
        self.phantoms_are_internal = rng.random() < 0.5
        partition_count = rng.choice([16, 32, 64])
        self.partitions_by_branch = rng.random() < 0.5
        partition_keys = (
            parties["position"].to_numpy()
            if self.partitions_by_branch
            else rng.random(parties.height)
        )
        self.partitions = (partition_keys * partition_count).astype(np.int64)

    def inject_fault(self, rows: pl.DataFrame, rate: float, index: int) -> tuple[pl.DataFrame, int]:
        """Return the corrupted `rows` of snapshot `index`, and max(added, lost) row count."""
        count = math.ceil(rate * rows.height)
        salt = self.salt + (0 if self.is_deterministic else index << 40)
        if self.components == ["wrong_join"]:
            return self.permute_destinations(rows, count, salt)
        remaining, added = rows, []
        for component in self.components:
            # The second component of a mixture reads the rows that the first one kept.
            source = remaining if remaining.height >= count else rows
            order = self.order_rows(component, source, index, salt)
            salt += 1 << 50
            if DIAGNOSES[component] == "drop":
                remaining = source[np.sort(order[count:])]
            else:
                added.append(self.derive_rows(component, source[order[:count]], index, salt))
        return pl.concat([remaining, *added]), count

    def order_rows(self, component: str, rows: pl.DataFrame, index: int, salt: int) -> Integers:
        """Return the row indices in the order in which `component` affects them."""
        src, dst, groups = (rows[name].to_numpy() for name in ("src", "dst", "serial"))
        if component == "truncated_hubs":
            # A per-account result limit loses the latest rows of the busiest accounts.
            degrees = np.bincount(np.concatenate([src, dst]), minlength=len(self.is_internal))
            degrees *= self.is_internal
            accounts = pl.DataFrame({"account": np.where(degrees[src] >= degrees[dst], src, dst)})
            ranks = accounts.select(pl.int_range(pl.len()).over("account")).to_series().to_numpy()
            return np.argsort(hash_uniform(groups, salt) - ranks, kind="stable")
        if component in ("replayed_batch", "dropped_time_window"):
            start, end = self.calendar.get_interval(index)
            groups = (rows["posted"].to_numpy() * self.batch_count / (end - start)).astype(np.int64)
        elif component == "dropped_partition":
            use_src = self.is_internal[src] | (not self.partitions_by_branch)
            groups = self.partitions[np.where(use_src, src, dst)]
        return np.argsort(hash_uniform(groups, salt), kind="stable")

    def derive_rows(
        self, component: str, rows: pl.DataFrame, index: int, salt: int
    ) -> pl.DataFrame:
        """Return one duplicate or phantom for each of `rows`."""
        if component == "replayed_batch":
            return rows
        serials = rows["serial"].to_numpy()
        if not (component == "duplicate_jittered" and self.jitter_keeps_id):
            rows = rows.with_columns(serial="spare_serial")
        if component == "duplicate_new_id":
            return rows
        delays = self.jitter_seconds * hash_uniform(serials, salt)
        if component == "uniform_phantom":
            delays *= ~rows["is_batch"].to_numpy()
            is_src_internal, is_dst_internal = (
                self.is_internal[rows[name].to_numpy()] | self.phantoms_are_internal
                for name in ("src", "dst")
            )
            rows = rows.with_columns(
                src=self.select_uniform_parties(serials, is_src_internal, index, salt + (1 << 34)),
                dst=self.select_uniform_parties(serials, is_dst_internal, index, salt + (1 << 35)),
                amount=np.roll(rows["amount"].to_numpy(), 1),
            )
        # No exported timestamp lies after the end of the snapshot.
        delays *= rows["posted"].to_numpy() + delays < self.calendar.ends[index]
        return rows.with_columns(pl.col("time", "posted") + delays)

    def select_uniform_parties(
        self, keys: Integers, is_internal: NDArray[np.bool_], index: int, salt: int
    ) -> Integers:
        """Map `keys` to parties that exist in snapshot `index`, uniformly and stably."""
        selected = np.empty_like(keys)
        pending = np.arange(len(keys))
        # Rejection sampling keeps a key's party unchanged when other accounts are opened.
        while len(pending):
            parties = (hash_uniform(keys[pending], salt) * len(self.is_internal)).astype(np.int64)
            selected[pending] = parties
            is_wrong_side = self.is_internal[parties] != is_internal[pending]
            pending = pending[is_wrong_side | (self.first_snapshot[parties] > index)]
            salt += 1 << 36
        return selected

    def permute_destinations(
        self, rows: pl.DataFrame, count: int, salt: int
    ) -> tuple[pl.DataFrame, int]:
        """Permute `dst` among random rows until `count` rows differ, or all rows are used."""
        order = np.argsort(hash_uniform(rows["serial"].to_numpy(), salt), kind="stable")
        original = rows["dst"].to_numpy()
        selected_count = count
        while True:
            permuted, selected = original.copy(), order[:selected_count]
            # Separate cycles for internal and external `dst` keep an internal endpoint per row.
            for internal in (False, True):
                cycle = selected[self.is_internal[original[selected]] == internal]
                permuted[cycle] = np.roll(original[cycle], 1)
            changed_count = int((permuted != original).sum())
            if changed_count >= count or selected_count >= rows.height:
                return rows.with_columns(dst=permuted), changed_count
            selected_count += count - changed_count
