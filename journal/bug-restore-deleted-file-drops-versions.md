# A deleted recent file made a restore drop the later versions

The rest of `restore3/flipped_old_pack_drops_all_later_versions`, found by a model testing restores.

- **Symptom.** With the manifest of version 3 deleted, `restore` exited 0 at version 2, though version 4 was intact.
- **Cause.** A missing file was taken for one that a catch-up had not copied yet. Nothing on the disk told them apart.
- **Fix.** A start creates the empty file `heads/catching-up-from-N`, with its latest saved head, and deletes it once it
  has every version. Without `--discard-later-data`, an intact version is dropped only if that file exists and the
  missing file is of version N or later. So a restart after the deletion changes nothing.
- **Rejected.** Recording the last complete version: that record lags, and its absence would mean that nothing is
  protected. Restoring the head with a hole: a replica needs the recent manifests to count each update once.
- **Cost.** Three fsyncs per start. A ready replica that got version N before N - 1, and a data directory of an earlier
  release with such a gap, need `--backup`, a peer's files or `--discard-later-data`.
- **Tests.** `tests/coordinator/restore/test_deleted_files.py`. In `test_survivor.py`, the test that imitates a
  catch-up by deleting a file now also writes the marker; the new file has a real catch-up.
