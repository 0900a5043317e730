# A backlog at the start of the observation passes for the live rows (open)

Found by [a run on unused seeds](../who-books-first.md#result): bank_004 of seed 217, which exports hourly.

**Symptom.** A backlog of 95 minutes drained beside the first live rows. Two exports after its end, the bank got a `time_shift`.

**Cause.** The backlog had most rows of two deliveries, so it became the live series. The punctual rows then look like a jump.

**Tried.** Preferring a steady series near the arrival clock changed nothing, because a minority of a delivery is never steady. Letting it become steady was not built:
a few rows that are dated ahead would then replace the live series of a bank that exports late.

**Test.** `test_backlog_that_drains_beside_the_first_live_rows_shows_no_jump` in `tests/signature/feed/test_offsets.py`, an expected failure.
