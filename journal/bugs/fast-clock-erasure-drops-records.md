# An erasure under a fast clock dropped a new customer's records

Found by a model that tested the fix of [the wrong clock](wrong-clock-expired-examples-and-erasures.md).

**Symptom.** After `erase` under a clock that was ahead, the id's new Kafka records were left out of the spool until the next version arrived.

**Cause.** Only a version corrected the cutoff, and it set it to the present, so it also covered everything since the erasure.

**First fix.** The machine stores its uptime when it first sees an erasure that is long after its latest version. The true time is the present minus the elapsed uptime.
The spool applies that at once, and a version makes it final. That missed a clock that was under 10 minutes ahead, or ahead before a reboot. And an old record of a producer whose clock was ahead counted as a new customer's.

**Fix.** `erase` records each topic's end offsets, which need no clock. They were rejected at first, because a mirror or a recreated topic has other offsets. So the erasure also has a digest of each partition's last records,
and a spool compares them with the topic once, and again after its log has changed. The standby does the same. Times remain for another log, and for an `erase` that reaches no broker.

**Cost.** `erase` asks the brokers twice, and waits 10 s if they do not answer. About 40 bytes per partition and erasure, which the replicas get only if they displace no id.

**Not covered.** The first fix's limits hold where times remain, and for training examples.
If `erase` reaches no broker, a clock that is 5 minutes ahead, or ahead before a reboot, still drops new records: `test_erasure_of_a_fast_clock_that_reaches_no_broker_drops_no_later_record` is an expected failure.

**Test.** `tests/client/state/test_clock_steps.py`, `tests/tables/sources/test_kafka_erasure.py`.
