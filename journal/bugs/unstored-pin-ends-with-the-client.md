# A pin that a full disk cannot store ends with the client

A model that fixed [pins on a full disk](full-disk-ignored-received-pin.md) found it in the code, and one that reviewed the fix reproduced it on real processes. It is open.

**Symptom.** The standby's disk was full, and the primary pinned version 2. The standby's `serve` followed the pin. After the client had been killed, a new `serve` answered with version 34.

**Cause.** Only the client's lock announces the pin. The client's next start receives it again.

No fix was tried. `serve` could ask the replicas, as it does [for a rollback](read-only-state-hides-rollback.md). But it cannot tell that the disk was full when the client stopped, so every start would have to wait for them.

**Test.** `tests/client/state/test_unstored_pin.py` is expected to fail.
