# Fewer bytes per update

## Problem

Every update crosses the aggregator's link and a majority's disks, which bound a slow round.

## Options

Pooled AUPRC of 20 generated banks, seeds 10 to 14, with the training of release 0.1.0
(`python -m benchmarks.alternatives.precision`):

| Encoding | Tensor bytes | Mean | Largest change in a seed |
|---|---|---|---|
| float32 | 100% | 0.7840 | |
| float16 updates. Chosen | 50% | 0.7839 | -0.0020 |
| int8 updates, scaled per tensor | 25% | 0.7835 | -0.0029 |
| float16 updates and downloads | 50% | 0.7844 | +0.0027 |

None has a measurable cost. float16 is still a plain safetensors file. int8 needs scales in the
format, and a custom model with a few large values per tensor would lose the rest. A float16 download
would differ from the model that the header names, and downloads are spread over all replicas.

The bank rounds its delta unless that loses 0.1% of the norm. The encoder uses float16 only if it is
exact, so the synthetic updates of the benchmarks stay float32, as Flower's do. The gain in round
time was not measured by itself; at 50 Mbit/s it lowers the bound by 3.2 s.
