# A pause of either bank erased a pair's lag

Found by a model testing restarts.

**Symptom.** A prompt bank whose peers export 40 minutes later was flagged for phantoms after a pause of its exports, or of theirs.

**Cause.** The bank's backlog matched at once, and the peer's held watermark made no row late. Both gave samples of 0.

**Fix.** Such a match only bounds the lag, so its sample is the value within those bounds that is nearest to the present lag.

**Cost.** The lag of a bank that exports rarely falls more slowly. A lag that first appears during a pause is still learned too late.

**Test.** `tests/matching/test_timing.py`
