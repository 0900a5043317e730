# Keeping etcd's file flat

## Problem

The soak bounds a resource's last quarter at 1.15 times its second. With etcd's periodic compaction
(`--auto-compaction-retention=1m`), the database failed that in three of five runs. The figures are
quarter medians in MiB, summed over three members.

| Run | Quarters | Ratio |
|---|---|---|
| Early code, alone on 8 cores | 16.1, 28.8, 31.6, 32.3 | 1.12 |
| Beside six clusters that ended before it | 15.6, 21.1, 21.4, 24.5 | 1.16 |
| Alone on a shared machine, peak rate 700 then 816 rounds a minute | 16.0, 24.5, 30.4, 32.8 | 1.34 |
| The full soak at `ae7a51f`, peak rate 616 then 677 | 15.9, 25.8, 26.4, 29.6 | 1.147 |
| 10,000 rounds at `ae7a51f`, peak rate 629 then 855 | 24.2, 27.3, 33.0, 36.4 | 1.33 |

The first guess was that the rate rose once the other clusters ended. The third run tested that, and
the rate explained only half of its growth. In the fifth, the size per unit of peak rate was nearly
constant (0.040, 0.043, 0.043 and 0.043 MiB). etcd keeps one to two minutes of revisions and never
shrinks its file, so the file follows the busiest minutes so far.

## Options

| Option | Verdict |
|---|---|
| Pace the soak at a constant rate | Not built: it changes the test and leaves the system as it is |
| `--auto-compaction-mode=revision` | Not run. Its source (`v3compactor/revision.go`) compacts every 5 minutes, so the file would follow the writes of 5 minutes |
| Defragment regularly | Not built: it blocks the member, and the next busy minute grows the file again |
| The supervisor compacts every 500 revisions and keeps 4,000 | Chosen |

The supervisor already polls etcd's revision every 100 ms. Every replica requests each compaction, at
the cost of two rejected log entries per 500. If only etcd's leader did, a paused supervisor would stop
compaction while its etcd kept leading.

| Run with compaction by count | Quarters | Ratio |
|---|---|---|
| The full soak, peak rate 629 then 694 | 7.9, 8.0, 8.3, 8.3 | 1.04 |
| 10,000 rounds, peak rate 653 then 750 | 8.1, 8.4, 8.4, 8.6 | 1.02 |
| etcd 3.5.30, peak rate 568 then 789 | 48.1, 48.1, 48.1, 48.1 | 1.00 |

etcd 3.5's file is 16 MiB from early on, so that run shows only that the data stays below that size.

## What reads past revisions

| Reader | After a compaction |
|---|---|
| The watch | It is only a hint. It restarts, and the replica reads the state |
| Enrollments, read at the revision of a transaction | The transaction is repeated |
| The sealed list | It consists of current keys, which the commit deletes |
| `restore`, for past heads | It reads a copy that nothing compacts |
| The comparison of state digests | See below |

A peer that lacks the requested revision is evidence against the asking member, whose revision number
may be damaged. That inference was valid for 30 s, half of the retention. With a count it needs no
clock: before a member declares itself invalid it writes once more, and the evidence counts only if at
most 4,000 revisions have passed. It also stops waiting for a silent peer once a majority has answered,
so that a busy cluster cannot outrun the comparison.

Reading that code showed an older flaw. The digest of a missing revision was the error's text, so a
member that paused past the retention and a peer that had compacted too had equal digests, and the
member counted as verified. A missing revision now confirms nothing.
