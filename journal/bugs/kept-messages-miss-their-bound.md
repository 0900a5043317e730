# `serve`'s kept messages missed their bound of 0.5%

Found by a model that [measured their refresh](../kept-messages.md#changes-two-hops-away), and by another that tested the expiry of a part at 540,000 accounts.

**Symptom.** From 500,000 accounts, a payment's score was up to 1.2% off with the benchmark's first version. With a model of 20 rounds it was up to 3.6% off, and account scores were off after a part had expired.

**Cause.** A partner's message reads the degrees of its own partners. It lacked the scored payment, and every change of less than a factor of 2. The benchmark hid that, since its version is hardly trained.

**Tried.** In one process: the live-score benchmark's generator at 150,000 accounts, 20 rounds of training, and 15,600 scores of 8,000 payments. Each of two parts adds a 120th of the window.

| Messages | Worst difference | Scores over 0.5% | CPU µs per payment |
|---|---|---|---|
| All kept, before any part | 2.5% | 387 | 50 |
| All kept, after two parts | 3.6% | 3,107 | 57 to 87 |
| The same with another seed | 2.5% | 993 | 70 |
| Kept only above a degree of 32; 64; 128; 512 | 3.3; 2.2; 1.9; 0.05% | 706; 200; 41; 0 | 185; 215; 262; 354 |
| The same, all encoded again after each part | 2.6; 1.3; 1.1; 0.05% | 56; 12; 6; 0 | 184; 268; 349; 432 |
| None kept | 0 | 0 | 270 to 385 |

I expected the error to come from accounts with few transfers, whose exact score is cheap. It does not: accounts with over 255 were up to 2.4% off. The only threshold that met the bound saved nothing.

**Fix.** `serve` keeps no messages, and encodes each partner for each score, as it did below 500,000 accounts. `client/serving/keeper.py` of commit b90055f4 has the earlier design.

**Cost.** The serving benchmark at 10M accounts on 8 Zen 3 cores of an idle machine, three runs each. The first two columns alternated on one machine. The third ran afterwards on another of the same kind.

| | Kept messages (b90055f4) | Exact | Exact, with a partner table |
|---|---|---|---|
| p99 at 1,000 a second, in ms | 1.6, 1.7, 1.9 | 3.8, 4.7, 4.8 | 3.9, 3.5, 3.2 |
| At 5,000; the target is 5 | 2.3, 2.3, 2.3 | 5.6, 7.0, 4.7 | 3.6, 3.5, 3.5 |
| At 10,000 | 2.9, 4.0, 3.0 | 574, 477, 470 | 25, 57, 24 |
| At 5,000 beside the client; the target is 12 | 16, 13, 17 | 133, 54, 63 | 113, 19, 60 |
| CPU per payment at 5,000, in ms | 0.34 to 0.40 | 1.02 to 1.11 | 0.82 to 0.88 |
| Seconds until idle, with compiled kernels | 24, 21 | 6, 6 | 6, 6 |
| Anonymous GiB of the first process | 2.7 to 2.9 | 1.2 to 1.3 | 1.6 to 1.9 |

The table and the remaining miss have [their own entry](exact-scores-miss-the-latency-target.md). In return, a new version applies at once.

**Test.** `tests/client/scoring/test_serving_accuracy.py`. It fails on the earlier code once that keeps messages for a small graph.
