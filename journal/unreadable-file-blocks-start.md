# One unreadable file kept a replica unready for good (open in part)

`unreadable_file_blocks_start`, found by a model testing disk faults. Release 0.2 has it for blobs. For `digest`, it is a regression since 91001dc.

- **Symptom.** A read that failed with EIO kept the replica unready, although its peers had intact copies. With another such blob at each
  replica, nothing committed. `digest` restarted etcd forever, `operator-state` blocked the start, and `configuration.json` ended it without a file name.
- **Cause.** The check of the versions raised before the code that fetches a copy. The other readers knew only missing and damaged files.
- **Fix.** An unreadable blob makes its version incomplete, so a verified copy replaces it. A list of headers ends before an unreadable one; otherwise
  no replica could return the list. EIO, and no other error, counts as damage in `digest` and in a replica's saved `configuration.json`. It does
  in `operator-state` unless this is the first start after a restore, when the file may have the only record of a revocation. The other errors name the file,
  or the WAL's directory.
- **The opposite mistake.** After any failed read, such as EMFILE, a replica replaced the configuration in its kit's `revocations/`, even with an earlier one. It now retries.
- **Cost.** A temporary EIO in `digest` or `configuration.json` has the effect of damage to that file.
- **Tests.** `tests/coordinator/storage/test_unreadable_files.py`.
- **Open,** an expected failure in `test_replica_with_an_unreadable_member_state_rejoins`. An unreadable `state`, `state-extension` or WAL
  keeps that replica unready until the operator acts. No peer has a copy, a damaged member discards its log, and a failing controller returns EIO
  for intact files, so they stay [unknown](unknown-is-not-empty.md). No fix was attempted. A blob without another copy also blocks the start.
