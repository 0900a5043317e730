# Every transfer of histories waited for a silent replica

Found by a tester, with four clients and three replicas as processes. It came with the [spread mailbox](../spread-mailbox.md).

**Symptom.** Banks that restarted while their first replica was paused had no scores from counts or hashes in the next eight short rounds.
With one mailbox they had them after three.

**Cause.** The bulk lane's reader and writers began at the preferred replica each time. A paused one accepts connections, so each attempt took 20 s,
and a pair's later items wait behind its history.

**Fix.** The reader uses the replica of the rounds, which has just announced the items. The writers try a failed replica last for a minute.

**Left.** A writer's first attempt still takes 20 s, during which the bank posts no other history. With rounds of 2 s, scores resumed after 13 parts.

**Test.** `tests/client/test_mailbox.py::test_bulk_lane_tries_an_unreachable_replica_once`
