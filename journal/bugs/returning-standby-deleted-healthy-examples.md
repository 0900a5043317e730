# A standby that missed an incident deleted its healthy examples

`clients/standby_deletes_healthy_examples`. Found by a model testing release 0.4.

**Symptom.** When a `features` incident closed, the standby kept 0 of 5,213 earlier examples, and the primary all.

**Cause.** It found the incident's first snapshot by counting back the other client's snapshots. Its own backlog had been one.

**Fix.** An incident whose opening a client has missed begins after the snapshot that the client had at its last decision, and stays there.

**Cost.** Examples of a faulty snapshot that it ingested just before it stopped are kept.

**Test.** `tests/client/test_standby.py`.
