# A pass of a network without fused kernels took gigabytes per thread

Found in a review, by measuring a pass under other model sizes. It was never released.

**Symptom.** From 524,288 nodes, with a custom network or a `hidden_size` other than 64, each thread of a pass took memory that no estimate counted, and a new part waited for its chunk.

**Cause.** The [chunks of 16,384 nodes](../version-pass.md#changes) were tuned for the fused kernels, which work in blocks of 126. PyTorch has a state for every edge of a chunk at once.

**Fix.** Without fused kernels, a chunk has at most 4,096 nodes, as a batch of the pass by shard has, and fewer if its inputs are wide. One thread, 34,000 accounts with 53 transfers at each, one run each:

| `hidden_size` | Added MiB: before; after | Longest step in CPU-seconds: before; after |
|---|---|---|
| 128 | 607; 203 | 0.9; 0.1 |
| 512 | 2,071; 584 | 3.6; 0.6 |

A real client with 540,000 accounts, 16 transfers at each, a `hidden_size` of 256 and two threads added 303 MiB in a pass after a part, in place of 556. With the pass by shard it had added 99.

**Test.** `test_pass_gives_pytorch_at_most_a_batch_of_accounts_at_once` in `tests/learning/test_fused.py`
