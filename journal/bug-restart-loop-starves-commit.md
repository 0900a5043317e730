# A replica in a restart loop starved every commit

`rounds/restarting_replica_blocks_every_commit`. Found by a model testing rounds.

**Symptom.** With 600 banks, a sealed round never committed while one replica restarted every few seconds.

**Cause.** Each start changes the incarnation key. The commit compared its revision from before the aggregation, and
a failed comparison discarded the result.

**Fix.** The revision is taken just before the files are stored, which is all that it guards. The result is kept for
as long as the head is unchanged, so a failed comparison repeats only the storing, and is logged.

**Cost.** The result stays in memory until the commit. Storing one version must still fit between two starts.

**Test.** `tests/coordinator/pipeline/test_stalls.py`, the two tests of a start
