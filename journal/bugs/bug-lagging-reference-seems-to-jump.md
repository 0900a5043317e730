# A reference that lagged seemed to have changed its clock

Seen once in `test_promises_hold_under_faults[restore-3]` on an overloaded machine, and reproduced by replaying the bank's recorded mailbox replies.

- **Symptom.** A healthy bank published `misrouted_rows` of 3.0 for two slots. No incident opened.
- **Cause.** After a restore, one reference's counts were 42 slots behind the bank's, and by chance its latest ones resembled the bank's of four hours later.
  `follow_jumps` compared the best of up to 24 slots at that offset (log likelihood ratio 37) with only 6 slots at the present one (18), and moved the offset,
  although each slot fitted better at the present one. The next slots were then compared with the wrong ones.
- **Fix.** The present offset is scored on at least as many slots as the other. In the replay the offset stays, and the deviation is 0.
- **Test.** `test_absent_reference_keeps_its_offset_if_its_old_counts_recur` in `tests/reconciliation/test_clock_changes.py`.
