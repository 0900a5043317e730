# Fused kernels

## Problem

The targets at 40M accounts on 8 cores are a part in 1 s, a peak part in 20 s, a pass in 60 s and a corrected part in 5 s.
**None is shown to be met.** [The manual](../docs/bank-performance.md#live-scores) has the figures.

## Design

`sample_nodes` samples both directions in one call, optionally with one unstored transfer per node. `encode_nodes` and `score_nodes` run
the default network on blocks of 48 nodes. They call the input kernels of training, so only the five layers are written twice.

- `predict` uses them too. A last-bit difference from PyTorch can move a state to the adjacent one-byte code (at most 7e-5 in the logits of
  4,000 accounts), so two implementations would not give equal scores.
- It encodes an account twice, and so needs no temporary file.
- A part that changes no label reuses the resolved labels. This was not timed by itself.
- `serve` does not map the client's messages: a shared file would mean 2.7 GB of dirty pages per epoch at 40M. That was reasoned only.

One Xeon core at 2M accounts, in ascending order, microseconds per node:

| Nodes per call | Sample | Encode | Score |
|---|---|---|---|
| 128 | 1.75 | 1.56 | 1.67 |
| 512 | 1.39 | 1.36 | 1.52 |
| 4,096 | 1.12 | 1.14 | 1.30 |

## Gain

Alternating runs at 2M accounts on 8 EPYC cores. A time limit ended the third run with the kernels.

| Seconds | Before (c6a58b95) | After |
|---|---|---|
| Median part | 2.4, 2.2, 2.0 | 1.2, 1.4 |
| Slowest part | 4.2, 3.4, 2.5 | 3.0, 2.6 |
| A pass, at its rate beside the parts | 70, 57, 46 | 25, 16 |
| Median round | 1.7, 1.9, 1.6 | 0.9, 0.6 |
| Slowest round. Only the later runs have a correction and a peak part | 2.5, 2.0, 1.8 | 4.0, 7.5 |

## What remains at 40M

A pass samples and encodes each node up to twice, which at the rates above is 5.8 microseconds per node, or 29 s on 8 cores. I expected under a minute
and measured 323 s. Likely causes, none isolated: each version discards the messages, so a pass that outlasts versions keeps encoding partners;
it visits accounts by id hash, so every read is random; and it selects, converts and writes each batch on one thread.

Two traced parts of 3.5 and 3.0 s, in order:

| Stage | Seconds |
|---|---|
| Noticing the file, and the store's ingest | 0.67, 0.42 |
| Examples | 0.40, 0.50 |
| Extending the repair | 0.02, 0.31 |
| Not instrumented: the running pass, which yields only after running as long as it waited, and the epoch's validity check | 1.34, 0.93 |
| Changed nodes | 0.05, 0.05 |
| Inference and the file | 0.98, 0.79 |

The kernels alone would need 0.06 s for 130,000 accounts with all messages kept. So the next steps are the schedule and not the kernels: let a part
preempt the pass, encode all nodes in ascending order once per epoch, score before the examples are recorded, and inherit the degrees.

Not built: node-major storage, which I estimate at 32 more bytes per transfer, and which 16 GiB needs. An account update was not measured at 40M,
and still resolves all labels again.
