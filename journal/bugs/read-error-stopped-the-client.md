# A read error in a disposable file stopped the client

`state/unreadable_cache_stops_client`, and its leads. Found by a model testing release 0.4.

**Symptom.** EIO from `health.json`, `outbox.bin` or several other files ended every start. So did any error while polling files or observing a version.

**Cause.** Each file had its own loader, and most caught only a missing file or invalid content. Three pieces of the client ran outside `StepRunner`.

**Fix.** `load_disposable_file` discards an unreadable file. EIO in the graph store or the row order counts as damage. The three pieces are steps.
A bad sector in a large array, which is memory-mapped, still ends the process.

**Test.** `tests/client/state/test_damage.py`, `tests/client/test_recovery.py`.
