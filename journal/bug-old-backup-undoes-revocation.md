# An old backup undoes a revocation after every disk is lost (open)

K30, found by a model reasoning about restores.

- **Symptom.** A bank or observer that was revoked after the backup is served again. A key that was replaced
  after it is valid until a bank or the operator connects.
- **Why the replicas cannot fix it.** Take two histories with the same backup. In one the operator revokes a
  bank before the disks are lost, and in the other not. The kits and the backup, which are all that a
  restore reads, are the same in both. Refusing the bank in the first would refuse it in the second, where it
  must resume by itself.
- **What was narrowed.** Any one surviving data directory now keeps every revocation of a bank or observer,
  also without its `etcd/`, and no later backup can drop one.
- **Considered, not built.** A list in the operator's kit that the next command repeats. It shortens the
  window, but cannot close it.
- **Test.** `test_revocation_after_the_backup_survives_the_loss_of_every_disk` in
  `tests/coordinator/restore/test_recoveries.py`, expected to fail.
