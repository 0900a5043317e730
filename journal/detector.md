# How signatures become flags

This is the first design. [detector-margins.md](detector-margins.md) replaced its constants, and the
generator that is called held-out here is now the tuning generator `economy`.

## Problem

Healthy banks differ by more than a fault changes them, they form several kinds with heavy tails, and
their statistics move together on a payday. At most 1% of healthy snapshots may be flagged, and a
bank's trust may depend only on the parent version.

All numbers before the last section are from tuning seeds. "First" is the recall in the first affected
snapshot over all modes at 5, 10, 20 and 50%, a third without history, with 2 rounds per snapshot.

## A direction per fault

A plain outlier distance flags every unusual bank. Each test therefore fits one fault's known direction
by generalized least squares. Faulty banks in the reference add variance along that direction only,
which leaves the fitted weights almost unchanged. Deviation in other directions widens the test, as
under a multivariate t distribution. Its degrees of freedom hardly matter (4, 8 and 30 were within 0.5
points of recall), though 30 doubled the false flags in a payday's first round of appends.

| Design, 288 banks | False flags | First |
|---|---|---|
| Consortium median and history, five affinities (d6a1bf1) | 2.3% | 64.2% |
| Plus peers, contrasts, two-hop energy and continuity, with noise in proportion to the level | 1.8% | 75.7% |
| Plus reported errors, and separate names for overlapping windows | 0.8% | 75.7% |

For wrong joins of 20% or more without history, mean recall over 11 consortia:

| Reference | Recall | False flags |
|---|---|---|
| Affinities, one population | 2% | 0.06% |
| Plus contrasts | 20% | 0.08% |
| Plus the profile as controls | 30% | 0.28% |
| Nearest peers instead | 45% | 0.30% |
| Both (chosen) | 49% | 0.33% |

With history, peers and controls gained nothing (52-57% against 55%), so history tests have neither.
Widening the test for a bank that is far from its peers cut false flags among 10 banks from 1.0% to
0.7%, but cost 3 to 4 points without history, since a fault moves the profile too. It was removed.

## Small and unseen consortia

The first generators had one convention each, and the result did not carry over: 5.0% false flags among
10 banks, and 2-19% on a generator that was written to check it. The generators now draw their columns,
volume noise, events and quirks (dormant accounts, a clearing hub, weekends, identical rows) per
consortium, and are run at 12 and 48 banks. That exposed the statistics listed in
[signature.md](signature.md) and brought false flags to 0.3-1.0%. A larger small-sample factor (30
instead of 10) was the blunt alternative: 0.4% instead of 0.7%, for 9 points of recall without history.

The spread was first a two-sided 90th percentile. Spikes, growth and duplicates raise the volume, so they
hid drops. Now a 70th percentile sets the weights and only the fault's own tail calibrates the score:
with history 89.2% became 90.7%, and false flags 0.4% became 0.6%.

| Change, by itself (full windows) | False flags | With history, 10% or more | Kept |
|---|---|---|---|
| None | 0.7% | 90.5% | |
| Volume test 30% more sensitive | 0.8% | 91.4% | no |
| Every history test 20% more sensitive | 0.9% | 92.6% | yes |
| Calibration allowed to narrow a test, phantom tests 15% more sensitive | 1.0% | 91.4% | no |

Lowering the limit for the peers' median score from 0.8 to 0.65 then took 0.1 points of false flags and
0.8 of recall; 0.7 was chosen. Baseline gains of 0.2 and 0.5 were indistinguishable.

## The reference lags a round

In a snapshot's first round the parent has only the peers' previous snapshots. A bank whose volume fell
by 20% has a random drop or a holiday, and nothing in its own rows says which. Flagging at once catches
the drop a round sooner, and flags every bank on a holiday. The detector waits: each test has an
allowance for a common shift that has not been reported yet, which is very large for the volume and
zero for repeated ids. It ends once half of the banks have reported again.

With an allowance of 2% for the volume instead, the first-round recall with history rose from 77.0% to
79.2%, and 42% of the healthy banks were flagged in a holiday's first round. That was not worth it.

Using the round's own contributors would remove the dilemma, but then a bank's trust would depend on
who else reported.

## Fixes look like faults

Rows that vanish between two windows are a drop, or the fix of phantoms. Ignoring such tests after any
flagged snapshot made a fault that hits other rows each time flap between suspicion 1 and 50. They now
count if rows both vanish and appear. The price is one extra flagged snapshot after the fix of a wrong
join.

## Reproducibility

The detector uses only sorting and correctly rounded operations. Banks take the logarithms, a bordered
elimination replaces LAPACK, and peer distances are exact integers. So flags and state should be
bit-identical on another CPU; only one CPU model was available to check that.

## Runs of the held-out generator

Its source was never read for this work. One report from the quality benchmark, which uses it, did lead
to a change: `double_pairs` flagged half of the banks in a payday's first round, so that test now waits
for the peers.

| Run | Commit | Seeds | Windows: false flags / first | Appends | 10 banks, false flags |
|---|---|---|---|---|---|
| 1 | 84eecc2 | 9000, one per mode | 1.7% / 76.0% | 2.1% / 58.3% | 6.2% |
| 2 | e440598 | 9100, three per mode | 0.8% / 74.6% | 2.6% / 58.1% | 3.8% |
| 3 | acc55a6 | 9100, three per mode | 0.8% / 74.4% | 2.6% / 57.8% | 3.8% |

One more run was started after the first, and stopped before it printed anything.

The first run missed the false-flag target, so the floors against other banks were raised, most for
small consortia. Which tests had fired was not looked at, and the amount was chosen on the tuning
consortia, where it took 0.2 points of false flags and 3.3 of recall (a larger step took 6.1 for no
further gain). The later runs are therefore not fully independent of the first. They also have other
seeds, and consortia range from 0.3% to 2.9%, so the fall in false flags is not all due to that change.

The third run follows a change for a public graph: a window of amlsim_fanin that grew by two thirds
lowered `receiver_activity` at every bank, which flagged 7 of 20 in its first round.

## Why the held-out generator has false flags

After the last change to the detector and the runs above, the flags of four held-out consortia (seeds
500 to 503, 200 healthy banks each) were sorted by their strongest statistic. `double_pairs` and
`equal_amounts` led about half of the false flags on appends, and 52 of 56 in sliding windows split
into consortia of 10, all of those in or just after the payday. The likely cause is that regular
payments repeat with equal amounts, which these two statistics cannot tell from copies, and that few
of 10 banks have the same columns to show the common shift. No tuning generator has this failure.

Percent of healthy snapshots flagged / recall in the first affected snapshot, one run each:

| Consortium | Unchanged | Both floors 0.03 | Relative shifts 0.6 and 0.5 | Both tests off |
|---|---|---|---|---|
| Held-out appends, seed 500 | 1.8 / 49 | 0.7 / 48 | 1.0 / 49 | 0.6 / 46 |
| Held-out appends, seed 501 | 3.3 / 54 | 2.2 / 53 | 2.9 / 54 | 1.9 / 52 |
| The same in consortia of 10 | 4.9 / 41 | 2.2 / 39 | 4.4 / 40 | 1.2 / 36 |
| Held-out sliding, consortia of 10 | 3.9 / 69 | 3.0 / 69 | 3.6 / 69 | 0.2 / 69 |
| Tuning: `product`, sliding | 0.0 / 77 | 0.0 / 76 | 0.0 / 76 | 0.0 / 71 |
| Tuning: `segments`, appends | 2.0 / 55 | 2.0 / 52 | 2.0 / 55 | 2.0 / 50 |

None was adopted. None reaches 1%, and on the tuning generators each only loses recall, so choosing
one would fit the detector to the generator that reports it. The better design is probably to run
these two tests only for banks without timestamps, and to keep the allowance for a common shift while
fewer than five banks report a statistic. **A detector that uses this section needs a new held-out
generator.**
