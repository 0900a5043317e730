# The critical path of a large round

[The HTTP workers](worker-processes.md) left 7.8 s for 10,000 banks, and a flat profile.

## Finding it

py-spy on a loaded machine gave a third of the samples to the idle loop, where `perf` found two thirds in the interpreter. Two other tools helped.
`benchmarks.consortium` now prints each process's CPU use in steps of 0.25 s. And throwaway workers without TLS played 10,000 banks on four cores, beside a
`SIGPROF` sampler. They showed:

- The replica with the mailbox was saturated from the round's start to the last receipt. Its 102,000 items cost 1.4 s.
- Every 30 s, each replica reads all of etcd about five times. That hit two of three measured rounds.
- A batch of updates takes about 20 iterations of the event loop, and each iteration began every waiting request. So 4,600 updates were recorded
  in the last half second, and their scoring took another second.
- A worker derived the model's float16 header and network ranges again for each frame.

## Steps

`--banks 10000 --quick` on an otherwise idle machine of 32 cores. Each row adds to the one above. The rows ran one after another, not alternately, and **the changes within
a row were not timed alone**, because a run takes two to four minutes.

| Change | Rounds by run, s | To the last receipt, s | GiB |
|---|---|---|---|
| None; only the first round after the warm-up, once on a busy host | 10.4; 8.3; 9.8 | 5.3 to 6.6 | 3.8 |
| etcd's check 5 s before a paced round; lists in the mailbox, and forwarded batches of 2,048; a reused buffer in the channel; interim replies by due time; polls end after the checkpoints, 128 per iteration; banks delay their next poll; zero updates are not summed; 6 forks | 6.5, 5.9; 6.7, 6.3; 6.5, 5.7 | 2.7 to 3.4 | 4.4 to 4.6 |
| 12 requests per worker and iteration, long polls last; forks by the square root | 5.6, 5.2 | 2.8, 3.1 | 4.6 |
| Workers keep the layout; updates and entries are structs | 5.2, 4.8; on a busy host 7.8, 6.6 | 2.5, 2.6; 3.7, 4.8 | 4.3, 4.5 |

The sampler separates two parts: the mailbox fell from 1.4 to 0.6 s per round, and the scan for interim replies from 0.3 s to nothing. The earlier check costs
about 1 s of CPU per replica and paced round, and a replica's memory rose by 0.7 GiB, for a reason that was not looked for.

Of 4.8 s, the uploads take 2.5 s, the seal to the first download 1.4 s, and the downloads 0.9 s, in which the load generator is saturated.

A cache of routes was tried again, and removed again: it keeps an object per version. Delaying etcd's check during a burst was rejected, because
damage would be found later.

## Beside Flower

Speed-ups per round and in rounds per hour, alternately. Release 0.3 ran its own benchmark, which has synthetic reports.

| Release | Run 1 | Run 2 | Run 3 | Its round, s |
|---|---|---|---|---|
| 0.3 | 1.8, 1.2 | 1.9, 1.2 | 1.9, 1.2 | 1.04 to 1.17 |
| 0.4 | 2.7, 1.7 | 2.5, 1.6 | 2.1, 1.4 | 0.67 to 0.75 |

Flower's own round varied from 1.6 to 2.1 s. At 1,000 banks the uploads take 0.3 s, the commit 0.27 s and the downloads 0.12 s.

## Administration and packs

- **`verify`.** The first process now decodes five fields per entry, and passes the manifest's bytes on. 422 versions took 10.8 s, and their second half 8.1 s, which
  gives 22 minutes a year. That is one difference of two short times. The earlier 46 minutes were from a busy machine, so the gain is not measured.
- **The dashboard** of 10,000 banks, at a load of about 70: the overview took 1.3 to 1.8 s for 3.2 MB, and 0.3 to 0.6 s with 1,000 listed banks. A bank's page took 7 to 10 s for 48
  manifests of 20 MB, even when it decoded only one entry of each, so it now samples 8.
- **The largest reports.** 12,000 banks with 32 KiB each commit, in 35 s and 8.4 GiB. No entry had incidents, which can add to that.
- **Packs.** `benchmarks.pack_size` on 14 versions of 64 real clients gives, per version, 75 KB of manifest, 34 KB of detector state and 189 KB of models at 400 banks: 31 GB
  a year. At 10,000 banks the first two are 2,162 and 1,909 KB, or **448 GB a year against a target of 130**. Each blob then fills a frame, and loses the likeness to its parent.
  Frames of several versions with a long window would give about 305 GB, by the rates at 400 banks, and leaving out the states, which can be recomputed, about 215.
  130 GB is 124 bytes per bank and version, of which the digests, tokens and floats alone take about 100. None of this was built.

The restart times of 0.3 left the docs: with a year of versions, a quarter of them of full size, 13 s on an intact disk, 15 s on a rolled-back one, 99 s on an
empty one, and 15 s after all replicas were killed.

## Left

- Workers that write and replicate segments, or answer the mailbox, were not built. The three event loops are now equally busy during the uploads.
- Forks that last for a round would shorten the scoring after the last receipt, at 1,000 banks too.
- The first check of etcd after `init` with 10,000 banks reads each enrollment twice, because all three replicas have written it.
- etcd can still lose its leader [on links of 1 MB/s beside a starved CPU](bugs/bug-loosened-overload-tests.md).
