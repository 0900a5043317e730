# Evidence about single rows: embeddings, copies and repair

## A likelihood ratio per row was not adopted

`python -m benchmarks.alternatives.row_likelihood --cache DIRECTORY held_out:1000 generated:1000 mixed_rails:1000 clearing_network:1000`
compares true rows with rewired and uniform phantoms, at three banks per generator. Trees are fitted to the other
generators. Each cell is the deflection of one row between the bank's own accounts: rewired; uniform.

| Features | `held_out` | `generated` | `mixed_rails` | `clearing_network` |
|---|---|---|---|---|
| Known pair and degrees, as in `new_pairs` | 0.68; 0.84 | 1.21; 1.27 | 0.89; 1.22 | 0.47; 0.64 |
| With a spectral embedding of rank 32 | 0.68; 0.84 | 1.24; 1.28 | 0.95; 1.29 | 0.47; 0.62 |
| With the link head, trained at that bank | 0.66; 0.87 | 1.16; 1.24 | 0.88; 1.20 | 0.46; 0.54 |
| With the amount's distance from the accounts' usual ones | 0.69; 0.85 | 1.22; 1.26 | 0.87; 1.15 | 0.47; 0.64 |
| With all | 0.67; 0.88 | 1.17; 1.23 | 0.91; 1.19 | 0.45; 0.53 |

The best gain is 7% on one generator, which does not pay for an embedding of 40M accounts. The head of a
federated model was not tried.

**A wrong result first:** the link head seemed to raise 0.47 to 1.30, on a generator whose features are noise. The
tested rows were in the graph from which it was trained and took its inputs. Hiding them removed the gain.

## Which checks of full exports run on each part

`repeated_ids`, `identical_rows`, `near_copies`, `foreign_rows`, `id_gaps` and `time_gaps` do. A copy is found for 25 hours if it keeps its
transfer id or its end-to-end id, and without them if its timestamp is within 5 minutes. Two gaps remain: `far_copies`
runs only in the window's signature, and a row with a new transfer id and a new end-to-end id counts as another payment.

A measure `repeated_payments` closed the first gap (commit e912efcb). From the own table, it added 1 catch of 143, 40 slots
late, without a false alarm in 963 bank-days. But it alarmed within the two hours of repeated payments that a test
allows. With a slower alarm, it still took a backfill of week-old rows for copies, so it was removed.

## Repair

`python -m benchmarks.repair --first-seed 302 --seeds 1 --faults uniform_phantom wrong_join load_test test_fixtures wrong_key none`,
10 banks with a clean history, one run each:

| | Before | After | Target |
|---|---|---|---|
| Reported rows that are faulty | 57% | 97% | 90% |
| The same without fixtures | 56% | 90% | |
| Faulty rows that are reported | 60% | **26%** | |
| Loss recovered | 27 ± 13% | 34 ± 16% | **60%** |
| The same by hiding exactly the faulty rows | 46% | 46% | |

- **Dense blocks** (`repair/blocks.py`) give all of the gain in AUPRC. They hide 82% of the fixtures in place of 19%, and 1 true row
  per bank in place of 93. Their constants were set once, before this run.
- **Reporting groups from 80% in place of 25%** gives the precision, and is a trade, not new information. A load test's reported
  rows fell from 79% to 5%, and only 79% of those are right. Rows that are hidden did not change.
- Hiding a wrong key's rows doubles the loss, because they are true payments to a renamed account.
- A quiet week is no drop any more unless the incident has evidence of one, or wrong rows that may replace others.
  Requiring the evidence alone lost copies that cancel a drop.
- A mistaken flag without a clean history cost 0.0033 on average at one generator's five banks, where the labels confirmed a
  harmful correction. That path is unchanged, and the harm is above the 0.0011 that was measured earlier.
- **Unmatched rows** are now hidden if the fault explains them at 90%, and only reported if the bank also lacks rows. In one `simulate` run (`instant_rail`, seed 3001,
  two faults), 890 of the 900 listed rows were faulty, which is 54% of the phantoms after the history. The gain in AUPRC was not measured, since
  that workload scores near 1 and `benchmarks.repair` has no counterparties. Hiding cannot reach 60%, as the table shows. At a large bank the sample covers few rows.
  In the same run, 785 of the 2,032 rows that `copy` hid at a bank with fixtures in its whole history were true rows.
