# The upgrade steps left `serve` on the earlier release

Found by a model testing the candidate of release 0.5.

**Symptom.** `serve` of 0.4 beside a client of 0.5 answered 200, also on `/readyz`, with its last graph and version, through a rollback and a pin.

**Cause.** The steps stopped only the client, and 0.4 cannot load the examples' format 4.

**Fix.** `docs/upgrades.md` stops `serve` with the client, and starts both from 0.5. Release 0.4 cannot be changed, so no test covers this.
