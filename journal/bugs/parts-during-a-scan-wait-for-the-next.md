# Parts that arrive during a background scan wait for the next snapshot

Open, and also in 0.4. Found on real processes by a model that repeated earlier finds on an overloaded machine.

**Symptom.** A bank with 15M rows and 17% of phantoms in its last five parts stayed unflagged, because all nine parts arrived before the stream's first fit ended.
Ten further rounds changed nothing. A tenth part flagged it at once, with the usual rate, so the faulty rows had not entered the baseline. That happened in 2 of 2 runs
beside a busy loop, and without load when the nine parts arrived together. With one part per round and no load, the sixth part flagged it.

While rows wait, the bank reports its feed as suspended. So a feed whose last part arrives during the scan after a restart, or during the downtime before it, misses no deadline.
A client that was restarted in that way was still unflagged 70 s after its published deadline. If the part arrived 30 s after the start, the feed was not suspended.

**Cause.** Above 4M rows, `StreamStore` fits or resumes its monitor in the background, and takes the result only in the next `record_snapshot`. Without new input, the client calls that
only for a settled export or expired examples. `is_recording_due` ignores a scan that has ended.

**Why it is open.** It was found after the last change to the source of 0.5. The likely fix, which was not tried, is that a finished scan makes a recording due.

**Test.** `tests/signature/stream/test_background_scan.py` has an expected failure for each symptom.
