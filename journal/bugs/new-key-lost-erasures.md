# A new private key lost the erasures and the pin since the backup

Found by a model testing the candidate of release 0.5.

**Symptom.** After a lost state, `revoke`, `enroll` of a new key and `restore-bank`, 446 examples of an erased customer returned without a message.

**Cause.** The replicas' copy of the directives was under a key derived from the previous private key. The client took it for empty, and overwrote it.

**Fix.** `state/directive-keys` keeps each derived key, and is in the backup. The client tries them all, merges the result, and posts it under the
current key. If none decrypts the copy, it logs an error that names the commands to repeat. The same case now leaves 0 examples, and keeps the pin.

**Cost.** Whoever has a backup and the replicas' copy can read the later directives under that key. Directives that the holder of a leaked key
posted before its revocation are now applied after the key's replacement too.

**Still open.** A backup of 0.4, or one from before the key that encrypted the copy, lacks that key, so the erasures must be repeated.
Encrypting under a secret that outlives the private key was rejected: a standby of 0.4 could not read it, and a leaked one would stay valid.

**Test.** `tests/client/state/test_restored_credentials.py`, with an expected failure for the open case.
