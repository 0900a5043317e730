"""A consortium in which each bank generates its own tables, without those of the others.

The transfers between two banks follow from a seed of that pair and period, so both banks hold the
same rows.
"""

from pathlib import Path

import numpy as np
import polars as pl

from benchmarks.full_size.plan import Fault, Plan, get_bank_id
from fedspectra.protocol.evidence import DAY_SECONDS, SLOT_SECONDS, SLOTS_PER_DAY

HISTORY_DAYS = 28
FEATURE_NAMES = tuple(f"f{index}" for index in range(32))
_INTERBANK_SHARE, _NEW_PAIR_SHARE = 0.6, 0.08
_ACCOUNTS_PER_FILE = 1_000_000
_SLOT_STARTS = np.linspace(0, DAY_SECONDS, SLOTS_PER_DAY + 1)
_INTENSITY = np.cumsum(0.15 + np.cos(np.pi * (_SLOT_STARTS / DAY_SECONDS - 0.125)) ** 2)
_QUANTILES = (_INTENSITY - _INTENSITY[0]) / (_INTENSITY[-1] - _INTENSITY[0])
"""The share of a day's rows that precede each of `_SLOT_STARTS`."""


class Workload:
    """The tables of `bank`. The history ends, and the live parts begin, at `start_time`."""

    def __init__(self, plan: Plan, bank: int, start_time: int) -> None:
        self._plan, self._bank, self._start_time = plan, bank, start_time
        self._account_counts = plan.account_counts
        self._bank_ids = pl.Series([get_bank_id(each) for each in range(plan.banks)])

    def write_tables(self, directory: Path) -> None:
        """Write the accounts, the history, and each live part under `get_hidden_path`."""
        self._write_accounts(directory / "accounts")
        (directory / "transfers").mkdir()
        for day in range(-HISTORY_DAYS, 0):
            path = directory / "transfers" / f"part-{day + HISTORY_DAYS:05}.parquet"
            self._generate_rows(day).write_parquet(path)
        for index, part in enumerate(self.generate_live_parts()):
            part.write_parquet(get_hidden_path(directory, index))

    def generate_live_parts(self) -> list[pl.DataFrame]:
        """Return the parts as the bank exports them, with its fault."""
        plan, fault, parts = self._plan, self._plan.get_fault(self._bank), []
        rows = pl.concat(map(self._generate_rows, range(plan.part_count // SLOTS_PER_DAY + 1)))
        for index in range(plan.part_count):
            part = rows.filter((pl.col("timestamp") - self._start_time) // SLOT_SECONDS == index)
            if index == plan.large_part:
                day, slot = divmod(index, SLOTS_PER_DAY)
                added = self._generate_rows(day, slot, slot + 1, plan.large_factor - 1)
                part = pl.concat([part, added]).sort("timestamp")
            if fault and index >= fault.onset_part:
                part = self._inject_fault(part, index, fault)
            parts.append(part)
        return parts

    def _write_accounts(self, directory: Path) -> None:
        directory.mkdir()
        account_count = int(self._account_counts[self._bank])
        for start in range(0, account_count, _ACCOUNTS_PER_FILE):
            rng = np.random.default_rng([self._plan.seed, self._bank, start])
            indices = np.arange(start, min(account_count, start + _ACCOUNTS_PER_FILE))
            is_fraud = rng.random(len(indices)) < 0.01
            features = rng.standard_normal((len(FEATURE_NAMES), len(indices)), np.float32)
            features[:8] += 0.6 * is_fraud
            is_unlabeled = pl.Series(rng.random(len(indices)) > 0.3)
            frame = pl.DataFrame(
                {
                    "account_id": self._get_ids(np.full(1, self._bank), indices),
                    "label": pl.Series(is_fraud.astype(np.int8)).set(is_unlabeled, None),
                    **dict(zip(FEATURE_NAMES, features, strict=True)),
                }
            )
            frame.write_parquet(directory / f"part-{start:09}.parquet", compression="lz4")

    def _generate_rows(
        self, day: int, first_slot: int = 0, end_slot: int = SLOTS_PER_DAY, factor: int = 1
    ) -> pl.DataFrame:
        """Return `factor` times the usual rows of those slots of `day`, ordered by time."""
        bank, seed = self._bank, self._plan.seed
        others = [each for each in range(self._plan.banks) if each != bank]
        pairs = [(bank, bank), *((bank, each) for each in others), *((e, bank) for e in others)]
        payers, payees = np.array(pairs).T
        expected = self._compute_history_row_counts(payers, payees)
        period = (day + HISTORY_DAYS, first_slot, end_slot)
        offset, share = _QUANTILES[first_slot], _QUANTILES[end_slot] - _QUANTILES[first_slot]
        draws = []
        for pair, mean in zip(pairs, expected * factor * share / HISTORY_DAYS, strict=True):
            rng = np.random.default_rng([seed, *pair, *period])
            draws.append(rng.random((4, rng.poisson(mean))))
        counts = [each.shape[1] for each in draws]
        time_draw, pair_draw, novelty_draw, amount_draw = np.concatenate(draws, axis=1)
        payer, payee = np.repeat(payers, counts), np.repeat(payees, counts)
        is_new = novelty_draw < _NEW_PAIR_SHARE
        pool_size = np.where(is_new, 2.0**40, np.repeat(expected / 6 + 4, counts))
        relation = (pool_size * pair_draw**2).astype(np.uint64)
        relation |= ((payer << 52) | (payee << 40)).astype(np.uint64)
        seconds = np.interp(offset + share * time_draw, _QUANTILES, _SLOT_STARTS).astype(np.int64)
        id_rng = np.random.default_rng([seed, bank, *period, 0, 1])
        frame = pl.DataFrame(
            {
                "src": self._select_accounts(payer, _hash_to_unit(relation, 1) ** 2, 0),
                "dst": self._select_accounts(payee, _hash_to_unit(relation, 1 << 38) ** 2.5, 12345),
                "amount": np.exp(2 + 5 * _hash_to_unit(relation, 1 << 39) + amount_draw).round(2),
                "timestamp": self._start_time + day * DAY_SECONDS + seconds,
                "transfer_id": id_rng.integers(1, 1 << 62, len(payer)),
                "src_bank": self._bank_ids.gather(payer),
                "dst_bank": self._bank_ids.gather(payee),
            }
        )
        return frame.sort("timestamp")

    def _inject_fault(self, part: pl.DataFrame, index: int, fault: Fault) -> pl.DataFrame:
        rng = np.random.default_rng([self._plan.seed, self._bank, index, 0, 2])
        is_affected = pl.Series(rng.random(len(part)) < fault.rate)
        if fault.kind == "drop":
            return part.filter(~is_affected)
        added = part.filter(is_affected)
        added = added.with_columns(transfer_id=rng.integers(1, 1 << 62, len(added)))
        if fault.kind == "phantom":
            added = added.with_columns(
                pl.col("dst", "dst_bank").gather(rng.permutation(len(added)))
            )
            own_id = get_bank_id(self._bank)
            added = added.filter((pl.col("src_bank") == own_id) | (pl.col("dst_bank") == own_id))
        return pl.concat([part, added]).sort("timestamp")

    def _compute_history_row_counts(self, payers: np.ndarray, payees: np.ndarray) -> np.ndarray:
        sizes = self._account_counts.astype(float) * self._plan.rows_per_account
        interbank = _INTERBANK_SHARE / 2 * sizes[payers] * sizes[payees] / sizes.sum()
        return np.where(payers == payees, (1 - _INTERBANK_SHARE) * sizes[payers], interbank)

    def _select_accounts(self, banks: np.ndarray, quantiles: np.ndarray, offset: int) -> np.ndarray:
        indices = (quantiles * self._account_counts[banks]).astype(np.int64) + offset
        return self._get_ids(banks, indices)

    def _get_ids(self, banks: np.ndarray, indices: np.ndarray) -> np.ndarray:
        return (banks + 1) * 10**10 + indices * 2_654_435_761 % self._account_counts[banks]


def get_hidden_path(directory: Path, part: int) -> Path:
    """Return where `part` waits in a bank's `directory`. Removing the leading dot delivers it."""
    return directory / "transfers" / f".part-{100 + part:05}.parquet"


def _hash_to_unit(values: np.ndarray, salt: int) -> np.ndarray:
    """Return the SplitMix64 hash of `values`, from 0 to 1."""
    mixed = (values + np.uint64(salt)) * np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        mixed = (mixed ^ (mixed >> np.uint64(shift))) * np.uint64(factor)
    return (mixed >> np.uint64(11)) / float(1 << 53)
