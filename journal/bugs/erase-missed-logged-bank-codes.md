# `erase` left logged payments that used `src_bank` or `dst_bank`

Found by a model that tested the clients and connectors, on real processes.

**Symptom.** A payment to a customer who was not in the accounts table stayed in `serve`'s log after `erase`.

**Cause.** The erasure read `src` and `dst` without their bank codes. Only the reply has qualified ids, and only those of known accounts.

**Fix.** The server and the erasure qualify an endpoint with one function.

**Not covered.** A line that a crash has cut between the id and its bank code.

**Cost.** None.

**Test.** `tests/client/state/test_erasures.py`. The original case now leaves no entry.
