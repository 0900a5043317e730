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

## The etcd state and the WAL

- **Symptom.** An unreadable `state`, `state-extension` or WAL kept the replica unready beside healthy peers.
- **Cause.** A failing controller returns EIO for intact files, so they count as [unknown](unknown-is-not-empty.md), and no rule ended that.
- **Fix.** After 15 s of EIO, the member rejoins as a damaged one does, once the others have committed a write without it. The readable part must name
  their cluster: the state by its epoch and history id, or the WAL by a cluster id from a random token. No restore may be pending. The member
  sends no status until then, so no start without a leader counts it as empty.
- **Search.** The model has the fault `unreadable disk`, for which it checks safety and not progress. 33 searches of it with one other fault or change,
  on 3 to 5 replicas, found no violation in 402,934 states. The model has one history, so only the tests cover the comparison of ids.
- **Cost.** A longer temporary EIO causes a rejoin. The data stays in `etcd/discarded/`.
- **Open,** an expected failure in `test_only_its_own_cluster_replaces_unreadable_data`. Without a readable id, the data could be the real history
  beside peers that began a second one. That holds if both parts are unreadable, or the state is and no peer records a random token, as in a
  cluster that 0.1 or 0.2 created. A blob without another copy also blocks the start.

**The timeout is now 5 minutes.** A model testing the rejoin made every read of a WAL fail for 27 s, and then emptied a second disk
(`core18/temporary_read_error_then_lost_disk`). The first replica had given up its intact data, so commits halted, without loss. The timeout now exceeds
the usual failover of a storage system. A longer outage followed by a lost disk still needs a restore, and a bad sector costs 5 minutes.
