# The limits at 400 banks

Two runs of `benchmarks.full_size` had 400 complete clients on 19 machines of 8 cores and 32 GiB. Three replicas were 30 to 80 ms apart, **on links of 50 Mbit/s throughout.**
Rounds were 100 s apart, and parts 300 s. One bank in twenty had a fault of its own, and 30% shared a drop of 20%.

| | First run, ddb47fff | Second run, d94b7f5b |
|---|---|---|
| A typical bank | 30,000 accounts, 7.5M rows | 20,000 accounts, 2M rows |
| Rounds | 20 | 15 |
| Receipts, versions, bytes and quorums | All right | All right |
| Healthy banks flagged | None | None |
| Missed deadlines; unplanned SIGKILLs of clients, on machines without free memory | 1; 139 | None |
| An ordinary round, to the last download | 12 to 15 s | 11 to 15 s |
| The aggregator is killed during the uploads | 48 s, on machines without free memory | 15 s |
| Another replica is killed during the uploads | 15 s | 15 s |
| 30% of the clients are killed during the uploads | 34 s, with all 400 banks | 22 s, with all 400 |
| A part of 30 times the size, to its scores: median; last | 0.8; 4.5 s | 0.2; 1.2 s |
| Elections without a kill | In the first downloads, and after the large part | None |
| The largest replica | 744 MiB | 575 MiB |
| Faulty banks flagged | All 140, by their second faulty part | **5 of 140,** after one ordinary faulty part and the large one |

## What broke

- **Memory at the first part.** Every client fits its stream's baseline then, which took each from 0.6 to 2.3 GiB at once. The plan had allowed for the steady state alone, so the machines thrashed
  for six minutes, and a round took 240 s. The second run had fewer rows, and a peak that was [a fifth lower](bank-memory.md). It has since been [halved](bugs/stream-fit-held-its-sample-twice.md).
- **Elections.** The windows were [too wide before any measurement](wide-area-round.md), and the counts' posts had [no admission](bugs/prompt-lane-cost-etcd-its-leader.md). The second run has both fixes,
  but its largest exchange of counts had 26 MB, where the first one's had 33 MB and retries.
- **Matching after a restart.** In the first run, 12 of the 120 restarted banks had no further evidence from matching, since they had [missed an append](bugs/restart-misses-an-append.md). In the second,
  none of the 120 had any in the seven remaining rounds. Their first part went into the histories, and their second was the large one. Their counts were on time.
- **A large part hides a fault ([since fixed](bugs/large-part-hides-a-fault.md)).** In the second run, only the five banks with copies were flagged. The others, five with a drop of 50% among them, were not, although the large part had the fault too.
  Matching takes no evidence from a bulk posting. Why the counts did not flag them was not diagnosed. These banks have about 360 rows per part, at which earlier runs needed two to four parts,
  and the run ended before the next ordinary part counted. So it does not show whether the flag is only late. To repeat it:
  `--smallest 20000 --largest 60000 --rows-per-account 100 --interval 100 --onset-part 2 --defect-part 2 --large-part 3`, with more than 15 rounds.
- **Rates.** In the first run, drops of 20% began as 10 to 21%, and drops of 50% as 42%.

Neither run killed a replica while its queues were full of histories, and neither had five replicas.
