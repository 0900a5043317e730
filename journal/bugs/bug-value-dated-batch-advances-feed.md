# A batch with a later value date advanced the feed

Found by a model classifying the false alarms of `clearing_network` with direct debits, on the seeds 104 and 111.

**Symptom.** A large bank posted its direct debits at 06:00 with the time of their settlement, and got an incident of `silent_channels` and `new_pairs` on each banking day.

**Cause.** Rows that were dense enough advanced the feed by 3 hours, although the same part had punctual rows. The slots between were scored with the batch's debits alone.

**Fix.** Five punctual rows end a delivery, if a gap follows them and most later rows are over 25 minutes ahead. Those wait as future-dated rows.

**Cost.** A clock that jumps ahead within a part is followed one part later.

**Test.** `tests/signature/stream/test_future_rows.py`
