# A long stall after a key replacement beside a partition (open)

K25, `history/k25_key_replacement_beside_cut`. Seen once by a model testing [replica changes](../replica-changes.md).

**Symptom.** With one of 3 replicas cut off for 5 s, `replace-replica-key` stalled the commits for 19 s.

**Attempts.** All on release 0.2, on one overloaded machine. The script's 10 attempts gave gaps of 6.8 to 8.6 s. In 10
more, the partition began before the publication and lasted 5 to 7 s; the gaps were 0.9 to 4.2 s longer than it.

**Likely cause.** A starting etcd serves no client until it has committed its own attributes, and repeats a lost
proposal only after 5 s plus two election timeouts. That was confirmed on three plain etcd members with a 60 ms delay.
If the leader was killed as a restarted follower heard of it, a new leader followed within 1.3 s of the start, but the
follower served only after 6.2 to 6.4 s (3 runs). Otherwise it served after 0.4 s (2 runs). When the partition heals,
the returning replica learns the new key and restarts its etcd, which can lose such a proposal. The window is about one
round trip, and no run of the product hit it.

**Not fixed.** The 5 s are no setting of etcd. Restarting a member that knows a leader but does not serve would also
interrupt one that is only slow, and could not be measured without a reproduction.

A test now shows that cause on the product's own members. It delays one member's link by 0.2 s, and kills the leader when
that member's etcd logs it. The member's announcement timed out in 3 of 3 runs, and in 0 of 2 without the kill. Nothing
links it to the one stall of 19 s but its length.

**The restart, tried.** In that test's scenario, the supervisor restarted etcd once, without admission, if it did not serve
although a peer had reported a leader for 1.5 s. Seconds from etcd's start until the member was ready, at load averages of about 160:

| | The leader is killed | Only the link's delay of 0.2 s |
|---|---|---|
| Unchanged | 6.2, 6.2, 6.5 | 1.8, 2.0, 2.1 |
| With the restart | 4.3, 4.5, 4.8 | 0.9, 1.1, 2.2; no restart |

It was not kept. It gains under 2 s, and healthy starts already take about as long as its timer. A member that does not serve yet
does vote, so beside a lost replica a needless restart would stop the commits. etcd offers no way to tell the two cases apart before it serves. **Given up.**

Of the other two cases of K25, the elections at 10 Mbit/s are [K41's](bug-loosened-overload-tests.md). The disk of 20 IOPS was
not tried again; [congestion](../congestion.md#a-slow-disk-in-every-majority) has the earlier attempts.

**Test.** `tests/coordinator/etcd/test_lost_announcement.py`, expected to fail. Killing the leader raced with the announcement, so the mark could not be strict. Now the links
drop everything from the moment that the member's etcd logs its leader, which precedes the announcement, until it logs the leader's loss.
Its second test runs `replace-replica-key` with the replaced replica stopped, and cuts the links in the same way. The next commit then waits for that timeout,
so this cause does stall the commits, by about 6 s. A stall of 19 s was not reproduced.

The script's limit of 10 s is close. At load averages of 50 to 130 on 32 cores, five runs had longest gaps of 9.7 to 11.3 s, and one of 0.2 had 9.8 s.
Two runs on a quieter machine had 9.6 and 8.7 s.
