# Proofs of a loss, and starts that cannot rule one out

**Problems,** each reproduced on real processes of release 0.3:

1. A replica exited on a bank's proof, stored nothing, restarted and reused the number. A client saved a header only when it trained.
2. "Start the lost replica empty" reused three version numbers if the restarted disk was rolled back.
3. With 2 of 5 lost, one empty replacement did not end the halt, as the guarantees said it would.

## Proofs

A proof is an etcd record, which fails the commits in progress on every replica, and a file on each, which outlasts another rollback of
etcd. The replicas stay up and unready: an exit told the operator nothing, and a supervisor undid it.

## The skip

With n replicas, w acknowledgements and q logs, a start is safe from one rollback if w + q - n > 1. The start rule also accepts q = w if all
others are empty. Those starts now skip to the floor. `test_unproven_starts.py` enumerates every start of 3 to 5 replicas that loses a write.

| Question | Rejected | Chosen |
|---|---|---|
| When? | Only after a long halt: an operator who starts all three at once runs the same recovery | Always, so also after one empty disk beside a crash. The skip must therefore keep all five promises |
| Who knows? | Only the starting member: a peer that kept running could commit first | It tells each voter before etcd starts. Each writes the record before any transaction, and before it admits a member. Memory suffices, because a restart without a leader derives the record again |
| The open round? | Dropping it breaks receipts. Keeping it open mixes bases from both sides: the discounts 1/sqrt(version - base) are then 1 and 7e-7, and one update would be the whole version | An empty round skips at once. Otherwise the version skips after the seal, so the discounts are equal for that one round |
| Round numbers? | Keeping them: a bank with the receipt of a lost round would wait forever | They skip too, after that round's commit |

**Checked** once each with the independent history check, under load: 3 replicas with repeated empty disks (150 versions, 8 of them skips), and 5 on
etcd 3.5.30 with disk faults and restores (120 versions). Neither had a violation.

**A skip above a restore's floor.** An old majority that a restore could not reach can skip above that floor, and banks of 0.3 do not
read `restore_version`. Their requests name only a version and a digest, which the old cluster took for a number that it had skipped.

| Option | Result |
|---|---|
| Keep the skips' numbers below the restores' | Rejected: `--version-floor` can be any number, and a second restore has the same problem |
| Ask for the signed header of any unknown version above the cluster's own restore | Chosen. A 0.3 bank already sends it after `unknown_version`, with the field that it does not read. A harmless header costs one more request at each replica |

**Are both skips needed?** By reading, yes. The first protects the version number of a round with receipts, and the second the round numbers. A skip after one
empty disk beside a crash has the same inputs as the documented recovery that reused three numbers.

## One empty replacement of two

Not changed, because it would lose confirmed versions within the promised faults. A write can be on exactly the rolled-back, the empty and
the silent replica, and the two others cannot tell that from the harmless case. Five replicas promise to survive a rollback beside an empty
disk and any crash. The guarantees were wrong instead: they and the waiting reason now say to start each lost replica. Demoting a silent
voter would avoid the halt. `test_one_empty_replacement_waits_for_the_replica_with_the_only_copy` builds that state on real disks.

## What the fault tests showed afterwards

- Six cases under load failed, and one seeded bug hung the checker, because the harness used version numbers as data time,
  sampled them uniformly, and enumerated them. After a skip they are near 1.8e12. It now counts versions without the skipped numbers.
- The skip is common: the groups `restart`, `overlap`, `crash_loop` and `replicas` all reach it, some twice within a second.
- `replica_key-3` halted in two runs on a busy machine. The leader was killed with one entry that no follower had (logs of 248, 220 and
  247), and restarted with a new key that was never published. Letting that key read statuses would not help, because etcd refuses it too, on purpose.
  Starting the other two loses a write if one was rolled back. A kit with the unpublished configuration could spread two configurations with one number.
  So the command now stages the kit, and moves it into place after the publication. A kill in between leaves a revoked replica without a kit and
  perhaps no quorum, so the repetition also accepts the signed configuration of any one replica as proof.
- A review found the harness too lenient after a skip. `wait_for_commits` now counts only rounds, sampled reads use only versions whose
  header was served, and the first bank with a base version fixes its `count_versions`.
- `test_copy_of_a_removed_survivor_is_restored[True]` failed rarely: the removed replica's checkpoint lacked the record by which a repeated
  `remove-replica` knows that it is complete. A prompt save after each configuration only narrowed that race. The last phase now waits for the
  checkpoint of a leaving replica that answers. A test with a slow checkpoint failed before, and passes.

**Run once each after these changes:** the 28 cases of `test_faults_under_load.py` passed on etcd 3.5.30, and the independent history check found no violation
in 418 versions of 3 replicas and 246 of 5.

## Independent check

- **As an operator,** with 3 and with 5 replicas, three real banks and an open incident: a rolling upgrade from 0.3, one bank left on 0.3, then a restore
  of a survivor, of a backup of each release after the loss of every disk, and of a bare majority. The incident stayed open with its id, a revocation after
  0.3's backup survived, every bank contributed within 13 s, and `verify` passed each time.
- **The history check** with a new seed: no violation in 257 versions of 3 replicas and 232 of 5.
- **Checks that had become less strict.** The checker accepted a skip at any time, so a cluster that skipped at every restart would have passed; a fault that
  touches no disk must now cause none. The test of silent voters beside a restore no longer started the cluster, and no test refused a backup
  without the latest model. Both do again.
- **The two halt scripts that do not pass.** `empty_replacement` reads a skipped number and cannot parse the 404; its successor requires that 404.
  `one_empty_replacement` asks for a start that loses a version in the state that its successor builds.
