# One failed download kept a bank unready for a new model

Found by a model that tested the clients and connectors, on real processes. Release 0.4 has it too. The second symptom was a lead from the code.

**Symptom.** S3 dropped downloads for 15 s during a proposal, and the bank was still unready 90 s later. Also, an outage that ended between two reads made the bank abandon its accepted model.

**Cause.** Every error counted as a fact about the table's content.

**Fix.** `feature_checks.py` marks a failed listing, a system error and an incomplete file as transient. Those are not cached, and abandon no model.
The error that abandons one must appear both before and after the successful read of the new features.

**Cost.** During a proposal, each ingest reads an unreadable accounts table once more.

**Test.** `tests/tables/sources/test_objects.py` and `tests/client/test_readiness.py`. In the original case the model now changes.
