# When a round seals

## Problem

With 2% of 400 banks ten times slower, a round may take at most 1.2 times as long and must still
include 99% of the others. The same rule has to work when hundreds of banks share a few cores,
when a third of them are failing over, and at the first start.

## Options

Only the chosen rule and waiting for everyone were built. The other rows are arithmetic.

| Rule | Outcome |
|---|---|
| Wait for everyone (`wait_for_all_clients`) | Every round takes the straggler's time, 10 times too long. Kept as a setting, because it makes the contributors reproducible |
| Seal at the quorum | Leaves out up to 40% of the data in every round |
| Seal after a fixed quiet period | No one value fits rounds of 30 ms and of 4 minutes |
| Seal after a quiet period of 0.1 T, where T is the time so far | Costs every round 10%. With 20 banks the normal gap between arrivals is often longer, and a failover looks like the end of the round |
| Wait only for banks that were punctual in the previous round, with a quiet period that grows with the number missing | Chosen |

A known straggler costs nothing, because no round expects it. A bank that turns slow costs one
round 10%. A bank that was one round late is expected again, so a slightly slower bank does not
drop out for good. When over 10% of the punctual banks are missing, the round waits at least 3 s:
longer than a failover, so that quick rounds do not make the delayed updates stale.

The constants (4%, 10%, 0.1 T, 0.5 T, 3 s) were derived from the targets, and not tuned.

## Results

`python -m benchmarks.stragglers` measures the rule; docs/performance.md has its figures. With
1,000 real banks on 120 cores, 20 of them stragglers, rounds had 977 to 995 contributors after
the first, and no update was refused as stale. With 400 banks the median was 393.5.

## A bank that is always too late

Waiting for a rejected bank in the very next round would let a dead bank cost a whole deadline.
The round waits only after two rejections in a row, and only in the last round that can still take
the bank's next update, which is the shortest wait that helps.

## A simulated straggler that never counted

With real clients, a straggler had no update counted after round 1. Four banks of 200,000 accounts
reproduced that, and the coordinator had refused nothing. The second round's 4 s of one-time work, probably
kernel compilation, had been multiplied by ten, and the run's 47 rounds of 0.3 s ended during that sleep.
The sleep now follows the shorter of the last two rounds; that bank then counted in all 30 rounds.

With 1M accounts it counted in rounds 1, 9 and 23. The rounds after the last snapshot had no ingest, took
0.2 s, and made its next update stale. Those rounds now run at the straggler's pace, and it counted in
rounds 1, 7, 21, 30 and 34.
