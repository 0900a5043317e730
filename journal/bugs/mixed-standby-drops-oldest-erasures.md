# A client of 0.5 and a standby of 0.4 rewrote oversized directives without end

Found by a model that read the code of [the earlier fix](mixed-standby-rewrites-directives.md), and shown on real processes by another.

**Symptom.** After four erasures of 8,000 ids on a standby of 0.4, the replicas stored 47 different records of 0.3 or 0.9 MB in 60 s. No order was lost.

**Cause.** Release 0.4 keeps its own erasures with repeated keys, and posts only the newest that fit the limit. Release 0.5 then missed the oldest, and posted them again.

**Fix.** Reposts of unchanged directives back off: the first is immediate, the next waits 8 s, and each further one four times as long, up to an hour. A new order is posted at once.
The same run then stored 3 records, and a later erasure and pin reached the standby within a second.

**Rejected.** Recognizing the truncated record is impossible, because 0.5 does not know the sizes that 0.4 counts, and a restore can give the same record.
Stopping after a few reposts would leave the record truncated after the standby has been retired.

**Cost.** While 0.4 runs, the replicas' copy lacks the oldest erasures, as it does between two clients of 0.4, and is rewritten twice an hour. Both clients have them.

**Test.** `test_record_that_loses_an_erasure_after_every_post_is_posted_at_growing_intervals` in `tests/client/state/test_released_standby.py`.
