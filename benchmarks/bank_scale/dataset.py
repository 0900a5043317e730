"""Streaming generator of one large bank: each part file is a pure function of its position.

Accounts are numbered by activity rank. Degrees follow a power law, payers repeat their payees,
most payees are in the payer's community, and fraud accounts pay each other more often than chance.
File order and ids are unrelated to rank, so every lookup is a random memory access.
"""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl

FEATURE_NAMES = tuple(f"feature_{index:02}" for index in range(32))
TRANSFERS_PER_ACCOUNT = 15
APPEND_SHARE = 0.001
OWN_BANK_CODE = "bank"
OTHER_BANK_CODES = tuple(f"other{index:03}" for index in range(399))

_PART_COUNT = 120
_COMMUNITY_COUNT = 64
_FRAUD_PERIOD = 47
_LABELLED_PERCENT = 10
_EXTERNAL_PERCENT = 5
_SHUFFLE_PRIME = 2_654_435_761
_WINDOW_START_MICROSECONDS = 1_767_225_600 * 10**6
_WINDOW_MICROSECONDS = 90 * 86_400 * 10**6


@dataclass(frozen=True)
class Dataset:
    """The directories `accounts`, `transfers` and `labels` under `directory`."""

    directory: Path
    account_count: int
    part_row_count: int | None = None
    """Transfers per part file of the initial window. By default it has at most 120 parts."""
    has_bank_codes: bool = False
    has_inbound_transfers: bool = False
    """Whether half of the pairs with another bank pay the bank. It needs `has_bank_codes`."""
    has_late_labels: bool = False
    """Whether only fraud is labelled, with `labelled_at` in the accounts table."""
    seed: int = 0

    @property
    def transfer_count(self) -> int:
        return self.account_count * TRANSFERS_PER_ACCOUNT

    @property
    def part_count(self) -> int:
        return min(_PART_COUNT, self.transfer_count // 1_000_000 + 1)

    def write_window(self, thread_count: int = 8) -> None:
        """Write the initial part files."""
        for table in ("accounts", "transfers", "labels"):
            (self.directory / table).mkdir(parents=True)
        row_count = self.part_row_count or -(-self.transfer_count // self.part_count)

        def write_accounts(part: int) -> None:
            start, stop = (self.account_count * i // self.part_count for i in (part, part + 1))
            ranks = np.arange(start, stop) * _SHUFFLE_PRIME % self.account_count
            self._write_part("accounts", part, self._create_accounts(ranks, part))

        def write_transfers(start: int) -> None:
            transfers = self.create_transfers(start, min(start + row_count, self.transfer_count))
            self._write_part("transfers", start // row_count, transfers)

        with ThreadPoolExecutor(thread_count) as pool:
            list(pool.map(write_accounts, range(self.part_count)))
            list(pool.map(write_transfers, range(0, self.transfer_count, row_count)))
        self._write_part("labels", 0, self._create_labels(0))

    def write_append(self, step: int, destination: Path, share: float = APPEND_SHARE) -> list[Path]:
        """Write the new accounts, labels and transfers of `step` (from 0) under `destination`."""
        part = _PART_COUNT + step
        account_count = int(self.account_count * APPEND_SHARE)
        ranks = self.account_count + step * account_count + np.arange(account_count)
        row_count = int(self.transfer_count * share)
        start = self.transfer_count + step * int(self.transfer_count * APPEND_SHARE)
        transfers = self.create_transfers(start, start + row_count, new_ranks=ranks)
        return [
            self._write_part("accounts", part, self._create_accounts(ranks, part), destination),
            self._write_part("labels", part, self._create_labels(part), destination),
            self._write_part("transfers", part, transfers, destination),
        ]

    def create_test_labels(self, count: int = 100_000) -> pl.DataFrame:
        """Return `account_id` and the true `label` of accounts that no file labels."""
        ranks = np.arange(min(2 * count, self.account_count)) * _SHUFFLE_PRIME % self.account_count
        ranks = ranks[_hash_values(ranks, 1) % 100 >= 2 * _LABELLED_PERCENT][:count]
        return pl.DataFrame({"account_id": self._create_ids(ranks), "label": _is_fraud(ranks)})

    def _create_accounts(self, ranks: np.ndarray, part: int) -> pl.DataFrame:
        shape = (len(FEATURE_NAMES), _COMMUNITY_COUNT)
        centroids = np.random.default_rng(self.seed).standard_normal(shape, np.float32)
        generator = np.random.default_rng([self.seed, 1, part])
        features = generator.standard_normal((len(FEATURE_NAMES), len(ranks)), np.float32)
        features[8:] += centroids[8:, ranks % _COMMUNITY_COUNT]
        features[:8] += np.float32(0.5) * _is_fraud(ranks)
        labels = pl.Series(_is_fraud(ranks)).cast(pl.Int8)
        labels = labels.set(pl.Series(_hash_values(ranks, 1) % 100 >= _LABELLED_PERCENT), None)
        columns = dict(zip(FEATURE_NAMES, features, strict=True))
        if self.has_late_labels:
            labels = labels.replace(0, None)
            times = _WINDOW_START_MICROSECONDS + _hash_values(ranks, 3) % _WINDOW_MICROSECONDS
            columns["labelled_at"] = pl.Series(times).cast(pl.Datetime("us"))
        return pl.DataFrame({"account_id": self._create_ids(ranks), "label": labels, **columns})

    def _create_labels(self, part: int) -> pl.DataFrame:
        generator = np.random.default_rng([self.seed, 2, part])
        ranks = generator.integers(self.account_count, size=self.account_count // 1000)
        ranks = np.unique(ranks[_hash_values(ranks, 1) % 100 < 2 * _LABELLED_PERCENT])
        labels = _is_fraud(ranks).astype(np.int8)
        return pl.DataFrame({"account_id": self._create_ids(ranks), "label": labels})

    def create_transfers(
        self, start: int, stop: int, new_ranks: np.ndarray | None = None
    ) -> pl.DataFrame:
        generator = np.random.default_rng([self.seed, 3, start])
        count, account_count = stop - start, self.account_count
        payers = (generator.random(count) ** 2 * account_count).astype(np.int64)
        if new_ranks is not None:
            payers[generator.integers(count, size=len(new_ranks))] = new_ranks
        # A busy payer has more payees. The payee is a function of the payer and a skewed choice.
        payee_counts = 12 * np.sqrt(account_count / (payers + 1.0))
        choices = (generator.random(count) ** 2 * payee_counts).astype(np.int64)
        pairs = _hash_values(payers << 24 | choices, 2 + self.seed)
        uniform, percent = (pairs >> 32) / 2.0**32, pairs % 100
        payees = (uniform**3 * (account_count - _COMMUNITY_COUNT)).astype(np.int64)
        payees += (percent < 70) * (payers % _COMMUNITY_COUNT - payees % _COMMUNITY_COUNT)
        is_laundering = _is_fraud(payers) & (percent < 12)
        fraud_payees = (uniform[is_laundering] * (account_count // _FRAUD_PERIOD)).astype(np.int64)
        payees[is_laundering] = fraud_payees * _FRAUD_PERIOD + _FRAUD_PERIOD - 1
        is_external = percent >= 100 - _EXTERNAL_PERCENT
        payees[is_external] = -1 - payees[is_external] // 10

        log_amounts = 2 + (pairs >> 8 & 0xFF) / 64 + 0.5 * generator.standard_normal(count)
        times = (np.arange(start, stop) + generator.random(count)) / self.transfer_count
        microseconds = _WINDOW_START_MICROSECONDS + (times * _WINDOW_MICROSECONDS).astype(np.int64)
        transfers = pl.DataFrame(
            {
                "src": self._create_ids(payers),
                "dst": self._create_ids(payees),
                "amount": np.exp(log_amounts).round(2),
                "timestamp": pl.Series(microseconds).cast(pl.Datetime("us")),
            }
        )
        if not self.has_bank_codes:
            return transfers
        codes = pl.Series([OWN_BANK_CODE, *OTHER_BANK_CODES])
        indices = is_external * (1 + payees % len(OTHER_BANK_CODES))
        transfers = transfers.with_columns(src_bank=pl.lit(OWN_BANK_CODE), dst_bank=codes[indices])
        if not self.has_inbound_transfers:
            return transfers
        is_inbound = pl.Series(is_external & (pairs >> 16 & 1 == 1))
        return transfers.with_columns(
            pl.when(is_inbound).then(other).otherwise(name).alias(name)
            for pair in (("src", "dst"), ("src_bank", "dst_bank"))
            for name, other in (pair, pair[::-1])
        )

    def _create_ids(self, ranks: np.ndarray) -> pl.Series:
        return pl.Series(_hash_values(ranks, 0).view(np.int64))

    def _write_part(
        self, table: str, part: int, frame: pl.DataFrame, destination: Path | None = None
    ) -> Path:
        path = (destination or self.directory) / table / f"part-{part:05}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        frame.write_parquet(path, compression="zstd", compression_level=1)
        return path


def _is_fraud(ranks: np.ndarray) -> np.ndarray:
    return ranks % _FRAUD_PERIOD == _FRAUD_PERIOD - 1


def _hash_values(values: np.ndarray, salt: int) -> np.ndarray:
    """Return a bijective mix (the MurmurHash3 finalizer) that is unrelated to the store's own."""
    mixed = values.view(np.uint64) + np.uint64((salt + 1) * 0x9E3779B97F4A7C15 % 2**64)
    for multiplier in (0xFF51AFD7ED558CCD, 0xC4CEB9FE1A85EC53):
        mixed = (mixed ^ (mixed >> 33)) * np.uint64(multiplier)
    return mixed ^ (mixed >> 33)
