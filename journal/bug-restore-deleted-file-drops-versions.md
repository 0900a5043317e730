# A deleted recent file made a restore drop the later versions

The rest of `restore3/flipped_old_pack_drops_all_later_versions`, found by a model testing restores.

- **Symptom.** With the manifest of version 3 deleted, `restore` exited 0 at version 2, though version 4 was intact.
- **Cause.** A missing file was taken for one that a catch-up had not copied yet. Nothing on the disk told them apart.
- **Fix.** After each version, a replica moves the empty file `heads/catching-up-from-N` past the versions whose files it
  has. Without `--discard-later-data`, an intact version is dropped only if that file exists and the missing file is of
  version N or later. So a restart after the deletion changes nothing.
- **First attempt.** The marker existed only from a start until the replica was ready. But a commit needs only a majority's
  disks, so a ready survivor can have version N without N - 1, and its restore would have been refused. A model testing
  the cluster showed that with a survivor that was catching up after a partition (`core5/restore_refuses_lagging_survivor`).
- **Second gap** (a lead from a model reading the fix). The first start on an earlier release's data wrote the marker at 0, so
  until that replica had caught up, any deleted file passed as never copied. Such a directory now has no marker until it has
  caught up or saved a head.
- **Rejected.** Restoring the head with a hole: a replica needs the recent manifests to count each update once.
- **Limit.** The marker follows a version by a moment. A file that is deleted, of a version that the replica had not
  yet recorded when it crashed, still looks as never copied (`restore_deleted_unrecorded_file`, shown in
  `tests/coordinator/restore/test_known_limits.py`). That disk equals the disk of a survivor that never got the file, whose
  restore must succeed. A record per file would only shorten the moment, for a second fsync inside the commit.
- **Cost.** One more read of each version and one more fsync, outside the commit. A data directory of an earlier release with
  such a gap needs `--backup`, a peer's files or `--discard-later-data`.
- **Tests.** `tests/coordinator/restore/test_deleted_files.py`. In `test_survivor.py`, the test that imitates a
  catch-up by deleting a file now also sets the marker; the new file has a real catch-up.
