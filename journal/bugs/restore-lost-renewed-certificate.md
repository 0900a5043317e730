# A restore left a read-only kit with its expired certificate

Found by a model testing the candidate of release 0.5.

**Symptom.** After the first certificate's expiry, a lost state and `restore-bank`, the client exited until the operator ran `renew`.

**Cause.** With a read-only kit, only `state/certificate.pem` has the renewal. It counted as disposable, but fetching it needs a valid certificate.

**Fix.** The backup has it, and `restore-bank` installs it if it is later and of the kit's key.

**Still open.** A renewal after the last backup is lost with the state. The replicas cannot send it to a client whose certificate has expired.

**Test.** `tests/client/state/test_restored_credentials.py`, with an expected failure for the open case.
