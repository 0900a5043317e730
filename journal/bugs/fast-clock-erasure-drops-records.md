# An erasure under a fast clock dropped a new customer's records

Found by a model that tested the fix of [the wrong clock](wrong-clock-expired-examples-and-erasures.md).

**Symptom.** After `erase` under a clock that was ahead, the id's new Kafka records were left out of the spool until the next version arrived.

**Cause.** Only a version corrected the cutoff, and it set it to the present, so it also covered everything since the erasure.

**First fix.** The machine stores its uptime when it first sees an erasure that is long after its latest version. The true time is the present minus the elapsed uptime.
The spool applies that at once, and a version makes it final. That missed a clock that was under 10 minutes ahead, or ahead before a reboot. And an old record of a producer whose clock was ahead counted as a new customer's.

**Fix.** `erase` records each topic's end offsets, which need no clock. They were rejected at first, because a mirror or a recreated topic has other offsets. So the erasure also has a digest of each partition's last records,
and a spool compares them with the topic once, and again after its log has changed. The standby does the same. Times remain for another log, and for an `erase` that reaches no broker.

**Cost.** `erase` asks the brokers twice, and waits 10 s if they do not answer. About 40 bytes per partition and erasure, which the replicas get only if they displace no id.

**Mirrors.** Timestamps still decided after a failover, in both directions: a fast clock dropped new records, and a slow one spared erased ones. The spool now searches the new log for the
erasure's last records, by their time and digest, and moves each partition's end by the same distance. It does not if the number of partitions differs, or a record is in another one.
A record after that end that is no later than the last ones is still judged by its time, because a mirror can copy a batch twice. That costs one more read of the log, for all erasures together.

**Failed attempt.** For an `erase` that reaches no broker, the topic's end at the client's next contact served as an upper bound. But after an outage the producers send their backlog, whose records
are older than the erasure. With correct clocks, 2 of 3 such records were then spooled, against 0 of 3. That is likelier and worse than the loss, so it was removed.
Only [the lower bound](unreachable-broker-spared-erased-records.md) remains.

**Open.** If `erase` reaches no broker, or the new log lacks the last records, a clock that is 5 minutes ahead, or ahead before a reboot, still drops the id's records of that time.
They are the same input as a backlog, or as old records that a mirror has stamped anew, under a correct clock. `test_erasure_of_a_fast_clock_that_reaches_no_broker_drops_no_later_record` and
`test_erasure_of_a_fast_clock_drops_no_record_of_a_recreated_topic` are expected failures. The first fix's limits also hold for training examples.

**Test.** `tests/client/state/test_clock_steps.py`, `tests/tables/sources/test_kafka_erasure.py`.
