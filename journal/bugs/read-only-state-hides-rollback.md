# A read-only state directory hid a rollback from `serve`

Found by a model that fixed [the selection of versions](processes-select-different-versions.md).

**Symptom.** After the state's file system had become read-only, `serve` went on with the withdrawn version, and was ready.

**Cause.** The client told other processes of a version only by a rename.

**Fix.** If that fails, the client takes a read lock on the gate's directory, whose range has the version and the rollback. That needs no write. Readers take the later of the file name and the lock, and
remember a lock that they have seen. The client writes the name with its pending versions.

Making `serve` unready on any read-only directory was rejected, because `serve` may have a read-only mount of a healthy state.

**Not covered.** A `serve` that starts while the directory is read-only and no client runs, or a network file system without such locks.

**Cost.** Three system calls per read of the marker.

**Test.** `tests/client/scoring/test_gate.py`.
