# Why `simulate` takes longer than at the baseline

`simulate` of 100 generated banks with four full windows took 46 s at 6a1ceb8, against 39 s at 4ba6134.
The baseline and 07a3866 were timed alternately on the same dataset, three times each after a warm-up, on
an idle 32-core machine: 29.6-31.1 s and 48.1-50.9 s. Timestamps on the progress lines divide the 19.7 s.

| Phase | 4ba6134 | 07a3866 | Share of the difference |
|---|---|---|---|
| Number of rounds | 32 | 40 | 5.0 s |
| A round without an ingest; with one | 0.45 s; 1.0 s | 0.63 s; 1.4 s | 6.1 s |
| Start to the first version | 9.0 s | 13.4 s | 4.4 s |
| Final scores and report | 4.2 s | 8.8 s | 4.6 s |

A quarter is a changed default, and no slowdown. The rounds are bound by CPU: 100 banks share 32 cores. A
sampled profile of three banks has no single cause. Training has the largest share, and within it the
steps through PyTorch's autograd, which replaced the fused encoder. Constructing the model, which each
round does anew, is about a tenth of a bank's round, and saving the model for offline scoring a little less.

The other two phases were not profiled separately. They have more to do than at the baseline: a bank's
start loads more kernels and writes its example store, and the end adapts the model to each bank's
labels and fits its intercept.

Nothing was changed. The added cost is about 60 ms of CPU per bank and round, of a round's 5 minutes.
With empty kernel caches, the first run took 62 s and 89 s.
