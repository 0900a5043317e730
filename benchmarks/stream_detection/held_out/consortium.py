"""The generator's entry point: a consortium, and each member's exported tables."""

import numpy as np
import polars as pl

from .accounts import build_account_table
from .clock import EPOCH_SECONDS, STEP_SECONDS
from .incidents import Incident, Truth, draw_incident, inject_incident
from .network import CHANNELS, draw_network
from .payments import draw_ledger
from .recording import UNKNOWN_BANK, draw_conventions, record_payments


class Consortium:
    """Members with `account_counts` accounts, 28 days of history and `day_count` days of parts.

    Equal arguments give equal data. At `maximum_messiness` 0, two banks' records of a payment
    differ only in their time resolution and in export pauses.
    """

    def __init__(
        self, seed: int, account_counts: list[int], day_count: int, maximum_messiness: float = 1.0
    ) -> None:
        self.network = draw_network(seed, account_counts, day_count)
        self.ledger = draw_ledger(self.network)
        members = self.network.banks[: len(account_counts)]
        self.bank_ids = [f"bank-{bank.index:03}" for bank in members]
        self.conventions = [
            draw_conventions(self.network, bank, maximum_messiness) for bank in members
        ]

    def build_records(self, bank_index: int) -> pl.DataFrame:
        """Return the correct rows of a member, with integer columns."""
        bank = self.network.banks[bank_index]
        return record_payments(self.network, bank, self.conventions[bank_index], self.ledger)

    def corrupt_records(
        self, bank_index: int, records: pl.DataFrame, incident: Incident | None = None
    ) -> tuple[pl.DataFrame, Truth]:
        """Apply `incident`, by default a random one, to a result of `build_records`."""
        rng = np.random.default_rng([self.network.seed, 6, bank_index])
        part_count = self.network.part_count
        incident = incident or draw_incident(rng, part_count)
        conventions = self.conventions[bank_index]
        return inject_incident(rng, incident, records, bank_index, conventions, part_count)

    def select_faulty_banks(self, share: float) -> set[int]:
        """Return the indices of a random `share` of the members."""
        order = np.random.default_rng([self.network.seed, 7]).permutation(len(self.bank_ids))
        return set(order[: round(share * len(order))].tolist())

    def format_transfers(self, bank_index: int, records: pl.DataFrame) -> pl.DataFrame:
        """Return `step` and the columns of the member's part files."""
        codes = {bank.index: f"outside-{bank.index}" for bank in self.network.banks}
        codes |= dict(enumerate(self.bank_ids)) | {UNKNOWN_BANK: "outdated"}
        return records.with_columns(
            pl.col("src_bank", "dst_bank").replace_strict(codes),
            pl.col("channel").replace_strict(dict(enumerate(CHANNELS))),
            amount=pl.col("cents") / 100,
            timestamp=pl.from_epoch(pl.col("timestamp") + EPOCH_SECONDS),
        ).select(
            *("step", "src", "dst", "amount", "timestamp", "src_bank", "dst_bank"),
            *self.conventions[bank_index].optional_columns,
        )

    def build_accounts(self, bank_index: int, step: int) -> pl.DataFrame:
        """Return the member's accounts table as of `step`."""
        export_time = self.get_due_time(step) - EPOCH_SECONDS
        return build_account_table(self.network, self.network.banks[bank_index], export_time)

    def get_due_time(self, step: int) -> int:
        """Return the Unix time at which the file of `step` is written."""
        return EPOCH_SECONDS + self.network.stream_start + step * STEP_SECONDS
