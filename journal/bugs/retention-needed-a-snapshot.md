# Examples outlived `retention_days` at a bank without new files

Found by a model that read the code.

**Symptom.** A running client whose files no longer changed kept its training examples, and trained on them, until its next start.

**Cause.** Only the recording of a snapshot deleted expired examples.

**Fix.** Each check of the files first records the present snapshot again, as a start does, if an example has been expired for an hour. A bank with new files never gets that far.

**Cost.** A pass over the examples' capture times at each check.

**Test.** `tests/client/state/test_clock_steps.py::test_examples_expire_without_a_new_snapshot`.
