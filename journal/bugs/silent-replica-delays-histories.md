# Every transfer of histories waited for a silent replica

Found by a tester, with four clients and three replicas as processes. It came with the [spread mailbox](../spread-mailbox.md).

**Symptom.** Banks that restarted while their first replica was paused had no scores from counts or hashes in the next eight short rounds.
With one mailbox they had them after three.

**Cause.** The bulk lane's reader and writers began at the preferred replica each time. A paused one accepts connections, so each attempt took 20 s,
and a pair's later items wait behind its history.

**Fix.** The reader uses the replica of the rounds, which has just announced the items. The writers try a failed replica last for a minute.
That left a first attempt of 20 s, during which the bank posted no other history: with rounds of 2 s, scores resumed after 13 parts.
So each reply in the prompt lane now names the replicas that miss their heartbeats. The writers try those last, and end an attempt in progress at one.
A shorter timeout was no option, because [it failed](../spread-mailbox.md#what-failed) at 400 banks.

**Cost.** An attempt that is ended can post a batch twice, as after a timeout.

**Left.** A healthy replica that only this bank cannot reach still costs one timeout a minute.

**Tests.** `test_histories_do_not_wait_for_an_unhealthy_replica` and `test_bulk_lane_tries_an_unreachable_replica_once` in `tests/client/test_mailbox.py`.
