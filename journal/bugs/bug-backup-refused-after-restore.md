# `backup` refused to run after the restore of a lone survivor

- **Symptom.** The fault test `restore-3` once failed: "every replica has lost blob ... of version 122, which a restore of version 169 needs".
- **Wrong guesses.** Retention, packs or a deletion racing with the backup. No blob expires, and the first pack is due at 160 versions.
- **Cause.** A version's files must reach only a majority, and the other replicas fetch them every 0.5 s. So a replica can have all of
  version N + 1 and only a part of N. Of 25 replicas that were killed under load soon after a restart, one lacked the detector state and the
  momentum of its last version but one. The test's preceding fault destroys the other two disks, which is the documented loss of "what no survivor
  has". The failed run's logs were not kept, so this reproduces its symptom and not that run.
- **The bug** was the refusal. `backup` required the files of `staleness_limit` + 1 versions, but a restore makes every earlier base stale,
  and needs only its own version's files and the headers. So no backup was possible for up to 16 versions after such a restore.
- **Fix.** `backup` requires what a restore requires, and names any other missing file.
- **Rejected.** Fetching at each commit only narrows the window. Restoring the last version before the gap would drop an intact later one.
- **Test.** `test_backup_follows_the_restore_of_a_survivor_that_missed_a_version` failed with the same message.
