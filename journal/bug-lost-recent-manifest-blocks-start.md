# A recent manifest that every replica has lost blocks a start (open)

`lost_recent_manifest_blocks_start`, seen by a model that reran `core7/check_backup`.

- **Symptom.** With one manifest of the latest versions damaged on all three disks, a restarted replica was not ready after 150 s, and
  logged that no replica has an intact copy. The guarantees say that such a file delays no start. Nothing more is lost.
- **Cause.** By reading: a replica loads the manifests within the staleness limit, to count each update once.
- **Not attempted.** Starting without it would have to refuse every update that this version may have counted.
- **Test.** `tests/coordinator/storage/test_lost_recent_manifest.py`, expected to fail.
