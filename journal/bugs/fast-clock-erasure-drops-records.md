# An erasure under a fast clock dropped a new customer's records

Found by a model that tested the fix of [the wrong clock](wrong-clock-expired-examples-and-erasures.md).

**Symptom.** After `erase` under a clock that was ahead, the id's new Kafka records were left out of the spool until the next version arrived.

**Cause.** Only a version corrected the cutoff, and it set it to the present, so it also covered everything since the erasure.

**Fix.** The machine stores its uptime when it first sees an erasure that is long after its latest version. The true time is the present minus the elapsed uptime.
The spool applies that at once, and a version makes it final. The present is never before the topic's latest record. If the later clock proves to be the wrong one, the next update erases the rows that it had spared.

The topic's end offsets at the erasure would need no clock, but `erase` must work without the brokers, and a standby or a mirror has other offsets.

**Not covered.** After a reboot, the age counts from the client's next start, and a clock that is less than 10 minutes ahead is not corrected. In that time a record's customer is unknown, and it counts as erased.

**Test.** `tests/client/state/test_clock_steps.py`.
