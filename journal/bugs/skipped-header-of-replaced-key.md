# A bank with a skipped header exited after `replace-signing-key`

Suspected by a model that read the code, and then shown by the test.

**Symptom.** A skip to the floor lost a version that an offline bank had seen. After `replace-signing-key`, that bank failed with "the version header is not signed by this consortium".

**Cause.** A request names only the known header's number and digest, so the replica asks for the header to tell a skipped version from one of another cluster. It refused that header
for its signature, although its content showed no loss.

**Fix.** After a replacement of the key, `post_proof` answers a header that shows no loss, and whose number the chain has skipped, with 204. A replaced key still halts no replica.

**Cost.** None.

**Test.** `test_bank_with_a_skipped_header_continues_after_a_new_signing_key` in `tests/coordinator/test_lost_versions.py`.
