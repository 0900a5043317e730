# Two adjacent hubs shared a slot of the scan cache

`serving/adjacent_hubs_abort_serve`, `serving/adjacent_hubs_stop_training`. Found by a model testing release 0.4.

**Symptom.** With files sorted by payer, `serve` aborted in `free`, 80 of 5,000 scores were wrong, and training failed in every round.

**Cause.** `find_newest` takes the sum of a node's range starts as its identity. For a node that a sparse segment lacks, `find_ranges` returned
the start of the preceding node's range. So one hub got the other's positions, and `replace_positions` wrote past its array.

**Fix.** An absent node's empty range is where its rows would be, so ranges ascend with the node and two long scans never share a slot.

CI now runs the kernels' tests again with `NUMBA_BOUNDSCHECK=1`. Numba's cache key omits that variable, so it would have loaded the unchecked code:
checked kernels have cache files of their own. Numba does not check the SIMD and atomic intrinsics, so they now check themselves under that variable.
245 tests of the index, the model and `serve` showed no other access out of bounds.

**Cost.** One more comparison per node and sparse segment. CI compiles these kernels a second time.

**Test.** `tests/graph/test_adjacency.py`, `tests/kernels/test_bounds.py`.
