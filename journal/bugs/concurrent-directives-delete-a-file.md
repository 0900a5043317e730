# Concurrent writes of directives deleted the confirmed file

Found by a model that tested the replicas as processes, without a fault: in 8 of 25 trials with three writers of one bank, and never with two.

**Symptom.** One write got 204. A read then found the file at no replica, and the earlier erasures were replaced too.

**Cause.** A replica kept the recorded file and the two newest. The oldest write in progress lost its file everywhere, and then won the compare-and-swap.

**Fix.** A write reads the record before it stores its file, and sends the `change_count` that it would record. That count proves that all writes with a count two lower have been replaced,
so a replica deletes only their files. The counts are in memory, because a replica's start fails the writes in progress.

**Cost.** A write conflicts with any that succeeds during its copies, and is then repeated. Writes that keep failing leave up to 65 files of a bank until later ones succeed.

**Test.** `tests/coordinator/api/test_directives.py::test_concurrent_writes_do_not_delete_the_file_of_the_confirmed_one`
