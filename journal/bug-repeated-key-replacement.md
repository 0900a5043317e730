# Repeating a key replacement makes another key (open)

K35. Found by a model reviewing the manual.

**Symptom.** Each run of `replace-signing-key` or `replace-operator-key` creates a key. The promise that a
repeated command resumes does hold: afterwards, every earlier key is refused.

**Why it stays.** The repetition of a command whose reply was lost, and a new replacement after another leak,
are the same command on the same published state. A local marker could tell them apart until a kill left it
behind; the command would then report success after a leak and keep the leaked key. A spare key costs one
audit record. A fix needs an operation id from the user, which is a new option.

**Test.** `tests/operator/test_replica_admission.py::test_repeated_signing_key_replacement_changes_nothing`,
an expected failure.
