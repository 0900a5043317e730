# A year of versions on a replica's disk

## Problem

At 400 banks a version took about 2 MB in five files, or 210 GB a year. With a year of versions a restart
took 27 s, and an empty replica about 2 hours. The aims were 40 GB (380 KB a version), 5 s and 10 minutes.

## What compresses

KB per version, from 24 consecutive versions of 60 real clients on a generated stream. The manifest and the
detector state are scaled to 400 banks. Each cell has one blob compressed alone, then all 24 together.

| Blob | Raw | Zstandard 3 | Zstandard 9 | Zstandard 19 | xz |
|---|---|---|---|---|---|
| Manifest | 691 | 90, 75 | 85, 66 | 76, 54 | 77, 55 |
| Detector state | 798 | 81, 33 | 66, 25 | 60, 22 | 62, 23 |
| Model | 103 | 96, 94 | 96, 95 | 96, 95 | 95, 92 |
| Optimizer state | 103 | 95, 94 | 95, 94 | 95, 94 | 94, 93 |
| CPU, ms per version together | | 4 | 21 | 860 | 430 |

| Option | GB a year | Decision |
|---|---|---|
| Each file compressed alone | 36, before rounding to blocks | No margin, and half a million files still have to be opened and copied |
| Like blobs of consecutive versions in frames of 8 MB, level 9 | 29 | Chosen |
| The same at level 19 | 28 | 40 times the CPU |
| Recomputing detector states from a checkpoint | 2.6 less | Not built: it needs every earlier release's detector, and equal rounding on every CPU |
| The optimizer state as a residual of two models' difference | Up to 10 less | Not built: a codec of our own, for an aim that is already met |

## Design

- **ZIP as the container** gives a directory, a CRC per frame and standard tools for no code.
- **A pack is named by its last header's digest,** which commits to all its content, so a peer's copy can be
  verified completely. A pack of versions that a restore dropped keeps a name of its own, and is kept.
- **Packing is local.** It needs no agreement, because it changes no blob. The ranges are the same everywhere,
  so a replica can copy a pack if a peer has it, and single blobs otherwise.
- **A restart reads each pack's index,** which has the versions, rounds and header digests, and no header.
- **The existing scrub covers packs,** because it reads blobs by digest. A failed frame marks its pack, and the
  packer then rebuilds it from whatever this replica and its peers can read.
- **An empty replica takes a peer's incident index.** Rebuilding it reads every manifest, during which the
  dashboard's pages wait. That is the likely reason why the dashboard's benchmark with a year of versions timed out.

The property test that flips bits failed once. The wrong guess was that its assertion was too strict. The cause
was a flipped compression method, for which `zipfile` raises `zlib.error`, and which would have stopped a replica.
After that fix, every single-bit flip of a small pack passed the original assertion.

## Results

A pack of 400 real clients had 288 KB per version: 70 of manifests, 27 of detector states, 96 of models and 95 of
optimizer states. Seconds to readiness with 105,120 versions, one run each:

| Versions of full size | Machine | Intact | Rolled back | Empty | All killed |
|---|---|---|---|---|---|
| None, before packs | Load average 20-70 | 9.2 | 9.4 | 582 | 10.8 |
| 2,000 | 4 cores, load average 50-100 | 4.2 | 4.5 | 51 | 4.4 |
| 26,280 | Load average 20-30 | 3.7 | 3.8 | 112 | 5.4 |
| 2,000, with packs verified at the start | Beside the test suite | 3.9 | 5.7 | 69 | 9.9 |

Backups are not packed, and grow by 190 GB a year.

## A loss that packs caused

To restart quickly, a replica took a pack with a readable index for intact, and left the rest to the scrub. The
[independent check](fault-harness.md) flipped a bit in the same frame at two replicas in turn, waited until each was
ready, and wiped the third: 128 models were lost. A start now checks the CRCs of the newest 256 MiB of packs, and
recovers a damaged one before it is ready. That covers about 900 versions, where the 1 GiB of single files that
6a1ceb8 verified covered about 500. The scrub starts at a random version. One flipped bit still costs a whole frame at
that replica, so equal damage at two replicas is likelier than with single files.

## Ranges from the index

Release 0.4 derived every range from the latest model's size, which [lost versions](bugs/packs-trusted-by-name.md). The options, of which only the last was built:

- **Ranges from each version's own model.** All replicas would still agree, but the packs that 0.4 wrote would not fit, and large manifests would stay unbounded.
- **The range in the name.** Backups, restores and peers of 0.4 all look a pack up by its last header.
- **Any range, read from the index.** The replicas need not agree. A pack still ends before each multiple of 128, so they agree again soon after any difference, and a backup
  from several of them has few overlaps.

A rejoining replica can no longer compute the names to fetch. Probing each missing version's name would cost a timeout per miss beside a silent peer, so a peer lists its ranges.

With manifests of 1.9 MB, the first version raised the peak memory by 116 MiB. It held the pack while it deleted the single files, through a cache of six frames. Without either it is 81 MiB.
