# Starting a replica with a long history

## Problem

A replica is ready only once it has every version. The first recovery benchmark, with 20 versions,
gave about 1 s for every kind of loss. With 2,500 versions an empty disk took 25 s, and a year is
105,120 versions. Each header names its parent, so the chain was read one file, one thread call and,
on an empty disk, one round trip and two fsyncs at a time. At 30 ms between sites that walk alone
would take 53 minutes for a year.

## Change

Headers are read 1,000 at a time, from the disk or from a peer, and verified as a chain. The check
for missing files runs 256 versions per thread call, and 16 repairs run at once instead of 8. The
three were measured only together.

`python -m benchmarks.recovery`, 8,640 versions, three runs each on a shared 32-core AMD EPYC
machine at a load average of 20 to 70. The first pair ran at the same time, the others alternately.

| Seconds to readiness | Before | After |
|---|---|---|
| Intact disk | 4.7, 11.5, 6.2 | 1.5, 1.3, 1.7 |
| Rolled-back disk | 8.1, 21.7, 11.6 | 2.1, 2.0, 2.2 |
| Empty disk | 89, 72, 93 | 45, 31, 47 |
| All replicas killed | 4.3, 21.8, 6.1 | 2.8, 1.3, 2.2 |

## Left as it is

An empty disk still costs about 5 ms per version, with a request and two fsyncs per file. Packing
files would cut that, but a 400-bank version is about 1 MB, whose copy takes as long, and the other
replicas commit meanwhile. Reporting ready before the old versions arrive would be quicker, but an
operator who replaces replicas one after another could then destroy their last copies.
