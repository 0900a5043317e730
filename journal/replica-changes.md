# Changing the replicas of a running consortium

## Problem

The replicas were fixed at `init`, so a new address meant a new consortium. etcd can change its members, but
three things rested on the fixed list: the files' majority, the banks' addresses, and the
[start rule](safe-rejoin.md), which protects against a rolled-back disk by checking every possible quorum.

## The record

| Option | Outcome |
|---|---|
| Put the list in the version header or manifest | Release 0.1 decodes the header strictly, and a replica needs the list before etcd runs |
| Sign it with the replicas' signing key | Replicas could finish a change alone, but a leaked key could name its own successor |
| Sign it with the authority's key, which every released kit already trusts | Chosen |

Any party can relay the record, and no chain of records is needed. The cost is that only the operator's command
can begin the next phase, so a killed command leaves the change incomplete until it is repeated. Every phase
therefore has to commit rounds by itself, and the search checks progress without the operator's steps.

## Phases

| Change | First record | Then | Last record |
|---|---|---|---|
| Add | Lists the new replica; files go to a majority with it | It joins as a learner, as after an empty disk | Complete |
| Remove | Marks it as leaving; its copies no longer count | A majority of the rest copies every file; etcd removes it | Omits it, and revokes its key |
| Move | Leaves, as in a removal | A second record has the new address, and it joins | Complete |

Publishing a record rewrites the incarnation key, so a write whose files were sent under the previous record fails.

A move by adding first would keep the fault tolerance, but needs 6 voters and two processes with one name.
Instead the command publishes nothing until the new process answers, which keeps the gap to seconds.

## The start rule

| Case | Options |
|---|---|
| With 4 voters, a rejoin removes one, and the quorum falls from 3 to 2 | Checking pairs as well halts a power loss: only two members may start, and etcd needs three. Reading the voters from the WAL and snapshots means more of etcd's formats. Chosen: a placeholder voter that never runs keeps the quorum at 3 |
| Between 3 and 4 replicas, the quorum is 2 or 3 | Any quorum of the 4 includes a majority of the 3, so those decide as before. If the fourth leaves while dead, all 3 must vote, and it counts as the one disk fault |
| A disk is rolled back to before a change, and elects with a former member | A marker on the disk lags the log, and halts if the longest log lacks it. Chosen: the record has a raft position after the change, and an earlier log rejoins as a new member |
| A rolled-back or empty replica has an old record | Each status has the saved record's number. etcd changes only after a majority has saved the record |

The rejected options were reasoned through and not built. Each chosen rule of the first three rows has a reverted
fix in `tests/faults/model/reverted_fixes.py`, for which the search finds a loss or a halt.

## Review of the model

| Finding | Change |
|---|---|
| A member used a membership entry as soon as it had it. etcd waits for the commit | Elections are also checked under the previous membership. This found that a founder, rolled back to its first promotion, could elect itself beside a confirmed majority. It now stays stopped |
| An election without a committed version counted only if a majority of the replicas ran, which assumes what a membership bug breaks | Any raft quorum counts, except in a restored cluster |
| A rejoin removed and added a member in one entry | They are separate entries, with a crash in between. After such a crash, a second rejoin could have lowered the quorum of 5 replicas to 2; the placeholder prevents that too |
| One leader per epoch, and one membership request at a time | Left. etcd has no conditional membership change, so two replicas that remove members at the same instant can still lower the quorum until the next join. That matters only beside a rolled-back disk |

## What went wrong

- The search found that a restore on the leaving replica could halt for good. `restore` now refuses it.
- It also found a halt that remains: a fourth replica is promoted and loses its disk before the last record, and the
  other three restart with one log ahead. They cannot tell that from a rollback under 3 voters. Starting anyway would
  give up the rollback protection at the start of every addition, so this needs a restore.
- The replicas from `init` create a cluster if all that they know are empty. After a change they do not know all, and a
  surviving later replica would have discarded its data to join them. This was found by reading. A cluster whose etcd
  lacks the record now admits nobody. A single replica would meet that case with one empty disk, so it cannot grow.
- Revoking a key restarts every etcd. A cancellation at that moment was lost in Python 3.11's task group, so the
  process ignored it, and a watch on the closed session raised `RuntimeError` and ended the replica.
- The independent promise check paused a replica inside a phase, and resumed it after a later addition. It removed that
  later member from etcd. A phase now reads the record again after it has listed the members.

## On separate machines

400 synthetic banks with a 64 KiB model, replicas with 2 cores in 3 sites 30 to 80 ms apart, etcd 3.4.23, one run. Three
additions, two moves, three removals (two of dead replicas), `set-policy` and the three key replacements took the consortium
from 3 replicas to 5 and back, on none of its first addresses. The checker found no violation in 131 rounds and 298,695 replies.
The load ran in two parts, and the checker took the last final read.

| During a change | Longest gap between commits (a round took about 2.7 s) |
|---|---|
| No fault, or a minority cut off for 10 to 12 s | 8.9 s |
| All replicas without power for 3 to 6 s | 16.1 to 21.1 s |
| `replace-replica-key` on one of 3, with another cut off for 5 s | 19.2 s, nearly all after the partition had healed |

In the last case an etcd that had restarted without a leader served again only 9 s after the election. The likely cause is
etcd's timeout for announcing itself, as in [safe-rejoin.md](safe-rejoin.md); it was not confirmed. An addition took 25 s,
a move 25 s without a fault, and the two records of a removal were 2 s apart.

conda-forge's newest etcd is 3.4.16, so none of this has run with 3.5.
