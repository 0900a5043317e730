# Erased customers returned

`sources/restore_brings_back_erased_rows`, `sources/standby_keeps_erased_rows`, `serving/returning_client_recaptures_erased_customer`,
`serving/large_erasure_never_reaches_other_client`, `state/damaged_spool_part_blocks_directives`. Found by models testing release 0.4.

**Symptom.** A restore or a standby spooled the erased rows again, and a returning client captured them. One failing store stopped the erasure before it was recorded,
and every later pin. 25,000 ids in one command took all erasures off the replicas. `serve`'s log kept the ids.

**Cause.** An erasure was applied once, store after store, and recorded last.

**Fix.** It is recorded first. `client/erasures.py` applies it to each store separately, until all have it. Each capture and each batch of a topic leaves out what was
delivered before it. One that exceeds the replicas' limit is skipped there, and reported. See [the design](../bank-state.md).

**Cost.** The first ingest waits up to 3 s for the replicas. A client that learns of an erasure late also deletes the examples of a new customer with that id, once.

**Test.** `tests/client/state/test_erasures.py`, whose last test mixes erasures with backups, restores, lost state and clock steps.
