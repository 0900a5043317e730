# A 40M bank stalled when its store left the page cache

**Id:** K22, K23

**Found by:** a model timing live scores.

**How it showed:** In 32 GiB a full `predict` stopped live scores for over three minutes. In 16 GiB a cold
start sent no update in 7.5 minutes.

**Cause:** Sampling reads the 26 GB store at random. A pass over all accounts adds about 200 bytes per node,
and displaces it.

**Fix:** K22: without room for that pass under the machine's or the control group's limit, `predict` scores in
batches of the sweep's size. K23: the client logs the memory that it needs before it reads the files, and when
it opens a store. It still does not make timely progress with less. Neither change was run at 40M or under a
real limit, so the stalls are not shown to be gone; the tests use a substituted limit.

**Cost:** Such a `predict` runs at about the sweep's rate, which is tens of minutes at 40M.

**Test:** `tests/client/test_memory.py`. `tests/client/scoring/test_progress.py` shows on a running client that ingests, rounds and
live scores advance while `predict` is blocked in either mode, so no lock stalls them, and that a client below its limit names its
need, also at a restart, and continues. The page cache is not part of those tests.
