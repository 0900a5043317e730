# A restart beside the counterparties' backlogs deleted healthy examples

A regression of 4bf06ad7, in no release. Found on real processes by a model that tested that commit.

**Symptom.** All three counterparties of a stopped bank paused for an hour, and were draining their backlogs when it restarted. It got a closed `unmatched_rows` incident for the 8 outstanding slots, which deletes their examples.

**Cause.** The commit reported a [fault that had ended during the downtime](fault-ends-during-downtime.md). Rows that are still late look the same.

**Fix.** That part of the commit was undone.

**Test.** `test_restart_while_all_peers_drain_a_backlog_flags_nobody` in `tests/matching/test_restarts.py`, which was a strict expected failure before.
