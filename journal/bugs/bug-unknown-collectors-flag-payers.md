# Direct debits of unknown collectors flagged their payers' banks

Found by a model measuring unused seeds: see [who books first](../who-books-first.md#unknown-collectors), which has the numbers.

**Symptom.** Matching raised 22 of 28 false alarms in 563 bank-days of `clearing_network` with direct debits, mostly `unrecorded_rows` at small banks.

**Causes.**
1. Only the collector's bank expected the credits of unknown collectors. They were in its baseline, so they no longer made the episodes that had excused the payers' banks in 0.4.
2. That bank's own estimate was up to 5 times too low. It was a share of all credits, of which batches are half and absent on weekends. It decayed while a weekend's direct debits were pending.
   It took an account's status at the match, not at the arrival. Peers whose rows carry the originator's timestamp diluted it.
3. At a bank with such timestamps, the history shows no lead at all, so the pending direct debits of its last day were a loss that began then.
4. The oldest day of a history, whose debits can precede it, supported a lasting fault.

**Fix.** `CollectorTable` counts by the credit's slot for 7 days, and takes the peak day. A status carries that share. Each side converts it to a share of the
prompt credits of the 6 hours around a row. A history whose debits clear in batches while its credits show no delay assumes 30% of direct debits.

**Cost.** Matching alone catches fewer faults beside many rare collectors. A status has one more byte, and the table up to 8 MiB for 4.

**Open.** A day with far more unknown collectors than the week's peak flags their bank, which is an expected failure. So can a bank's own long
export delay: see [the result](../who-books-first.md#result).

**Tests.** `tests/matching/test_direct_debits.py`, for the causes 1 to 3. The fourth showed only at bank_013 of seed 111.
