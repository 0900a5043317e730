# A delayed envelope of an ended session stopped matching for 32 rounds

Found by a tester, with four clients and three replicas as processes. The code before the spread mailbox has it too.

**Symptom.** A bank's host was paused with envelopes in its queue, the banks restarted, and the host resumed. The bank then had no matching
scores for 33 rounds, so that a change of half of its amounts was flagged after 30 parts.

**Cause.** `Channel` took every unknown session for the peer's next one, and ignored the replaced session from then on. The restarted
bank did not know the ended sessions, so their envelopes replaced the running ones. Only the peers' limit of unacknowledged envelopes ended that.

**Fix.** A channel that has the peer's history ignores an unknown session that addresses another session of the bank. A session's first envelope
addresses none, so the channel is also replaced if only former sessions have sent envelopes in two rounds. The same fault is now flagged in its third part.

**Cost.** The second case costs the pair its histories.

**Test.** `tests/matching/test_histories.py::test_delayed_envelopes_of_ended_sessions_do_not_stop_matching`
