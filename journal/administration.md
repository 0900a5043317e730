# Administering 10,000 banks

## Enrollment
One `enroll` read all enrollments and the audit log, compared the codes with every other bank's, and rewrote each checkpoint. `enroll-all` sends
500 banks per transaction, and the rules index the keys and codes once per batch.

For 10,000 banks it took 47, 50, 54 and 75 s on a machine at a load of 25 to 55. A repetition, which changes no enrollment, took 42 s, so
most of the time is for the 50,000 files with their fsync calls.

| At 10,000 enrolled banks, before any round | Seconds |
|---|---|
| `GET /v1/status`, 1.7 MB | 0.06 |
| `/metrics`, 1.4 MB | 0.20 |
| `fedspectra status`, of which the interpreter's start is 0.6 | 1.2 |
| `fedspectra suspend` | 1.8 |

## Renewal
Only the operator has the authority's key, and the replicas knew only digests of the banks' keys. Signing keys that a replica
reports would let one replica obtain any certificate, so the replicas keep each bank's whole certificate, and the operator renews only
what its authority has signed for that name. A client's request has no body: the replica takes the certificate from the handshake.

That first made every request through an HTTP worker hang, because the certificate object in an identity cannot be pickled. No test of the
commands had enough banks to start a worker; the run with 10,000 found it.

## Backup and `verify`
A backup held each blob as a file: 1.8 MB per version at 400 banks, where a pack needs 288 KB. It now copies the packs, and a restore
copies them back, which before needed 190 GB per year on the restored disk too. `verify` reads packs and 1,024 headers per request, and
recomputes the weights in up to 16 processes. Splitting the chain into ranges would also spread the decoding, but the checks of
exactly-once and of rollbacks span the ranges.

The history was 294 versions of `benchmarks.consortium` with 400 banks, at a load of about 45. The runs alternated.

| `verify` | Seconds | CPU seconds of the first process |
|---|---|---|
| In one process | 32.5, 34.0, 29.7 | 29.0, 32.6, 27.9 |
| With 16 more from version 50 on | 16.1, 15.8, 20.9 | 11.3, 11.0, 11.3 |

After those 50 versions, the first process needs about 26 ms per version, which would be 46 minutes for a year. The target is 20, and
one process would need 3 hours. Decoding a manifest takes 9 ms, reading its blobs 4, and encoding it for a worker 2.
The backup took 4.7 s. Its packs had 62 KB per version, but 100 banks share each recorded report, so real ones are larger.
