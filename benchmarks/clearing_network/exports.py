"""The rows that each member exports without a fault, and the step that delivers each row."""

import numpy as np

from .banks import defer_times
from .calendar import STEP_SECONDS, find_next_time, list_times
from .payments import ACCOUNT_ID_STRIDE, draw_credit_times, draw_debit_times

ROW = np.dtype(
    [
        ("src", "i8"),
        ("dst", "i8"),
        ("amount", "f8"),
        ("timestamp", "i8"),
        ("transfer_id", "i8"),
        ("end_to_end_id", "i8"),
        ("step", "i8"),
    ]
)


def draw_export_times(random, calendar, conventions):
    """Return the sorted times at which a bank's export job runs. 0.5% of the runs are skipped."""
    phase = random.random()
    hours = {
        "continuous": np.arange(288) / 12,
        "quarter_hourly": (np.arange(96) + phase) / 4,
        "hourly": np.arange(24) + phase,
        "office_hours": np.arange(12 * conventions.opening_hour, 12 * conventions.closing_hour)
        / 12,
        "daily": [22 + 5 * phase],
        "weekdaily": [22 + 5 * phase],
    }[conventions.export_schedule]
    if conventions.export_schedule in ("office_hours", "weekdaily"):
        times = calendar.list_business_times(
            hours, conventions.utc_offset, conventions.local_holidays
        )
    else:
        times = list_times(calendar.list_days(), hours, conventions.utc_offset)
    if len(hours) == 1:
        times = times + random.exponential(900, len(times))
    return np.round(times[random.random(len(times)) >= 0.005])


def group_indices(keys, group_count):
    """Return, for each key below `group_count`, the indices at which `keys` has it."""
    order = np.argsort(keys.astype(np.uint16), kind="stable")
    return np.split(order, np.cumsum(np.bincount(keys, minlength=group_count))[:-1])


def draw_clean_rows(random, calendar, banks, payments):
    """Return an array of dtype ROW for each member, sorted by step. Step 0 is the history."""
    payer_banks = payments["src"] // ACCOUNT_ID_STRIDE
    sent = group_indices(payer_banks, len(banks))
    received = group_indices(payments["dst"] // ACCOUNT_ID_STRIDE, len(banks))
    debits, submissions = np.empty((2, len(payments)))
    is_rejected = np.empty(len(payments), bool)
    for bank, indices in zip(banks, sent, strict=True):
        times = draw_debit_times(random, calendar, bank, payments[indices])
        debits[indices], submissions[indices] = times
        is_rejected[indices] = random.random(len(indices)) < bank.conventions.rejected_share
    end_to_end_ids = random.integers(2**62, size=len(payments))

    rows_by_bank = {}
    for bank, outgoing, incoming in zip(banks, sent, received, strict=True):
        if not bank.is_member:
            continue
        conventions = bank.conventions
        # Only the payer's bank has a rejected payment, and an internal payment is a single row.
        incoming = incoming[~is_rejected[incoming] & (payer_banks[incoming] != bank.index)]
        rails = payments["rail"][incoming]
        credits = draw_credit_times(random, calendar, bank, rails, submissions[incoming])
        indices = np.concatenate([outgoing, incoming])
        postings = np.concatenate([debits[outgoing], credits])
        timestamps = debits[indices] if conventions.uses_originator_time else postings
        ready = postings + conventions.export_lag_seconds * random.lognormal(0, 0.5, len(indices))
        ready = defer_times(ready + conventions.export_delay_seconds, bank.interruptions)
        exported = find_next_time(draw_export_times(random, calendar, conventions), ready)
        order = np.argsort(ready)
        order = order[(timestamps >= calendar.history_start)[order]]
        order = order[exported[order] <= calendar.stream_end]
        indices = indices[order]

        rows = np.empty(len(order), ROW)
        for name in ("src", "dst", "amount"):
            rows[name] = payments[name][indices]
        collected = np.flatnonzero(payments["is_collection"][indices])
        rows["src"][collected], rows["dst"][collected] = (
            rows["dst"][collected],
            rows["src"][collected],
        )
        rows["timestamp"] = timestamps[order] + conventions.clock_skew_seconds
        rows["transfer_id"] = np.arange(len(rows))
        rows["end_to_end_id"] = end_to_end_ids[indices]
        rows["step"] = np.ceil((exported[order] - calendar.stream_start) / STEP_SECONDS).clip(0)
        rows_by_bank[bank.name] = rows
    return rows_by_bank
