# An old header that no replica had blocked every start

Found by a model testing the replicas.

- **Symptom.** At version 25, with version 3's header deleted everywhere, all replicas stayed "catching up". Without a backup, `restore`
  offered only to drop the 23 later versions.
- **Cause.** A start follows every parent digest to build its index of the versions, and only fetched the headers.
- **Test.** `tests/coordinator/storage/test_lost_headers.py`.
