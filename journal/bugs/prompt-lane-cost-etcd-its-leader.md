# A burst in the mailbox's prompt lane cost etcd its leader

Found with 400 complete clients and three replicas at 50 Mbit/s, after every bank had a part of 30 times the usual size.

**Symptom.** Shortly before a round, the banks sent 60 MB. Posts took up to 9.7 s, and etcd had no leader for 6 s.

**Cause.** All banks post in the same second, and only requests over 256 KiB waited for admission. A post of 63 KB per bank is 25 MB, of which two thirds
are forwarded and all is read again. A failed post was repeated at the next replica at once, with its body. So 33 MB were accepted, and 27 MB were attempts that ended
with 503 (463) or a timeout (74). The budget of 64 KB for hashes and counts was not the cause: the median bank's accepted requests had 72 KB, with keys and histories.
The traces do not separate those, and the largest sum was 670 KB.

**Fix.** A request of 8 KiB or more waits for a `TransferWindow` before every attempt, like an update. It counts until its hosts have the items, which bounds the forwarding.
A reply of that size waits for a second window, and has `has_more`, so that the bank's next request ends its transfer. The bulk lane yields to both.

Sharing the updates' windows would queue updates behind posts, and count a burst toward a replica's slowness. In the bulk lane's windows, counts would wait for histories and rounds.

**Measurements.** `python -m benchmarks.mailbox --item-bytes 145 --mbit 50 --interval 24 --rounds 2 --congestion-control bbr --mtu 9000`, changed to send no histories, to
post 6 s before the training, and to count the relay's drops. One run each with three bursts, on three cores of an overloaded machine.

| | Before | After |
|---|---|---|
| Bursts of posts with an election | 2, and one more election in a round | 0, and none in a round |
| Dropped in the worst second of the last two bursts, MB | 10.0, 9.5 | 2.1, 1.8 |
| Banks with all items of each round | 313, 400, 400 | 400, 400, 400 |
| Rounds, s | 13.3, 13.0, 11.1 | 12.6, 11.6, 11.1 |
| At 1 Gbit/s with CUBIC: seconds from the second read until the last bank had all items | 0.8, 2.1, 80 | 1.0, 0.7, 0.9 |

The cause of the 80 s is unknown.

**Cost.** One more round trip for each large request or reply.

**Not fixed.**

- The unchanged benchmark posts at the same time as the updates, as banks do whose rounds are under 18 s apart. With these items at 50 Mbit/s and an MTU of 60,000, at which the
  queue holds five packets, etcd lost its leader once in a run of the new code, and one replica logged a loss in a run of the old. The cause was not found.
  With an MTU of 9,000, a run of the new code had no election. In one round of each of the two new runs, 153 and 189 banks did not record all items; the old run had no such round.
  Their second read probably preceded posts that waited for admission.
- Banks of release 0.4 cannot ask for admission, so their prompt items pass as before.
- A bank that reads at another replica than its host has its reply admitted only at the former.

**Tests.** `tests/client/test_mailbox.py`. Its expected failure `test_large_prompt_post_waits_for_a_full_link` shows that neither the posts of 0.4 nor those beside
the updates wait for a full link. It does not show an election.
