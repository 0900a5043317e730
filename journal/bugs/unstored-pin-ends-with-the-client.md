# A pin that a full disk cannot store ends with the client

A model that fixed [pins on a full disk](full-disk-ignored-received-pin.md) found it in the code, and one that reviewed the fix reproduced it on real processes. It is fixed for a full disk, and open for a read-only one.

**Symptom.** The standby's disk was full, and the primary pinned version 2. The standby's `serve` followed the pin. After the client had been killed, a new `serve` answered with version 34.

**Cause.** Only the client's lock announces the pin. The client's next start receives it again.

**Fix.** The client also puts the pin into the name of an empty file, `pin-TICKS-NUMBER`, as the gate does with its marker. It keeps that file as `pin-0-0` while the disk has space, so a full one needs only a rename.

**Rerun** on real processes, with a file size limit of 0 at the standby's client: a new `serve` answered with version 36 before. It now refuses until the client can store version 2.

**Cost.** One listing of the state directory per read of the pin.

**Open.** A read-only disk allows no rename. `serve` and each command would have to ask the replicas for the directives, as `serve` does [for a rollback](read-only-state-hides-rollback.md). That was not built.

**Test.** `tests/client/state/test_unstored_pin.py`, with an expected failure for the read-only disk.
