# A lasting delay of envelopes flagged healthy banks

Found by a model, when five more bytes per envelope made the test of the round's budget fail. The code before that change failed with other budgets.

**Symptom.** With a budget of 350, 520 or 560 bytes among six banks, or a delay of 9 rounds in the mailbox, healthy banks were flagged for `unmatched_rows`, at rates of 30 to 99%.

**Cause.** A peer's clock offset was the least transit time of its last eight envelopes. After a lasting delay of three slots, the peer's watermark was moved
forward by that delay, and rows were due whose counterparts were still queued.

**Fix.** A transit time is only an upper bound. An acknowledgement gives a lower one, as in NTP, and the offset may exceed that by at most two slots.
A resent envelope keeps its original acknowledgement, which belongs to its status.

**Test.** `tests/matching/test_session.py::test_lasting_delay_in_the_mailbox_is_no_clock_offset_and_flags_nobody`
