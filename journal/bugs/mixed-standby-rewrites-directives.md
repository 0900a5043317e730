# A client of 0.5 and a standby of 0.4 rewrote the directives without end

Found by a model testing upgrades.

**Symptom.** After an erasure under 0.4 and an `unpin-version` under 0.5, the replicas stored 20 different records in 20 s. No order was lost.

**Cause.** Release 0.4 posts whenever the record lacks its uncompacted erasure, and drops the fields that it does not know. Release 0.5 posted whenever
the record lacked one of those: the pin's `accepted_version`, or an erasure's `topic_ends` and corrections. Merging two pins of one time also depended on their order.

**Fix.** A client does not repeat a post if the record is that post without the later fields. Of two pins with one time, the one with `accepted_version` wins.

**Rejected.** Not repeating a post while the record equals the one that it replaced needs no list of fields, but a concurrent post or a restore would then lose an erasure.

**Cost.** While 0.4 runs, the replicas' copy can lack the later fields. [Erasures above the size limit](mixed-standby-drops-oldest-erasures.md) needed another fix.

**Test.** `tests/client/state/test_released_standby.py`.
