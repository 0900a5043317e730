# A discarding restore dropped later commits

K7. Predicted by a model in the guarantees, and reproduced with the logs of real replicas.

**Symptom.** Unreachable replicas went on committing in the same term, and those versions counted as discarded
by consent.

**Cause.** The consent covered the whole term.

**Fix.** The restore exchanges no message with those replicas, so only clocks can order its time and their
commits. A replica now reports the time of its latest version or audit record, and keeps its data if that is
after the restore. This only adds a veto. Commits within the clocks' difference, plus a second, are still
dropped.

**Cost.** A clock that is ahead can keep a restore pending until `etcd/` is moved away.

**Test.**
`tests/coordinator/etcd/test_later_data.py::test_discarding_restore_keeps_what_running_replicas_commit_afterwards`
