# A threefold surge delays a flag

Open. Found by a model. It remains after the fix of [large parts](large-part-hides-a-fault.md#measurements).

**Symptom.** Four of 12 banks drop 20% or 50% of their rows. Two usual slots flag all four. If all banks have three times their rows in the second slot, none is flagged by then, with or without batches.

**Cause.** With few references or with batches, such a surge is less evidence than a usual slot. Which rule discounts it is not diagnosed.

**Test.** `test_threefold_surge_delays_no_flag` in `tests/reconciliation/test_surges.py`. It passes with the usual rows, and is an expected failure with the surge.
