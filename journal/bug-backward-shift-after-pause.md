# A backward shift after a pause is missed (open)

Suspected by a model reading the clocks; reproduced in process only.

- **How it shows.** The feed pauses for an hour, and resumes 2 hours behind. It is not flagged 150 minutes later.
- **Cause,** by reading. The bank sees a jump of one hour and the coordinators a shift of two, so the jump does not explain the shift.
- **Fix.** Not attempted. Accepting any shift beyond the jump would also flag a healthy feed whose slow backlog starts with old rows.
- **Test.** `test_backward_shift_after_a_pause_without_backlog_is_flagged`, a strict xfail.
