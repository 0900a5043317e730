# Restarting an etcd member whose disk may be old

[unknown-is-not-empty.md](unknown-is-not-empty.md) has since replaced the rank order and the retry limit.

## Problem

Raft assumes that a member remembers what it acknowledged. Stop C, write, kill A and B, roll back
or empty B, and start B and C: they elect a leader and erase the write, with no error. B cannot see
the rollback from inside, so every restart has to be treated as a possible one. Restarts must still
be quick, and a power loss of all replicas must not need an operator.

## Options

| Option | Outcome |
|---|---|
| Always remove, wipe and add the member as a learner | Needs a live quorum, so it cannot restart a cluster that is entirely down. Kept for empty and damaged disks |
| Start once a majority of the other replicas has answered | **Loses data.** With all three waiting, B and C can both start and elect before A does. `test_search_finds_the_loss_when_answers_alone_admit_a_member` keeps the counterexample |
| Start only if the own log is the most recent one | Safe, but after a power loss the logs usually differ by a few entries, so only one member starts and no quorum forms |
| Start the others with a 50 s election timeout, so that they never campaign | Safety would rest on a timer, and a stale member can still vote for a lagging member that never stopped. Not built |
| `--force-new-cluster` on the most recent member after each total outage | Two replicas with different views could each found a cluster. Not built |
| Check every quorum that the member could complete | Chosen |

## Choice

With a live leader, no logs are compared. The restarting replica asks another to commit one write
while its own etcd is still stopped. A majority of the others then holds all it ever acknowledged,
and any log is safe to start on. If the leader remembers a longer log for it, etcd panics with
"tocommit out of range"; two such exits lead to the learner path.

Without a leader, a write that a quorum Q lacks must be on every member outside Q, given one
rolled-back disk. So Q is safe if its best log is at least as recent as some log outside it. A
member starts if that holds for every quorum it could complete. Stopped members of lower rank are
left out, because they make the same check when their turn comes; without this tie-break nobody
behind the best log would start. `test_start_rule.py` searches every start order and every set of
answers for 3 and 5 replicas, for safety and for progress.

etcd reports its commit index but not its last log index, and only with a quorum, so `wal.py` reads
the end of the WAL. It must never overestimate. It checks the CRC of the last record only, since
CRC-32C in Python would take seconds for a 64 MB segment. The first version missed that etcd
truncates at a zeroed sector inside an earlier record; the reader now stops there too.

## Flipped bits

The WAL has checksums, but the database has none, and serves a flipped value. etcd's own hash
depends on the progress of compaction. The keys are few, so the replicas compare SHA-256 of a full
range read at one revision, at each start and every 30 s. The first design restarted only etcd on a
mismatch. The replica's memory may already hold the bad value, so it now exits.

Voting alone was wrong. Let C lag by more than 5,000 entries, flip a bit on A, and restart all. A
and B disagree, so neither is ready. C then gets a snapshot from the leader A, the two form a
majority, and B discards the only intact copy. This was found by reasoning, not by the random loop
below; a test then served the damaged value in 3 of 3 runs. Letting only verified members admit
others would halt in the common case where C breaks the tie. Instead each value carries a CRC-32 of
its key and content, so A finds its own damage before it takes part in a comparison. The vote
remains for lost keys and damaged revision numbers.

## What went wrong

- A killed etcd leaves its Unix socket, and the next one fails to bind. Two such failures counted
  as damaged data, so a healthy member discarded its log (safely, after the barrier). Errors of the
  machine, such as a port in use or a full disk, no longer count.
- The first rule accepted an empty replica as the log outside the quorum. With 5 replicas, one
  rolled back, one empty and the third holder of a write down, the other four lost that write. The
  fault tests found it; the exhaustive search had modelled only the rollback, and now has both.
- A WAL record's CRC does not cover its type. Flipping every bit of a small log showed that a hard
  state can become an entry with a member id as its term. Such a log now counts as unusable.
- A throwaway loop applied one wipe, rollback or 1 to 20 bit flips per iteration, with random kills
  during recovery, under writes. In 154 iterations (103 with 3 members, 51 with 5) no acknowledged
  write was lost and each recovered. One took 12 s, of which 5 s was a member addition that timed out
  right after the removal. Raft drops a membership change while the previous one is unapplied, so
  a write now separates the two.
- Some joins in that loop took 6 s instead of 0.3 s, once the log was long enough for a snapshot.
  That equals etcd's internal request timeout: the likely cause is that the new member's
  announcement reaches it inside the snapshot, so it waits for a reply and repeats it. Commits
  continue meanwhile, so it was left.

With the checksums, 113 further iterations of the loop lost nothing; the longest recovery was 7.9 s.

## Override and restore

With one of three replicas gone, a restart of another halts. An override flag was planned, but an
empty replacement for the lost replica already ends the halt: its answer says that its log is gone,
so waiting can recover nothing. What remains is the loss of a majority of the disks, and that is
one command, `restore`, from the replica's own data or from a backup.

A restore copies logical state into a new one-member cluster, not an etcd snapshot, so one backup
format works across etcd versions. Running it on every replica would let them disagree about the
floor. It runs on one, which takes a higher epoch; the others see that and join as learners.
