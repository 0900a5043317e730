# Late files in two consecutive slots flag a healthy bank

Open. Found by a model that fixed [a late file of a surge](late-file-of-a-surge-flags-banks.md). Seen in one process only.

**Symptom.** A quarter of a bank's rows of two consecutive slots arrives at most 15 minutes late, within the default `allowed_lateness`. The counts flag the bank if it has had no late rows before.

**Cause.** The counts do not know `allowed_lateness`. They tolerate one slot with missing rows, but not two.

**Test.** `test_files_of_usual_slots_that_are_at_most_15_minutes_late_open_no_incident` in `tests/reconciliation/test_surges.py`. It passes with one slot, and is an expected failure with two.
