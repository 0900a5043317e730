# A replica whose data directory was emptied while it ran never recovered

Found by a model testing the replicas.

- **Symptom.** `/readyz` answered 200 for 20 s without any file. From 30 s on, the replica repeated "rejoining through", with
  "No such file or directory". It never exited, so no supervisor repaired it. The other two committed.
- **Cause.** Only a start creates `etcd/`, `blobs/` and `staging/`, and the etcd supervisor retries every `OSError`.
- **Test.** `tests/coordinator/test_emptied_directory.py`.
