# After a full disk, `serve` appended to half a line

`serving/full_disk_corrupts_later_log_line`. Found by a model testing release 0.4.

**Symptom.** The log kept an invalid line, which also swallowed the next reply.

**Cause.** A partial write stayed in the file.

**Fix.** `append_line` truncates its own partial write.

**Test.** `tests/client/state/test_erasures.py::test_failed_write_leaves_no_fragment_in_the_log`.
