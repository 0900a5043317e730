import pytest

from fedspectra.coordinator.etcd.failures import EtcdExitedError, FailureRecord, record_failure

OTHER_GOROUTINE = "\n\ngoroutine 7 [select]:\ngo.etcd.io/etcd/mvcc/backend.(*backend).run()"


@pytest.mark.parametrize(
    ("output", "needs_new_data", "is_damaged"),
    [
        ("", False, False),
        ("flag provided but not defined: -x", False, False),
        ('{"level":"fatal","msg":"wal: write","error":"no space left on device"}', False, False),
        ('{"level":"fatal","msg":"wal: write","error":"input/output error"}', True, False),
        ("fatal error: out of memory\n\ngoroutine 1:\ngo.etcd.io/bbolt.Open()", True, False),
        ("panic: a bug\n\ngoroutine 1:\nmain.main()" + OTHER_GOROUTINE, True, False),
        ("SIGQUIT: quit" + OTHER_GOROUTINE, False, False),
        ('{"level":"fatal","msg":"discovery failed","error":"walpb: crc mismatch"}', True, True),
        (
            "fatal error: fault\n[signal SIGBUS]\n\ngoroutine 1:\ngo.etcd.io/bbolt.Open()",
            True,
            True,
        ),
    ],
)
def test_only_repeated_reports_of_the_storage_code_prove_damage(output, needs_new_data, is_damaged):
    record = record_failure(FailureRecord(), EtcdExitedError(output))
    assert not record.needs_new_data
    for _ in range(10):
        record = record_failure(record, EtcdExitedError(output))
    assert (record.needs_new_data, record.is_damaged) == (needs_new_data, is_damaged)
