# A standby on a full disk scored against a pin

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too.

**Symptom.** The primary had pinned version 2. The standby's `serve` answered with version 7, and its live scores advanced to version 30.

**Cause.** A received pin applied only once `directives.json` was written. On a read-only disk the client did not even ask for it.

**Fix.** Before it stores a received pin or its end, the client announces it by a lock on the state directory, as it does [for a rollback](read-only-state-hides-rollback.md). The gate takes the later pin,
and remembers an announced one. The exchange also runs if the stored directives cannot be updated.

**Not covered.** A process that [starts after the client has stopped](unstored-pin-ends-with-the-client.md), while the disk is still read-only, knows only the stored pin.

**Cost.** Three system calls per read of the pin.

**Test.** `tests/client/state/test_unstored_pin.py`. In the original case the live scores now have version 2. `serve` answers 503 until the disk has space, and then with version 2.
