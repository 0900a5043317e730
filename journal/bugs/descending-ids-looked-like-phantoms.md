# Healthy rows were hidden as phantoms if their ids descended

Found while the repair was tried on six row orders, with the repair's functions only.

**Symptom.** With sequential ids, a file sorted newest first, mostly one-off pairs, and an open incident of 164 phantoms, 6,377 rows were hidden.

**Cause.** Every id was out of order. The expected one-off rows with that defect were scaled by the ratio of one-off to recurring rows
without a defect. With no such rows, that ratio was 1.

**Fix.** The ratio's prior is that of all rows. No row is hidden in that case, and the results in time order are the same.

**Test.** `test_descending_ids_hide_no_row` in `tests/repair/test_stream.py`.
