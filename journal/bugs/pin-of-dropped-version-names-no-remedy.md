# A standby waited for a pinned version that a restore had dropped

Found by a model that reviewed restores, on real processes.

**Symptom.** The primary pinned a version while its standby was stopped, and a restore discarded that version. The standby was unready, which is right,
but said that it would store the version once a replica answered.

**Cause.** The message knew only damaged copies. No replica can supply a dropped version.

**Fix.** It also names `unpin-version`. In the same run, both clients scored with the restored history after that command.

**Cost.** None.

**Test.** `test_damaged_pin_lets_no_other_version_score_until_it_is_downloaded` in `tests/client/scoring/test_gate.py`.
