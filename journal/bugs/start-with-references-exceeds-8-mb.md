# A start with both kinds of hash sent 12 MB

Found by a model, by calculation. `python -m benchmarks.matching.hub --rows 990 --days 7 --references` then measured 12.2 MB, where 8 MB are promised.

**Cause.** The sample was limited to 1,000 rows per slot, and a history has a hash of each kind per row.

**Fix.** The limit is 900 hashes per slot. It applies to the real sample; the earlier bound ignored that levels are powers of 2, and so left up to half unused.
The same run now sends 6.4 MB. With 1,000, one kind alone could exceed 8 MB at the worst padding.

**Cost.** A bank with `end_to_end_id` and over 450 interbank rows per slot has a sample of at most 450, in place of 500 to 1,000. So a weak fault takes it up to about twice as long to find
(calculated from the row counts). A bank without references has up to 900.

**Rejected.** A coarser history than live sample leaves unmatched credits whose debits were never sent. Asking for the second kind only after the first has failed still sends both in the worst case.

**Test.** `test_histories_of_a_start_among_400_banks_leave_2_of_8_megabytes`
