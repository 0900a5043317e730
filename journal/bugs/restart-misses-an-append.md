# A restarted bank did not recognize the part that arrived during its restart

Found in a run of 400 complete clients, with rounds of 100 s and one part per 300 s.

**Symptom.** 120 banks were killed in round 11. 108 had matching evidence again in round 15, and 12 had none up to the end in round 20.

**Cause.** Only an append starts an exchange, and a new session took its first snapshot for none. The 12 are exactly those that had reported
in round 11 before they were killed, so their first snapshot already had part 3. Part 4 started the exchange, and so went into the histories.
Part 5 had 30 times the usual rows. A bulk posting is no evidence while its debits can still follow, so there was nothing to judge.
The other banks only repeated their verdict on earlier rows then. The run ended before a round had part 6.

30 banks of the full-size workload in `MatchingNetwork`, with three rounds per part, reproduce that. The late banks' first verdict came with part 6,
or with part 5 if that had the usual size. So neither the mailbox, the drop at other banks nor envelopes of ended sessions are needed, and no bank was stuck.

**Fix.** The first snapshot counts as an append if the bank's entry shows that its last part is new: the latest verdict is at most two slots old,
the snapshot is later than the entry's, and the part advances the verdict's time. The late banks then have their verdict with part 4, as the others do.

In 15 restarts of two of six banks, with prompt, hourly, lagging, paused and backlogged exports, no healthy bank was flagged.
A drop of 30% just after the restart was flagged one or two slots sooner in seven of them, and in the same slot in the others.

**Rejected.** Starting at every first snapshot would date the end of an idle bank's history at the present, from which the pairs' lags are learned.
A healthy verdict on bulk rows alone would rest on no evidence.

**Left.** After a longer downtime, or without an earlier verdict, a bank still waits for the next append. A bank that waits for rows to judge logs nothing,
since its exchanges succeed.

**Tests.** `tests/matching/test_restarts.py`
