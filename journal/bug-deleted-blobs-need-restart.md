# Open: a replica whose `blobs/` is deleted needs a restart

`deleted_blobs_need_restart`, found by a model testing emptied data directories.

- **How it showed.** After `blobs/` or `staging/` was deleted, the replica stayed ready and logged write errors. The other two committed.
- **Cause.** Only a start creates these directories, and the monitor watches only `etcd/`.
- **Open.** No fix has been attempted. Left to try: watch these directories too.
- **Test.** `test_replica_exits_or_recovers_after_its_blobs_are_deleted`, an expected failure.
