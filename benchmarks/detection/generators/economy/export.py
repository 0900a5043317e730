"""One bank's export conventions: id formats, timestamp resolution, row order and columns."""

import numpy as np
import polars as pl

from benchmarks.detection.generators.economy.faults import ROW, UNASSIGNED_SEQUENCE
from benchmarks.detection.generators.economy.population import DAY

EPOCH = 1_735_516_800.0
ODD_MULTIPLIER = 0x5851F42D4C957F2D


def _scramble_bits(values: np.ndarray, bit_count: int) -> np.ndarray:
    """Return a bijection of `values` on `bit_count` bits that hides their order."""
    mask = (1 << bit_count) - 1
    product = (values * ODD_MULTIPLIER) & mask
    return ((product ^ (product >> (bit_count // 2))) * ODD_MULTIPLIER) & mask


class Exporter:
    """Turns payments into the rows and frames of one bank."""

    def __init__(self, bank_index: int, columns: tuple[str, ...], random: np.random.Generator):
        self._random = random
        self._columns = columns
        self._first_account_id = (bank_index + 1) << 32
        self._resolution = random.choice([0.001, 1.0, 60.0, DAY], p=[0.25, 0.5, 0.1, 0.15])
        self._id_style = random.choice(["sequence", "shared_sequence", "random", "text"])
        self._is_ordered_by_sender = random.random() < 0.15
        self._daily_amplitude = random.uniform(0.3, 0.95)
        self._weekly_amplitude = random.uniform(0, 0.5)
        self._last_sequence = int(random.integers(1 << 30))

    def record_payments(self, payments: np.ndarray) -> np.ndarray:
        """Return `payments` as time-ordered rows with sequence numbers and clock times."""
        payments = payments[np.argsort(payments["time"])]
        rows = np.zeros(len(payments), ROW)
        for name in ("src", "dst", "amount"):
            rows[name] = payments[name]
        time = payments["time"]
        # Monotonic warps concentrate payments on working days and in the daytime.
        for period, amplitude in ((7 * DAY, self._weekly_amplitude), (DAY, self._daily_amplitude)):
            time = time + amplitude * period / (2 * np.pi) * np.sin(2 * np.pi * time / period)
        rows["time"] = rows["ingested_at"] = time
        is_shared = self._id_style == "shared_sequence"
        steps = 1 + self._random.geometric(0.1, len(rows)) if is_shared else np.ones(len(rows), int)
        rows["sequence"] = self._last_sequence + np.cumsum(steps)
        self._last_sequence += int(steps.sum())
        return rows

    def assign_missing_sequences(self, rows: np.ndarray, batch_key: int) -> None:
        """Give invented rows an unused number: a nearby one if the sequence has gaps."""
        is_missing = rows["sequence"] == UNASSIGNED_SEQUENCE
        count = int(is_missing.sum())
        sequences = ((batch_key + 1) << 32) + np.arange(count)
        if self._id_style == "shared_sequence" and count:
            used = rows[~is_missing]
            unused = np.setdiff1d(
                np.arange(used["sequence"].min(), used["sequence"].max()), used["sequence"]
            )
            if len(unused) >= count:
                nearest = np.interp(rows["time"][is_missing], used["time"], used["sequence"])
                order = np.argsort(nearest)
                ranks = np.arange(count)
                slack = np.maximum.accumulate(np.searchsorted(unused, nearest[order]) - ranks)
                sequences[order] = unused[np.minimum(slack, len(unused) - count) + ranks]
        rows["sequence"][is_missing] = sequences

    def convert_account_ids(self, agents: np.ndarray) -> np.ndarray:
        """Return the account ids of `agents`, which reveal neither position nor role."""
        return self._first_account_id + _scramble_bits(agents, 31)

    def order_rows(self, rows: np.ndarray) -> np.ndarray:
        """Return `rows` in the order in which the bank writes them."""
        rows = rows[np.argsort(rows["ingested_at"], kind="stable")]
        if self._is_ordered_by_sender:
            return rows[np.argsort(self.convert_account_ids(rows["src"]), kind="stable")]
        return rows

    def create_frame(self, rows: np.ndarray) -> pl.DataFrame:
        """Return the transfers table of `rows`."""
        sequences = np.ascontiguousarray(rows["sequence"])
        is_scrambled = self._id_style in ("random", "text")
        frame = pl.DataFrame(
            {
                "src": self.convert_account_ids(rows["src"]),
                "dst": self.convert_account_ids(rows["dst"]),
                "amount": rows["amount"].round(2).astype(np.float32),
                "timestamp": EPOCH + np.floor(rows["time"] / self._resolution) * self._resolution,
                "transfer_id": _scramble_bits(sequences, 62) if is_scrambled else sequences,
            }
        ).select("src", "dst", *self._columns)
        if self._id_style == "text" and "transfer_id" in self._columns:
            return frame.with_columns(transfer_id=pl.format("TX{}", "transfer_id"))
        return frame
