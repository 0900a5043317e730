# A late source's batch counts as a drop's correction (open)

Found by a model that restored a test variant of 0.3, which passed in that release.

- **How it showed.** A late source's earlier part was removed. Its next batch, whose rows lie in a drop's period, was reported as that drop's correction.
- **Cause.** Only the rows of the window show that a source is late. Release 0.3 remembered the source.
- **Failed attempt.** The ledger kept, by slot, the most late rows that the window had ever held, without reloads, and `_measure_late_factor` used those. The expected failure passed.
  But a bank that refilled its drop in the wrong time zone, deleted that part and refilled it correctly, kept a trust of 0.97 for an error of an hour, and 0.94 for three, with no remedy. Both exceed 0.98 without the attempt.
- **Why the files cannot decide.** That bank delivers what the late source does: a batch of new rows for the three hours before the drop, its removal, and a batch for the drop's hours.
  Any rule errs for one of them. The present one judges by the rows that the window has, so it also gives the same result after a lost state directory.
  Only the counterparties' counts could tell whether the period is complete, and a correction does not use them.
- **Test.** The `part` case of `test_repeated_batch_of_a_late_source_is_no_correction` in `tests/signature/stream/test_refills.py`, an expected failure. `test_refill_after_a_deleted_one_in_the_wrong_time_zone_restores_trust` has the other bank.
