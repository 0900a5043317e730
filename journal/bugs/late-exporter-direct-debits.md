# Direct debits flagged a bank that exports late

Found by [a run on unused seeds](../who-books-first.md#result): four alarms at bank_000 of seed 216, which exports 100 minutes late.

**Cause.** Its prompt credits arrived long after their debits, so they passed for batches. That cancelled the tolerance for unknown collectors.

**Fix.** `_is_batch_credit` adds the median delay of the bank's last 15 exports. Matching alone now raises no false alarm on that seed.

**Cost.** Such a bank now tolerates phantoms up to its unknown collectors' share, as a prompt one does.

**Test.** `test_rare_collectors_flag_no_bank_that_exports_late_and_hide_no_phantoms` in `tests/matching/test_direct_debits.py`.
