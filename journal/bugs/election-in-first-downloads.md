# The first downloads cost etcd its leader

Found by a model, with 400 complete clients and three replicas at 50 Mbit/s.

**Symptom.** etcd had no leader for 3 s during the downloads of version 1, and kept it in every later round.

**Cause, inferred.** The first updates had trickled in, so no replica knew that its link was slow, and the downloads' window doubled with each round trip.
The banks' first mailbox requests fell into the same second, and may have [contributed](prompt-lane-cost-etcd-its-leader.md).

**Fix.** The window grows as on a limited link until one version has been downloaded.

**Failed.** One run of `benchmarks.wide_area` with trickling updates had [no election with either rule](../wide-area-round.md), so no measurement confirms the cause.

**Cost.** On a fast link, the first downloads after a replica's start are admitted more slowly.

**Test.** `tests/coordinator/load/test_window.py::test_window_grows_cautiously_until_the_link_has_carried_a_version`
