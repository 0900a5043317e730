# `status` did not name an accepted update that no replica had

Found by a model testing the replicas.

- **Symptom.** With a flipped bit in both copies of a segment, every replica was ready and nothing committed. `status` said that the
  updates "are being aggregated". The log named the file, but no recovery.
- **Cause.** `describe_round` knew only of a lost detector or optimizer state.
- **Test.** `tests/coordinator/storage/test_lost_update.py`.
