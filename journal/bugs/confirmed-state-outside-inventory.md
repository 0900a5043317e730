# Erasures, renewed certificates and a branch's enrollment were lost

`consensus/rejoin_drops_erasures`, `operations/restore_drops_renewed_certificates`, `operations/second_restore_reverts_enrollment`. Found by models testing release 0.4.

**Symptom.** Two disk replacements emptied a bank's directives. A restore dropped them and the renewals. A restore of two branches reverted an account count.

**Cause.** Directives and certificates were in etcd, but not in `OperatorState`, and no replica copied the directives' files. Three failed writes also
deleted the confirmed file. Enrollments were merged by `change_count`, which counts within one branch.

**Fix.** `OperatorState` has both, so checkpoints, backups (format 4) and restores do. A write of directives compares the replicas' incarnation, and is confirmed once a
majority's checkpoints have it. Catch-up and the scrub fetch the files, and a lost one is logged, named by `restore` and `backup`, and marked in the reply.
An input whose audit records of a bank include another's supersedes it. Otherwise each field follows the record that has last changed it.

A model that reviewed the first version found four gaps, now closed. A restore without one file waited for a silent peer. A replica that was no input did not add its later
record. The data directories of 0.4 have the records only in etcd. And every `enroll` counted as a change of the codes and the suspension.

**Cost.** A checkpoint grows by each bank's PEM certificate, and a write of directives costs one checkpoint. Between branches, the replicas' clocks decide. A restore of 0.4's data reads etcd's database without its log, which can lack the last moments before a stop.

**Test.** `tests/coordinator/api/test_directives.py`, `tests/coordinator/restore/test_replicated_state.py`, `test_merged_enrollments.py`.
