"""Direct debits and late banks, as with ACH debits and SEPA Core.

The payee's bank originates a direct debit. It credits the collector at initiation, at submission or
at settlement. The payer's bank gets the entry in a later cycle of a banking day, and books it then.
"""

from dataclasses import replace

import numpy as np

from .calendar import HOUR, MINUTE
from .payments import BATCH, build_payments

COLLECTION_CREDIT_TIMES = ("initiation", "submission", "settlement")
FILE_SHARE = 0.6
"""The share of the direct debits that come in files. The others are bill payments and purchases."""


def draw_late_conventions(random, banks, late_bank_share):
    """Return `banks` with a time at which each credits its collectors.

    `late_bank_share` of them export with a lag of 10 minutes to 2 hours, as from a warehouse, and
    as many post their incoming batches at the end of the day.
    """
    changed = []
    for bank in banks:
        changes = {"collection_credit_time": str(random.choice(COLLECTION_CREDIT_TIMES))}
        if random.random() < late_bank_share:
            changes["export_delay_seconds"] = 10 * MINUTE * 12 ** random.random()
        if random.random() < late_bank_share:
            changes["batch_credit_time"] = "end_of_day"
        changed.append(replace(bank, conventions=replace(bank.conventions, **changes)))
    return changed


def draw_collections(random, calendar, bank, sampler, direct_debit_share):
    """Return the direct debits that `bank` originates, with the collector as `src`.

    Collectors concentrate at some banks. The mean is `direct_debit_share` of a bank's payments.
    """
    conventions = bank.conventions
    daily_count = direct_debit_share * bank.daily_payment_count * random.lognormal(-0.32, 0.8)
    all_days = calendar.list_days(margin=4)
    days = all_days[calendar.is_business_day(all_days, conventions.local_holidays)]
    # Collections cluster on a few due dates of the month.
    day_counts = FILE_SHARE * daily_count * 7 / 5 * random.lognormal(-0.18, 0.6, len(days))
    mean_size = 2 * np.sqrt(bank.daily_payment_count)
    file_days = np.repeat(days, random.poisson(day_counts / mean_size))
    file_sizes = np.ceil(random.lognormal(np.log(mean_size) - 0.5, 1, len(file_days))).astype(int)
    single_days = np.repeat(all_days, random.poisson((1 - FILE_SHARE) * daily_count, len(all_days)))
    hours = np.append(
        random.uniform(8, 18, len(file_days)), random.normal(14, 4.5, len(single_days))
    )
    times = (24 * np.append(file_days, single_days) + hours) * HOUR - conventions.utc_offset
    sizes = np.append(file_sizes, np.ones(len(single_days), int))
    quantiles = random.random(len(sizes)) / 20
    collectors = sampler.select_accounts(np.full(len(sizes), bank.index), quantiles, skew=1)
    collectors = np.repeat(collectors, sizes)
    payers = sampler.draw_payees(bank.index, collectors, 5000)
    amounts = random.lognormal(4, 0.9, len(payers))
    payments = build_payments(collectors, payers, amounts, np.repeat(times, sizes), BATCH)
    payments["is_collection"] = True
    return payments[collectors != payers]
