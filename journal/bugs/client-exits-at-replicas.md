# A client exited after a restore, at an incident, and at its certificate's expiry

`operations/restore_across_model_change_stops_clients`, `bank_cannot_return_after_update_incident`, `read_only_kit_ignores_renewal`, and two finds about `renew-banks`. Found by models testing release 0.4.

**Cause and fix.**
- An update of a model that a restore had dropped was `invalid`, or too large. It is now `stale`. A restored cluster reads bodies up to the largest model's size, since it cannot know the dropped ones.
- Release 0.3 cannot decode an `update` incident. No code is added to keep it running: it gets a 403 that names the upgrade. The script runs 0.3, so it was ported to
  require that message, and that a client of 0.4 contributes.
- The renewal in the state directory was never loaded. It now is, if it has the kit's key and expires later. The client then connects again, so `status` shows the new date.
- `renew-banks` counted a bank that had expired, and could not fetch its renewal. It now names that bank.

**Test.** `tests/coordinator/test_model_change.py`, `tests/operator/test_bulk_administration.py`.
