# A backfill during an incident is hidden as phantoms

Open. Found on real processes by a model that tested the repair, beside [a regression with the same symptom](backfill-hidden-as-phantoms.md).

**Symptom.** With sequential ids, over 440 of 538 backfilled one-off payments were hidden if they arrived while the drop was open. In one process, so is a backfill of a closed phantom incident's period.

**Cause.** The backfill's ids are out of order, and few of its pairs recur. Both also hold for phantoms.

**Why it is open.** A drop could ignore the order of ids. But `merge_incidents` gives phantoms that precede a drop by less than a day its kind, so they would become visible. That was not tried.

**Test.** The expected failures of `test_backfill_of_one_off_payments_is_not_hidden` in `tests/repair/test_stream.py`.
