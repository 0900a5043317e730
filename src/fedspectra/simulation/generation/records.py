"""Each bank's own record of the payments that it shares with other banks."""

import numpy as np
import polars as pl

from fedspectra.simulation.generation.population import Population
from fedspectra.simulation.generation.settings import GenerationSettings

CHANNELS = pl.Series(["instant", "batch", "wire"])
_INSTANT, _BATCH, _WIRE = range(3)
_SETTLEMENT_INTERVAL = 6 * 3600


def assign_routing(
    ledger: pl.DataFrame, messiness: float, rng: np.random.Generator
) -> pl.DataFrame:
    """Return `ledger` with what both banks know: a channel index and an `end_to_end_id`."""
    shares = [1 - 0.45 * messiness, 0.4 * messiness, 0.05 * messiness]
    return ledger.with_columns(
        channel=rng.choice(len(CHANNELS), ledger.height, p=shares).astype(np.uint8),
        end_to_end_id=rng.integers(2**62, size=ledger.height),
    )


def record_payments(
    rows: pl.DataFrame,
    bank_index: int,
    population: Population,
    settings: GenerationSettings,
    rng: np.random.Generator,
) -> pl.DataFrame:
    """Return one bank's record of its ledger `rows`, in the order of export.

    `time` becomes the time of export, and `booked_at` is the time on the bank's clock. `src_bank`
    and `dst_bank` index `list_bank_codes`. With a `messiness` of 0, both banks' records agree.
    """
    messiness, count = settings.messiness, rows.height

    def has_convention(probability: float) -> bool:
        return rng.random() < probability * messiness

    banks = population.bank_indices[np.stack([rows["src"].to_numpy(), rows["dst"].to_numpy()])]
    channels, times = rows["channel"].to_numpy(), rows["time"].to_numpy()
    is_credit = banks[0] != bank_index
    delays = np.select(
        [channels == _BATCH, channels == _WIRE, rng.random(count) < 0.01 * messiness],
        [
            -times % _SETTLEMENT_INTERVAL + rng.uniform(60, 7200) + rng.uniform(0, 600, count),
            rng.exponential(900, count),
            rng.lognormal(8.5, 1.3, count),  # Held for screening, for an hour or for days.
        ],
        rng.exponential(5 * messiness, count),
    )
    booked_at = times + delays * is_credit
    clock_offset = rng.normal(0, 45 * messiness) + has_convention(0.3) * 3600 * rng.integers(-2, 3)
    export_lag = rng.uniform(0, 900) * messiness**2

    is_absent = is_credit & (rng.random(count) < rng.uniform(0, 0.02) * messiness)  # Rejected.
    is_absent |= has_convention(0.15) & (channels == _WIRE)
    is_absent |= has_convention(0.15) & (rows["amount"].to_numpy() < 5)
    if has_convention(0.3):
        has_stale_code = (banks != bank_index) & (banks == rng.integers(settings.bank_count))
        banks[has_stale_code & (rng.random(count) < 0.3)] = settings.bank_count
    fees = has_convention(0.5) * 15 * (~is_credit & (channels == _WIRE))
    record = rows.with_columns(
        time=booked_at + export_lag,
        booked_at=booked_at + clock_offset,
        amount=rows["amount"] + fees.astype(np.float32),
        src_bank=banks[0],
        dst_bank=banks[1],
    ).filter(~is_absent)
    return record[np.argsort(record["time"].to_numpy())]
