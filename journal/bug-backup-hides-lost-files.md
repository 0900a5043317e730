# `backup` said that it held everything, after warning of a lost file

`backup_hides_lost_files`, a lead from a model reading the backup.

- **Symptom.** With a blob deleted from every replica, `backup` warned, printed "holds everything" and exited 0. If the blob
  was of a recent version, no restore accepted that backup, and two such runs replaced both usable ones.
- **Cause.** The copy logged each missing file, and returned nothing about it.
- **Fix.** Without a blob that a restore needs, the earlier backup stays. Without any other file, the backup is written.
  Both exit with 1, and name the file.
- **Cost.** A scheduled backup fails for as long as its directory and the cluster lack the file: for control totals until they
  expire, for a blob until somebody supplies it.
- **Test.** `tests/coordinator/restore/test_incomplete_backup.py`. In `tests/upgrade/test_stored_data.py`, a killed survivor may
  lack the latest totals, so that case accepts this error, only for a totals file that the survivor has recorded as lost.
