import pytest

from fedspectra.coordinator.etcd import admission


@pytest.fixture(autouse=True)
def shorten_wait_for_silent_replicas(monkeypatch):
    monkeypatch.setattr(admission, "SILENT_REPLICA_TIMEOUT", 1.0)
