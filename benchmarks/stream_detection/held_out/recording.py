"""How a healthy bank records and exports its side of the ledger."""

from dataclasses import dataclass

import numpy as np
import polars as pl

from .clock import DAY, HOUR, STEP_SECONDS
from .network import ACCOUNT_STRIDE, BATCH, CARD, WIRE, Bank, Network, list_business_days
from .sampling import draw_log_uniform, hash_to_unit

# The bank index of a counterparty whose bank code is outdated.
UNKNOWN_BANK = 9_999


@dataclass(frozen=True)
class Conventions:
    """The constant properties of one bank's records. Durations are in seconds."""

    messiness: float
    optional_columns: tuple[str, ...]
    has_sequential_ids: bool
    time_resolution: int
    clock_offset: float
    export_lag: float
    export_period: int
    nightly_pause: float
    pauses_per_day: float
    late_share: float  # Rows that reach the export hours after they are booked
    settlement_cycles: int  # Times per business day that batch credits are booked; 0 is at once
    books_cards_overnight: bool
    held_share: float
    rejected_share: float
    wire_fee_cents: int
    lost_reference_share: float
    outdated_code_share: float
    unexported_share: float  # Accounts on a system that the export does not cover
    tokenizes_counterparties: bool


def draw_conventions(network: Network, bank: Bank, maximum_messiness: float) -> Conventions:
    """Return conventions at a messiness between 0 (a fifth of the banks) and the maximum."""
    rng = np.random.default_rng([network.seed, 4, bank.index])
    messiness = maximum_messiness * max(0.0, rng.uniform(-0.25, 1))

    def draw_flag(probability: float) -> bool:
        return bool(rng.random() < probability * messiness)

    columns = {"transfer_id": 0.7, "end_to_end_id": 0.5, "channel": 0.6}
    return Conventions(
        messiness=messiness,
        optional_columns=tuple(name for name, share in columns.items() if rng.random() < share),
        has_sequential_ids=bool(rng.random() < 0.5),
        time_resolution=int(rng.choice([1, 60, HOUR, DAY], p=[0.7, 0.15, 0.03, 0.12])),
        clock_offset=messiness * rng.normal(0, 60) + bank.utc_offset * draw_flag(0.35),
        export_lag=messiness * draw_log_uniform(rng, 10, 1_800),
        export_period=int(rng.choice([900, 1_800, HOUR])) if draw_flag(0.25) else STEP_SECONDS,
        nightly_pause=draw_flag(0.5) * rng.uniform(900, 2 * HOUR),
        pauses_per_day=0.03 + 0.25 * messiness,
        late_share=messiness * draw_log_uniform(rng, 0.001, 0.04),
        settlement_cycles=draw_flag(1.5) * int(rng.choice([1, 2, 4, 6])),
        books_cards_overnight=draw_flag(0.4),
        held_share=messiness * rng.uniform(0, 0.03),
        rejected_share=messiness * rng.uniform(0, 0.012),
        wire_fee_cents=draw_flag(0.8) * int(rng.integers(5, 30)) * 100,
        lost_reference_share=messiness * rng.uniform(0, 0.4),
        outdated_code_share=draw_flag(0.6) * rng.uniform(0, 0.04),
        unexported_share=draw_flag(0.4) * rng.uniform(0, 0.06),
        tokenizes_counterparties=draw_flag(0.3),
    )


def record_payments(
    network: Network, bank: Bank, conventions: Conventions, ledger: pl.DataFrame
) -> pl.DataFrame:
    """Return the rows that `bank` exports, in order. `step` is 0 in the history, then the part."""
    rng = np.random.default_rng([network.seed, 5, bank.index])
    is_payer, is_payee = (pl.col(name) // ACCOUNT_STRIDE == bank.index for name in ("src", "dst"))
    rows = ledger.filter(is_payer | is_payee)
    src, dst, cents, times, channels, payment_ids = (column.to_numpy() for column in rows)
    count = len(rows)
    is_credit = src // ACCOUNT_STRIDE != bank.index
    booking_times = times.copy()
    booking_times[is_credit] = _draw_credit_times(
        rng, network, bank, conventions, times[is_credit], channels[is_credit]
    )
    export_times = _draw_export_times(rng, network, bank, conventions, booking_times)
    steps = np.maximum(0, (export_times - network.stream_start) // STEP_SECONDS + 1)
    resolution = conventions.time_resolution
    timestamps = (booking_times + conventions.clock_offset) // resolution * resolution
    fees = conventions.wire_fee_cents * (is_credit & (channels == WIRE))
    references = pl.Series((hash_to_unit(payment_ids, 8) * 2**53).astype(np.int64))
    lost_references = np.flatnonzero(rng.random(count) < conventions.lost_reference_share)
    records = pl.DataFrame(
        {
            **_record_endpoint("src", src, bank, conventions),
            **_record_endpoint("dst", dst, bank, conventions),
            "cents": np.maximum(1, cents - fees),
            "timestamp": timestamps.astype(np.int64),
            "channel": channels,
            "end_to_end_id": references.scatter(lost_references, None),
            "payment_id": payment_ids,
            "step": steps.astype(np.int32),
            "booking_time": booking_times,
        }
    )
    is_exported = (
        (booking_times >= network.first_day * DAY)
        & (steps <= network.part_count)
        & ~(is_credit & (rng.random(count) < conventions.rejected_share))
        & (hash_to_unit(np.where(is_credit, dst, src), 9) >= conventions.unexported_share)
    )
    # Ids are assigned at booking, so unexported rows leave gaps and late rows are out of order.
    transfer_ids = np.empty(count, np.int64)
    transfer_ids[np.argsort(booking_times, kind="stable")] = 10**9 + np.arange(count)
    records = records.with_columns(transfer_id=transfer_ids).filter(is_exported)
    records = records.sort("step", "transfer_id").drop("booking_time")
    if conventions.has_sequential_ids:
        return records
    return records.with_columns(transfer_id=rng.integers(1, 2**62, size=len(records)))


def _record_endpoint(
    name: str, account_ids: np.ndarray, bank: Bank, conventions: Conventions
) -> dict[str, np.ndarray]:
    """Return the account column `name` and its bank column, as `bank` writes them."""
    banks = (account_ids // ACCOUNT_STRIDE).astype(np.int16)
    is_external = banks != bank.index
    hashes = hash_to_unit(account_ids, 100 + bank.index)
    banks[is_external & (hashes < conventions.outdated_code_share)] = UNKNOWN_BANK
    if conventions.tokenizes_counterparties:
        account_ids = np.where(is_external, ((1 + hashes) * 2**50).astype(np.int64), account_ids)
    return {name: account_ids, f"{name}_bank": banks}


def _draw_credit_times(
    rng: np.random.Generator,
    network: Network,
    bank: Bank,
    conventions: Conventions,
    sending_times: np.ndarray,
    channels: np.ndarray,
) -> np.ndarray:
    """Return when `bank` books the payments that other banks sent at `sending_times`."""
    count = len(sending_times)
    median_delays = conventions.messiness * np.array([3.0, 10.0, 300.0, 1_200.0])
    times = sending_times + median_delays[channels] * rng.lognormal(0, 0.8, count)
    schedules = {}
    if conventions.settlement_cycles:
        hours = np.linspace(7, 17, conventions.settlement_cycles)
        schedules[BATCH] = (list_business_days(network, bank)[:, None] * DAY + hours * HOUR).ravel()
    if conventions.books_cards_overnight:
        schedules[CARD] = np.arange(network.end_day + 3) * DAY + rng.uniform(1, 5) * HOUR
    for channel, local_cutoffs in schedules.items():
        cutoffs = local_cutoffs - bank.utc_offset
        run_starts = cutoffs + rng.lognormal(np.log(400), 0.8, len(cutoffs))
        indices = np.flatnonzero(channels == channel)
        offsets = rng.uniform(0, draw_log_uniform(rng, 30, 1_500), len(indices))
        times[indices] = run_starts[np.searchsorted(cutoffs, times[indices])] + offsets
    is_held = rng.random(count) < conventions.held_share
    times[is_held] += rng.lognormal(np.log(4 * HOUR), 1.2, is_held.sum())
    return times


def _draw_export_times(
    rng: np.random.Generator,
    network: Network,
    bank: Bank,
    conventions: Conventions,
    booking_times: np.ndarray,
) -> np.ndarray:
    """Return when each row reaches a part file. A pause delays rows and loses none."""
    count = len(booking_times)
    times = booking_times + conventions.export_lag * rng.uniform(0.7, 1.3, count)
    is_late = rng.random(count) < conventions.late_share
    times[is_late] += rng.lognormal(np.log(2 * HOUR), 1, is_late.sum())
    seconds_into_pause = (times + bank.utc_offset - rng.uniform(-1, 3) * HOUR) % DAY
    times += np.maximum(0, conventions.nightly_pause - seconds_into_pause)
    for _ in range(rng.poisson(conventions.pauses_per_day * network.end_day)):
        start = rng.uniform(0, network.end_day * DAY)
        pause = draw_log_uniform(rng, 600, 5 * HOUR)
        catch_up = pause * rng.choice([0, 0.2, 0.6])
        is_delayed = (times >= start) & (times < start + pause + catch_up)
        progress = (times[is_delayed] - start) / (pause + catch_up)
        times[is_delayed] = start + pause + progress * catch_up
    return (times // conventions.export_period + 1) * conventions.export_period - 1
