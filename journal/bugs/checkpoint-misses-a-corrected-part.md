# A checkpoint missed the correction of a part that is sorted newest first

Found by a model that read `matching/checkpoints.py`, and confirmed by the test.

**Symptom.** After a correction of a long part, the bank continued its streams, so its peers kept the faulty history.

**Cause.** A checkpoint covers the parts of seven days, and dated each by its last row. In a file that is sorted newest first, that is the oldest.

**Fix.** A part ends with the latest of 256 evenly spaced rows, which include its first and its last. The seven days count back from the medians of the last parts.

**Cost.** One sample per part and session. A part with rows that are dated ahead stays in the checkpoint for longer, so its expiry during a restart costs a history.

**Test.** None remains: the checkpoints were then [removed](restart-shows-changed-rows.md).
