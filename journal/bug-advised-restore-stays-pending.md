# Open: the advised restores stay pending if the only intact replica lags

`operator12/advised_restore_stays_pending`, found by a model testing restores.

- **How it showed.** east lagged at version 2, and the etcd databases of west and north were damaged. A restore on east stayed pending and named the other
  two. A restore of version 7 on west named east and north. The halt outlasted four restores. No loss was seen.
- **Cause.** A restore on a damaged database is not `is_complete`, so it has no `discard_limit`, and `has_later_data` is true for any other log with a
  change. The message does not say which replica has the highest version.
- **Open.** No fix has been attempted.
- **Left to try.** Give such a restore a `discard_limit` if its readable WAL shows that it lacks no version and no operator's change. Otherwise, name each
  replica's latest version in the message, so that the operator can tell whose data is safe to discard.
- **Test.** `test_lagging_replica_does_not_block_a_restore_of_the_latest_version`, a strict xfail with the damage.
