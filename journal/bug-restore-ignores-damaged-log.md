# Open: a restore drops the versions behind a damaged WAL frame

`operator12/restore_ignores_damaged_log`, found by a model testing restores.

- **How it showed.** east lagged, north's disk was lost, and west's WAL had a damaged block or a flipped bit in a frame's length. The logs advised a restore
  on an intact replica. On east it took effect at version 2 without `--discard-later-data`, and versions 3 to 7, which west held, were lost.
- **Cause.** `_find_frame_offsets` stops at the invalid length, and `read_summary` returns the prefix as the whole log. west then reports the prefix's
  `latest_change`, so `has_later_data` is false. etcd's failure to start sets only `failures.is_damaged`, which does not make that change unknown.
- **Open.** No fix has been attempted.
- **Left to try.** Raise `DamagedLogError` if non-zero data follows the last frame beyond a torn tail, or count a saved head above the restored version as
  later data. The fix cannot rely on `failures`: a restore before any start loses the versions too.
- **Test.** `test_log_is_later_than_the_restore_of_a_lagging_replica`, a strict xfail with the damage.
