# A part of 30 times the usual size hid drops and phantoms

Found by a model in the run at [the limits](../limits-at-400-banks.md#what-broke).

- **How it showed.** None of 135 faulty banks was flagged after one ordinary faulty part and the large one. In one process, with 32 banks of the same workload, none of 12 was, where two ordinary
  parts flagged all 12. The flags came with the next ordinary part. So they were late, and the faults at 35% of the banks were no cause.
- **Causes.** Every bank marked the slot as a batch posting. A mark is removed once the bank agrees with references that have none, and no such reference was left. Had the slot been compared, two more
  rules would have cancelled it: the largest outlier was trimmed but kept its weight, which diluted the other slots, and the rise in volume contradicted a drop.
- **Fix.** `surges.py` tests whether both banks of each pair have the same rows. A fault of either bank moves the pair's two directions alike, so the test uses their difference. A surge's marks
  do not count, and its volume says nothing. It counts for 2.5 usual slots, so a late file still opens no incident.
- **Matching** still takes a bulk posting's rows only after 3 hours, because direct debits can precede their debits. It alarmed with the same part with and without the large one.
- **Fixed [later](fault-of-one-surge-is-missed.md).** The slots did not show a fault of a surge alone. A weight that doubled with each later slot did, but [flagged healthy banks](late-file-of-a-surge-flags-banks.md). The measurements below had it.
- **Test.** `tests/reconciliation/test_surges.py`.

## Measurements
Counts alone, on the tests' network, one tuning seed. 35% of the banks have a fault from the slot before the surge. Each cell has the banks flagged with the surge, before and after the fix. No healthy bank was flagged.

| Banks; rows per slot; batch share | Faulty | An ordinary slot | 3 times the rows | 30 times |
|---|---|---|---|---|
| 12; 300; none | 4 | 4; 4 | 0; 0 | 0; 4 |
| 12; 1,000; 30% | 4 | 4; 4 | 0; 0 | 0; 4 |
| 60; 30; none | 21 | 10; 10 | 0; 16 | 0; 19 |
| 60; 100; 30% | 21 | 11; 11 | 0; 7 | 0; 15 |

So with few references or with batches, a threefold surge is still less evidence than an ordinary slot. With a defect of 5% to 50% at 30% of 20 or 80 banks, in six runs in the surge alone, all of those were flagged
within three further slots, and no other.

On the unused seeds 7100 and 7101 of `mixed_rails`, `instant_rail` and `clearing_network` (32 banks, 2 days), and 7100 of `held_out` and `wide_network`, with matching, this change and those of
[long postings](long-posting-flags-healthy-bank.md) and [delays](released-delay-flags-healthy-bank.md) altered no catch and no delay: 76 of 90 faults, 70 in time, and one false `id_gaps` in 249 bank-days.
That is too short to show a change in the rate of false alarms.

With 12 real clients and the options of the first run, all three drops of 20% were flagged in the first round after the large part, as 21%, and no healthy bank was. A second run, at 8862c851 without the doubling, had the same result. 400 clients were not run again.

## What failed
- **Testing each pair against the bank's common effect.** References with a drop of 20% then looked like postings, so only 4 of 12 faulty banks were flagged.
- **Trimming a share of the surge's outlier,** with a weight of one slot at first, flagged 0 of 4 and 13 of 21.
- **Expecting any two postings to differ by 30%** took postings of equal size for a surge, and flagged healthy banks in 6 of 16 runs. Only rows beyond four times the usual ones have that error now.
