# Ten thousand banks: the benchmark, the hangs and the retry storms

All figures are single runs of `benchmarks.consortium`'s workload without stragglers, on a 32-core
machine that other work kept at a load of 30 to 60. They rank the options, and are not fit for the docs.
Times are from the round's start to the last download, without 1 s of training.

## The benchmark

`benchmarks.coordinator` ran rounds back to back, with one synthetic signature, in replicas that it
subclassed. It could not kill one, and hid that every bank reconnected in every paced round.
`benchmarks.consortium` replaces it. The reports are recorded from a real `simulate`, so the benchmark
follows changes of the detector without knowing its statistics. All times come from the banks' side.
The control totals are synthetic, with equal flows for all pairs. They must give way to mailbox traffic
when the mailbox becomes the default. `benchmarks.failover` (five replicas) and `benchmarks.stragglers`
(cohort weights) measure what it does not, and stay.

## Hangs

| Cause | Fix |
|---|---|
| The pair state is quadratic, and exceeds MessagePack's 4 GiB at 4,900 members | Only the 1,000 largest banks are members. The others' totals are dropped |
| A peer refused a blob above 128 MiB, and the accepted updates determine the manifest | The limit is the number of banks times 256 KiB. That bound per entry is reasoned (32 KiB of metadata and 64 incidents), not enforced, and a manifest near it was not run |
| Found by reading: all newly seen certificates went into one etcd transaction, which fails for good above 4,096 operations | Groups of 1,000 |

## Retry storms

| Banks | Change | Round, s | Round that loses the aggregator, s | Commit after a restart of all, s |
|---|---|---|---|---|
| 5,000 | Only the hangs fixed | 13, then 63 | | |
| 10,000 | The same | No version 2 within about 4 minutes | | |
| 10,000 | A: kept connections, scaled timeout, constant-time `is_deferred`; newest handshake first | 47, then 21 | 144 | 240 |
| 4,000 | A, handshakes in arrival order | 5.6, 5.5 | 8.9, 8.7 | 60, 43 |
| 4,000 | A, newest handshake first | 4.7, 5.0 | 9.1, 8.7 | 53, 79 |
| 4,000 | A, arrival order, batch size by iteration time (kept) | 5.7, 5.3 | 9.4, 9.7 | 27, 36 |

The three parts of A were not measured separately.

- **Kept connections.** A bank cancelled its long poll at the round's start, which closes the connection.
  Now the poll names its timeout, and ends up to a second earlier, so the replies miss the peak.
- **The timeout** grows in proportion above 2,000 banks. The rate of interim replies is then constant, and
  failover at 400 banks is unchanged. A starting replica does not know the size, so a 503 never lowers it.
- **Newest first failed.** The guess was that arrival order wastes handshakes on connections about to be
  abandoned. It gained nothing, and abandoned connections stayed in the queue until the replica had no
  descriptor left, which spoils the failover and restart of the 10,000-bank row. It is commit 74c08262.
- **The restart's real cause** was in the logs: a replica took 26 s from a ready etcd member to being ready
  itself. Catching up takes hundreds of sequential iterations of the event loop, and each carried 16
  handshakes of 6 ms. With one handshake per 12 ms of the previous iteration, that step takes 6 to 8 s.

## The deferrals that never came

`test_rollback_ends_the_wait_after_a_diverged_model` twice timed out while it waited for two deferrals.
The guess that a replica had missed a record was wrong. The log of the second failure has 316 refusals, all
of one bank on base version 1. The test made training fail only after it had seen version 1, so the other
two banks could send trained updates first. The round then waited for its third contributor, as
`min_contributors = 3` demands. Training now fails by base version, at one, two or three banks.

## A profile at 6,000 banks

One run of `--banks 6000 --quick --interval 20 --no-faults` under py-spy, at a load of 40 to 90: rounds of 7.4
and 8.8 s, the last receipt after 3.7 s, 1.7 to 2.2 s from the seal to the commit, 40 CPU-seconds per round
(the bound for 10,000 updates is 0.9), and 3.1 GiB. Seconds in 40 s, which held two rounds:

| Process | Activity | Seconds |
|---|---|---|
| A replica with 2,400 banks | The event loop | 13.4 |
| | Of that: request handlers; validation within them | 3.9; 1.5 |
| | Of that: availability checks and interim replies | 3.3 |
| | Threads that read and hash blobs | 4.2 |
| The aggregator | Summing updates; float16 conversion there and in validation | 1.9; 1.5 |
| Its weighting process | Scoring; the pair state; preparing the next round | 3.6; 2.3; 1.8 |
| One of 16 load generators | Everything | 5.1 |

Four small changes followed, from the profile and from reading:

- The limit of handshakes (8,192) and the cache of identities (4,096) were below the number of banks.
- Above 800 pending requests, each is checked less often, down to once per interim reply.
- Partial batches start 10 microseconds apart per bank, because each record costs O(banks).
- The weighting process collects cycles between rounds.

**They show no gain, and may cost time.** Alternate runs of `--banks 3000 --quick --interval 14 --no-faults`,
on 12 cores that the test suite also used (a load of up to 100):

| Commit | Round, s | CPU-seconds per round | GiB |
|---|---|---|---|
| Before the four | 4.1, 3.7, 4.7 | 18.2, 18.6, 20.0 | 2.4 to 2.5 |
| cdf8f264 | 4.9, 4.4, 4.6 | 19.2, 19.4, 18.8 | 2.4 to 2.5 |

They were not measured separately, with faults, at 50 Mbit/s, or at the 10,000 banks that they are meant for,
and have no tests of their own. Revert the last three unless an idle machine shows a gain at that size.

The redesign below removed the second and replaced the third. The other two stay, without a measured gain.

## What followed

[Rounds of 10,000 banks](worker-processes.md) has the redesign, and what is left.
