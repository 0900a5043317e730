# Exact served scores miss the latency target beside the client

**Open in part.** Found by a model that reviewed [the change to exact scores](kept-messages-miss-their-bound.md), whose entry has the measurements.

**Symptom.** At 10M accounts and 5,000 payments a second on 8 cores, the p99 was 4.7 to 7.0 ms where the target is 5, and 54 to 133 ms beside the client where it is 12. Kept messages missed the latter too, with 13 to 17 ms.

**Cause.** A payment encodes 58 nodes, and for that reads 2,200 transfers of 1,500 nodes. At 1M accounts that took about 440 µs. Sampling was 120 of them, and half of that the reservoirs of 35 hubs.
Much of the rest went to the second hop's nodes: an account row, a key, two degrees, a label and the features of each. The server then needs over 4 of the 8 cores, while the client's passes use all.

**Tried.** In one process at 1M accounts, alternating with the earlier kernel:

| Change | µs per payment: before; after |
|---|---|
| Prefetch the rows, keys and degrees, one array at a time | 425 to 600; 449 to 575, so no gain |
| Read the second hop from a partner table | 455 to 492; 287 to 328 |
| Share nodes between a payment's two scores | Not built: about 1% are shared |

**Fix, in part.** `PaymentPredictor` builds the pass's partner table for each state, if it fits, and describes only the payment's endpoints again. Scores keep every bit. The table takes 44 bytes and 31 ns of CPU per node,
so a part, a label or a version applies that much later. The p99 without the client is now 3.5 to 3.6 ms. Beside it, it is 19 to 113 ms, and the worst 5 s were those after the part in each run.

**Not tried.** Keeping a message until one of its inputs changes, which is exact. Keeping the sampled positions of hubs. A lower priority for the client's passes. 40M accounts were not measured.

**Tests.** `tests/learning/test_payments.py` compares the scores with and without the table. Its expected failure counts the transfers that a repeated payment samples.
