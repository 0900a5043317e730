# A backup and a restore replaced good data with worse

`state/backup_accepts_damaged_spool`, `state/restore_discards_newer_spool`, `serving/restore_makes_examples_world_readable`. Found by models testing release 0.4.

**Symptom.** A scheduled backup of a damaged spool overwrote the good one. A restore discarded 9,000 newer records, and left files readable by every user.

**Cause.** Both copied files without opening them. Extraction applied the umask.

**Fix.** Both take an `Inventory` of the stores. A backup never replaces one that has what the state has lost. A restore joins spools, fills in damaged files,
keeps a later row order and gate, and sets the modes. The backup also has `configuration.json`, which a bank with a read-only kit has nowhere else.

**Cost.** A backup reads the state twice and its own file once. It exits with 1 while a file is damaged.

**Test.** `tests/client/state/test_backup.py`.
