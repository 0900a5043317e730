# A halted cluster refuses a higher proof of a loss

Open. Found by a model that rolled back the disks of three replica processes, and posted two saved headers to `/v1/proofs`.

**Symptom.** After a proof of version 6, every replica answered a proof of 16 with 503, and `status` kept naming 6. `restore --version-floor 6` was accepted, and published a second version 7.
The cluster halted again when 16 was proved. With 16 first, the floor was refused. With the default floor, no number was reused.

**Cause.** A proof makes each replica unready, and `_check_availability` in `coordinator/api/application.py` refuses a request to an unready replica before its handler runs.

**Why it is open.** Exempting `/v1/proofs` is not enough. `VersionClient.request` sends a proof only after `unknown_version`, so a halted replica would also have to check the known version of each request.
That changes how banks leave a halted replica for a restored cluster, and needs the fault tests. Even then an offline bank can hold a later version, so only the default floor is [safe without asking every bank](../../docs/guarantees.md#lost-versions).

**Test.** `test_restore_refuses_a_floor_below_a_second_proof` in `tests/coordinator/test_lost_versions.py` is its expected failure. It posts the proofs itself, so it does not cover the client's part.
