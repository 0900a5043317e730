# A read-only state directory hid a rollback from `serve`

Found by a model that fixed [the selection of versions](processes-select-different-versions.md).

**Symptom.** After the state's file system had become read-only, `serve` went on with the withdrawn version, and was ready.

**Cause.** The client told other processes of a version only by a rename.

**Fix.** If that fails, the client takes a read lock on the gate's directory, whose range has the version and the rollback. That needs no write. Readers take the later of the file name and the lock, and
remember a lock that they have seen. The client writes the name with its pending versions.

Making `serve` unready on any read-only directory was rejected, because `serve` may have a read-only mount of a healthy state.

A lock ends with its process, so a `serve` that started after the client had stopped did not learn of the rollback. On a real read-only mount it answers 503 anyway, because it cannot open the graph store's lock file,
but it would begin to score once the mount is writable again. So it asks the replicas for the latest rollback.
A copy of the marker in a temporary directory was rejected: neither a container nor the systemd units share one, and a reboot clears it.

**Not covered.** A `serve` that starts after the remount, or that no replica answers, has the stored version, as beside any stopped client. A network file system may lack such locks.

**Cost.** Three system calls per read of the marker. A start on a read-only state takes up to 10 s longer.

**Test.** `tests/client/scoring/test_gate.py`, `test_serving_read_only.py`.
