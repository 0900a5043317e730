# A late source's batch counts as a drop's correction (open)

Found by a model that restored a test variant of 0.3, which passed in that release.

- **How it showed.** A late source's earlier part was removed. Its next batch, whose rows lie in a drop's period, was reported as that drop's correction.
- **Cause.** Only the rows of the window show that a source is late. Release 0.3 remembered the source.
- **Fix.** None was attempted.
- **Test.** The `part` case of `test_repeated_batch_of_a_late_source_is_no_correction` in `tests/signature/stream/test_refills.py`, an expected failure.
