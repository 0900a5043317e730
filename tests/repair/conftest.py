import pytest


@pytest.fixture
def accept_every_change(monkeypatch):
    """Test which rows a step selects, independently of an untrained model's opinion."""
    monkeypatch.setattr("fedspectra.repair.guard.compute_z_score", lambda *_: 9.0)
    monkeypatch.setattr("fedspectra.repair.persistence.MIN_PERSISTENCE", -1.0)
