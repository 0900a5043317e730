"""Ingest faults of a stream: the product's injector, and mechanisms that share no code with it."""

from collections.abc import Callable

import numpy as np
import polars as pl

from fedspectra.protocol.signature import FaultKind
from fedspectra.simulation.injection import FAULT_KINDS_BY_MODE, Fault, inject_fault

_FIXTURE_ACCOUNT_COUNT = 20
_FIXTURE_AMOUNTS = (0.01, 1, 10, 100, 123.45)
_EXPORT_COUNT = 72
"""A part of six hours stands for this many exports."""


class _Part:
    """The true `rows` of one part file. Each public method returns them with a fault of `rate`."""

    def __init__(self, rows: pl.DataFrame, account_ids: pl.Series, rate: float, seed: int) -> None:
        self._rows = rows.with_columns(is_injected=False).with_row_index("position")
        self._account_ids, self._rate = account_ids, rate
        self._generator = np.random.default_rng(seed)
        self._is_outbound = pl.col("src").is_in(account_ids.implode())
        self._account = pl.when(self._is_outbound).then("src").otherwise("dst")
        self._counterparty = pl.when(self._is_outbound).then("dst").otherwise("src")

    def replay_export_tails(self) -> pl.DataFrame:
        """Repeat the end of each export in the next one, with new ids."""
        size = self._rows.height // _EXPORT_COUNT + 1
        tails = self._rows.filter(pl.col("position") % size >= (1 - self._rate) * size)
        return self._add_rows(tails.with_columns((pl.col("position") // size + 1) * size))

    def repeat_account_rows(self) -> pl.DataFrame:
        """Emit two more copies of each row of some accounts, as a join on a repeated key does."""
        copies = self._rows.filter(self._select_keys(self._account, self._rate / 2))
        copies = copies.with_columns(is_injected=True)
        return pl.concat([self._rows, copies, copies]).sort("position", maintain_order=True)

    def leak_load_test(self) -> pl.DataFrame:
        """Add rows between random accounts and random counterparties, with resampled amounts."""
        counterparties = self._rows.select(self._counterparty.unique().sort()).to_series()
        return self._add_phantoms(self._account_ids, counterparties, self._rows["amount"])

    def leak_fixtures(self) -> pl.DataFrame:
        """Add rows with five amounts among 40 accounts."""
        ids = self._account_ids.sample(2 * _FIXTURE_ACCOUNT_COUNT, seed=0)
        return self._add_phantoms(ids[::2], ids[1::2], pl.Series(_FIXTURE_AMOUNTS))

    def join_wrong_keys(self) -> pl.DataFrame:
        """Give some receivers a fixed wrong id, of an account that does not exist."""
        is_wrong = self._is_outbound & self._select_keys(pl.col("dst"), self._rate)
        wrong_ids = (pl.col("dst").hash(1) // 4).cast(pl.Int64)
        return self._rows.with_columns(
            dst=pl.when(is_wrong).then(wrong_ids).otherwise("dst"), is_injected=is_wrong
        )

    def drop_shards(self) -> pl.DataFrame:
        """Drop every row of some accounts."""
        return self._rows.remove(self._select_keys(self._account, self._rate))

    def drop_inbound_rows(self) -> pl.DataFrame:
        """Drop all rows from other banks, whatever the rate."""
        return self._rows.filter(self._is_outbound)

    def _add_phantoms(
        self, accounts: pl.Series, counterparties: pl.Series, amounts: pl.Series
    ) -> pl.DataFrame:
        templates = self._rows.filter(self._generator.random(self._rows.height) < self._rate)
        account, counterparty, amount = (
            pl.lit(values.gather(self._generator.integers(len(values), size=templates.height)))
            for values in (accounts, counterparties, amounts)
        )
        phantoms = templates.with_columns(
            src=pl.when(self._is_outbound).then(account).otherwise(counterparty),
            dst=pl.when(self._is_outbound).then(counterparty).otherwise(account),
            amount=amount,
        )
        return self._add_rows(self._look_up_bank_codes(phantoms.cast(self._rows.schema)))

    def _look_up_bank_codes(self, rows: pl.DataFrame) -> pl.DataFrame:
        if "src_bank" not in rows.columns:
            return rows
        codes = pl.concat(self._rows.select(id=end, code=f"{end}_bank") for end in ("src", "dst"))
        ids, codes = codes.unique("id", keep="first")
        own_code = self._rows.filter(self._is_outbound)["src_bank"][0]
        return rows.with_columns(
            pl.col(end).replace_strict(ids, codes, default=own_code).alias(f"{end}_bank")
            for end in ("src", "dst")
        )

    def _add_rows(self, added: pl.DataFrame) -> pl.DataFrame:
        """Merge `added` by position. The job numbers all rows, so no id gives one away."""
        rows = pl.concat([self._rows, added.with_columns(is_injected=True)])
        rows = rows.sort("position", maintain_order=True)
        if "transfer_id" not in rows.columns:
            return rows
        return rows.with_columns(transfer_id=pl.first("transfer_id") + pl.int_range(pl.len()))

    @staticmethod
    def _select_keys(keys: pl.Expr, share: float) -> pl.Expr:
        return keys.hash(0) % 1000 < 1000 * share


_MECHANISMS: dict[str, tuple[FaultKind, Callable[[_Part], pl.DataFrame]]] = {
    "replayed_tail": ("duplicate", _Part.replay_export_tails),
    "repeated_key": ("duplicate", _Part.repeat_account_rows),
    "load_test": ("phantom", _Part.leak_load_test),
    "test_fixtures": ("phantom", _Part.leak_fixtures),
    "wrong_key": ("phantom", _Part.join_wrong_keys),
    "lost_shard": ("drop", _Part.drop_shards),
    "lost_direction": ("drop", _Part.drop_inbound_rows),
}
KINDS_BY_FAULT: dict[str, tuple[FaultKind, ...]] = FAULT_KINDS_BY_MODE | {
    name: (kind,) for name, (kind, _) in _MECHANISMS.items()
}


def corrupt_part(
    rows: pl.DataFrame, account_ids: pl.Series, fault: str, rate: float, seed: int
) -> pl.DataFrame:
    """Return `rows` with `fault`, a key of `KINDS_BY_FAULT`, and the column `is_injected`."""
    if fault in FAULT_KINDS_BY_MODE:
        return inject_fault(rows, account_ids, Fault(fault, rate), seed, mark_rows=True)
    return _MECHANISMS[fault][1](_Part(rows, account_ids, rate, seed)).drop("position")
