# A restore halted when its second voter lost its disk

K21, `history/k21_interrupted_restore`. Found by the exhaustive search.

**Symptom.** The founder waited for a voter that no longer existed.

**Cause.** No rule dropped a voter without a quorum.

**Fix.** If all answer, no other has a log of the epoch, and the founder's WAL never had more than 2 voters,
then it took part in every commit. It restarts as the only member. With a third voter, the others may have
committed without it, so that halt stays, as does the loss of the founder.

**Cost.** None.

**Test.**
`tests/coordinator/etcd/test_interrupted_joins.py::test_restore_continues_after_its_second_voter_lost_its_disk`
