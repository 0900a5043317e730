# dashboard_needs_latest_files (open)

- **Found by** the test of W3, which failed once in a full run.
- **Symptom.** With two of three replicas stopped right after a commit, the third served no page.
- **Cause.** The commit's files were only on the other two. The overview reads the latest detector state, and a bank's
  page reads manifests, and both fail as a whole without them.
- **Left to try.** Show what the replica has, and mark the rest as unknown.
- **Tests.** `tests/coordinator/dashboard/test_last_known_state.py::test_replica_that_lacks_the_latest_state_answers_without_a_majority`
  is expected to fail. The test of W3 now lets the replica copy the files first, with the same assertions.
